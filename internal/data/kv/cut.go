package kv

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
)

// A Cut finds where a log stood at some time: after every write that had been acknowledged, and before any that had not been sent.
//
// A write's date does not settle that. It comes from the clock of the write's own node, or is missing if that node
// was in doubt. And a write may be slow to reach the leader, so dates need not rise, and one write's date says nothing
// of an earlier write. So a Cut also goes by the skew that each write states, and by what is known of each Span.
// Where it cannot tell, it says so.
type Cut struct {
	// Overtaken counts the writes after the cut, through the last one that is dated before its time.
	Overtaken uint64

	time time.Time // zero if no cut is wanted
	span Span

	isInDoubt bool   // a write has been let through that may have been sent later
	sure      uint64 // the position before the first such

	isMade  bool
	skimmed uint64 // writes since
	isFinal bool   // no further write can have been acknowledged before the time
}

// A Span is what is known of a part of a log. Its times are by most voters' clocks, and zero if they are not known.
type Span struct {
	AcknowledgedFrom time.Time // none of its writes, nor any later one, was acknowledged before this
	SentBy           time.Time // all of them, and all earlier ones, had been sent by this

	Skew        calendar.Skew
	IsSkewKnown bool // If not, there may be more.

	isSkewStated bool // by each write, so that those two do not count
}

// Enter comes before the writes of a span.
func (c *Cut) Enter(span Span) {
	if !c.WantsMore() {
		return
	}
	if span.isSkewStated {
		span.Skew = calendar.Skew{}
	} else if !span.IsSkewKnown {
		span.Skew = span.Skew.Union(calendar.Unmeasured())
	}
	c.span = span
	if !span.AcknowledgedFrom.Before(c.time) {
		c.isMade = true
		c.isFinal = true
	} else if c.isSpanEarly() {
		c.isInDoubt = false
	}
}

func (c *Cut) isSpanEarly() bool { return !c.span.SentBy.IsZero() && !c.span.SentBy.After(c.time) }

// WantsMore reports whether the dates of further writes could matter.
func (c *Cut) WantsMore() bool { return !c.time.IsZero() && !c.isFinal }

// judge takes the write that follows a position. An expiry is dated early on purpose.
func (c *Cut) judge(o *op, position uint64) {
	millis, isExpiry := o.time, o.command == &reapCommand
	isDated, late := millis != 0, time.UnixMilli(millis).Sub(c.time)
	switch {
	case c.isMade:
	case c.isSpanEarly(), isDated && late <= -c.earliness(o):
		return
	case isDated && late > max(c.span.Skew.Ahead, o.skew.duration().Ahead):
		c.isMade = true
	default:
		c.doubt(position)
		return
	}
	c.skimmed++
	if isDated && late <= 0 && !isExpiry {
		c.Overtaken = c.skimmed
	}
	c.isFinal = late > calendar.MaxDateError
}

// earliness returns by how much a write may be dated early. A node that dates most writes late
// dates one early if it states a deadline that is about to pass: see Command.Date.
func (c *Cut) earliness(o *op) time.Duration {
	skew := c.span.Skew
	skew.Behind = max(skew.Behind, o.skew.duration().Behind)
	if o.command.timeUse(o.args, estimates{o.time, o.time + 2*skew.Ahead.Milliseconds()})&nearDeadline != 0 {
		return max(skew.Behind, skew.Ahead)
	}
	return skew.Behind
}

func (c *Cut) doubt(after uint64) {
	if !c.isInDoubt {
		c.isInDoubt = true
		c.sure = after
	}
}

// Choices returns the positions between which the right cut lies, given the one at which it was made.
// A write that was overtaken by one which was sent later cannot have been acknowledged in time.
func (c *Cut) Choices(position uint64) (from, to uint64) {
	from, to = position, position
	if c.isInDoubt {
		from = c.sure
	}
	return from, to
}
