// Package awake has the clock that stands still while a node is paused.
//
// A node judges its peers by this clock, so that it does not find all of them overdue when it wakes.
// Leases, and all else that a right answer rests on, use the monotonic clock of wire.Time, which
// runs through a pause. A lease on this clock would outlive a pause, and serve stale reads.
// So its readings have a type of their own, and to mix the two clocks does not compile.
package awake

import "time"

// Time is a reading of the clock. It means nothing to another process. Zero is long before Start.
type Time time.Duration

// Start is a process's first reading. It makes whatever has never happened seem to have happened long ago.
const Start = Time(time.Hour)

// Add returns the reading d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns for how long the node was awake between an earlier reading and t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// A Timer says when something periodic is due. The zero Timer is due at once.
type Timer struct {
	next Time
}

// Due reports whether the timer is due, and if so sets it again.
// It keeps to its schedule, unless a whole interval was missed.
func (t *Timer) Due(now Time, interval time.Duration) bool {
	if now < t.next {
		return false
	}
	if t.next = t.next.Add(interval); t.next <= now {
		t.next = now.Add(interval)
	}
	return true
}

// Next returns when the timer is next due.
func (t *Timer) Next() Time { return t.next }
