package transport

import (
	"net"
	"time"
)

const (
	congestionSample = 100 * time.Millisecond

	// Below this round trip, a small window costs a lane little, and soon grows.
	farRoundTrip = 2 * time.Millisecond

	// restartAfter is shorter than the time for which any version of BBR trusts its measure of the round trip.
	restartAfter = 4 * time.Second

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
	paced  = []string{"bbr"}
)

// congestion picks TCP's congestion control for one connection.
//
// A takeover needs lanes that can carry a burst at once. CUBIC shrinks a window at each lost packet,
// and whenever it is not used, and a far lane then takes a second or more to grow it again. BBR
// does neither, so a far lane has BBR if the system allows it.
//
// On a narrow link BBR's bursts overflow the queue, and take the reports with them. So a lane on
// such a link has CUBIC, as a near one does. Those have BBR only for a spell, whenever losses
// throttle them, or would if they had to take over.
//
// BBR all but stops for 200 ms in every ten seconds, to drain its queue and measure the round trip,
// and every write waits for every lane. A lane with no backlog has no queue to drain. So it starts
// BBR afresh before that is due, which leaves its window as it is.
type congestion struct {
	read  func() sendState
	use   func(names []string) bool
	limit func(rate float64) // zero lifts it

	throttle throttle

	standsBy    bool    // the lane is being kept ready for a takeover
	standbyRate float64 // for so many bytes a second
	narrow      bool    // an opening has found its link narrow

	far       bool
	paced     bool      // the lane has BBR
	startedAt time.Time // when it last asked for that

	sampledAt, lostAt time.Time
	spellUntil        time.Time // zero between spells
	resent            uint32
	throttled         int
	losses            int // samples with a loss, since the last lossMemory without one
}

// sendState is what the kernel says of a connection's sending side. It is zero if the kernel says nothing.
type sendState struct {
	window, windowUsed int    // bytes, counting each packet as a full one
	inFlight, unsent   int    // bytes
	resent             uint32 // packets, ever
	delivered          uint64 // bytes, ever
	repairing          bool   // packets are lost, or seem so

	roundTrip, leastRoundTrip time.Duration
}

func (s sendState) written() uint64 { return s.delivered + uint64(s.inFlight+s.unsent) }

func (s sendState) isQueued() bool { return s.repairing || s.roundTrip > s.leastRoundTrip+fullQueue }

// A controller is a syscall.RawConn or a poll.Lender.
type controller interface{ Control(func(fd uintptr)) error }

// newCongestion ignores failures: the connection then keeps what it has.
func newCongestion(raw controller) *congestion {
	return &congestion{
		read: func() (state sendState) {
			_ = raw.Control(func(fd uintptr) { state = readSendState(int(fd)) })
			return state
		},
		use: func(names []string) (ok bool) {
			_ = raw.Control(func(fd uintptr) { ok = setCongestionControl(int(fd), names) })
			return ok
		},
		limit: func(rate float64) { _ = raw.Control(func(fd uintptr) { setMaxRate(int(fd), rate) }) },
	}
}

// review is called before each write.
func (c *congestion) review(now time.Time) {
	if now.Sub(c.sampledAt) < congestionSample {
		return
	}
	c.sampledAt = now
	state := c.read()
	c.watchLosses(now, state)
	before := c.throttle.rate
	if c.throttle.review(now, state, c.standbyRate); c.throttle.rate != before {
		c.limit(c.throttle.rate)
	}
	c.far = state.leastRoundTrip >= farRoundTrip
	farAndWide := c.far && !c.narrow
	switch {
	case !farAndWide && c.spellUntil.IsZero():
		if c.paced {
			c.use(byLoss)
			c.paced = false
			c.startedAt = time.Time{}
		}
	case now.Sub(c.startedAt) < restartAfter:
	case !c.paced:
		c.startBBR(now)
	case state.unsent == 0 && !state.repairing:
		c.use(byLoss) // Asking for what the lane has already would change nothing.
		c.startBBR(now)
	}
}

func (c *congestion) startBBR(now time.Time) {
	c.paced = c.use(paced)
	c.startedAt = now
}

// watchLosses begins a spell if losses throttle the lane.
func (c *congestion) watchLosses(now time.Time, state sendState) {
	if state.resent != c.resent {
		if now.Sub(c.lostAt) > lossMemory {
			c.losses = 0
		}
		c.losses++
		c.resent = state.resent
		c.lostAt = now
	}
	lossy := now.Sub(c.lostAt) <= lossMemory
	unready := lossy && c.standsBy && c.losses >= standbyLosses
	switch {
	case !c.spellUntil.IsZero():
		if now.After(c.spellUntil) && !unready {
			c.spellUntil = time.Time{}
		}
	case unready:
		c.beginSpell(now)
	case !lossy || state.unsent == 0:
		c.throttled = max(c.throttled-1, 0)
	case c.throttled < throttledSamples:
		c.throttled++
	default:
		c.beginSpell(now)
	}
}

func (c *congestion) beginSpell(now time.Time) {
	c.throttled = 0
	c.spellUntil = now.Add(pacedSpell)
}

// pace is for a snapshot, which wants only speed, and should not flood the lanes' way.
func pace(conn net.Conn) {
	if socket, ok := conn.(controller); ok { // only Linux has a choice
		newCongestion(socket).use(paced)
	}
}
