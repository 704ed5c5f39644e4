package gate

import (
	"slices"
	"sync/atomic"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// firstUnplaced and the numbers above it stand in for the slots of early marks. No log gets that far,
// so a read that waits for one waits until the mark has a real slot.
const firstUnplaced wire.Slot = 1 << 62

// An Early is a mark on the keys of a write that is announced, and has no slot here yet (R30).
//
// It ends when it is placed in a slot. Reads that arrive later go by that slot's own mark. Reads whose
// tickets name the early mark wait for that slot, and for no write that has taken effect since.
//
// A slot mostly comes before the stop time of its notice. Then no early mark is in effect, and a read
// learns that from one word.
type Early struct {
	stamp Stamp
	slot  atomicSlot
	links []earlyLink // one for each key
}

// An earlyLink is an element of a bucket's list. One that is taken out still leads to the rest, for a reader that is on it.
type earlyLink struct {
	id   uint64
	mark *Early
	next atomic.Pointer[earlyLink]
	from *atomic.Pointer[earlyLink] // what leads here; it belongs to the loop
}

// earlyMarks finds the early marks on a key. Unlike other marks they end in any order, so the index cannot hold them.
type earlyMarks struct {
	soonest atomic.Pointer[Stamp]       // none is in effect before this is reached; nil if there are none
	buckets []atomic.Pointer[earlyLink] // made before soonest is first set

	// The rest belongs to the loop.
	marks    []*Early // those that stand, and some that have been placed
	count    wire.Slot
	isUntidy bool
}

// MarkEarly marks the keys of a notice. It is for the loop.
func (g *Gate) MarkEarly(keys [][]byte, stamp Stamp) *Early {
	x := &g.early
	if x.buckets == nil {
		x.buckets = make([]atomic.Pointer[earlyLink], len(g.index.buckets))
	}
	m := &Early{stamp: stamp, links: make([]earlyLink, len(keys))}
	m.slot.store(firstUnplaced + x.count)
	x.count++
	x.marks = append(x.marks, m)
	for i, key := range keys {
		link := &m.links[i]
		link.id = g.id(key)
		link.mark = m
		link.insert(x.bucket(link.id))
	}
	if soonest := x.soonest.Load(); soonest != nil {
		stamp = earliest(stamp, *soonest)
	}
	x.soonest.Store(&stamp)
	return m
}

func (x *earlyMarks) bucket(id uint64) *atomic.Pointer[earlyLink] {
	return &x.buckets[id&uint64(len(x.buckets)-1)]
}

func (l *earlyLink) insert(bucket *atomic.Pointer[earlyLink]) {
	if next := bucket.Load(); next != nil {
		l.next.Store(next)
		next.from = &l.next
	}
	l.from = bucket
	bucket.Store(l) // last, since readers may find it from now on
}

func (l *earlyLink) remove() {
	next := l.next.Load()
	if next != nil {
		next.from = l.from
	}
	l.from.Store(next)
	l.from = nil
}

// Place ends an early mark, and has the reads that wait for it wait for its write's slot, or with zero for nothing.
// The slot must have its own mark already. It is for the loop.
func (g *Gate) Place(m *Early, slot wire.Slot) {
	standIn := m.slot.load()
	m.slot.store(slot)
	for i := range m.links {
		m.links[i].remove()
	}
	g.early.isUntidy = true
	for _, h := range g.holds.take(standIn) {
		g.park(h, true)
	}
}

// TidyEarly spares reads the search for early marks that have been placed. The loop calls it once a round.
func (g *Gate) TidyEarly() {
	x := &g.early
	if !x.isUntidy {
		return
	}
	x.isUntidy = false
	x.marks = slices.DeleteFunc(x.marks, func(m *Early) bool { return m.slot.load() < firstUnplaced })
	if len(x.marks) == 0 {
		x.soonest.Store(nil)
		return
	}
	soonest := x.marks[0].stamp
	for _, m := range x.marks {
		soonest = earliest(soonest, m.stamp)
	}
	x.soonest.Store(&soonest)
}

// earlyList is the early marks that a ticket names.
type earlyList struct {
	mark *Early
	rest *earlyList
}

// earlyInEffect returns the early marks that are in effect on some keys.
func (g *Gate) earlyInEffect(now wire.Time, keys [][]byte) (found *earlyList) {
	if g.early.soonest.Load() != nil { // Only this much is inlined into every read.
		found = g.searchEarly(now, keys)
	}
	return found
}

func (g *Gate) searchEarly(now wire.Time, keys [][]byte) (found *earlyList) {
	soonest := g.early.soonest.Load()
	if soonest == nil {
		return nil
	}
	known := g.trueTime.Load()
	if !soonest.isReached(now, known) {
		return nil
	}
	for _, key := range keys {
		id := g.id(key)
		for link := g.early.bucket(id).Load(); link != nil; link = link.next.Load() {
			if link.id == id && link.mark.stamp.isReached(now, known) {
				found = &earlyList{link.mark, found}
			}
		}
	}
	return found
}

// awaited returns the slot that a ticket waits for, as far as that is known yet.
func (t Ticket) awaited() wire.Slot {
	slot := t.slot
	for l := t.early; l != nil; l = l.rest {
		slot = max(slot, l.mark.slot.load())
	}
	return slot
}
