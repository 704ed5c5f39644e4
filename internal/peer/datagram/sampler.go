package datagram

import "time"

const (
	// Delay and delivery are measured over so much of the receiver's time.
	sampleTime = 30 * time.Millisecond

	// A delay that stays longer for once or twice this time is put down to a new route.
	routeMemory = 5 * time.Second

	// A queue is measured from the least delay in once or twice this time, unless a window keeps it standing.
	floorMemory = 2 * time.Second

	// Delay that grows more slowly than this is put down to clocks that drift.
	drift = 1.0 / 1000

	// A sample in which this share of the packets is missing, beyond the link's own loss, may show a queue that overflows.
	overflowLoss = 0.055
)

// A sampler turns the peer's reports into measurements of the link.
//
// A delay here is one way, plus the difference of the two clocks. A sample goes by its least delay.
// Jitter and a host that stalls delay some packets, but a queue delays them all.
type sampler struct {
	shortest recentMax[time.Duration] // of round trips, negated
	floor    recentMax[time.Duration] // of delays, negated

	recentLost, recentPackets float64    // in the last few samples
	delivered                 [3]float64 // bytes a second, in the last samples
	usage                     float64    // the same, over about a second

	sample     sample
	lastDelay  time.Duration
	missed     float64 // packets, in the last sample
	wasMissing bool    // the last sample lacked packets, and met a queue
}

// A sample is the reports of one sampleTime.
type sample struct {
	start report

	delay   time.Duration // the least
	delays  time.Duration // the sum
	reports int

	// These are of the quickest packet that has a tripRate. The second is its round trip less its delay.
	tripRate float64
	rest     time.Duration
}

// A measurement is what one sample says of the link.
type measurement struct {
	now     time.Duration
	sent    time.Duration // when its first packet left
	length  time.Duration
	elapsed time.Duration // the same, but for a silence

	growth    time.Duration // of the delay, since the sample before
	queue     time.Duration // that all of its packets met
	meanQueue time.Duration
	roundTrip time.Duration // without any queue
	emptyTrip time.Duration // the same, but with the present way back, and the wait for a report
	lastTrip  time.Duration // the round trip of its last packet

	packets, bytes float64 // that arrived
	lost           float64 // packets, but see maxLossRun
	recentLoss     float64 // their share, in the last few samples
	missing        float64 // the share of this sample's packets, however long the runs

	// isOverflow says that packets are missing behind a queue, here and in the sample before. An outage spoils only one.
	isOverflow bool

	// hasRun says that its losses are mostly of a run behind a queue, as when a host has stalled. No parity would repair that.
	hasRun bool

	delivered float64 // bytes a second
	median    float64 // the same, by the last few samples alone
	sustained float64 // the same, in each of two samples
	tripRate  float64 // the same, over a round trip; zero if it is not known

	// The pacer adds these.
	width, expected float64       // see pacer
	inFlight        float64       // bytes
	isIdle          bool          // the limits had next to nothing to hold back
	pressedFor      time.Duration // lanes have been waiting since so long before its first packet left
}

// isFlooded reports whether the queue is longer than TCP would keep it.
func (m *measurement) isFlooded() bool {
	return m.lastTrip-m.roundTrip > max(2*m.roundTrip, longestSharedQueue)
}

// isLosing reports whether packets are being lost, with or without a queue.
func (m *measurement) isLosing() bool { return m.lost > 0 && m.recentLoss > overflowLoss }

// queueOf returns how much longer than the quickest a report's packet took.
func (s *sampler) queueOf(r *report) time.Duration { return r.arrived - r.sent + s.floor.value() }

// add takes a report and the rate from flight.cover. It reports whether the sample is complete.
func (s *sampler) add(r *report, tripRate float64, now time.Duration) (isComplete bool) {
	delay := r.arrived - r.sent
	c := &s.sample
	if c.start.packets == 0 {
		*c = sample{start: *r, delay: delay}
		s.lastDelay = delay
		return false
	}
	if tripRate > 0 && (delay < c.delay || c.tripRate == 0) {
		c.tripRate, c.rest = tripRate, now-r.sent-delay
	}
	c.delay = min(c.delay, delay)
	c.delays += delay
	c.reports++
	return r.arrived >= c.start.arrived+sampleTime
}

// end takes the sample's last report again, and the share of packets that the link loses however little is sent.
// keepsQueue says that a queue is kept standing, and so must not become the floor.
func (s *sampler) end(r *report, roundTrip time.Duration, ambientLoss float64, keepsQueue bool, now time.Duration) measurement {
	c := s.sample
	elapsed := r.arrived - c.start.arrived
	m := measurement{
		now:       now,
		sent:      c.start.sent,
		length:    elapsed,
		elapsed:   min(elapsed, 2*sampleTime),
		growth:    c.delay - s.lastDelay - time.Duration(drift*float64(elapsed)),
		roundTrip: -s.shortest.value(),
		lastTrip:  roundTrip,
		packets:   float64(r.packets - c.start.packets),
		bytes:     float64(r.bytes - c.start.bytes),
		lost:      float64(r.lost - c.start.lost),
		tripRate:  c.tripRate,
	}
	s.lastDelay = c.delay
	s.sample = sample{start: *r, delay: Never}

	if keepsQueue && c.delay+s.floor.value() > noQueue {
		s.floor.add(s.floor.value(), now, floorMemory)
	}
	s.floor.add(-c.delay, now, floorMemory)
	floor := -s.floor.value()
	m.queue = c.delay - floor
	m.meanQueue = c.delays/time.Duration(c.reports) - floor
	m.emptyTrip = m.roundTrip
	if c.tripRate > 0 {
		m.emptyTrip = max(floor+c.rest, m.roundTrip)
	}

	s.recentLost = s.recentLost*3/4 + m.lost
	s.recentPackets = s.recentPackets*3/4 + m.lost + m.packets
	m.recentLoss = s.recentLost / s.recentPackets
	missed := max(float64(r.number-c.start.number)-m.packets, 0)
	m.missing = missed / (missed + m.packets)
	isMissing := m.missing > overflowLoss+ambientLoss && m.meanQueue > firstSwell
	m.hasRun = (isMissing || s.wasMissing) && max(missed, s.missed) > 2*maxLossRun+m.lost
	s.missed = missed
	m.isOverflow = isMissing && s.wasMissing
	s.wasMissing = isMissing

	rate := m.bytes / elapsed.Seconds()
	s.delivered = [...]float64{s.delivered[1], s.delivered[2], rate}
	s.usage += (rate - s.usage) * min(elapsed.Seconds(), 1)
	m.median = s.deliveryRate()
	m.delivered = max(m.median, s.usage/2)            // A host that stalled makes a few samples far too low.
	m.sustained = min(s.delivered[1], s.delivered[2]) // And it makes one far too high.
	return m
}

// deliveryRate returns the median of the last samples, unless the link has only just become busy.
// The first then shows a quiet link and the second may in part, so the median would be far too low.
func (s *sampler) deliveryRate() float64 {
	d := s.delivered
	median := max(min(d[0], d[1]), min(max(d[0], d[1]), d[2]))
	if 2*d[0] < median {
		return max(d[1], d[2])
	}
	return median
}
