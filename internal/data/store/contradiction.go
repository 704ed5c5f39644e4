package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file compares the inputs in the log with this node's own copies of their keys (R34).
//
// Every node goes by an input, so one node's altered value would reach them all, and R21 would see no difference.
// Each node therefore compares the inputs whose keys it has in memory. Two keepers of each key also read it from their
// disks, since one of them may be where the input came from. They do so just before the save that overwrites it.
//
// By then the write has taken effect, and nothing shows which value was right. So both are kept for the operator.

const (
	diskCheckers = 2

	// Saves must not fall behind for the sake of a second defence. What exceeds these goes unchecked, and is counted.
	maxWaitingInputs = 16 << 10
	maxCheckTime     = 50 * time.Millisecond
	checkReaders     = 16

	maxContradictedSize = 16 << 20
)

// An input says that a key's record begins with some bytes, or is just those if they are fewer than limit.
type input struct {
	slot        wire.Slot
	key, record []byte
	limit       int
}

// inputChecks belong to one state, so that none is compared with a snapshot that has replaced it.
type inputChecks struct {
	own []byte // belongs to the applier

	mu      sync.Mutex
	waiting []input
	lines   []byte // for the file
}

type inputCounts struct {
	compared, unchecked, contradicted atomic.Uint64
	isListed                          atomic.Bool // the folder has the file
}

// CompareInput implements machine.InputChecker.
func (s *Store) CompareInput(slot wire.Slot, key []byte, hash uint64, record []byte, limit int) {
	v, in := s.view.Load(), input{slot, key, record, limit}
	checks := &v.state.inputs
	own, _, isKnown := v.get(checks.own[:0], key, hash, limit)
	if checks.own = own; isKnown {
		s.judgeInput(checks, in, own)
		return
	}
	if !v.state.part.stores(key) || !v.state.isDiskChecker(wire.NodeID(s.options.Node), key, hash) {
		return
	}
	checks.mu.Lock()
	defer checks.mu.Unlock()
	if len(checks.waiting) == maxWaitingInputs {
		s.inputs.unchecked.Add(1)
		return
	}
	checks.waiting = append(checks.waiting, in)
}

// isDiskChecker picks among a key's keepers by its hash.
func (d *stateDB) isDiskChecker(self wire.NodeID, key []byte, hash uint64) bool {
	latest, seed := d.latest.Load(), share.Seed(d.seed.Load())
	if latest == nil || seed == 0 {
		return true
	}
	bin := seed.Bin(key)
	keepers, own := uint64(0), uint64(0)
	for _, m := range latest.Members {
		if m.Node == self {
			own = keepers
		}
		if m.Node == self || m.Share.Has(bin) {
			keepers++
		}
	}
	return keepers > 0 && (own+hash%keepers)%keepers < diskCheckers
}

func (s *Store) judgeInput(checks *inputChecks, in input, own []byte) {
	s.inputs.compared.Add(1)
	if bytes.Equal(own, in.record) {
		return
	}
	s.inputs.contradicted.Add(1)
	checks.mu.Lock()
	defer checks.mu.Unlock()
	if len(checks.lines) < maxContradictedSize {
		checks.lines = fmt.Appendf(checks.lines, "slot %d: key %+q: the log had %+q, and this node %+q\n", in.slot, in.key, in.record, own)
	}
}

// checkInputs comes before each save of the state. An input waits only if its key had no entry in the table. So
// the files had the key's newest change then, and have no later one until the save that follows this call.
func (s *Store) checkInputs(v *view) {
	checks := &v.state.inputs
	checks.mu.Lock()
	waiting := checks.waiting
	checks.waiting = nil
	checks.mu.Unlock()
	if len(waiting) > 0 {
		s.compareWithDisk(v, waiting)
	}
	checks.mu.Lock()
	lines := checks.lines
	checks.lines = nil
	checks.mu.Unlock()
	if lines != nil {
		s.options.Log.Error("writes have gone by other old values than this node had, so some node's data was altered: check those keys",
			"writes", bytes.Count(lines, []byte("\n")), "file", s.folder.path(contradictedName), "error", s.listContradicted(lines))
	}
}

func (s *Store) listContradicted(lines []byte) error {
	earlier, err := s.folder.read(contradictedName)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case len(earlier) >= maxContradictedSize:
		return errors.New("the file is full")
	}
	return s.folder.write(contradictedName, append(earlier, lines...))
}

func (s *Store) compareWithDisk(v *view, inputs []input) {
	state := v.state
	if state.seed.Load() == 0 {
		state.seed.Store(uint64(s.seedIn(state.db)))
	}
	deadline := time.Now().Add(maxCheckTime)
	var taken, done atomic.Int64
	var readers sync.WaitGroup
	for range min(checkReaders, len(inputs)) {
		readers.Go(func() {
			for isInTime := true; isInTime; isInTime = time.Now().Before(deadline) {
				i := taken.Add(1) - 1
				if i >= int64(len(inputs)) {
					return
				}
				if own, answer := s.askFiles(v, nil, inputs[i].key, inputs[i].limit); answer.IsFinal() {
					s.judgeInput(&state.inputs, inputs[i], own)
					done.Add(1)
				}
			}
		})
	}
	readers.Wait()
	s.inputs.unchecked.Add(uint64(int64(len(inputs)) - done.Load()))
}

// Contradictions counts the inputs that have differed from this node's copies since Open.
func (s *Store) Contradictions() uint64 { return s.inputs.contradicted.Load() }

// Contradicted returns the file that lists such inputs, until an operator removes it. Otherwise it is empty.
func (s *Store) Contradicted() string {
	if !s.inputs.isListed.Load() {
		return ""
	}
	return s.folder.path(contradictedName)
}

func (s *Store) lookForContradicted() {
	_, err := s.folder.fs.Stat(s.folder.path(contradictedName))
	s.inputs.isListed.Store(err == nil)
}
