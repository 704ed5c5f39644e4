package schedule

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/sys/awake"
)

// meetingMemory is how long a range keeps its stop times after one of its writes last met a read.
const meetingMemory = 30 * time.Second

// Meetings remembers in which ranges a read has lately come by a write in flight. Only there
// can stop times gain anything. Every node tells of its own, and every voter keeps them all, so
// that a new leader has nothing to learn.
//
// A meeting counts for its whole range. Finding the keys that are hot would not do: most reads
// that wait are of keys that nobody writes twice, and each delays all reads queued behind it.
type Meetings struct {
	Count uint64 // of those at this node

	view   *roster.View
	until  []awake.Time // for each of the view's ranges
	untold []bool
}

// Note records a meeting at this node.
func (m *Meetings) Note(view *roster.View, keys [][]byte) {
	m.follow(view)
	m.Count += uint64(len(keys))
	for _, key := range keys {
		m.untold[view.RangeOf(key)] = true
	}
}

// Tell returns the first key of each range with a meeting at this node since the last call.
func (m *Meetings) Tell() (starts []string) {
	for i, untold := range m.untold {
		if untold {
			starts = append(starts, m.view.Ranges[i].Start)
		}
	}
	clear(m.untold)
	return starts
}

// Hear takes what a node has told.
func (m *Meetings) Hear(now awake.Time, view *roster.View, starts []string) {
	m.follow(view)
	for _, start := range starts {
		m.until[view.RangeOf([]byte(start))] = now.Add(meetingMemory)
	}
}

// Recent reports whether the view's i-th range has had a meeting of late.
func (m *Meetings) Recent(now awake.Time, view *roster.View, i int) bool {
	m.follow(view)
	return now < m.until[i]
}

// follow moves to another view. A new range inherits from the old ones that it overlaps.
func (m *Meetings) follow(view *roster.View) {
	if m.view == view {
		return
	}
	until := make([]awake.Time, len(view.Ranges))
	for old, oldUntil := range m.until {
		span := m.view.Span(old)
		for i := view.RangeOf([]byte(span.Start)); i < len(until) && view.Span(i).Overlaps(span); i++ {
			until[i] = max(until[i], oldUntil)
		}
	}
	m.view = view
	m.until = until
	m.untold = make([]bool, len(until))
}
