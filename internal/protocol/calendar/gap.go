package calendar

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A node that has just started has seen no step, and all that had may have stopped with it. But the log remembers its last date.
// The gap between that and the clocks is an outage, a step, or both. It is taken for a step if
//
//   - the clocks are behind the log, and either one voter's is not or they are more than longOutage behind;
//   - a voter's clock is in the gap, and a key would end that has time left by that clock; or
//   - a key would end that had more than longOutage left.
//
// Any other gap is believed, so that neither an ordinary restart costs anything, nor one that mends the clocks. No key loses more than longOutage by that.
const (
	longOutage = 24 * time.Hour

	// The log of a running cluster is this close to the clocks, or else has no key that is due between them.
	logLag = 3 * time.Second
)

// A Past is the log's state, as far as it tells the time. All times are since 1970.
type Past interface {
	// LastDate returns the log's clock, which is zero until a command has had a date.
	LastDate() time.Duration

	// HasDeadlineIn reports whether a key has its deadline in (after, through].
	HasDeadlineIn(after, through time.Duration) bool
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

// OldTime returns the other time of a step, if the gap may be one. That time has passed unless the found one is right.
func (g Gap) OldTime() (old time.Duration, mayBeStep bool) {
	last := g.Past.LastDate()
	if last == 0 {
		return 0, g.HasTail && !g.IsWhole
	}
	fitsLog := func(clock time.Duration) bool { return clock >= last-logLag }
	if !fitsLog(g.Found) {
		isDoubted := g.Found < last-longOutage || slices.ContainsFunc(g.Clocks, fitsLog)
		return last, isDoubted && !g.isBelieved()
	}
	earliest := g.Found
	for _, clock := range g.Clocks {
		if fitsLog(clock) {
			earliest = min(earliest, clock)
		}
	}
	if g.mayEndKeyAfter(earliest + MaxStep) {
		return earliest, true
	}
	return last, g.mayEndKeyAfter(last + longOutage)
}

func (g Gap) mayEndKeyAfter(after time.Duration) bool {
	through := g.Found - logLag
	return after < through && (!g.IsWhole || g.Past.HasDeadlineIn(after, through))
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
