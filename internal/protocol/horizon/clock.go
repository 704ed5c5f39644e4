package horizon

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// Longest is how far ahead a deadline may be when it is worked out. It is also R9's limit for a stamp.
	Longest = 450 * time.Millisecond

	// A Clock that is ahead of the trusted time loses one part in slowdown, until that has caught up.
	slowdown = 256

	// A Clock that is no further ahead than this costs reads nothing that shows.
	maxAhead = 2 * time.Millisecond

	// coast is how long a holder goes on counting horizons after its wall clock has stepped, or its daemon has failed.
	// That leaves time for plain grants to arrive. A node whose clock has stepped too distrusts it for a second,
	// and so releases nothing by the new time until this is over, even if the two count at different rates.
	coast = 750 * time.Millisecond
)

// A Reading is what package clocktrust says of one instant.
type Reading struct {
	Now wire.Time

	// Trusted is the time on which this node relies, or zero if it has none.
	Trusted time.Duration

	// One of these comes with Trusted: max_clock_offset, or what the daemon knows of true time (R17).
	Bound   time.Duration
	Ceiling wire.Ceiling

	// Interrupted says that trust has just ended by a step or a daemon's fault, which is no evidence against the time before.
	Interrupted bool
}

// A Clock is the time by which a node gives and counts horizons. It is the monotonic clock plus an offset.
// The offset follows the trusted time forward at once, and back only slowly. Without a trusted time it stays.
//
// So the Clock never steps back, and a node can promise something of it that holds however wrong the wall
// clocks are: see Statement. The zero Clock has not started.
type Clock struct {
	now     wire.Time
	offset  time.Duration
	trusted Reading // the last with a trusted time

	isTrusted      bool
	wasInterrupted bool // when trust last ended

	// The least offsets since two instants, which are at least Longest apart.
	older, newer low
}

type low struct{ since, offset time.Duration }

// Tick takes every reading of the clocks that the protocol acts on.
func (c *Clock) Tick(r Reading) {
	elapsed, wasTrusted := r.Now.Mono-c.now.Mono, c.isTrusted
	c.now, c.isTrusted = r.Now, r.Trusted != 0
	switch {
	case c.isTrusted && !c.HasStarted():
		c.offset, c.trusted = r.Trusted-r.Now.Mono, r
		c.older = low{r.Now.Mono, c.offset}
		c.newer = c.older
	case c.isTrusted:
		c.offset, c.trusted = max(c.offset-elapsed/slowdown, r.Trusted-r.Now.Mono), r
	case wasTrusted:
		c.wasInterrupted = r.Interrupted
	}
	if c.isCoasting() {
		c.offset += wire.Drift(elapsed)
		// A step of this size may leave the clock within its bound, and other clocks may then follow it.
		if ahead := r.Now.Wall - c.Now(); ahead > 0 && ahead <= 2*c.trusted.Bound {
			c.offset += ahead
		}
	}
	c.newer.offset = min(c.newer.offset, c.offset)
	if r.Now.Mono >= c.newer.since+Longest {
		c.older, c.newer = c.newer, low{r.Now.Mono, c.offset}
	}
}

// HasStarted reports whether this process has ever trusted its clock.
func (c *Clock) HasStarted() bool { return c.trusted.Trusted != 0 }

// IsSteady reports whether it does now, and the Clock keeps to that time. If not, timed grants are soon of no use,
// or would have reads wait early for every stamp. After all clocks are set back by a second, that lasts for four minutes.
func (c *Clock) IsSteady() bool {
	return c.isTrusted && c.Now() <= max(c.trusted.Trusted, c.trusted.Ceiling.Latest+c.now.Mono-c.trusted.Ceiling.At)+maxAhead
}

func (c *Clock) isCoasting() bool {
	return !c.isTrusted && c.wasInterrupted && c.now.Mono < c.trusted.Now.Mono+coast
}

// IsUsable reports whether reads may go by horizons.
func (c *Clock) IsUsable() bool { return c.isTrusted || c.isCoasting() }

// Now returns the time since the Unix epoch. The Clock must have started.
func (c *Clock) Now() time.Duration { return c.now.Mono + c.offset }

// Heeds reports whether a horizon is of a kind that this node can count. As with a stamp (R9), a node
// that releases waits for the voter's bound or its own, so this node's must be no larger than the voter's.
func (c *Clock) Heeds(h wire.Horizon) bool {
	if h.Until == 0 || !c.HasStarted() {
		return false
	}
	if c.trusted.Bound == 0 {
		return h.Bound == 0
	}
	return c.trusted.Bound <= h.Bound
}

// Reaches returns a reading of the monotonic clock before which this Clock has not reached a time.
// That may be in the past, and is at most Longest ahead.
func (c *Clock) Reaches(t time.Duration) time.Duration {
	left := min(t-c.Now(), Longest)
	if left < 0 {
		return c.now.Mono - slowest(-left)
	}
	return c.now.Mono + left - wire.Drift(left)
}

// deadline is Reaches for a horizon. With a daemon, true time must not have reached that either (R17).
func (c *Clock) deadline(until time.Duration) time.Duration {
	deadline, ceiling := c.Reaches(until), c.trusted.Ceiling
	switch {
	case ceiling.At == 0:
		return deadline
	case until <= ceiling.Latest: // It is still of use to reads that arrived earlier.
		return min(deadline, ceiling.At-(ceiling.Latest-until)*12/11)
	}
	return min(deadline, ceiling.MayReach(until))
}

// Statement returns a time for this node's reports, or zero. It promises this, for any later time t: no result
// of Reaches(t), past or future, lies further beyond this instant than the slowest Clock needs to get from that time to t.
//
// Future results keep that because the offset falls only slowly. Those of the last Longest keep it because
// the statement goes by their least offset, and earlier ones are over.
func (c *Clock) Statement() time.Duration {
	if !c.HasStarted() {
		return 0
	}
	return c.now.Mono + min(c.older.offset, c.newer.offset)
}

// slowest returns the most that a node's monotonic clock counts while its Clock gains so much.
func slowest(gain time.Duration) time.Duration { return gain + gain/(slowdown-1) }
