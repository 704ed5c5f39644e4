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
// spell whenever losses throttle it.
type congestion struct {
	read func() sendState // any goroutine may call it
	use  func(names []string)

	sampledAt, lostAt time.Time
	pacedUntil        time.Time // zero under CUBIC
	resent            uint32
	throttled         int
}

// sendState is what the kernel says of a connection.
type sendState struct {
	unsent    uint32 // bytes that wait for the congestion window
	resent    uint32 // packets
	delivered uint64 // bytes
}

// A controller is a syscall.RawConn or a poll.Lender.
type controller interface{ Control(func(fd uintptr)) error }

// newCongestion ignores failures: the connection then keeps what it has.
func newCongestion(raw controller) *congestion {
	return &congestion{
		read: func() (state sendState) {
			_ = raw.Control(func(fd uintptr) { state = readSendState(int(fd)) })
			return state
		},
		use: func(names []string) { _ = raw.Control(func(fd uintptr) { setCongestionControl(int(fd), names) }) },
	}
}

// review is called before each write.
func (c *congestion) review(now time.Time) {
	if now.Sub(c.sampledAt) < congestionSample {
		return
	}
	state := c.read()
	if c.sampledAt = now; state.resent != c.resent {
		c.resent, c.lostAt = state.resent, now
	}
	switch {
	case !c.pacedUntil.IsZero():
		if now.After(c.pacedUntil) {
			c.pacedUntil = time.Time{}
			c.use(byLoss)
		}
	case state.unsent == 0 || now.Sub(c.lostAt) > lossMemory:
		c.throttled = max(c.throttled-1, 0)
	case c.throttled < throttledSamples:
		c.throttled++
	default:
		c.throttled, c.pacedUntil = 0, now.Add(pacedSpell)
		c.use(paced)
	}
}

// pace is for a snapshot, which wants only speed, and should not flood the lanes' way.
func pace(conn net.Conn) {
	if socket, ok := conn.(controller); ok { // only Linux has a choice
		newCongestion(socket).use(paced)
	}
}
