package kv

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var freeze = flag.Bool("freeze", false, "record the newest feature level's results in testdata, once it is released")

// A frozenEntry is a command, and a checksum of all that came of it in the release that froze its level.
type frozenEntry struct {
	Command  []byte
	Checksum uint32
}

func frozenPath(level wire.Level) string { return fmt.Sprintf("testdata/level-%d.gob.gz", level) }

// lastReleased is the highest level that has logs in testdata. Only the one after it may still change.
const lastReleased = version.Grown

// The logs of each level were recorded by its last release. If this test fails, nodes of
// this build would fork from theirs. Put the change under a level that is not released.
func TestReleasedLevelsKeepTheirResults(t *testing.T) {
	t.Parallel()
	if *freeze {
		freezeLevel(t, version.Build.Newest)
	}
	if version.Build.Newest > lastReleased+1 {
		t.Errorf("level %d is not pinned: run this test with -freeze in its last release", lastReleased+1)
	}
	for level := range lastReleased + 1 {
		for i, log := range readFrozenLogs(t, level) {
			n := newNodeAt(t, level)
			for _, entry := range log {
				if result, checksum := n.applyAndSum(entry.Command); checksum != entry.Checksum {
					t.Errorf("level %d, log %d, slot %d: %.200q has another result, with the reply %.200q", level, i, n.slot, entry.Command, result.Reply)
					break
				}
			}
		}
	}
}

func newNodeAt(t *testing.T, level wire.Level) *node {
	n := newNode(t)
	n.Once = briefTokens
	collectNotices(n.Machine)
	if level > 0 {
		n.applySlot(n.LevelCommand(level))
	}
	return n
}

// applyAndSum covers the reply, the charge, the changes of keys in their order, what is left of each record, and the notifications.
func (n *node) applyAndSum(command []byte) (result machine.Result, checksum uint32) {
	n.slot++
	op := n.loopParser.parseSingle(command)
	result, changes := op.Apply(n.slot, true, nil)
	sum := crc32.NewIEEE()
	fmt.Fprintf(sum, "%v %d %t %d\n", result.Reply, chargedWork(op.staged), op.Footprint().Writes, n.StreamHash())
	records := map[[2]string]string{}
	for _, c := range changes {
		value := fmt.Sprintf("%v %x", c.Value == nil, c.Value)
		if c.Space == machine.Data {
			fmt.Fprintf(sum, "%v %s\n", c.Key, value)
		} else {
			records[[2]string{string(c.Key), string(c.End)}] = value
		}
	}
	fmt.Fprintln(sum, records)
	for _, notice := range n.Notices().Take(nil) {
		fmt.Fprintf(sum, "%d %q\n", notice.Position, notice.Messages)
	}
	n.state.Apply(changes)
	return result, sum.Sum32()
}

func readFrozenLogs(t *testing.T, level wire.Level) (logs [][]frozenEntry) {
	packed, err := os.ReadFile(frozenPath(level))
	if err != nil {
		t.Fatalf("%v: run this test with -freeze in the last release of that level", err)
	}
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		t.Fatal(err)
	}
	if err := gob.NewDecoder(unpacker).Decode(&logs); err != nil {
		t.Fatal(err)
	}
	return logs
}

func freezeLevel(t *testing.T, level wire.Level) {
	var logs [][]frozenEntry
	for seed := range uint64(12) {
		logs = append(logs, drawFrozenLog(t, level, seed))
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := errors.Join(gob.NewEncoder(packer).Encode(logs), packer.Close()); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(frozenPath(level), packed.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
}

func drawFrozenLog(t *testing.T, level wire.Level, seed uint64) (log []frozenEntry) {
	w := newLogWriter(t, rand.New(rand.NewPCG(seed, 3)))
	if level > 0 {
		w.applySlot(w.LevelCommand(level))
	}
	w.scripts = append(slices.Clip(randomScripts), "redis.call('SET', KEYS[1], math.random(-2^40, 2^40))")
	if seed%3 == 0 {
		w.steps = slices.Concat(randomSteps, collectionSteps)
	}
	for len(w.log) < 500 {
		w.step()
		for _, connection := range slices.Sorted(maps.Keys(w.suspended)) {
			w.applySlot(w.Resume(connection))
		}
	}
	r := logFreezer{node: newNodeAt(t, level), writer: w}
	for _, entry := range w.log {
		r.record(r.prepare(entry.command))
		if r.isRevised() && w.chance(30) {
			forfeit := encode(t, fmt.Sprint("ONCE t", w.random.IntN(25), " FORFEIT"))
			SetKnownTick(forfeit, r.Tick())
			r.record(Owner(0).Meter(Owner(0).Claim(forfeit)))
		}
	}
	return r.log
}

// A logFreezer sends a writer's commands as their origins would, and records what comes of them.
type logFreezer struct {
	*node
	writer   *logWriter
	log      []frozenEntry
	deferred []deferredCommand
}

type deferredCommand struct {
	command []byte
	machine.Deferral
}

func (r *logFreezer) prepare(command []byte) []byte {
	w := r.writer
	if o := opOf(r.parse(command)); o == nil || o.command.Kind != Read || w.chance(3) {
		return command
	}
	command = r.PrepareRead(command, w.chance(2))
	if w.chance(4) {
		quote := r.Quote(bytes.Clone(command))
		quote.FitTo(machine.Exhausted)
		return quote.Bytes()
	}
	return command
}

// record soon resumes the connections that are suspended, or most of the log would have no effect.
func (r *logFreezer) record(command []byte) {
	result, checksum := r.applyAndSum(command)
	r.log = append(r.log, frozenEntry{command, checksum})
	if result.Deferral != nil {
		r.deferred = append(r.deferred, deferredCommand{command, *result.Deferral})
	}
	if len(r.deferred) == 0 || !r.writer.chance(3) {
		return
	}
	deferred := r.deferred
	r.deferred = nil
	for _, d := range deferred {
		if d.Connection != 0 && !d.Follows {
			r.record(r.Resume(d.Connection))
		}
		if d.Refusal == nil { // Its origin refuses such a command.
			d.Outgrew = false // It then has the largest allowance, which its origin would have granted.
			r.record(r.PrepareAgain(d.command, d.Deferral))
		}
	}
}
