package movein

import (
	"math"
	"strconv"
	"time"
)

const (
	// A slow read of a lifetime, or of the cluster's date, makes keys end that much too late. So one that takes
	// longer than slowTrip is done again, up to lifetimeTries times in all.
	slowTrip      = 1500 * time.Millisecond
	lifetimeTries = 4

	// lifetimeSlack is by how much the lifetimes of two equal keys may differ.
	lifetimeSlack = 5 * time.Second
)

// A lifetime is what a key had left at some moment between a question and its answer.
//
// It is added to a date of the cluster's own. So this machine's clock only measures the time between the two
// questions, no two clocks need agree, and a write that is held up sets the same deadline.
type lifetime struct {
	millis          int64
	asked, answered time.Time
}

// atMost returns the most milliseconds that can be left.
func (l *lifetime) atMost(now time.Time) int64 {
	const clockRateError = 1000 // one part in so many
	passed := now.Sub(l.answered)
	return l.millis - (passed - passed/clockRateError).Milliseconds()
}

func (l *lifetime) atLeast(now time.Time) int64 { return l.millis - now.Sub(l.asked).Milliseconds() }

// A dating is the cluster's time at some moment after a question.
type dating struct {
	millis int64
	asked  time.Time
}

// deadline is for PXAT or PEXPIREAT. The date must have been asked for after the lifetime was read, so that a pause
// which this machine's clock misses can only lengthen it. It adds the millisecond that each server may have rounded away.
func (l *lifetime) deadline(d dating) string {
	return strconv.FormatInt(d.millis+min(max(l.atMost(d.asked), 0), math.MaxInt64-d.millis-1)+1, 10)
}

// mayEqual takes nil for a key that never ends.
func (l *lifetime) mayEqual(other *lifetime) bool {
	if l == nil || other == nil {
		return l == other
	}
	now := time.Now()
	return max(l.atLeast(now)-other.atMost(now), other.atLeast(now)-l.atMost(now)) <= lifetimeSlack.Milliseconds()
}
