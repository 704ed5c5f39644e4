package store

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// minStretch is how many keys can be walked in the time that it takes to seek one.
const minStretch = 256

// maxStretches also bounds the changed keys that are noted. With more of those, most stretches would be stale.
func (o Options) maxStretches() int { return int(min(o.Memory>>12, 1<<20)) }

// countMemory bounds the keyCosts of the stretches, and those of the changed keys. So there are fewer if keys are long.
func (o Options) countMemory() int { return o.maxStretches() * leastKeyCost }

const leastKeyCost = 64

func keyCost(length int) int { return max(length, leastKeyCost) }

// A keyCount counts the saved keys exactly, and walks only where they have changed since it last did.
//
// A running count would make each SET read the disk, only to learn whether its key is new. So the first
// count walks all keys, and remembers how many each stretch has. From then on, saves note their keys.
// The next count walks the stretches in which those lie:
//
//	stretches   [a── 256 ──)[f── 256 ──)[m── 256 ──)[t── 97 ──
//	changed                     h  k
//	walked                  [──────────)
//
// After too many changes the noting stops, and the next count walks everything. So writes
// pay nothing for this unless somebody has counted lately.
type keyCount struct {
	changes changedKeys

	mu        sync.Mutex // held for a whole count
	slot      wire.Slot  // as of which the stretches are right, unless they are stale
	stretches []stretch  // in order; together they cover Data
	width     int64      // the keys in a new one
}

// A stretch reaches until the next one starts.
type stretch struct {
	start   string
	keys    int64
	isStale bool
}

// changedKeys has every key that has changed after a slot. It hears of a change before Pebble does.
type changedKeys struct {
	mu    sync.Mutex
	after wire.Slot
	slots map[string]wire.Slot // of each key's last change; nil while none are noted
	cost  int                  // of those keys
}

func (c *changedKeys) reset() { c.slots, c.cost = map[string]wire.Slot{}, 0 }

func (c *changedKeys) put(key string, slot wire.Slot) {
	before := len(c.slots)
	c.slots[key] = slot
	c.cost += (len(c.slots) - before) * keyCost(len(key))
}

func (c *changedKeys) begin() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.slots == nil {
		c.reset()
	}
}

func (c *changedKeys) note(save *machine.Save, limit int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range save.Mutations {
		m := &save.Mutations[i]
		if m.Space != machine.Data {
			continue
		}
		if m.Ranged || c.cost >= limit {
			c.slots = nil
		}
		if c.slots == nil {
			c.after = save.Checkpoint.Slot
			return
		}
		c.put(string(m.Key), save.Checkpoint.Slot)
	}
}

// take returns at least the keys that changed in the slots (from, to], if it knows them. It then forgets
// those slots. Saves wait for its lock, so it does not hold that while it goes through all the keys.
func (c *changedKeys) take(from, to wire.Slot) (keys []string, isKnown bool) {
	c.mu.Lock()
	taken, isKnown := c.slots, c.after <= from
	c.reset()
	c.mu.Unlock()

	keys = slices.Collect(maps.Keys(taken))
	maps.DeleteFunc(taken, func(_ string, slot wire.Slot) bool { return slot <= to })

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.slots != nil {
		for key, slot := range taken {
			c.put(key, max(c.slots[key], slot))
		}
	}
	return keys, isKnown
}

// CountKeys returns how many keys there are as of one save, which is no earlier than the latest. It
// shows visit those that it has to walk. If that returns false, the result means nothing, but the next count goes on from there.
func (s *Store) CountKeys(visit func(key, value []byte) bool) int64 {
	state := s.acquireView().state
	defer state.release()
	c := &state.keyCount
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changes.begin()
	s.must(state.gatherer.flush())
	it, err := state.db.NewIter(nil)
	s.must(err)
	keys, err := c.count(it, s.options, visit)
	s.must(errors.Join(err, it.Close()))
	return keys
}

// countAsOf is CountKeys for a state that is held. It cannot tell if a later one has been counted.
func (s *Store) countAsOf(h *Held, visit func(key, value []byte) bool) (keys int64, isKnown bool) {
	c := &h.state.keyCount
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.slot > h.checkpoint.Slot {
		return 0, false
	}
	c.changes.begin()
	it, err := h.snapshot.NewIter(nil)
	s.must(err)
	keys, err = c.count(it, s.options, visit)
	s.must(errors.Join(err, it.Close()))
	return keys, true
}

func (c *keyCount) count(it *pebble.Iterator, options Options, visit func(key, value []byte) bool) (keys int64, err error) {
	if !it.SeekGE(checkpointKey) || !bytes.Equal(it.Key(), checkpointKey) { // Nothing has been saved.
		return 0, it.Error()
	}
	checkpoint, err := codec.ParseCheckpoint(it.Value())
	if err != nil {
		return 0, err
	}
	c.advanceTo(checkpoint.Slot)

	r := recount{it: it, options: options, visit: visit, width: c.width}
	if err := r.run(c.stretches); err != nil {
		return 0, err
	}
	c.stretches, c.width = r.stretches, r.width
	for _, s := range c.stretches {
		keys += s.keys
	}
	return keys, nil
}

// advanceTo marks the stretches that have changed by a slot.
func (c *keyCount) advanceTo(slot wire.Slot) {
	changed, isKnown := c.changes.take(c.slot, slot)
	c.slot = slot
	if !isKnown || c.stretches == nil {
		c.stretches = []stretch{{isStale: true}}
		c.width = minStretch
	}
	for _, key := range changed {
		next := sort.Search(len(c.stretches), func(i int) bool { return c.stretches[i].start > key })
		c.stretches[next-1].isStale = true
	}
}

// A recount makes new stretches from old ones.
type recount struct {
	it      *pebble.Iterator
	options Options
	visit   func(key, value []byte) bool

	stretches []stretch
	cost      int // of their starts
	width     int64
	isStopped bool
}

func (r *recount) run(old []stretch) error {
	for len(old) > 0 {
		first := old[0]
		old = old[1:]
		if !first.isStale || r.isStopped {
			r.add(first)
			continue
		}
		for len(old) > 0 && old[0].isStale {
			old = old[1:]
		}
		var end []byte
		if len(old) > 0 {
			end = []byte(old[0].start)
		}
		if err := r.walk(first.start, end); err != nil {
			return err
		}
	}
	return nil
}

// walk adds the stretches for [start, end).
func (r *recount) walk(start string, end []byte) error {
	r.it.SetBounds(bounds(machine.Data, []byte(start), end))
	current := r.add(stretch{start: start})
	uncounted := []byte(r.options.Uncounted)
	for more := r.it.First(); more; {
		key := r.it.Key()[1:]
		if len(uncounted) > 0 && bytes.HasPrefix(key, uncounted) {
			more = r.it.SeekGE(endOfPrefix(appendStateKey(nil, machine.Data, uncounted)))
			continue
		}
		if current.keys >= r.width {
			current = r.add(stretch{start: string(key)})
		}
		if !r.visit(key, r.it.Value()) {
			current.isStale = true
			r.isStopped = true
			break
		}
		current.keys++
		more = r.it.Next()
	}
	return r.it.Error()
}

func (r *recount) add(s stretch) *stretch {
	if r.cost >= r.options.countMemory() {
		r.widen()
	}
	r.cost += keyCost(len(s.start))
	r.stretches = append(r.stretches, s)
	return &r.stretches[len(r.stretches)-1]
}

// widen joins the stretches in pairs.
func (r *recount) widen() {
	joined := r.stretches[:0]
	r.cost = 0
	for pair := range slices.Chunk(r.stretches, 2) {
		both := stretch{start: pair[0].start}
		for _, s := range pair {
			both.keys += s.keys
			both.isStale = both.isStale || s.isStale
		}
		joined = append(joined, both)
		r.cost += keyCost(len(both.start))
	}
	r.stretches = joined
	r.width = min(2*r.width, math.MaxInt32)
}

// endOfPrefix turns a prefix of the state's keys into the first key after all that have it.
func endOfPrefix(prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	prefix[len(prefix)-1]++
	return prefix
}
