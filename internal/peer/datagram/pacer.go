package datagram

import (
	"math"
	"time"
)

const (
	// FirstRate is what a link is assumed to carry until it is sounded, or seen to be full. There is no slow
	// start, because the links that a new leader needs are quiet until the moment it needs them.
	FirstRate = 20 << 20 // bytes a second
	minRate   = 64 << 10

	// A link is also assumed to carry this many times what it is told to expect. That pays for
	// parity, and sends half a second of backlog in a third of a second.
	catchUpGain = 3

	// It is never paced at less than this many times that for its width alone, or a backlog would never end.
	leastGain = 1.25

	// spareStep is what spare lanes may add to the rest before they have found the link's capacity.
	spareStep = 512 << 10

	// Until a limit has found the link full, it grows by at least this share a second.
	firstSurge = 0.8

	// burstTime is how much of its rate a sender may spend at once.
	burstTime = 4 * time.Millisecond

	// Delay and delivery are measured over so much of the receiver's time.
	sampleTime = 30 * time.Millisecond

	// Loss is averaged over about so many packets. For parity it is also averaged over so much time,
	// since at 40 MB a second those packets are 13 ms, and their share of losses is mostly luck.
	lossPackets = 512
	lossTime    = 100 * time.Millisecond

	// A link's steady loss is averaged over this many times as much.
	steadyLossSpan = 16

	// With less than this in flight, a sender is not the cause of any queue. Nor is it the cause
	// of any loss, unless it also sends more than reports alone take.
	minQueuedBytes = 64 << 10
	minLossyRate   = 256 << 10

	// With less than this to pace, it learns nothing of a link that others fill.
	minPacedBytes = 8 << 10

	// After congestion a sender goes on at this share of what the link delivered.
	backOff = 0.9

	// capacityMemory is how long that is remembered.
	capacityMemory = time.Minute

	// Prompt repairs can double a light log's bytes. A sender that takes this share of a link has no room for them.
	tightShare = 0.4

	// A round trip that stays longer for once or twice this time is put down to a new route.
	routeMemory = 5 * time.Second

	// Delay that grows more slowly than this is put down to clocks that drift.
	drift = 1.0 / 1000
)

// A temper is how a limit answers congestion.
type temper struct {
	queue time.Duration // it backs off when delay has grown by this much
	loss  float64       // or when this share of packets is lost

	// While it holds packets back, its rate grows by these shares a second: the first near the
	// last capacity that it found, and the second once it has gone on so for the given time.
	creep, surge float64
	creepTime    time.Duration

	sharesWithTCP bool // see rivals
}

var (
	// A firm limit must not take a busy host or a lossy link for a full one.
	firmTemper = temper{queue: 30 * time.Millisecond, loss: 0.11, creep: 0.2, surge: 2, creepTime: 2 * time.Second, sharesWithTCP: true}

	// A spare limit must make no queue that the other lanes would notice.
	spareTemper = temper{queue: 6 * time.Millisecond, loss: 0.08, creep: 0.02, surge: 0.25, creepTime: 10 * time.Second}
)

// A pacer is the congestion control of a sender.
//
// It has two limits on the rate of all that is sent. Normal and low lanes wait for the firm one.
// Spare lanes and late repairs wait for the spare one too, which backs off sooner. So they get
// only what the others leave.
type pacer struct {
	firm, spare limit
	refilledAt  time.Duration

	loss       float64
	steadyLoss float64                  // leaves out what a full link drops
	shortest   recentMax[time.Duration] // of round trips, negated

	excusedUntil time.Duration // losses that are reported with earlier packets do not count
	idleAt       time.Duration // when it last had under minPacedBytes

	expected  float64 // bytes a second: see Path.Expect
	width     float64 // the same, by the last sounding; zero if the link is wide, or nothing is known
	soundedAt time.Duration

	recentLost, recentPackets float64 // in the last few samples

	sample    sample
	lastDelay time.Duration
	delivered [3]float64 // bytes a second, in the last samples
	usage     float64    // the same, over about a second
}

// A sample is the reports of one sampleTime.
type sample struct {
	start report

	// delay is the least one-way delay, plus the difference of the two clocks. Jitter and a
	// host that stalls delay some packets, but a queue delays them all.
	delay time.Duration
}

// A limit is a token bucket whose rate follows the link's capacity.
//
// It goes by how much the delay has grown, and never by how long it is. A longer route adds to
// the delay once, and a host that was held up adds to it and takes it back. Only a queue makes it
// grow in sample after sample. So each sample counts for at most a third of the threshold.
type limit struct {
	temper
	rate   float64
	tokens float64

	capacity    float64 // what the link delivered when it was last full; zero once forgotten
	bestThen    float64 // the most that it had delivered by then
	backedOffAt time.Duration
	drainUntil  time.Duration // nothing is sent before then, so that the queue empties

	isPoliced bool // it last backed off for loss, and no queue came with that

	ambient ambient
	rivals  rivals
	claim   claim
	growth  time.Duration // of the delay
	loss    float64       // since it backed off
	held    bool          // a packet has waited for it in this sample
	heldFor time.Duration // for how long that has been so, in all, since it backed off
}

func newPacer(now time.Duration) pacer {
	return pacer{
		firm:       limit{temper: firmTemper, rate: FirstRate},
		spare:      limit{temper: spareTemper, rate: spareStep},
		refilledAt: now - burstTime,
	}
}

// inherit takes what an earlier session knew of a full link. A new session often begins with a backlog.
func (p *pacer) inherit(earlier limit, now time.Duration) {
	if earlier.capacity > 0 && now < earlier.backedOffAt+capacityMemory {
		p.firm.capacity = max(earlier.capacity, earlier.rivals.best)
		p.firm.rate = backOff * p.firm.capacity
		p.firm.backedOffAt = earlier.backedOffAt
		p.firm.bestThen = p.firm.capacity
		p.firm.rivals.best = p.firm.capacity
	}
}

func (p *pacer) expect(rate float64) {
	p.expected = rate
	if p.firm.capacity == 0 {
		p.firm.rate = max(p.firm.rate, p.restingRate())
	}
}

// restingRate is the firm limit of a link that has not lately been full.
func (p *pacer) restingRate() float64 {
	switch {
	case p.width == 0:
		return max(FirstRate, catchUpGain*p.expected)
	case p.isTooNarrow(): // If that is true, no rate will do.
		return catchUpGain * p.expected
	}
	return max(backOff*p.width, leastGain*p.expected)
}

func (p *pacer) isTooNarrow() bool { return p.width > 0 && p.width < p.expected }

// takeWidth is told what a sounding has shown, and when its last train left. A capacity from before then is forgotten if the
// link is clearly wider. It was that of a fault, or of a crowd that this sender is no longer part of.
func (p *pacer) takeWidth(width, least float64, sent, now time.Duration) {
	p.width = width
	p.soundedAt = now
	l := &p.firm
	if sent > l.backedOffAt && least > peakGain*l.capacity {
		if p.isTooNarrow() && l.capacity > 0 {
			l.capacity = least
			l.rate = max(l.rate, backOff*least)
		} else {
			l.forget()
		}
		l.rivals.crowdedUntil = 0
	}
	if l.capacity == 0 && (width > 0 || l.rate < p.restingRate()) {
		l.rate = p.restingRate()
	}
}

func (l *limit) forget() {
	l.capacity = 0
	l.ambient.settle()
}

// reclaim goes back to the most that the link has delivered.
func (p *pacer) reclaim() {
	l := &p.firm
	if l.capacity == 0 {
		return
	}
	l.capacity = max(l.capacity, l.rivals.best)
	l.rate = max(l.rate, backOff*l.capacity)
	l.rivals.crowdedUntil = 0
}

// excuse says that the packets sent so far were lost for their size, and show no congestion.
func (p *pacer) excuse(now time.Duration) {
	p.excusedUntil = now + reorderTime
	for _, l := range [...]*limit{&p.firm, &p.spare} {
		l.backedOffAt = now
		l.loss = 0
	}
}

func (p *pacer) refill(now time.Duration) {
	p.firm.refill(now - p.refilledAt)
	p.spare.refill(now - p.refilledAt)
	p.refilledAt = now
}

func (l *limit) refill(elapsed time.Duration) {
	l.tokens = min(l.tokens+l.rate*elapsed.Seconds(), l.burst())
}

func (l *limit) burst() float64 { return max(l.rate*burstTime.Seconds(), MaxSize) }

func (p *pacer) spend(bytes int) {
	p.firm.spend(bytes)
	p.spare.spend(bytes)
}

// spend may run into debt, for packets that did not wait. The debt is bounded, or a lane
// would go on waiting long after the others had fallen quiet.
func (l *limit) spend(bytes int) { l.tokens = max(l.tokens-float64(bytes), -l.rate/10) }

// allowedAt returns when a packet may next be sent.
func (p *pacer) allowedAt(spare bool, now time.Duration) time.Duration {
	at := p.firm.allowedAt(p.refilledAt)
	if spare {
		at = max(at, p.spare.allowedAt(p.refilledAt))
	}
	return max(at, now)
}

func (l *limit) allowedAt(refilledAt time.Duration) time.Duration {
	if l.tokens >= 0 {
		return max(refilledAt, l.drainUntil)
	}
	const batching = time.Millisecond // a timer for each packet would cost more than the packet
	debt := time.Duration(-l.tokens / l.rate * float64(time.Second))
	return max(refilledAt+debt+batching, l.drainUntil)
}

// isTight reports whether the link has lately been full, and this sender still takes much of it.
// That ends before the capacity is forgotten, so that prompt repairs are tried again under the limit.
func (p *pacer) isTight(now time.Duration) bool {
	l := &p.firm
	if l.capacity == 0 || now > l.backedOffAt+capacityMemory/2 {
		return false
	}
	return p.usage > tightShare*max(l.capacity, l.rate)
}

// isDraining reports whether the firm limit waits for a queue to empty.
func (p *pacer) isDraining(now time.Duration) bool { return now < p.firm.drainUntil }

// noteWait is told when a packet has to wait. Only a limit that holds packets back has reason to grow.
func (p *pacer) noteWait(spare bool) {
	p.firm.held = p.firm.held || p.firm.tokens < 0
	p.spare.held = p.spare.held || (spare && p.spare.tokens < 0)
}

// allowsLateRepair reports whether there is room for one. There is, unless the link has been full or
// a backlog is being sent. They wait for the spare limit only on a link that has reached the firm
// one too. A busy host is enough to make the spare limit back off.
func (p *pacer) allowsLateRepair(isRush bool, now time.Duration) bool {
	spare := p.firm.capacity > 0
	if !spare && !isRush {
		return true // The limit is only a guess, and grows if this makes the log wait.
	}
	if p.allowedAt(spare, now) > now {
		p.noteWait(spare)
		return false
	}
	return true
}

// observe takes a report and the one before it.
func (p *pacer) observe(last, r *report, roundTrip time.Duration, packetsInFlight uint64, now time.Duration) {
	if r.sent <= p.firm.backedOffAt && p.firm.capacity > 0 {
		p.shortest.add(p.shortest.value(), now, routeMemory) // A queue that is known is no new route.
	}
	p.shortest.add(-roundTrip, now, routeMemory)
	delay := r.arrived - r.sent
	if p.sample.start.packets == 0 {
		p.sample = sample{*r, delay}
		p.lastDelay = delay
		return
	}
	lost := float64(r.lost - last.lost)
	if last.sent < p.excusedUntil {
		lost = 0
	}
	packets := float64(r.packets-last.packets) + lost
	weight := 1 - math.Exp(-packets/lossPackets)
	elapsed := max(r.arrived-last.arrived, 0)
	timedWeight := min(weight, elapsed.Seconds()/lossTime.Seconds())
	p.loss += timedWeight * (lost/packets - p.loss)
	p.steadyLoss += timedWeight / steadyLossSpan * (min(p.loss, maxLoss) - p.steadyLoss)
	if p.firm.capacity > 0 {
		p.steadyLoss = 0
	}
	for _, l := range [...]*limit{&p.firm, &p.spare} {
		if r.sent > l.backedOffAt {
			l.drainUntil = 0 // The queue of that time has gone.
			l.loss += weight * (lost/packets - l.loss)
		}
	}
	p.sample.delay = min(p.sample.delay, delay)
	if r.arrived >= p.sample.start.arrived+sampleTime {
		p.endSample(r, roundTrip, packetsInFlight, now)
	}
}

func (p *pacer) endSample(r *report, roundTrip time.Duration, packetsInFlight uint64, now time.Duration) {
	start := &p.sample.start
	elapsed := r.arrived - start.arrived
	bytes := float64(r.bytes - start.bytes)
	rate := bytes / elapsed.Seconds()
	p.delivered = [...]float64{p.delivered[1], p.delivered[2], rate}
	p.usage += (rate - p.usage) * min(elapsed.Seconds(), 1)
	lost, packets := float64(r.lost-start.lost), float64(r.packets-start.packets)
	p.recentLost = p.recentLost*3/4 + lost
	p.recentPackets = p.recentPackets*3/4 + lost + packets
	if now > p.soundedAt+capacityMemory {
		p.width = 0
	}

	m := measurement{
		now:        now,
		sent:       start.sent,
		elapsed:    min(elapsed, 2*sampleTime),
		length:     elapsed,
		lost:       lost,
		packets:    packets,
		bytes:      bytes,
		recentLoss: p.recentLost / p.recentPackets,
		median:     p.deliveryRate(),
		growth:     p.sample.delay - p.lastDelay - time.Duration(drift*float64(elapsed)),
		delivered:  max(p.deliveryRate(), p.usage/2),    // A host that stalled makes a few samples far too low.
		sustained:  min(p.delivered[1], p.delivered[2]), // And it makes one far too high.
		inFlight:   float64(packetsInFlight) * bytes / packets,
		roundTrip:  -p.shortest.value(),
		width:      p.width,
		lastTrip:   roundTrip,
		isIdle:     start.sent <= p.idleAt,
	}
	p.firm.adjust(&m, p.restingRate())
	p.spare.adjust(&m, p.usage+spareStep)
	p.lastDelay = p.sample.delay
	p.sample = sample{*r, Never}
}

// deliveryRate returns the median of the last samples, unless the link has only just become busy.
// The first then shows a quiet link and the second may in part, so the median would be far too low.
func (p *pacer) deliveryRate() float64 {
	d := p.delivered
	median := max(min(d[0], d[1]), min(max(d[0], d[1]), d[2]))
	if 2*d[0] < median {
		return max(d[1], d[2])
	}
	return median
}

// A measurement is what one sample says of the link.
type measurement struct {
	now        time.Duration
	sent       time.Duration // when its first packet left
	length     time.Duration
	elapsed    time.Duration // the same, but for a silence
	growth     time.Duration // of the delay, since the sample before
	packets    float64       // that arrived
	bytes      float64
	lost       float64
	recentLoss float64       // the share, in the last few samples
	delivered  float64       // bytes a second
	median     float64       // the same, by the last few samples alone
	sustained  float64       // the same, in each of two samples
	width      float64       // see pacer
	inFlight   float64       // bytes
	roundTrip  time.Duration // without any queue
	isIdle     bool          // the limits had next to nothing to hold back
	lastTrip   time.Duration // the round trip of its last packet
}

// isFlooded reports whether the queue is longer than TCP would keep it.
func (m *measurement) isFlooded() bool {
	return m.lastTrip-m.roundTrip > max(2*m.roundTrip, longestSharedQueue)
}

// adjust follows one measurement. The limit returns to a resting rate when the link is not full.
func (l *limit) adjust(m *measurement, resting float64) {
	held := l.held
	l.held = false
	l.claim.observe(m, !held && l.capacity == 0)
	if m.sent <= l.backedOffAt {
		// Those packets show the congestion that has already been answered. But if it was answered
		// as delay and they were lost, the queue is short enough for this sender to overflow it.
		if l.rivals.overflowedBeforePause(m) {
			l.rate = max(overflowBackOff*l.capacity, l.claim.rate)
			l.rivals.noteOverflow(m.now)
		}
		if m.isFlooded() && l.capacity > 0 { // The link has narrowed by more than it seemed.
			l.capacity = max(min(l.capacity, m.delivered), minRate)
			l.rate = min(l.rate, backOff*l.capacity)
		}
		return
	}
	l.ambient.observe(l, m)
	l.growth = max(l.growth+min(m.growth, l.queue/3), 0)
	fillsQueue := m.inFlight >= minQueuedBytes
	isBusy := fillsQueue || m.delivered >= minLossyRate*(1-l.loss)
	overflows := l.sharesWithTCP && l.rivals.observe(m, !held && l.capacity == 0)
	switch {
	case m.isIdle && l.capacity == 0 && l.rate <= resting:
		l.ambient.noteIdle(l)
	case l.growth >= l.queue && fillsQueue:
		l.ambient.settle()
		l.answerQueue(m)
	case l.loss > l.temper.loss+l.ambient.loss && isBusy:
		l.ambient.question(l, m)
		l.backOff(m, backOff)
		l.isPoliced = l.rivals.swell < laterSwell
		l.rivals.noteHeavyLoss()
	case overflows && held:
		l.backOff(m, overflowBackOff)
		l.rivals.noteOverflow(m.now)
	case held:
		l.grow(m)
	case l.rate > resting && l.capacity == 0:
		l.rate -= (l.rate - resting) * m.elapsed.Seconds() / capacityMemory.Seconds()
	}
	if m.now > l.backedOffAt+capacityMemory {
		l.forget()
	}
	if l.capacity == 0 {
		l.rate = max(l.rate, resting)
	}
}

func (l *limit) answerQueue(m *measurement) {
	isTheirs := l.sharesWithTCP && l.rivals.noteQueue(m)
	if isTheirs {
		l.claim.contest(m)
	}
	l.backOff(m, backOff)
	if isTheirs {
		l.drainUntil = 0
	}
	l.rivals.paused = l.sharesWithTCP && l.drainUntil > 0
}

func (l *limit) backOff(m *measurement, share float64) {
	l.capacity = max(m.delivered, minRate)
	l.bestThen = max(l.rivals.best, l.capacity)
	l.rate = share * l.capacity
	l.backedOffAt = m.now
	l.drainUntil = m.now + time.Duration(m.inFlight/l.capacity*float64(time.Second)) - m.roundTrip
	l.growth = 0
	l.loss = 0
	l.heldFor = 0
	l.isPoliced = false
	if l.sharesWithTCP {
		l.claim.review(m, l.rivals.best)
	}
	if l.claim.rate > l.rate {
		l.rate = l.claim.rate
		l.drainUntil = 0
	}
}

func (l *limit) grow(m *measurement) {
	l.heldFor += m.elapsed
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
