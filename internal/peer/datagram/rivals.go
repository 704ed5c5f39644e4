package datagram

import (
	"math"
	"time"
)

const (
	// A loss is put down to a full queue if the delay has swollen by this much, over three samples
	// or more. That is more than jitter adds. Less will do on a link that is known to overflow.
	firstSwell = 6 * time.Millisecond
	laterSwell = 3 * time.Millisecond

	// The loss that is usual for a link is averaged over about this long. A sample's is unusual if
	// its chance is below the first of these or, on a link that is known to overflow, the second.
	usualMemory = 10 * time.Second
	firstChance = 1e-5
	laterChance = 1e-3

	// A queue that is longer than this has shown as delay several times, and each was answered.
	longQueue = 80 * time.Millisecond

	// A queue that is longer than this, and than two round trips, is never put down to others.
	longestSharedQueue = 300 * time.Millisecond

	// If two pauses leave this much of a queue, and half of it, it is put down to others for filledTime.
	standingQueue = 10 * time.Millisecond
	filledTime    = 15 * time.Second

	// Overflows are not heeded below this share of the most that the link has delivered. Some flows
	// do not heed them at all, such as the first BBR, and would be handed the whole link.
	leastShare = 0.35
	bestMemory = 10 * time.Minute

	// After an overflow a sender goes on at this share of what the link delivered.
	overflowBackOff = 0.7

	// It then grows as TCP does for this long. A link that has not overflowed again by then is
	// no longer crowded, and the log should not wait for it any more.
	crowdedTime = 15 * time.Second

	// These are CUBIC's: the bytes of a segment, and the segments by which its window differs from
	// its last peak, one second from the time when it regains that.
	segmentSize = 1448
	cubicScale  = 0.4
)

// rivals is what a limit has seen of other flows on a full link. Left to itself, a limit that goes
// by delay is unfair to TCP in two opposite ways.
//
// A short queue overflows before it shows as 30 ms of delay. TCP slows down at one lost packet, so
// a sender that shrugged off losses would leave it a hundredth of the link. But one that heeded them
// all could not carry the log over a link that loses packets at random. So a loss counts only if it is
// unusual for the link, the delay shows a queue, and the limit is holding packets back. The limit
// then slows down and recovers as CUBIC does (RFC 9438), so that the two converge on like shares.
//
// A long queue is filled by TCP, whatever others do. A sender that paused to empty it would only
// hand over its share. So if a pause has left the queue standing, the link is contested: see claim.
type rivals struct {
	swell        time.Duration // of the delay
	best         float64       // bytes a second: the most that the link has lately delivered
	crowdedUntil time.Duration // a short queue has overflowed

	usualLost, usualPackets float64 // lately, at ease and with no queue

	paused      bool          // at the last back-off
	queue       time.Duration // then
	hadStood    bool          // the pause before left its queue standing
	trough      time.Duration // the least round trip since then
	filledUntil time.Duration // others keep a long queue filled
}

func (r *rivals) isCrowded(now time.Duration) bool { return now < r.crowdedUntil }

// observe reports whether a measurement shows a loss at a short, full queue. The sender is at ease if
// nothing waits for the limit, and the link has not lately been full.
func (r *rivals) observe(m *measurement, isAtEase bool) (overflows bool) {
	r.trough = min(r.trough, m.lastTrip)
	r.best = max(r.best*(1-m.elapsed.Seconds()/bestMemory.Seconds()), m.sustained)
	r.swell = max(r.swell+min(m.growth, firstSwell/3), 0)
	least := firstSwell
	if r.isCrowded(m.now) {
		least = laterSwell
	}
	isShortQueue := r.swell >= least && r.swell <= longQueue
	if r.swell < laterSwell && isAtEase {
		kept := 1 - m.elapsed.Seconds()/usualMemory.Seconds()
		r.usualLost = kept*r.usualLost + m.lost
		r.usualPackets = kept*r.usualPackets + m.packets
	}
	return isShortQueue && r.hasUnusualLoss(m) && m.delivered >= leastShare*r.best
}

// overflowedBeforePause reports whether packets were lost in a queue that this sender had built.
// The measurement is of packets from before the last back-off.
func (r *rivals) overflowedBeforePause(m *measurement) bool { return r.paused && r.hasUnusualLoss(m) }

// hasUnusualLoss reports whether more was lost than the link is likely to lose without a queue.
// On a clean link one packet is enough.
func (r *rivals) hasUnusualLoss(m *measurement) bool {
	const enough = 1000 // packets. One lost probe of eight would excuse any loss for good.
	expected := r.usualLost / max(r.usualPackets, enough) * m.packets
	logFactorial, _ := math.Lgamma(m.lost + 1)
	poisson := math.Exp(m.lost*math.Log(expected) - expected - logFactorial)
	if r.isCrowded(m.now) {
		return m.lost > expected && poisson < laterChance
	}
	return m.lost > expected && poisson < firstChance
}

func (r *rivals) noteOverflow(now time.Duration) {
	r.swell = 0
	r.crowdedUntil = now + crowdedTime
	r.paused = false
}

// noteHeavyLoss is told of more loss than flows like CUBIC cause. There is no sense in growing as they do.
func (r *rivals) noteHeavyLoss() {
	r.crowdedUntil = 0
	r.paused = false
}

// noteQueue is told when the delay has grown too far. It reports whether others keep the queue filled.
func (r *rivals) noteQueue(m *measurement) (isTheirs bool) {
	hasStood := r.paused && r.trough > m.roundTrip+max(standingQueue, r.queue/2)
	if m.isFlooded() {
		r.filledUntil = 0
	} else if hasStood && r.hadStood { // One pause may have been too short.
		r.filledUntil = m.now + filledTime
	}
	isTheirs = m.now < r.filledUntil
	r.crowdedUntil = 0
	r.queue = m.lastTrip - m.roundTrip
	r.trough = Never
	if r.paused {
		r.hadStood = hasStood
	}
	return isTheirs
}

// cubicRate returns the rate of a CUBIC flow, some time after it lost a packet at a peak rate.
func cubicRate(peak float64, since, roundTrip time.Duration) float64 {
	trip := max(roundTrip, time.Millisecond).Seconds()
	peakWindow := peak * trip / segmentSize
	regained := math.Cbrt(peakWindow * (1 - overflowBackOff) / cubicScale)
	cubic := peakWindow + cubicScale*math.Pow(since.Seconds()-regained, 3)

	// On a short link, Reno's growth is quicker.
	const renoStep = 3 * (1 - overflowBackOff) / (1 + overflowBackOff)
	reno := overflowBackOff*peakWindow + renoStep*since.Seconds()/trip
	return max(cubic, reno) * segmentSize / trip
}
