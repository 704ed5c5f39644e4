package calendar

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A LowerBound finds a time that has certainly passed, while the voters' clocks disagree. Any majority has
// a right clock, so a deadline that has passed by all of a majority's has truly passed.
//
// Clocks that go wrong in turn could look like such a majority for a moment: see Confirmer.
// So it takes the lowest that was found over more than together. The zero value knows nothing.
type LowerBound struct {
	older, newer Calendar // the lowest in the last period, and in this one so far
	periodEnd    time.Duration
	notedAt      time.Duration
}

// Note takes what NewCalendar takes. It must be called every few hundred milliseconds.
func (b *LowerBound) Note(now wire.Time, links []*Link, voter bool) {
	fresh, _ := NewCalendar(now, links, voter, now.Mono-together)
	if now.Mono >= b.periodEnd {
		*b = LowerBound{older: b.newer, newer: fresh.Earliest, periodEnd: now.Mono + together}
	}
	b.newer = min(b.newer, fresh.Earliest)
	b.notedAt = now.Mono
}

// Passed returns that time. Its wall time is zero if none is known.
func (b *LowerBound) Passed(now wire.Time) wire.Time {
	lowest := min(b.older, b.newer)
	if lowest <= 0 || now.Mono > b.notedAt+together {
		return wire.Time{Mono: now.Mono}
	}
	return wire.Time{Mono: now.Mono, Wall: now.Mono + time.Duration(lowest)}
}
