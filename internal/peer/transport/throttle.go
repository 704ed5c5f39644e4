package transport

import "time"

const (
	// A lane takes this share of its link's width. The rest is for the other lanes, and for errors of measure.
	throttleShare = 0.93

	// It is held to that only if that is this many times the rate for which it stands by.
	leastHeadroom = 1.15

	// A backlog that outlasts a takeover's, and makes no queue, gets so much more in each sample.
	throttlePatience = 2 * time.Second
	throttleGain     = 1.1
)

// A throttle holds a lane's connection to the width that a survey has found.
//
// A lane that stands by has a window far larger than a narrow link and its queue. A new leader's backlog
// would overflow that queue, and take its reports with it. TCP needs so long to repair those that
// the voters would replace that leader too.
type throttle struct {
	width  float64   // bytes a second; zero unless the link has been found narrow
	rate   float64   // the same; zero if the connection has no limit
	heldAt time.Time // since then, bytes have waited and the link has shown no queue
}

// review is told the rate for which the lane stands by, if any.
func (t *throttle) review(now time.Time, state sendState, standby float64) {
	fitting := throttleShare * t.width
	switch {
	case standby == 0, fitting < leastHeadroom*standby:
		t.rate = 0
	case state.unsent == 0, state.isQueued(), t.rate == 0:
		t.rate = fitting
		t.heldAt = now
	case now.Sub(t.heldAt) > throttlePatience:
		t.rate *= throttleGain
	}
}
