package transport

import (
	"net"
	"time"
)

const (
	congestionSample = 100 * time.Millisecond

	// A lane is throttled once it has had bytes waiting for its window in this many more
	// samples than not, each within lossMemory of a lost packet.
	throttledSamples = 5
	lossMemory       = 5 * time.Second

	// A lane that stands by is throttled once it has lost packets in this many samples, each
	// within lossMemory of the last. Its fillers are too small to wait, however small its window.
	standbyLosses = 3

	pacedSpell = 30 * time.Second
)

// Any user may have Reno. The others may be missing or reserved.
var (
	byLoss = []string{"cubic", "reno"}
	paced  = []string{"bbr", "cubic"}
)

// congestion picks TCP's congestion control for one connection, as neither kind suits a
// log at all times. BBR all but stops for 200 ms in every ten seconds, to measure the
// round trip, and every write waits for every lane. CUBIC never stops, but one lost packet
// in thousands holds it to a few megabytes a second. So a lane has CUBIC, and BBR for a
// spell whenever losses throttle it, or would if it had to take over.
type congestion struct {
	read func() (unsent, resent uint32)
	use  func(names []string)

	standsBy bool // the lane is being kept ready for a takeover

	sampledAt, lostAt time.Time
	pacedUntil        time.Time // zero under CUBIC
	resent            uint32
	throttled         int
	losses            int // samples with a loss, since the last lossMemory without one
}

// A controller is a syscall.RawConn or a poll.Lender.
type controller interface{ Control(func(fd uintptr)) error }

// newCongestion ignores failures: the connection then keeps what it has.
func newCongestion(raw controller) *congestion {
	return &congestion{
		read: func() (unsent, resent uint32) {
			_ = raw.Control(func(fd uintptr) { unsent, resent = sendState(int(fd)) })
			return unsent, resent
		},
		use: func(names []string) { _ = raw.Control(func(fd uintptr) { setCongestionControl(int(fd), names) }) },
	}
}

// review is called before each write.
func (c *congestion) review(now time.Time) {
	if now.Sub(c.sampledAt) < congestionSample {
		return
	}
	unsent, resent := c.read()
	if c.sampledAt = now; resent != c.resent {
		if now.Sub(c.lostAt) > lossMemory {
			c.losses = 0
		}
		c.losses++
		c.resent, c.lostAt = resent, now
	}
	unready := c.standsBy && c.losses >= standbyLosses && now.Sub(c.lostAt) <= lossMemory
	switch {
	case !c.pacedUntil.IsZero():
		if now.After(c.pacedUntil) && !unready {
			c.pacedUntil = time.Time{}
			c.use(byLoss)
		}
	case unready:
		c.beginSpell(now)
	case unsent == 0 || now.Sub(c.lostAt) > lossMemory:
		c.throttled = max(c.throttled-1, 0)
	case c.throttled < throttledSamples:
		c.throttled++
	default:
		c.beginSpell(now)
	}
}

func (c *congestion) beginSpell(now time.Time) {
	c.throttled = 0
	c.pacedUntil = now.Add(pacedSpell)
	c.use(paced)
}

// pace is for a snapshot, which wants only speed, and should not flood the lanes' way.
func pace(conn net.Conn) {
	if socket, ok := conn.(controller); ok { // only Linux has a choice
		newCongestion(socket).use(paced)
	}
}
