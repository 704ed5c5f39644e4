package admission

import "time"

// baselinePeriod is how long all writes must have been slower before the baseline rises.
const baselinePeriod = time.Second

// A Baseline is how long an origin's writes take when they do not queue behind each other.
//
// An origin takes writes that are slower than distance explains for the sign of a queue, and allows fewer in
// flight. But slow disks, a far responder or a detour also make them slower, and then no smaller window helps.
// It would shrink to its least, and most writes would be refused by a cluster that had time to spare.
//
// So the origin learns from its quickest writes. The baseline rises only while it has little in
// flight. Otherwise an overload's own queue would raise it, and with it the queue, again and again.
type Baseline struct {
	learnt   time.Duration
	quickest time.Duration // in this period; zero before its first write
	since    time.Duration
}

// Observe takes the time that a write took.
func (b *Baseline) Observe(now, took time.Duration, hasLittleInFlight bool) {
	b.learnt = min(b.learnt, took)
	if b.quickest == 0 || took < b.quickest {
		b.quickest = took
	}
	if now < b.since+baselinePeriod {
		return
	}
	if hasLittleInFlight {
		b.learnt = b.quickest
	}
	b.quickest = 0
	b.since = now
}

// Time returns the baseline, or zero if it is not known yet.
func (b *Baseline) Time() time.Duration { return b.learnt }
