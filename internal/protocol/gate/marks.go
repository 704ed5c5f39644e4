package gate

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// id stands for a key among the marks. Its seed is secret, so nobody can make a key whose reads are
// held by the writes to another, and so learn when that is written. Nor can anyone crowd a bucket.
func (g *Gate) id(key []byte) uint64 {
	key = roster.Unit(key) // R23
	return maphash.Bytes(g.seed, key)
}

// Stamp is what R9 adds to a mark. The zero Stamp adds nothing.
type Stamp struct {
	// Reads ignore the mark until either clock reaches From, or until its slot starts.
	From wire.Time

	// TrueStop, unless zero, ends that sooner: as soon as true time may have reached it (R17).
	TrueStop time.Duration
}

// isReached goes by what is known of true time now. Later knowledge may put a stamp off.
// Each answer is safe for good, so it does not matter which one a read goes by.
func (s *Stamp) isReached(now wire.Time, known *wire.Ceiling) bool {
	if now.Mono >= s.From.Mono || now.Wall >= s.From.Wall {
		return true
	}
	return s.TrueStop != 0 && now.Mono >= known.MayReach(s.TrueStop)
}

// earliest returns a stamp that is reached as soon as either is.
func earliest(a, b Stamp) Stamp {
	return Stamp{
		From:     wire.Time{Mono: min(a.From.Mono, b.From.Mono), Wall: min(a.From.Wall, b.From.Wall)},
		TrueStop: min(cmp.Or(a.TrueStop, b.TrueStop), cmp.Or(b.TrueStop, a.TrueStop)),
	}
}

// From returns when a mark for a write with the given stop time takes effect, for
// a write received now. It is at most limit from now. The monotonic half stands in for a
// wall clock that is set back meanwhile, so it allows for drift between the two.
func From(now wire.Time, stopTime, limit time.Duration) wire.Time {
	if stopTime <= now.Wall {
		return wire.Time{}
	}
	wait := min(stopTime-now.Wall, limit)
	return wire.Time{Mono: now.Mono + wait - wire.Drift(wait), Wall: stopTime}
}

// KnowTrueTime replaces what the gate knows of true time. With the zero Ceiling,
// a mark that has a TrueStop is in effect at once. It is for the loop.
func (g *Gate) KnowTrueTime(known wire.Ceiling) {
	if known != *g.trueTime.Load() {
		g.trueTime.Store(new(known))
	}
}

// A Mark stands on the keys that a slot writes, from before this node reports receiving the slot
// until it is applied (R7).
//
// Nothing removes a mark. Readers ignore it once its slot is applied, and its memory is freed later.
// So if a new ballot overwrites the slot, reads wait for the slot on the old keys and the new.
type Mark struct {
	span // of this mark alone

	first, count uint64 // its entries in the index, one for each key that it was given
	closes       int64  // the time that it closes in place of those, or zero
	exposed      bool
	met          atomic.Bool // one of its entries is
}

// fetchedTogether is how many keys have their buckets fetched from memory at once.
const fetchedTogether = 32

// Mark marks the keys that a slot writes. They may repeat. It is for the loop.
func (g *Gate) Mark(slot wire.Slot, keys [][]byte, stamp Stamp) *Mark {
	g.index.sweep(g.applied.load())
	m := g.newMark(slot, stamp)
	var room [fetchedTogether]uint64
	for some := range slices.Chunk(keys, fetchedTogether) {
		for _, id := range g.prefetch(some, room[:0]) {
			g.index.add(id, m)
		}
	}
	return m
}

func (g *Gate) newMark(slot wire.Slot, stamp Stamp) *Mark {
	if slot > g.marked.load() {
		g.marked.store(slot)
	}
	return &Mark{span: span{lowest: slot, highest: slot, stamp: stamp}, first: g.index.next}
}

// Expose puts a mark into effect whatever the clocks say. A mark never changes, so this
// marks its keys again, without a stamp. It is for the loop.
func (g *Gate) Expose(m *Mark) {
	if m == nil || m.stamp.From.Mono == 0 || m.exposed {
		return
	}
	m.exposed = true
	if m.closes != 0 {
		g.MarkClosing(m.highest, m.closes, Stamp{})
		return
	}
	again := g.newMark(m.highest, Stamp{})
	for _, e := range g.index.entriesOf(m) {
		g.index.add(e.id, again)
	}
}

// Met returns those of a mark's keys that a read has come by, whether or not it had to wait.
// The keys must be those that Mark was given. Only speed rests on it.
func (g *Gate) Met(m *Mark, keys [][]byte) (met [][]byte) {
	if m == nil || !m.met.Load() {
		return nil
	}
	for i, e := range g.index.entriesOf(m) {
		if e.met.Load() {
			met = append(met, keys[i])
		}
	}
	return met
}

// A span sums up some marks. It may be in effect although none of them is, but never the reverse.
type span struct {
	lowest, highest wire.Slot
	stamp           Stamp
}

func (s span) join(other *span) span {
	return span{min(s.lowest, other.lowest), max(s.highest, other.highest), earliest(s.stamp, other.stamp)}
}

// A moment is all that decides whether a mark is in effect.
type moment struct {
	now     wire.Time
	known   *wire.Ceiling
	started wire.Slot
}

func (s *span) isInEffect(at *moment) bool {
	return s.lowest <= at.started || s.stamp.isReached(at.now, at.known)
}

// A prefix is the part of the log that had been applied at some time.
type prefix struct {
	last wire.Slot
	live uint64 // no earlier entry of the index is for a later slot
}

// appliedPrefix loads live first, since that follows applied.
func (g *Gate) appliedPrefix() prefix {
	live := g.index.live.Load()
	return prefix{last: g.applied.load(), live: live}
}

// newest returns the highest slot beyond a prefix that has a mark in effect on one of some keys, or zero.
func (g *Gate) newest(now wire.Time, keys [][]byte, beyond prefix) wire.Slot {
	if g.marked.load() <= beyond.last {
		return 0
	}
	at := moment{now: now, known: g.trueTime.Load(), started: g.started.load()}
	newest := beyond.last
	for _, key := range keys {
		newest = g.index.search(g.id(key), beyond.live, newest, &at)
	}
	if newest == beyond.last {
		return 0
	}
	return newest
}

// Prefetch overlaps the cache misses of the reads that are about to follow.
func (g *Gate) Prefetch(keys [][]byte) {
	if g.marked.load() <= g.applied.load() {
		return
	}
	var room [fetchedTogether]uint64
	for some := range slices.Chunk(keys, fetchedTogether) {
		g.prefetch(some, room[:0])
	}
}

// prefetch appends the ids of some keys, and fetches their buckets. The misses overlap best in a loop of their own.
func (g *Gate) prefetch(keys [][]byte, ids []uint64) []uint64 {
	for _, key := range keys {
		ids = append(ids, g.id(key))
	}
	for _, id := range ids {
		g.index.bucket(id).Load()
	}
	return ids
}
