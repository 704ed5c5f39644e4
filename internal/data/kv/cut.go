package kv

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
)

// A Cut finds where a log stood at some time: after every write that had been acknowledged, and before any that had not been sent.
//
// A write's date does not settle that. It comes from the clock of the write's own node, or is missing if that node
// was in doubt. And a write may be slow to reach the leader, so dates need not rise, and one write's date says nothing
// of an earlier write. So a Cut also goes by what is known of each Span, and where it cannot tell, it says so.
type Cut struct {
	// Overtaken counts the writes after the cut, through the last one that is dated before its time.
	Overtaken uint64

	time time.Time // zero if no cut is wanted
	span Span

	isInDoubt bool   // a write has been let through that may have been sent later
	sure      uint64 // the position before the first such

	isMade      bool
	isSkewKnown bool   // where it was made
	skimmed     uint64 // writes since
	isFinal     bool   // no further write can have been acknowledged before the time
}

// A Span is what is known of a part of a log. Its times are by most voters' clocks, and zero if they are not known.
type Span struct {
	AcknowledgedFrom time.Time // none of its writes, nor any later one, was acknowledged before this
	SentBy           time.Time // all of them, and all earlier ones, had been sent by this

	Skew        calendar.Skew
	IsSkewKnown bool // If not, there may be more.
}

// Enter comes before the writes of a span.
func (c *Cut) Enter(span Span) {
	if !c.WantsMore() {
		return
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

// judge takes the date of the write that follows a position, in milliseconds. An expiry is dated early on purpose.
func (c *Cut) judge(millis int64, position uint64, isExpiry bool) {
	isDated, late := millis != 0, time.UnixMilli(millis).Sub(c.time)
	switch {
	case c.isMade:
	case c.isSpanEarly(), isDated && late <= -c.span.Skew.Behind:
		return
	case isDated && late > c.span.Skew.Ahead:
		c.isMade = true
		c.isSkewKnown = c.span.IsSkewKnown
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

func (c *Cut) doubt(after uint64) {
	if !c.isInDoubt {
		c.isInDoubt = true
		c.sure = after
	}
}

// Choices returns the positions between which the right cut lies, given the one at which it was made.
//
// A write that was overtaken by one which was sent later cannot have been acknowledged
// in time. But unless the skew is known, that other may only have had a fast clock.
func (c *Cut) Choices(position uint64) (from, to uint64) {
	from, to = position, position
	if c.isInDoubt {
		from = c.sure
	}
	if !c.isSkewKnown {
		to += c.Overtaken
	}
	return from, to
}
