package health

import "time"

// Lateness adds up the time that a peer has been late, and forgets it slowly.
//
// One threshold on delay cannot tell a spike from a sickness: set low, it blames
// a healthy node for one late packet, and set high, it never notices a node that
// is always a little late or that freezes briefly every second. The sum can.
type Lateness time.Duration

// Weight says how heavily a stretch of time counts against a peer.
type Weight int

// A node that is starved of its processor freezes only now and then, so that must
// count for more than being steadily a little behind.
const (
	Punctual Weight = 0
	Late     Weight = 1
	Frozen   Weight = 4
)

// Punctual time pays off lateness at this fraction of the rate.
const forgetting = 10

// Observe accounts for a stretch of time.
func (l *Lateness) Observe(elapsed time.Duration, weight Weight) {
	if weight > Punctual {
		*l += Lateness(elapsed) * Lateness(weight)
	} else {
		*l = max(0, *l-Lateness(elapsed/forgetting))
	}
}

// Cap keeps the sum within a limit, so that a long trouble is soon forgotten once it ends.
func (l *Lateness) Cap(limit time.Duration) { *l = min(*l, Lateness(limit)) }

// Over reports whether the sum is past a limit.
func (l Lateness) Over(limit time.Duration) bool { return time.Duration(l) > limit }
