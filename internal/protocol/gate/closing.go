package gate

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A closing is a slot that ends every key whose deadline is at or before some time (R33). So it is a write
// to all those keys, and the proof in read.go holds for it. But its mark names no key, and a read learns
// that the mark is on its key only by looking. A read may not show a live key whose deadline has passed by:
//
//   - a closing that was in effect when the read arrived, since some node may have hidden the key already;
//   - the state's time after the look, since the look may have mixed the states before and after a closing;
//   - the node's clock when the read arrived. This only adds waits, so a wrong clock gives no wrong order.
//
// Such a read waits for the first closing that covers the deadline, and looks again.

// A Look reads the values of some keys, for a read that arrived no later than the given time.
type Look func(arrival wire.Time) Sight

// NoLook is the Look of a read that only waits for the writes to its keys.
func NoLook(wire.Time) Sight { return Sight{} }

// A Sight is what a look saw of deadlines. Times are in milliseconds since 1970.
type Sight struct {
	// Deadline is the earliest among the keys that it showed. If it is zero, the other fields are too.
	Deadline int64

	// Now is the date of the read's arrival, or the state's time after the look if that is later.
	Now int64

	// MayClose is false if no closing is to be expected, as below the feature level that has them.
	MayClose bool
}

// ClosingPatience is how long after its deadline a key's closing is still expected.
const ClosingPatience = time.Second

// IsLapsed reports whether a key is so long overdue that a read must end it by way of the log.
func (s Sight) IsLapsed() bool {
	return !s.MayClose || s.Now-s.Deadline > ClosingPatience.Milliseconds()
}

// Join returns the Sight of two looks that pass the gate as one.
func (s Sight) Join(later Sight) Sight {
	switch {
	case later.Deadline == 0:
		return s
	case s.Deadline != 0:
		later.Deadline, later.Now = min(s.Deadline, later.Deadline), max(s.Now, later.Now)
	}
	return later
}

// unclosed stands in for the slot of a closing that has not been received. No log gets that far.
const unclosed = firstUnplaced - 1

// A closingList never changes. Slots may repeat and go back, since a new ballot overwrites slots and no mark is removed (R7).
type closingList struct {
	marks  []closingMark
	latest int64 // no mark has a later time
}

// with returns a list that has one more mark, and lacks the first ones as far as they are stale. The two share their memory.
func (l *closingList) with(m closingMark, stale wire.Slot) *closingList {
	const short = 64
	next := &closingList{marks: l.marks, latest: max(l.latest, m.time)}
	for len(next.marks) > 0 && next.marks[0].slot() <= stale {
		next.marks = next.marks[1:]
	}
	next.marks = append(next.marks, m)
	if len(next.marks) <= short { // The clocks may have been set back.
		next.latest = 0
		for i := range next.marks {
			next.latest = max(next.latest, next.marks[i].time)
		}
	}
	return next
}

type closingMark struct {
	span
	time  int64
	early *Early // nil unless it comes from a notice (R30)
}

// slot is beyond unclosed for an early mark that has not been placed, and zero for one that is void.
func (m *closingMark) slot() wire.Slot {
	if m.early != nil {
		return m.early.slot.load()
	}
	return m.highest
}

type closings struct {
	list atomic.Pointer[closingList] // never nil

	// stale is the slot through which the next list drops marks. It lags by one list, so that a read
	// which a closing has overtaken still finds that closing, and waits for no later one.
	stale wire.Slot
}

// MarkClosing is Mark for a slot that closes a time. It is for the loop.
func (g *Gate) MarkClosing(slot wire.Slot, time int64, stamp Stamp) *Mark {
	m := &Mark{span: span{lowest: slot, highest: slot, stamp: stamp}, closes: time}
	g.addClosing(closingMark{span: m.span, time: time})
	for _, h := range g.holds.take(unclosed) {
		g.park(h, true)
	}
	return m
}

// MarkClosingEarly is MarkEarly for the notice of a closing.
func (g *Gate) MarkClosingEarly(time int64, stamp Stamp) *Early {
	m := g.MarkEarly(nil, stamp)
	g.addClosing(closingMark{span: span{lowest: firstUnplaced, stamp: stamp}, time: time, early: m})
	return m
}

func (g *Gate) addClosing(m closingMark) {
	c := &g.closings
	c.list.Store(c.list.Load().with(m, c.stale))
	c.stale = g.applied.load()
}

// A dueKey is a deadline that a look showed alive, and the last slot that was applied before that look.
type dueKey struct {
	deadline int64 // zero if there is none
	shown    wire.Slot
}

func (k dueKey) isClosedBy(m *closingMark) bool { return m.time >= k.deadline && m.slot() > k.shown }

// isClosing reports whether a key had a closing in effect when a ticket was taken.
func (g *Gate) isClosing(t *Ticket, k dueKey) bool {
	if k.deadline > t.closings.latest {
		return false
	}
	at := moment{now: t.arrival, known: g.trueTime.Load(), started: g.started.load()}
	for i := range t.closings.marks {
		if m := &t.closings.marks[i]; k.isClosedBy(m) && m.isInEffect(&at) {
			return true
		}
	}
	return false
}

// closingOf returns the first slot that closes a key, or unclosed.
func (g *Gate) closingOf(k dueKey) wire.Slot {
	first, list := unclosed, g.closings.list.Load()
	for i := range list.marks {
		if m := &list.marks[i]; k.isClosedBy(m) {
			first = min(first, m.slot())
		}
	}
	return first
}

// WillClose reports whether a closing that is marked, and not yet applied, covers a deadline.
func (g *Gate) WillClose(deadline int64) bool {
	k := dueKey{deadline, g.applied.load()}
	return slices.ContainsFunc(g.closings.list.Load().marks, func(m closingMark) bool { return k.isClosedBy(&m) })
}
