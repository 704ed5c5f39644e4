package datagram

import "time"

const (
	// A window keeps in the link's queue what its sender needs in this time, but at most maxQueueGain times this much of the link.
	queueTarget  = 30 * time.Millisecond
	maxQueueGain = 2.5

	// A queue under the first of these may be jitter, and one under the second a host that stalls.
	noQueue   = 4 * time.Millisecond
	minTarget = 12 * time.Millisecond

	// Under a window, the rate is up to this many times the capacity. That builds the target's queue in fillTime.
	windowGain = 1.3
	fillTime   = 100 * time.Millisecond

	// A window that overflows the queue loses nerve, down to the least. It regains so much a second.
	leastNerve  = 0.15
	nerveGrowth = 0.05

	// A queue that stands is drained once in drainPeriod, to see that it is this node's. That may take drainTrips.
	// It goes by the clock, so that links which share the queue all do so at once.
	drainPeriod = 6 * time.Second
	drainTrips  = 3

	// A window fails if that does not work, if it is squeezed for so long, or at so many overflows that no dip explains.
	// The limit then does without for a while.
	squeezeTime   = 1500 * time.Millisecond
	maxOverflows  = 3
	windowShunned = 30 * time.Second
)

// A window bounds the bytes in flight on a link that is full.
//
// The link may be narrow, or its host may be short of time for a second. A sender cannot tell which, and nothing
// announces the end of either. So the window keeps a short queue standing. While that stands, what arrives is the link's
// capacity. When it vanishes, the link has widened, and the sender hears of that in one round trip.
//
//	link     ‾‾‾‾‾‾\______________/‾‾‾‾‾‾‾‾‾‾‾
//	queue    ______/‾\------------\___________
//	window   ‾‾‾‾‾‾‾‾‾\_____________/‾‾‾‾‾‾‾‾‾
//
// The window is what the link delivers in a round trip, plus some bytes for the queue, as in FAST TCP. Flows share
// a queue in proportion to those bytes. So a leader's links, which all need the same, get the same however long each is.
type window struct {
	bytes  float64            // zero while there is none
	nerve  float64            // the share of the target that it aims for, and of the step by which it widens
	best   float64            // capacity
	recent recentMax[float64] // the same, in the last second or two

	isGuess   bool          // it has widened, and the link has not been full since
	widenedAt time.Duration // or started. Packets from before then say nothing of its present size.
	resumedAt time.Duration // it was last too full to send, so packets from soon after meet no queue
	emptyAt   time.Duration // the queue last was
	emptyFor  int           // samples in a row that should have met a queue, and did not

	drain struct {
		bytes     float64 // the window's before; zero unless it is draining the queue
		queue, at time.Duration
	}

	obeyedAt   time.Duration // the queue was last as short as the window would have it
	obeyedWith float64       // capacity

	overflows    int
	overflowedAt time.Duration
	shunnedUntil time.Duration
}

func (w *window) isOn() bool { return w.bytes > 0 }

func (w *window) keepsQueue() bool { return w.isOn() && w.drain.bytes == 0 }

// burstGain lets a sender that is often held up fill its window all the same.
func (w *window) burstGain() float64 {
	if !w.isOn() {
		return 1
	}
	return 1 + 3*w.nerve
}

// suits reports whether a window could answer a measurement that shows congestion. In a short queue it would starve TCP, so only a dip may.
func (w *window) suits(l *limit, m *measurement) bool {
	hasQueue := m.queue >= 2*minTarget || m.isOverflow && l.isInDip(m)
	return l.isFirm && hasQueue && m.now >= max(w.shunnedUntil, l.claim.contestedUntil, l.rivals.filledUntil)
}

func (w *window) start(l *limit, m *measurement) {
	l.noteFull(m)
	*w = window{nerve: 1, best: l.capacity, widenedAt: m.now, emptyAt: m.now, obeyedAt: m.now}
	w.reviewNerve(l, m)
	w.bytes = w.fitting(l, l.capacity, m)
	l.rate = w.rate(l)
}

// fitting returns the window for a link that delivers so many bytes a second.
func (w *window) fitting(l *limit, rate float64, m *measurement) float64 {
	queued := min(max(l.need, rate), maxQueueGain*rate) * queueTarget.Seconds()
	return max(rate*m.emptyTrip.Seconds()+w.nerve*queued, minPacedBytes)
}

func (w *window) rate(l *limit) float64 { return l.capacity * (1 + (windowGain-1)*max(w.nerve, 0.4)) }

// follow takes a measurement, and sets the limit's rate and capacity.
func (w *window) follow(l *limit, m *measurement) {
	w.reviewNerve(l, m)
	isDraining := w.drain.bytes > 0
	switch {
	case w.overflows >= maxOverflows, w.isSqueezed(l, m), isDraining && m.now > w.drain.at+drainTrips*max(m.emptyTrip+m.queue, fillTime):
		*w = window{shunnedUntil: m.now + windowShunned}
		l.answerQueue(m)
	case isDraining:
		w.goOnDraining(m)
	default:
		w.watchQueue(m)
		w.resize(l, m)
		l.rate = w.rate(l)
	}
}

// isSqueezed reports whether others keep a longer queue than any window would, and this one has given way to them.
func (w *window) isSqueezed(l *limit, m *measurement) bool {
	if m.queue.Seconds() <= maxQueueGain*queueTarget.Seconds() || m.inFlight > 2*w.bytes {
		w.obeyedAt, w.obeyedWith = m.now, l.capacity
	}
	return m.now > w.obeyedAt+squeezeTime && l.capacity < overflowBackOff*w.obeyedWith
}

func (w *window) reviewNerve(l *limit, m *measurement) {
	if !m.isOverflow {
		w.nerve = min(w.nerve+nerveGrowth*m.elapsed.Seconds(), 1)
		return
	}
	if m.sent <= w.overflowedAt {
		return
	}
	w.overflowedAt = m.now
	w.nerve = max(min(overflowBackOff*w.nerve, m.meanQueue.Seconds()/3/queueTarget.Seconds()), leastNerve)
	if !l.isInDip(m) && (l.capacity < overflowBackOff*w.best || m.queue < 3*minTarget) {
		w.overflows++
	}
}

func (w *window) goOnDraining(m *measurement) {
	if m.queue > w.drain.queue/2 {
		if w.isOverfull(m) {
			w.drain.at = m.now
		}
		w.bytes = max(min(w.bytes, m.tripRate*(m.emptyTrip-minTarget).Seconds()), 1)
		return
	}
	w.bytes, w.drain.bytes = w.drain.bytes, 0
	w.widenedAt, w.emptyAt = m.now, m.now
	w.resumedAt = m.now + 2*m.emptyTrip // The gap in its packets comes round again.
}

func (w *window) isOverfull(m *measurement) bool { return m.inFlight > w.bytes/backOff+minPacedBytes }

func (w *window) watchQueue(m *measurement) {
	if m.queue <= noQueue {
		w.emptyAt = m.now
	} else if w.emptyAt < m.now.Truncate(drainPeriod)-drainPeriod/2 {
		w.drain.bytes, w.drain.queue, w.drain.at = w.bytes, m.queue, m.now
	}
	if w.isOverfull(m) {
		w.resumedAt = max(w.resumedAt, m.now+sampleTime)
	}
	shouldQueue := m.sent >= w.widenedAt+sampleTime && min(m.pressedFor, m.sent-w.resumedAt) >= fillTime
	if w.emptyFor++; !shouldQueue || m.queue > noQueue || m.isOverflow {
		w.emptyFor = 0
	}
}

func (w *window) resize(l *limit, m *measurement) {
	if m.tripRate == 0 {
		return
	}
	// A queue that shrinks quickly is what a stall has left. A short one is the sender's own only if it has been pressing.
	isQueued := m.queue >= minTarget && m.growth > -noQueue && (m.pressedFor > m.emptyTrip || m.queue > queueTarget)
	isFull := (isQueued || m.isOverflow) && (m.sent > w.widenedAt || !w.isGuess)
	switch fitting := w.fitting(l, m.tripRate, m); {
	case w.emptyFor >= 2:
		w.widen(l, m)
	case w.isGuess && m.pressedFor == 0 && m.now > w.widenedAt+time.Second && l.capacity < outgrownGain*l.peak.value():
		l.capacity = min(l.capacity, l.peak.value()) // The backlog ended before it had tried a small step. The next would overflow.
		w.bytes, w.isGuess = w.fitting(l, l.capacity, m), false
	case fitting > w.bytes && m.pressedFor > 0 && !m.isOverflow:
		w.bytes += (fitting - w.bytes) / 2
		l.capacity = max(l.capacity, m.tripRate)
	case isFull:
		w.bytes += (fitting - w.bytes) / 2
		l.capacity = max((l.capacity+m.tripRate)/2, minRate)
		l.backedOffAt = m.now
		w.best = max(w.best, l.capacity)
		w.recent.add(l.capacity, m.now, time.Second)
		w.isGuess = false
	}
}

// widen doubles the window in each round trip, and goes straight back to what the link is known to be needed for.
// Where the queue has overflowed, it begins with smaller steps.
func (w *window) widen(l *limit, m *measurement) {
	step := w.nerve * max(m.tripRate, min(l.need, 3*m.tripRate))
	if !w.isGuess { // If the queue has only wavered, this makes one of fillTime.
		step *= min(fillTime.Seconds()/m.emptyTrip.Seconds(), 1)
	}
	l.capacity = max(min(l.capacity, m.tripRate)+step, l.capacity)
	w.recent.add(0, m.now, time.Second)
	l.capacity = max(l.capacity, min(w.recent.value(), 2*m.tripRate))
	if w.nerve > 2*leastNerve {
		l.capacity = max(l.capacity, l.hope(m))
	}
	if w.isGuess {
		w.nerve = min(2*w.nerve, 1)
	}
	w.bytes = w.fitting(l, l.capacity, m)
	w.widenedAt, w.emptyFor, w.isGuess = m.now, 0, true
}
