package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var errReleased = errors.New("the state as of that slot is no longer held")

// A Held is the saved state as of one checkpoint. It lasts until its context ends, and meanwhile the disk keeps
// the values that are overwritten. Any goroutine may use it.
type Held struct {
	store *Store
	// These are as of when it was asked for.
	room     machine.Room
	wasTight bool

	ctx   context.Context
	end   context.CancelFunc
	taken chan struct{} // closed once the rest is set

	state      *stateDB // acquired
	snapshot   *pebble.Snapshot
	checkpoint *wire.Checkpoint
	seed       share.Seed

	mu    sync.Mutex
	users int // the context, and each read; the last one closes the snapshot
}

// cuts are those that somebody waits for, by their ids (R38).
type cuts struct {
	mu       sync.Mutex
	expected map[uint64]*Held
}

func (s *Store) newHeld(ctx context.Context) *Held {
	h := &Held{store: s, room: s.Room(), wasTight: s.IsTight(), taken: make(chan struct{})}
	h.ctx, h.end = context.WithCancel(ctx)
	stop := context.AfterFunc(s.ctx, h.end)
	context.AfterFunc(h.ctx, func() { stop() })
	return h
}

// Hold holds all that has been saved so far.
func (s *Store) Hold(ctx context.Context) (h *Held, err error) {
	if !s.open.TryRLock() {
		return nil, errClosed
	}
	defer s.open.RUnlock()
	h = s.newHeld(ctx)
	if h.take(); h.checkpoint == nil {
		h.end()
		return nil, errEmpty
	}
	return h, nil
}

// ExpectCut holds the state once a Save names the cut. A cut that nobody expects costs a node nothing.
func (s *Store) ExpectCut(ctx context.Context, id uint64) *Held {
	h := s.newHeld(ctx)
	s.cuts.mu.Lock()
	defer s.cuts.mu.Unlock()
	if s.cuts.expected == nil {
		s.cuts.expected = map[uint64]*Held{}
	}
	s.cuts.expected[id] = h
	context.AfterFunc(h.ctx, func() { s.cuts.remove(id) })
	return h
}

// ExpectsCut may be called from any goroutine.
func (s *Store) ExpectsCut(id uint64) bool {
	s.cuts.mu.Lock()
	defer s.cuts.mu.Unlock()
	return s.cuts.expected[id] != nil
}

func (c *cuts) remove(id uint64) *Held {
	c.mu.Lock()
	defer c.mu.Unlock()
	h := c.expected[id]
	delete(c.expected, id)
	return h
}

func (h *Held) take() {
	s := h.store
	h.state = s.acquireView().state
	s.must(h.state.gatherer.flush())
	h.snapshot = h.state.db.NewSnapshot()
	checkpoint, err := readRecord(h.snapshot, checkpointKey, codec.ParseCheckpoint)
	s.must(err)
	h.checkpoint, h.seed, h.users = checkpoint, s.seedIn(h.snapshot), 1
	close(h.taken)
	context.AfterFunc(h.ctx, h.leave)
}

func (h *Held) leave() {
	h.mu.Lock()
	h.users--
	isLast := h.users == 0
	h.mu.Unlock()
	if isLast {
		h.store.must(h.snapshot.Close())
		h.state.release()
	}
}

// use keeps the snapshot open during a read.
func (h *Held) use(read func() error) error {
	if err := h.Check(); err != nil {
		return err
	}
	h.mu.Lock()
	isOpen := h.users > 0
	if isOpen {
		h.users++
	}
	h.mu.Unlock()
	if !isOpen {
		return errReleased
	}
	defer h.leave()
	return read()
}

// Check returns an error once the state is no longer held. It lets go if it may be what has exhausted the disk.
func (h *Held) Check() error {
	if room := h.store.Room(); room == machine.Exhausted && h.room != room {
		h.end()
		return errWithdrawn
	}
	if h.ctx.Err() != nil {
		return errReleased
	}
	return nil
}

// CheckSpare is Check for a state that is held only in case another node fails. That must never cost a write.
func (h *Held) CheckSpare() error {
	if h.store.Room() != h.room && h.room == machine.Ample || h.store.IsTight() && !h.wasTight {
		h.end()
		return errWithdrawn
	}
	return h.Check()
}

// Await returns once the state is held. The methods below must follow it, or Hold.
func (h *Held) Await(ctx context.Context) error {
	select {
	case <-h.taken:
		return nil
	case <-h.ctx.Done():
		return errReleased
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Checkpoint is what the state is as of.
func (h *Held) Checkpoint() *wire.Checkpoint { return h.checkpoint }

// Seed is zero unless keys are spread.
func (h *Held) Seed() share.Seed { return h.seed }

// CheckHas returns an error unless the state has all the selected keys.
func (h *Held) CheckHas(keys share.Selection) error {
	if has := h.state.part.share; !has.Span().Contains(keys.Bins) {
		return fmt.Errorf("%w, which lacks some of %v", errPartial(has), keys.Bins)
	}
	return nil
}

// View lets read scan all that the state has.
func (h *Held) View(read func(machine.Scanner) error) error {
	return h.use(func() error { return read(frozen{h.store, h.snapshot}) })
}

// A Range is the keys of the database in [From, To). Each begins with its machine.Space.
type Range struct{ From, To []byte }

// A Batch is the selected keys at the start of a Range.
type Batch struct {
	Keys     share.Selection
	Pairs    []byte // (size | key | size | value)…
	Checksum uint64 // of Pairs, which may cross a network
	LeftOut  int    // the bytes that were passed over
	Next     []byte // where the range goes on, or nil
}

// Read returns a batch for which it has looked at about so many bytes. It holds no iterator between two batches.
func (h *Held) Read(keys share.Selection, r Range, size int) (b Batch, err error) {
	b.Keys = keys
	if err := h.CheckHas(keys); err != nil {
		return b, err
	}
	err = h.use(func() error {
		for _, r := range r.narrowedTo(keys) {
			h.store.must(scan(h.snapshot, r.From, r.To, func(key, value []byte) bool {
				switch {
				case len(b.Pairs)+b.LeftOut >= size:
					b.Next = bytes.Clone(key)
				case selects(keys, h.seed, key):
					if len(b.Pairs) > size/16 && cap(b.Pairs) < size { // It will probably fill.
						b.Pairs = slices.Grow(b.Pairs, size)
					}
					b.Pairs = appendField(appendField(b.Pairs, key), value)
				default:
					b.LeftOut += len(key) + len(value)
				}
				return b.Next == nil
			}))
			if b.Next != nil {
				break
			}
		}
		return nil
	})
	b.Checksum = xxh3.Hash(b.Pairs)
	return b, err
}

// selects is Selection.Has for a key of the database.
func selects(keys share.Selection, seed share.Seed, key []byte) bool {
	if machine.Space(key[0]) != machine.Data {
		return keys.Common
	}
	return keys.Has(seed, key[1:])
}

// narrowedTo returns, in order, the stretches of a range that may have selected keys.
func (r Range) narrowedTo(keys share.Selection) (stretches []Range) {
	within := []Range{r}
	switch {
	case keys.Bins.Len() == 0:
		within = append(commonRanges(), rangeOf(machine.Records, nil, nil))
		sortRanges(within)
	case !keys.Common:
		within = clientRanges()
	}
	for _, w := range within {
		if both := w.overlap(r); !both.isEmpty() {
			stretches = append(stretches, both)
		}
	}
	return stretches
}

// Size returns about how much of the disk the selected keys take.
func (h *Held) Size(keys share.Selection) (size int64, err error) {
	err = h.use(func() error {
		sizeOf := func(r Range) int64 {
			size, err := h.state.db.EstimateDiskUsage(r.From, r.To)
			h.store.must(err)
			return int64(size)
		}
		var common int64
		for _, r := range commonRanges() {
			common += sizeOf(r)
		}
		spread := max(sizeOf(rangeOf(machine.Data, nil, nil))-common, 0)
		size = scaled(spread, keys.Bins, h.state.part.share)
		if keys.Common {
			size += common + sizeOf(rangeOf(machine.Records, nil, nil))
		}
		return nil
	})
	return size, err
}

// scaled returns how much of an amount falls to some of a share's bins.
func scaled(amount int64, bins share.Span, of share.Share) int64 {
	return int64(float64(amount) * float64(bins.Len()) / float64(max(of.Span().Len(), 1)))
}

// Count is Store.CountKeys for the selected keys. It is as quick if those are the node's whole share.
func (h *Held) Count(keys share.Selection, visit func(key, value []byte) bool) (count int64, err error) {
	if err := h.CheckHas(keys); err != nil {
		return 0, err
	}
	walk := func(keys share.Selection) (count int64) {
		for _, r := range clientRanges() {
			for _, r := range r.narrowedTo(keys) {
				h.store.must(scan(h.snapshot, r.From, r.To, func(key, value []byte) bool {
					if keys.Has(h.seed, key[1:]) {
						count++
					}
					return visit(key[1:], value)
				}))
			}
		}
		return count
	}
	err = h.use(func() error {
		isKnown := false
		if keys.Bins.Len() > 0 && keys.Bins == h.state.part.share.Span() {
			count, isKnown = h.store.countAsOf(h, visit)
		}
		if !isKnown {
			count = walk(keys)
		} else if !keys.Common {
			count -= walk(share.Selection{Common: true})
		}
		return nil
	})
	return count, err
}
