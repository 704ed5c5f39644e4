package datagram

import (
	"math"
	"time"
)

const (
	// replayWindow is how far a packet may be overtaken. One that is later still is dropped.
	// It is 0.2 s of the log at 40 MB a second.
	replayWindow = 8192

	// A packet counts as lost once one that was sent this much later has arrived.
	reorderTime = 12 * time.Millisecond

	// A run of lost packets counts as at most this many. A long one is an outage, or a peer that
	// was frozen until its socket overflowed. Neither more parity nor a lower rate would help.
	maxLossRun = 4

	// Fewer packets in a row are lost by chance, and prompt parity rebuilds them. So are more, on a
	// link that loses many singly. A run is an outage only if its chance is below maxOutageChance,
	// which at 40,000 packets a second comes true once in seven hours.
	minOutageRun    = 3
	maxOutageChance = 1e-9

	// The share of packets that are lost singly is averaged over about so many.
	chancePackets = 4096

	// Late repairs double a link's bytes, and an outage that comes seldom costs only a round trip. So another is
	// expected for firstOutageMemory after one, and for twice as long after each that comes meanwhile.
	firstOutageMemory = 10 * time.Second
	outageMemory      = 2 * time.Minute

	// It is expected to be as long as the longest in the last two such spans.
	outageSpan = time.Minute
	minOutage  = 16 * time.Millisecond
)

// arrivals remembers which packets have come. That serves to reject replays, and to measure
// the link as it is before any repair.
type arrivals struct {
	recent   [replayWindow]arrival // by number; an entry of zeros is packet 0 only if hasFirst
	hasFirst bool

	newest   arrival // the highest number
	newestAt time.Duration
	bundled  time.Duration // when the last full bundle was sent

	packets, bytes, lost uint64

	// Packets below unjudged are known to have come or to be lost. Of those that came, the
	// last is judged.
	unjudged uint64
	judged   arrival

	chance      float64                  // that a packet is lost by itself
	floor       recentMax[time.Duration] // of delays, negated
	outages     recentMax[time.Duration]
	outageUntil time.Duration
	memory      time.Duration // of the last outage
}

type arrival struct {
	number uint64
	sent   time.Duration

	// isRush says that its sender was going as fast as it could. What is lost then has probably
	// overflowed a queue, and says nothing of outages.
	isRush bool

	// hasWaited says that it met a queue, which has then probably overflowed too.
	hasWaited bool
}

func (a *arrivals) has(number uint64) bool {
	return a.recent[number%replayWindow].number == number && (number > 0 || a.hasFirst)
}

func (a *arrivals) isNew(number uint64) bool {
	return number+replayWindow > a.newest.number && !a.has(number)
}

// add takes a new and authentic packet.
func (a *arrivals) add(packet arrival, size int, now, roundTrip time.Duration) {
	if packet.number >= replayWindow {
		a.judgeBelow(packet.number-replayWindow+1, now, roundTrip) // before they are forgotten
	}
	a.floor.add(packet.sent-now, now, floorMemory)
	packet.hasWaited = now-packet.sent > minTarget-a.floor.value()
	a.recent[packet.number%replayWindow] = packet
	a.hasFirst = a.hasFirst || packet.number == 0
	if a.packets == 0 {
		a.unjudged = packet.number // Earlier ones may have come before this half existed.
		a.judged = packet
	}
	a.packets++
	a.bytes += uint64(size + ipOverhead)
	if packet.number < a.newest.number {
		return
	}
	a.newest = packet
	a.newestAt = now
	if size == LargeSize {
		a.bundled = packet.sent
	}
	for number := a.unjudged; number < packet.number; number++ {
		if !a.has(number) {
			continue
		}
		if a.recent[number%replayWindow].sent > packet.sent-reorderTime {
			break
		}
		a.judgeBelow(number+1, now, roundTrip)
	}
}

func (a *arrivals) judgeBelow(end uint64, now, roundTrip time.Duration) {
	for ; a.unjudged < min(end, a.newest.number+1); a.unjudged++ {
		if a.has(a.unjudged) {
			packet := a.recent[a.unjudged%replayWindow]
			a.judgeGap(a.judged, packet, now, roundTrip)
			a.judged = packet
		}
	}
	a.unjudged = max(a.unjudged, end)
}

// judgeGap takes two packets that came, and none between them did.
func (a *arrivals) judgeGap(before, after arrival, now, roundTrip time.Duration) {
	a.chance -= a.chance / chancePackets
	if after.number <= before.number+1 {
		return
	}
	run := after.number - before.number - 1
	a.lost += min(run, maxLossRun)
	if run == 1 {
		a.chance += 1.0 / chancePackets
	}
	if before.isRush || after.isRush || before.hasWaited || after.hasWaited || a.isChance(run) {
		return
	}
	if a.bundlesEndedBefore(after) {
		return
	}
	// From the first lost packet to the last, if they were evenly spread.
	length := time.Duration(float64(after.sent-before.sent) * float64(run-1) / float64(run+1))
	if length < roundTrip { // After a longer outage, resending is as quick as a late repair.
		a.outages.add(length, now, outageSpan)
		if now >= a.outageUntil {
			a.memory = firstOutageMemory
		} else if now > a.outageUntil-a.memory+roundTrip { // One mishap may tear several holes.
			a.memory = min(2*a.memory, outageMemory)
		}
		a.outageUntil = now + a.memory
	}
}

// bundlesEndedBefore reports whether what is lost about a packet may have been too large for the path.
func (a *arrivals) bundlesEndedBefore(packet arrival) bool {
	since := packet.sent - a.bundled
	return a.bundled > 0 && since >= 0 && since < largeNews
}

func (a *arrivals) isChance(run uint64) bool {
	return run < minOutageRun || math.Pow(a.chance, float64(run)) > maxOutageChance
}

// outage returns how long the next outage may be expected to last, or zero if none is expected.
func (a *arrivals) outage(now time.Duration) time.Duration {
	if now >= a.outageUntil {
		return 0
	}
	a.outages.add(minOutage, now, outageSpan)
	return a.outages.value()
}

// A recentMax is the greatest of the values from this span of time and the last.
type recentMax[T time.Duration | float64] struct {
	this, last T
	until      time.Duration
}

func (m *recentMax[T]) add(value T, now, span time.Duration) {
	switch {
	case m.until == 0 || now >= m.until+span:
		*m = recentMax[T]{this: value, last: value, until: now + span}
	case now >= m.until:
		*m = recentMax[T]{this: value, last: m.this, until: now + span}
	default:
		m.this = max(m.this, value)
	}
}

func (m *recentMax[T]) value() T { return max(m.this, m.last) }
