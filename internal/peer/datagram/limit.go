package datagram

import "time"

const (
	// Until a limit has found the link full, it grows by at least this share a second.
	firstSurge = 0.8

	// burstTime is how much of its rate a sender may spend at once.
	burstTime = 4 * time.Millisecond

	// With less than this in flight, a sender is not the cause of any queue. Nor is it the cause
	// of any loss, unless it also sends more than reports alone take.
	minQueuedBytes = 64 << 10
	minLossyRate   = 256 << 10

	// After congestion a sender goes on at this share of what the link delivered, or at the second in a dip.
	backOff    = 0.9
	dipBackOff = 0.95

	// capacityMemory is how long that is remembered.
	capacityMemory = time.Minute

	// A link that is full within this time of having carried all that was asked of it is in a dip.
	dipMemory = 5 * time.Second

	// So is one that has lately carried so many bytes a second, which is the log of 50,000 writes. That may never be at ease.
	heavyRate = 8e6
)

// A temper is how a limit answers congestion.
type temper struct {
	queue time.Duration // it backs off when delay has grown by this much
	loss  float64       // or when this share of packets is lost

	// While it holds packets back, its rate grows by these shares a second: the first near the
	// last capacity that it found, and the second once it has gone on so for the given time.
	creep, surge float64
	creepTime    time.Duration

	isFirm bool // it has a window, and holds its own beside TCP: see rivals
}

var (
	// A firm limit must not take a busy host or a lossy link for a full one.
	firmTemper = temper{queue: 30 * time.Millisecond, loss: 0.11, creep: 0.2, surge: 2, creepTime: 2 * time.Second, isFirm: true}

	// A spare limit must make no queue that the other lanes would notice.
	spareTemper = temper{queue: 6 * time.Millisecond, loss: 0.08, creep: 0.02, surge: 0.25, creepTime: 10 * time.Second}
)

// A limit is a token bucket whose rate follows the link's capacity.
//
// It finds a link full by how much the delay has grown, and never by how long it is. A longer route adds to
// the delay once, and a host that was held up adds to it and takes it back. Only a queue makes it
// grow in sample after sample. So each sample counts for at most a third of the threshold.
//
// A firm limit then leaves the link to its window, if that can keep a queue there. Otherwise it backs off, and grows
// until the link is full again. That is for links that others fill, and for those with no queue at all.
type limit struct {
	temper
	rate   float64
	tokens float64

	capacity    float64 // what the link delivered when it was last full; zero once forgotten
	bestThen    float64 // the most that it had delivered by then
	backedOffAt time.Duration
	drainUntil  time.Duration // nothing is sent before then, so that the queue empties

	need   float64       // bytes a second that were sent while nothing waited
	easeAt time.Duration // that was last so

	peak recentMax[float64] // bytes a second that the link has lately delivered

	isPoliced bool // it last backed off for loss, and no queue came with that

	window  window
	ambient ambient
	rivals  rivals
	claim   claim
	growth  time.Duration // of the delay
	loss    float64       // since it backed off
	held    bool          // a packet has waited for it in this sample
	heldFor time.Duration // for how long that has been so, in all, since it backed off
}

func (l *limit) forget() {
	l.capacity = 0
	l.window.bytes = 0
	l.ambient.settle()
}

func (l *limit) refill(elapsed time.Duration) {
	l.tokens = min(l.tokens+l.rate*elapsed.Seconds(), l.burst())
}

func (l *limit) burst() float64 { return max(l.rate*burstTime.Seconds()*l.window.burstGain(), MaxSize) }

// spend may run into debt, for packets that did not wait. The debt is bounded, or a lane
// would go on waiting long after the others had fallen quiet.
func (l *limit) spend(bytes int) { l.tokens = max(l.tokens-float64(bytes), -l.rate/10) }

func (l *limit) allowedAt(refilledAt time.Duration) time.Duration {
	if l.tokens >= 0 {
		return max(refilledAt, l.drainUntil)
	}
	const batching = time.Millisecond // a timer for each packet would cost more than the packet
	return max(refilledAt+timeFor(-l.tokens, l.rate)+batching, l.drainUntil)
}

func timeFor(bytes, rate float64) time.Duration {
	return time.Duration(bytes / rate * float64(time.Second))
}

// isInDip reports whether the link had room for all a moment ago, and has not been asked for far more since.
// Such a shortage mostly ends within a second or two, and writes are waiting, so the sender does not yield as TCP would.
func (l *limit) isInDip(m *measurement) bool {
	return l.isFirm && (l.peak.value() >= heavyRate || m.delivered < presentGain*l.need && m.now < l.easeAt+dipMemory)
}

// adjust follows one measurement. The limit returns to a resting rate when the link is not full.
func (l *limit) adjust(m *measurement, resting float64) {
	held := l.held
	l.held = false
	l.claim.observe(m, !held && l.capacity == 0)
	if m.pressedFor == 0 && m.queue < minTarget {
		l.need += (m.delivered - l.need) * m.elapsed.Seconds()
		l.easeAt = m.now
	}
	l.peak.add(m.tripRate, m.now, dipMemory)
	switch {
	case l.window.isOn():
		l.window.follow(l, m)
	case l.isFirm && l.capacity > 0 && m.isFlooded() && m.growth > 0: // Whoever else is there, this is too much.
		l.window.start(l, m)
	case m.sent <= l.backedOffAt:
		l.correctBackOff(m)
	default:
		l.judge(m, held, resting)
	}
	if m.now > l.backedOffAt+capacityMemory {
		l.forget()
	}
	if l.capacity == 0 {
		l.rate = max(l.rate, resting)
	}
}

// correctBackOff takes a measurement of packets from before the last back-off. If that was for delay
// and they were lost, the queue is short enough for this sender to overflow it.
func (l *limit) correctBackOff(m *measurement) {
	if l.rivals.overflowedBeforePause(m) && !l.isInDip(m) {
		l.rate = max(overflowBackOff*l.capacity, l.claim.rate)
		l.rivals.noteOverflow(m.now)
	}
}

// judge looks for congestion.
func (l *limit) judge(m *measurement, held bool, resting float64) {
	l.ambient.observe(l, m)
	l.growth = max(l.growth+min(m.growth, l.queue/3), 0)
	fillsQueue := m.inFlight >= minQueuedBytes
	isBusy := fillsQueue || m.delivered >= minLossyRate*(1-l.loss)
	isQueued := l.growth >= l.queue && fillsQueue
	isLossy := isBusy && l.isLossy(m)
	meetsRival := l.isFirm && l.rivals.observe(m, !held && l.capacity == 0) && held
	switch {
	case m.isIdle && l.capacity == 0 && l.rate <= resting:
		l.ambient.noteIdle(l)
	case (isQueued || isLossy || meetsRival || m.isOverflow && isBusy) && l.window.suits(l, m):
		l.ambient.settle()
		l.window.start(l, m)
	case isQueued:
		l.ambient.settle()
		l.answerQueue(m)
	case isLossy:
		l.answerLoss(m)
	case meetsRival:
		l.backOff(m, overflowBackOff)
		l.rivals.noteOverflow(m.now)
	case held:
		l.grow(m)
	case l.rate > resting && l.capacity == 0:
		l.rate -= (l.rate - resting) * m.elapsed.Seconds() / capacityMemory.Seconds()
	}
}

// isLossy reports whether more is lost than the link loses by itself. A firm limit need not wait for
// the average if the queue overflows, or if it has passed the last capacity.
func (l *limit) isLossy(m *measurement) bool {
	isBeyond := l.capacity > 0 && l.rate > l.capacity/backOff && m.lost > 1 && m.recentLoss > 1.5*l.temper.loss+l.ambient.loss
	isSudden := isBeyond || m.isOverflow && m.missing > 2*l.temper.loss || m.lost > 1 && m.recentLoss > 3*l.temper.loss+l.ambient.loss
	return l.loss > l.temper.loss+l.ambient.loss || l.isFirm && isSudden
}

func (l *limit) answerLoss(m *measurement) {
	if m.isOverflow { // Senders that each put that down to the link would flood it together.
		l.ambient.settle()
	} else {
		l.ambient.question(l, m)
	}
	l.backOff(m, backOff)
	l.isPoliced = l.rivals.swell < laterSwell
	l.rivals.noteHeavyLoss()
}

func (l *limit) answerQueue(m *measurement) {
	isTheirs := l.isFirm && l.rivals.noteQueue(m)
	if isTheirs {
		l.claim.contest(m)
	}
	l.backOff(m, backOff)
	if isTheirs {
		l.drainUntil = 0
	}
	l.rivals.paused = l.isFirm && l.drainUntil > 0
}

func (l *limit) noteFull(m *measurement) {
	l.capacity = max(m.delivered, minRate)
	l.bestThen = max(l.rivals.best, l.capacity)
	l.backedOffAt = m.now
	l.drainUntil, l.growth, l.loss, l.heldFor = 0, 0, 0, 0
	l.isPoliced = false
}

func (l *limit) backOff(m *measurement, share float64) {
	l.noteFull(m)
	if l.isFirm {
		l.claim.review(m, l.rivals.best)
	}
	if l.isInDip(m) {
		share = dipBackOff
		l.claim.rate = min(l.claim.rate, needGain*l.need)
	}
	l.rate = share * l.capacity
	if l.claim.rate > l.rate {
		l.rate = l.claim.rate
		return
	}
	pause := timeFor(m.inFlight, l.capacity) - m.roundTrip
	if m.isLosing() { // What is lost waits in no queue.
		pause = min(pause, m.queue)
	}
	l.drainUntil = m.now + pause
}

// hope returns what a link that has widened is taken to carry: what it was needed for, or may be.
func (l *limit) hope(m *measurement) float64 { return max(1.5*l.need, catchUpGain*m.expected) }

// hasWidened reports whether the link delivers clearly more than when it was full, with no queue and no loss.
func (l *limit) hasWidened(m *measurement) bool {
	return l.isFirm && l.capacity > 0 && m.sustained > 1.2*l.capacity && m.meanQueue < firstSwell && m.recentLoss < overflowLoss/5 && !l.isInDip(m)
}

func (l *limit) grow(m *measurement) {
	l.heldFor += m.elapsed
	if l.hasWidened(m) && l.rate < l.hope(m) {
		l.rate = l.hope(m)
		l.rivals.crowdedUntil = 0
		return
	}
	if l.isFirm && l.capacity > 0 && l.rate < l.need && !l.isInDip(m) { // Writes are being refused, and TCP's pace would take too long.
		l.rate *= 1 + l.creep*m.elapsed.Seconds()
		return
	}
	if l.isInDip(m) && l.capacity > 0 && l.rate < max(needGain*l.need, peakGain*l.peak.value()) {
		const first, step, most = 0.05, 0.2, 0.7 // shares in a round trip: at first, more in each, and at most
		trip := max(m.roundTrip, fillTime).Seconds()
		l.rate *= 1 + min(first+step*max(l.heldFor.Seconds()/trip-0.5, 0), most)*m.elapsed.Seconds()/trip
		return
	}
	if l.rivals.isCrowded(m.now) {
		l.rate = max(l.rate, cubicRate(l.capacity, l.heldFor, m.roundTrip))
		return
	}
	share := l.surge
	if l.capacity == 0 {
		share = max(share, firstSurge)
	}
	isNearBest := l.rate > backOff*l.rivals.best && l.rate < peakGain*l.rivals.best
	if l.capacity > 0 && (l.heldFor-m.elapsed < l.creepTime || isNearBest) {
		share = l.creep
	}
	if l.capacity == 0 && l.rate >= backOff*m.width && backOff*l.rate < m.width {
		share = firmTemper.creep
	}
	l.rate *= 1 + share*m.elapsed.Seconds()
}
