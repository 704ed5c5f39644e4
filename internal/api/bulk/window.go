package bulk

import (
	"math"
	"time"
)

const (
	minWindow   = 4 * batchBytes
	firstWindow = 1 << 20
	maxWindow   = 16 << 20 // a node refuses writes beyond this

	// DefaultQueue is how long a load may make writes wait. It is under the lag at
	// which a holder counts as late (R10), even if all of it is in front of one.
	DefaultQueue = 30 * time.Millisecond

	// dipInterval is how often the latency without a queue is measured afresh. It
	// changes with the leader's place and with who holds a lease.
	dipInterval = 3 * time.Second

	// A dip takes one round to send, one to be answered, and one to fade from the answers.
	dipRounds = 3

	// burst is how far sending may catch up at once after a late wake-up.
	burst = 4 * time.Millisecond
)

// A window decides how many bytes may be in flight.
//
// A write is acknowledged only when every responder has it, so its latency shows
// the queue at the slowest processor, disk or link of the cluster. A fixed window
// would either idle on a long round trip or, on a short one, build a queue that
// costs the slowest node its lease. This one grows while there is no queue and
// shrinks when there is, once a round trip. It judges by the quickest answer of
// each round trip, which a passing hiccup does not move.
//
// To see the latency without a queue, it dips now and then to a little less than
// fills the path. A full stop would cost far more, and be followed by a burst.
type window struct {
	size, used int
	queue      time.Duration // the one to aim for

	base     time.Duration // the least latency since the last dip that has ended
	nextBase time.Duration // since the last dip began
	dippedAt time.Time
	dipping  int // rounds to go

	roundStart time.Time
	least      time.Duration // in this round; zero before its first answer
	heldBack   bool          // in this round

	nextSend time.Time
}

// full reports whether the next command must wait. The first round of a dip allows less.
func (w *window) full() bool {
	if w.dipping == dipRounds {
		return float64(w.used) > 0.85*float64(w.size)*float64(w.base)/float64(w.base+w.queue)
	}
	return w.used >= w.size
}

// take counts bytes as in flight, and returns how long to wait before sending them.
// Spreading a window over its round trip keeps it from arriving as one burst.
func (w *window) take(now time.Time, bytes int) time.Duration {
	w.used += bytes
	if earliest := now.Add(-burst); w.nextSend.Before(earliest) {
		w.nextSend = earliest
	}
	wait := w.nextSend.Sub(now)
	w.nextSend = w.nextSend.Add(w.base * time.Duration(min(bytes, w.size)) / time.Duration(w.size))
	return max(wait, 0)
}

// give counts bytes as answered.
func (w *window) give(sent, answered time.Time, bytes int) {
	w.used -= bytes
	latency := max(answered.Sub(sent), 1)
	if w.roundStart.IsZero() {
		w.base, w.nextBase, w.roundStart, w.dippedAt = latency, latency, answered, answered
	}
	w.base, w.nextBase = min(w.base, latency), min(w.nextBase, latency)
	if w.least == 0 || latency < w.least {
		w.least = latency
	}
	if sent.After(w.roundStart) {
		w.endRound(answered)
	}
}

// holdBack keeps the window from growing while something else holds the load back, and
// has the load go on a little slower afterwards.
func (w *window) holdBack() { w.heldBack = true }

func (w *window) endRound(now time.Time) {
	switch {
	case w.dipping > 0:
		if w.dipping--; w.dipping == 0 {
			w.base = w.nextBase
		}
	case now.Sub(w.dippedAt) >= dipInterval:
		w.dipping, w.dippedAt, w.nextBase = dipRounds, now, math.MaxInt64
	case w.heldBack:
		w.size = max(w.size*15/16, minWindow)
	default:
		w.resize()
	}
	w.roundStart, w.least, w.heldBack = now, 0, false
}

func (w *window) resize() {
	factor := float64(w.base+w.queue) / float64(w.least)
	if w.least < w.base+w.queue/2 {
		factor = max(factor, 1.2) // or a long round trip would take minutes to fill
	}
	w.size = min(max(int(float64(w.size)*min(max(factor, 0.85), 1.5)), minWindow), maxWindow)
}
