package transport

import (
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// TCP is sound once it has lost no packet for this long. It carries 40 copies of the control lane
	// meanwhile, so it could hardly do that on a link that treats it as badly as UDP.
	soundAfter = time.Second

	// An answer that takes this much more than a round trip counts as a loss. A relay would hide that from the kernel.
	answerSlack = 100 * time.Millisecond

	// While UDP is poor, an answer vouches for TCP for this long. That is longer than blockedAfter.
	answerLife = 250 * time.Millisecond
)

// leavePoorUDP abandons a path that delivers too little, if TCP does better. Where the link itself is lossy or
// full, UDP is still the better way. The caller holds p.mu.
func (p *path) leavePoorUDP(now time.Duration) {
	if !p.isConnected || !p.state.IsPoor() {
		return
	}
	isSound := now >= p.doubtsTCPUntil && !p.peer.links[wire.ControlLane].losses.hasLostWithin(soundAfter)
	switch {
	case !p.state.Works():
	case p.way() == byTCP: // Enough probes have got through, but too many have not.
		if isSound {
			p.state.Abandon(now)
		}
	case now >= p.vouchedUntil:
		if p.answeredAt != datagram.Never {
			p.ask()
		}
	case isSound:
		p.leaveUDP(now)
	}
}

func (p *path) noteAnswer(number uint32, now time.Duration) {
	p.vouchedUntil = now + answerLife
	if number != p.asked {
		return
	}
	p.answeredAt = now
	if now > p.askedAt+p.state.View().RoundTrip+answerSlack {
		p.doubtsTCPUntil = now + soundAfter
	}
}
