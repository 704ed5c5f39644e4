package debt

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// The quickest write of each interval shows the queue that stood throughout. A shorter queue than leastQueue is put down to syncs and jitter.
	interval   = 100 * time.Millisecond
	leastQueue = 20 * time.Millisecond

	// No limit is set for a queue shorter than firstQueue. Other traffic and changes of route make those.
	firstQueue = 100 * time.Millisecond

	// Behind a queue this long, origins' windows close. It may then shrink faster than the pace explains.
	stallingQueue = 300 * time.Millisecond

	// A load that the way has lately carried is not the cause of a new queue. So the limit stays provenMargin
	// times above the best rate, over provenOver, that has met no queue and no limit. That is forgotten over provenMemory.
	provenMargin = 1.25
	provenOver   = time.Second
	provenMemory = time.Minute

	// A queue has grown if it is longer by leastGrowth than growthSpan ago. An overload makes it do so several times
	// in a row. A detour or a slow disk lengthens it once, and after a stall it shrinks.
	growthSpan    = 200 * time.Millisecond
	leastGrowth   = 2 * time.Millisecond
	growthsNeeded = 3

	// What a slower pace has not shortened in this time is no queue.
	longestQueue = 5 * time.Second

	// The log's rate is measured over about deliveryMemory. The limit takes about descent to come down to it, so that it outlasts a host's bad spell.
	deliveryMemory = 400 * time.Millisecond
	descent        = time.Second

	// Without a queue the limit rises ever faster. It passes the old rate of the log after probeTime, and is lifted after twice that.
	probeTime = 5 * time.Second
)

// A Path finds the limit of an origin's way to a majority, from the time that its own writes take to be chosen.
//
// Links, and the threads that serve them, cannot say how busy they are. But while a queue stands anywhere on the way,
// the log comes as fast as it can. So the origin stays a little under that rate, and now and then tries more.
//
// The zero Path has found no limit.
type Path struct {
	quickest time.Duration // in this interval, or zero
	received float64       // likewise
	began    awake.Time

	base, queue  time.Duration // the time of a write without a queue, and what the last interval had beyond that
	longest      time.Duration // of the queue that stands
	longestAt    awake.Time    // when it was last about that long
	delivered    float64       // the log's recent rate
	calm, proven float64       // its rate while there is no queue, and the best of that

	growths    int
	lastQueue  time.Duration
	comparedAt awake.Time

	isLimited         bool
	capacity          float64    // zero unless a queue stands that has been seen to grow
	limit             float64    // as of the last such queue
	queuedAt, emptyAt awake.Time // the last interval with such a queue, and with none at all
}

// NoteChosen is told how long one of this node's writes has taken so far.
func (p *Path) NoteChosen(took time.Duration) {
	if p.quickest == 0 || took < p.quickest {
		p.quickest = took
	}
}

// NoteReceived is told of each slot that comes, a chore too.
func (p *Path) NoteReceived(weight int) { p.received += float64(weight) }

// NoteNewLeader forgets how long writes should take.
func (p *Path) NoteNewLeader() { p.base, p.queue, p.quickest, p.growths, p.capacity = 0, 0, 0, 0, 0 }

// Review runs once a beat. A log that is not heavy is no cause of any queue.
func (p *Path) Review(now awake.Time, isHeavy bool) {
	elapsed := now.Sub(p.began)
	if elapsed < interval {
		return
	}
	quickest, received := p.quickest, p.received
	p.quickest, p.received, p.began = 0, 0, now
	p.isLimited = p.isLimited && now < p.queuedAt.Add(2*probeTime)
	if quickest == 0 { // A stall says nothing of the rate.
		return
	}
	p.delivered = (p.delivered*deliveryMemory.Seconds() + received) / (deliveryMemory + elapsed).Seconds()
	if p.base == 0 || quickest < p.base || now > p.emptyAt.Add(longestQueue) {
		p.base = quickest
	}
	p.queue = quickest - p.base
	if p.longest = max(p.longest, p.queue); p.queue > p.longest-leastQueue {
		p.longestAt = now
	}
	if p.longest < stallingQueue && p.longest-p.queue > p.mostDrained(now.Sub(p.longestAt)) { // The way has been mended.
		p.isLimited, p.capacity = false, 0
	}
	p.watchGrowth(now)
	p.proven *= provenMemory.Seconds() / (provenMemory + elapsed).Seconds()
	switch {
	case p.queue < leastQueue:
		p.emptyAt, p.capacity, p.longest = now, 0, 0
		p.isLimited = p.isLimited && p.limit > provenMargin*p.proven // Otherwise the queue has gone without it.
		if !p.isLimited {
			p.limit = p.delivered
			p.calm = (p.calm*provenOver.Seconds() + received) / (provenOver + elapsed).Seconds()
			p.proven = max(p.proven, p.calm)
		}
	case isHeavy && p.growths >= growthsNeeded && (p.isLimited || p.queue >= firstQueue):
		p.capacity = p.delivered
	case p.capacity > 0: // If it is no queue after all, the log slows with the pace. The limit must not follow that down.
		p.capacity = max(p.capacity, p.delivered)
	}
	if p.capacity > 0 {
		rate, goal := p.rate(now), fullUse*p.capacity
		p.limit = max(goal, rate+(goal-rate)*min(elapsed.Seconds()/descent.Seconds(), 1))
		p.isLimited, p.queuedAt = true, now
	}
}

// mostDrained is well over what the slower pace can take off the queue in some time.
func (p *Path) mostDrained(elapsed time.Duration) time.Duration {
	slope := 1/(fullUse*max(1-p.longest.Seconds()/repayment.Seconds(), leastShare)) - 1
	return 2*leastQueue + time.Duration(slope*float64(elapsed))
}

func (p *Path) watchGrowth(now awake.Time) {
	if now < p.comparedAt.Add(growthSpan) {
		return
	}
	if p.growths++; p.queue < p.lastQueue+leastGrowth {
		p.growths = 0
	}
	p.lastQueue, p.comparedAt = p.queue, now
}

func (p *Path) rate(now awake.Time) float64 {
	if !p.isLimited {
		return p.limit
	}
	tried := now.Sub(p.queuedAt).Seconds() / probeTime.Seconds()
	return p.limit * (1 + (1/fullUse-1)*tried*tried*tried)
}

// Allows returns the rate of the whole log at which the queue goes, and stays away.
func (p *Path) Allows(now awake.Time) float64 {
	if !p.isLimited {
		return Unlimited
	}
	return max(allowance(wire.Capacity{Rate: uint64(p.rate(now)) + 1, Debt: p.queue}), provenMargin*p.proven)
}
