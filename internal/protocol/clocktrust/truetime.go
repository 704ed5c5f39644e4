package clocktrust

import (
	"math"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file is R17: what a Judge says when the clock's error comes from a time daemon.
//
// Each such node has an interval that holds true time. A responder ignores a write only while
// its interval ends before the stop time. A releaser waits until its interval, or a peer's,
// begins after it. True time cannot be on both sides at once, so no two nodes need agree on
// anything, and a wide interval delays only the node that has it.

// NewForDaemon returns the judge for a node whose file has clock_source = "daemon".
func NewForDaemon(now wire.Time) *Judge {
	j := New(0, now)
	j.daemon = &daemon{}
	return j
}

// Take takes the daemon's latest reading. It must be fetched before the clocks are next Read.
func (j *Judge) Take(r Reading) { j.daemon.take(r) }

// Interval returns this node's interval, if it has one. It is for plans and for operators, and
// leaves out a slew that has begun since the daemon's last reading: see Ceiling and Vouch.
func (j *Judge) Interval() (_ wire.Interval, ok bool) {
	if j.daemon == nil || !j.trusted {
		return wire.Interval{}, false
	}
	return j.daemon.interval(j.steps.last), true
}

// Claim returns what the daemon says, trusted or not, or else the zero Interval.
func (j *Judge) Claim() wire.Interval {
	if j.daemon == nil || j.daemon.fault(j.steps.last) != "" {
		return wire.Interval{}
	}
	return j.daemon.claim(j.steps.last)
}

// IgnoreUntil returns the time on this node's wall clock until which reads may ignore an
// entry's write, or zero if they must wait for it from now on. The wall clock has no say
// about a stop time in true time, which the gate compares with the Ceiling.
func (j *Judge) IgnoreUntil(e *wire.Entry) time.Duration {
	switch {
	case e.TrueTime:
		return math.MaxInt64
	case j.Heeds(e.ClockBound):
		return e.StopTime - j.lag()
	}
	return 0
}

// Ceiling returns the end of this node's interval at the daemon's last reading, or the zero
// Ceiling if it has no bound.
func (j *Judge) Ceiling() wire.Ceiling {
	if j.daemon == nil || !j.trusted {
		return wire.Ceiling{}
	}
	ceiling := j.daemon.ceiling()
	ceiling.Latest += j.lag()
	return ceiling
}

// Vouch returns a time that true time has passed by this node's own interval, or zero.
// What it has only heard is left out, or a wrong word could go round for ever.
func (j *Judge) Vouch() time.Duration {
	if j.daemon == nil || !j.trusted {
		return 0
	}
	return j.daemon.earliest(j.steps.last) - j.lead()
}

// Hear takes what a peer vouched for in a report that has just arrived.
func (j *Judge) Hear(passed time.Duration) { j.hearsay.hear(j.steps.last, passed) }

// Passed returns a time that true time has passed by this node's interval or a peer's, or zero.
func (j *Judge) Passed() time.Duration { return max(j.Vouch(), j.hearsay.read(j.steps.last)) }

// The sources of a bound on the clock, as operators see them.
const (
	NoSource     = "none"
	OffsetSource = "max_clock_offset"
	DaemonSource = "daemon"
)

// Status is the verdict, for operators.
type Status struct {
	Source string

	// Error is the daemon's, or else max_clock_offset. It is zero if there is no bound, and
	// Fault then says why.
	Error time.Duration
	Fault string

	// Wait is about the longest that this clock makes a read wait for a stamped write.
	Wait time.Duration

	// Ahead is set if the clock seems outside its bound, but by too little to be distrusted. It may be negative.
	Ahead time.Duration
}

// Status returns the verdict.
func (j *Judge) Status() Status {
	s := Status{Source: OffsetSource, Error: j.Bound(), Wait: j.Bound()}
	if j.daemon != nil {
		i, _ := j.Interval()
		s = Status{Source: DaemonSource, Error: i.Error, Wait: 2 * i.Error, Fault: j.daemon.fault(j.steps.last)}
	}
	s.Ahead = j.seemsOut()
	s.Wait += j.lag() + j.lead()
	switch {
	case j.promisesNothing():
		return Status{Source: NoSource, Fault: "its file sets neither clock_source nor max_clock_offset"}
	case j.trusted || s.Fault != "":
	case j.bad:
		s.Fault = "its clock disagrees with the voters'"
	default:
		s.Fault = "its clock is not yet seen to agree with a majority of voters'"
	}
	return s
}
