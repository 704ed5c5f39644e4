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

	// Loss is averaged over about so many packets. For parity it is also averaged over so much time,
	// since at 40 MB a second those packets are 13 ms, and their share of losses is mostly luck.
	lossPackets = 512
	lossTime    = 100 * time.Millisecond

	// A link's steady loss is averaged over this many times as much.
	steadyLossSpan = 16

	// With less than this to pace, a sender learns nothing of a link that others fill.
	minPacedBytes = 8 << 10

	// Prompt repairs can double a light log's bytes. A sender that takes this share of a link has no room for them.
	tightShare = 0.4

	// For this long after a queue has overflowed or a run of packets was lost, the loss says nothing of how much parity the link needs.
	overflowMemory = time.Second
)

// A pacer is the congestion control of a sender.
//
// It has two limits on the rate of all that is sent. Normal and low lanes wait for the firm one.
// Spare lanes and late repairs wait for the spare one too, which backs off sooner. So they get
// only what the others leave.
type pacer struct {
	firm, spare limit
	refilledAt  time.Duration
	flight      flight
	sampler

	loss       float64
	steadyLoss float64 // leaves out what a full link drops

	calmLost, calmPackets float64 // in about usualMemory, but not before overflowUntil

	excusedUntil  time.Duration // losses that are reported with earlier packets do not count
	overflowUntil time.Duration
	idleAt        time.Duration // when it last had under minPacedBytes
	easeAt        time.Duration // when a flush last left no lane waiting

	expected  float64 // bytes a second: see Path.Expect
	width     float64 // the same, by the last sounding; zero if the link is wide, or nothing is known
	soundedAt time.Duration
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

// restingRate is the firm limit of a link that has not lately been full. It leaves room to make up for a stall.
func (p *pacer) restingRate() float64 {
	switch {
	case p.width == 0:
		return max(FirstRate, catchUpGain*p.expected, needGain*p.firm.need)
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

func (p *pacer) spend(bytes int) {
	p.flight.sent += float64(bytes)
	p.firm.spend(bytes)
	p.spare.spend(bytes)
}

// noteFlush is told whether lanes still wait.
func (p *pacer) noteFlush(m mark, isBacklog bool) {
	p.flight.mark(m)
	if !isBacklog {
		p.easeAt = m.at
	}
}

// allowedAt returns when a packet may next be sent. It is Never if only a report can allow one.
func (p *pacer) allowedAt(spare bool, now time.Duration) time.Duration {
	if w := &p.firm.window; w.isOn() && p.flight.bytes() >= w.bytes {
		return Never
	}
	at := p.firm.allowedAt(p.refilledAt)
	if spare {
		at = max(at, p.spare.allowedAt(p.refilledAt))
	}
	return max(at, now)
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
func (p *pacer) isDraining(now time.Duration) bool {
	return now < p.firm.drainUntil || p.allowedAt(false, now) == Never
}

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

// blockLoss returns the loss for which blocks get parity.
//
// A link that has lost nothing in tens of thousands of packets needs one shard for a block, where minLoss would
// ask for three or four. And parity for what a full queue drops would only take the room of the data.
func (p *pacer) blockLoss(now time.Duration) float64 {
	const margin, unseen = 10, 2 // times the losses that it has had, and so many more
	least := min(max((margin*p.calmLost+unseen)/(p.calmPackets+1), cleanLoss), minLoss)
	if now < p.overflowUntil {
		return max(least, p.calmLost/(p.calmPackets+1), p.firm.ambient.loss)
	}
	return max(least, p.loss)
}

// observe takes a report and the one before it.
func (p *pacer) observe(last, r *report, roundTrip, now time.Duration) {
	if r.sent <= p.firm.backedOffAt && p.firm.capacity > 0 {
		p.shortest.add(p.shortest.value(), now, routeMemory) // A queue that is known is no new route.
	}
	p.shortest.add(-roundTrip, now, routeMemory)
	if p.sample.start.packets > 0 {
		p.observeLoss(last, r)
	}
	if !p.add(r, p.flight.cover(r, now), now) {
		return
	}
	if now > p.soundedAt+capacityMemory {
		p.width = 0
	}
	m := p.end(r, roundTrip, p.firm.ambient.loss, p.firm.window.keepsQueue(), now)
	m.width, m.expected = p.width, p.expected
	m.inFlight = p.flight.bytes()
	m.isIdle = m.sent <= p.idleAt
	m.pressedFor = max(m.sent-p.easeAt, 0)
	p.firm.adjust(&m, p.restingRate())
	p.spare.adjust(&m, p.usage+spareStep)
	if m.hasRun || p.firm.capacity > 0 && (m.isOverflow || m.isLosing() && p.firm.isInDip(&m)) {
		p.overflowUntil = now + overflowMemory
	}
	if now >= p.overflowUntil {
		kept := 1 - m.elapsed.Seconds()/usualMemory.Seconds()
		p.calmLost, p.calmPackets = kept*p.calmLost+m.lost, kept*p.calmPackets+m.packets
	}
}

func (p *pacer) observeLoss(last, r *report) {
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
}
