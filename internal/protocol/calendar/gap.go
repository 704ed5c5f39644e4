package calendar

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A node that has just started has seen no step, and all that had may have stopped with it. But the log remembers its last date.
// The gap between that and the clocks is an outage, a step, or both.
//
// A start believes a gap of up to longOutage, and no further than the earliest voter's clock that is not behind the log. Beyond that
// it is taken for a step, unless no lifetime reaches there. So no start takes more than longOutage from any key.
const (
	longOutage  = 24 * time.Hour
	briefOutage = time.Minute

	// The log of a running cluster is at most this far ahead of the clocks.
	logLag = 3 * time.Second

	// MaxIdle is how far it may be behind them. The leader then dates it, so that a quiet spell is not taken for a gap.
	MaxIdle = time.Hour
)

// A Past is the log's state, as far as it tells the time. All times are since 1970.
type Past interface {
	// LastDate returns the log's clock, which is zero until a command has had a date.
	LastDate() time.Duration

	// FirstDeadlineAfter returns the earliest of any key, or zero.
	FirstDeadlineAfter(time.Duration) time.Duration
}

// A Gap is what a node that has just started finds.
type Gap struct {
	Past   Past
	Logged Hold
	Found  time.Duration   // the time by which it would end keys
	Clocks []time.Duration // the latest that each voter's clock may show

	// IsWhole says that the Past has all that was chosen before the start. Until then, it may yet get any key.
	IsWhole bool

	// HasTail says that the node has started with slots which its Past lacked. They may have its first dates.
	HasTail bool
}

// OldTime returns the other time of a step, if the gap may be one.
func (g Gap) OldTime() (old time.Duration, mayBeStep bool) {
	last := g.Past.LastDate()
	if last == 0 {
		return 0, g.HasTail && !g.IsWhole
	}
	fitsLog := func(clock time.Duration) bool { return clock >= last-logLag }
	limit := last + longOutage
	for _, clock := range g.Clocks {
		if fitsLog(clock) {
			limit = min(limit, clock)
		}
	}
	isLong := (g.Found - last).Abs() > longOutage
	switch {
	case g.isBelieved():
		return last, false
	case !fitsLog(g.Found): // Any lifetime that was given now would be too short.
		return last, isLong || slices.ContainsFunc(g.Clocks, fitsLog)
	case isLong: // Every clock is in doubt, the earliest too.
		return last, g.hasLifetimeBeyond(limit)
	}
	return limit, g.Found > limit+MaxStep+logLag && g.hasLifetimeBeyond(limit)
}

// hasLifetimeBeyond asks nothing of the found time, since a key that is not due by that yet would lose just as much.
func (g Gap) hasLifetimeBeyond(limit time.Duration) bool {
	return !g.IsWhole || g.Past.FirstDeadlineAfter(limit) != 0
}

// IsWorthAWitness reports whether the found time should wait a moment before it ends a key. A node that has kept running
// may be about to see a step, and its own clock need not differ. To wait after every brief outage would double that.
func (g Gap) IsWorthAWitness() bool {
	last := g.Past.LastDate()
	if last == 0 || g.Found <= last+briefOutage || g.isBelieved() {
		return false
	}
	first := g.Past.FirstDeadlineAfter(last)
	return !g.IsWhole || first != 0 && first <= g.Found
}

// isBelieved reports whether the log has just taken the found time. Its clock goes back only once the closed keys are cleared away.
func (g Gap) isBelieved() bool {
	return g.Logged.Verdict == Believed && g.Found >= g.Logged.New-logLag && g.Found <= g.Logged.New+longestHold
}

// VotersClocks returns the Clocks of a Gap. It takes what NewCalendar takes.
func VotersClocks(now wire.Time, links []*Link, voter bool) (clocks []time.Duration) {
	if voter {
		clocks = append(clocks, now.Wall)
	}
	for _, l := range links {
		if theirs, ok := l.reading(now, 0, 0); ok {
			clocks = append(clocks, now.Mono+time.Duration(theirs.Latest))
		}
	}
	return clocks
}
