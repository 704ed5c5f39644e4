package datagram

import "time"

const (
	// A sender is squeezed if a full link delivers less than this share of what it did just before.
	squeezedShare = 0.88

	// Two squeezes make a link contested for so many round trips. BBR probes once in eight.
	contestTrips    = 12
	shortestContest = 3 * time.Second

	// A claim is at most this many times the best that the link has lately delivered, and this many
	// times what it delivers now.
	peakGain    = 1.25
	presentGain = 2.5

	// Nor is it more than a share of the most that the link has ever delivered. That share grows by
	// so many times the loss: beside a flow that overflows the queue, a sender never sees the whole link.
	claimedShare = 0.4
	lossGain     = 4

	// But a sender may always claim this many times what it needed before the link was full. Losses make it need more.
	needGain = 2

	// trialGain is by how much a sender tries to better what the link has delivered.
	trialGain = 2.5
)

// A claim is the rate below which a limit does not back off, on a link that others fight it for.
//
// Linux's BBR fills the queue in every eighth round trip, and heeds no loss. A sender that backed
// off each time would be left with a twentieth of the link. But one that never did would flood a
// link that has become narrow. The two cases differ in what arrives. A narrow link delivers its
// most while it is full. On a shared one, the sender gets less just then, since another has pushed in.
//
//	           narrow              shared
//	queue      __/\__/\__/\_       __/\____/\____/\_
//	delivered  _/‾‾\/‾‾\/‾‾\       ‾‾\/‾‾‾‾\/‾‾‾‾\/‾
type claim struct {
	delivered float64            // bytes a second, smoothed
	highest   float64            // of that, since the last back-off
	peak      recentMax[float64] // of that too, over about one of BBR's cycles
	need      float64            // what was delivered while nothing had to wait
	loss      float64

	warnedUntil    time.Duration // by one squeeze
	contestedUntil time.Duration

	tried      float64 // the best before the trial that is under way
	triedUntil time.Duration

	rate float64 // as of the last back-off; zero if the link was not contested
}

func contestLength(m *measurement) time.Duration {
	return max(contestTrips*m.roundTrip, shortestContest)
}

func (c *claim) observe(m *measurement, isAtEase bool) {
	const samples, memory = 3, 2 * time.Second
	c.delivered += (m.delivered - c.delivered) / samples
	c.highest = max(c.highest, c.delivered)
	c.peak.add(c.delivered, m.now, contestLength(m)*2/3)
	weight := m.elapsed.Seconds() / memory.Seconds()
	c.loss += weight * (m.lost/(m.lost+m.packets) - c.loss)
	if isAtEase {
		c.need += weight * (m.delivered - c.need)
	}
}

func (c *claim) contest(m *measurement) { c.contestedUntil = m.now + contestLength(m) }

// review sets the rate at each back-off. It is given the most that the link has delivered.
func (c *claim) review(m *measurement, best float64) {
	if m.delivered < squeezedShare*c.highest {
		if m.now < c.warnedUntil {
			c.contest(m)
		}
		c.warnedUntil = m.now + 2*contestLength(m)
	}
	c.delivered = m.delivered
	c.highest = 0
	c.rate = 0
	if m.now >= c.contestedUntil || m.isFlooded() {
		return
	}
	if c.wantsTrial(m.now, best) {
		c.rate = trialGain * min(best, c.peak.value())
		return
	}
	share := min(claimedShare+lossGain*c.loss, 1)
	fair := max(share*best, needGain*c.need)
	c.rate = min(fair, peakGain*c.peak.value(), presentGain*m.delivered)
}

// wantsTrial reports whether to find out if the link has more than it has shown. A first burst that
// met a full queue shows next to nothing. Trials go on for as long as each finds more.
func (c *claim) wantsTrial(now time.Duration, best float64) bool {
	if now < c.triedUntil {
		return false
	}
	if best < peakGain*c.tried {
		c.tried = 0
		c.triedUntil = now + bestMemory
		return false
	}
	c.tried = best
	return true
}
