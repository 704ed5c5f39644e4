package datagram

import "time"

const (
	// A sender that waits for news sends probes this far apart, unless it has other packets to send.
	probeInterval = 25 * time.Millisecond

	// A path that does not work is probed as often for its first second, and then rarely.
	eagerProbing      = time.Second
	rareProbeInterval = 250 * time.Millisecond

	// A path that was abandoned needs several probes to arrive. If it is abandoned again before it
	// has worked for provenAfter, it needs twice as many, so that a poor one is seldom tried.
	minProbesToReturn = 8
	maxProbesToReturn = 1024
	provenAfter       = time.Minute
)

// health says whether a sender may send data.
//
// A path that does not work sends only probes, padded to full size, because some links pass small
// packets and drop large ones. It works once the peer has counted enough of them. It stops working
// only when its owner abandons it.
type health struct {
	works      bool
	worksSince time.Duration

	started  time.Duration
	probedAt time.Duration

	probes         uint64 // of full size, that the peer has had
	probesNeeded   uint64 // the path works once probes has reached this
	probesToReturn uint64 // how many more that was when it was last abandoned
}

func newHealth(now time.Duration) health {
	return health{started: now, probedAt: now - probeInterval, probesNeeded: 1}
}

// probeDue returns when a path that does not work is next probed.
func (h *health) probeDue(now time.Duration) time.Duration {
	if now < h.started+eagerProbing {
		return h.probedAt + probeInterval
	}
	return h.probedAt + rareProbeInterval
}

// noteProbes takes the peer's count, and reports whether the path has just begun to work.
func (h *health) noteProbes(count uint64, now time.Duration) (began bool) {
	h.probes = count
	if h.works || count < h.probesNeeded {
		return false
	}
	h.works = true
	h.worksSince = now
	return true
}

func (h *health) abandon(now time.Duration) {
	if now >= h.worksSince+provenAfter {
		h.probesToReturn = 0
	}
	h.works = false
	h.probesToReturn = min(max(2*h.probesToReturn, minProbesToReturn), maxProbesToReturn)
	h.probesNeeded = h.probes + h.probesToReturn
}
