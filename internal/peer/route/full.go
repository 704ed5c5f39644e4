package route

import "time"

const (
	// GaugeInterval is how often a Gauge should be told of its link.
	GaugeInterval = 25 * time.Millisecond

	// Congestion control lets a queue come and go, so a link counts as full for this long after it was.
	fullMemory = 2 * time.Second

	// But a backlog counts for only this many times as long as it lasted. One large value makes a
	// brief one on the widest link, and a few of those would excuse a sick leader for good.
	backlogWeight = 3

	// A link with a backlog may fall this far short of minRate, as TCP does when it starts. One
	// that falls further is not full but degraded, and excuses nothing.
	minRate      = float64(MinCarried) / float64(Patience/time.Second)
	maxShortfall = 0.75 * minRate
)

// A Reading is the state of one link's log lane.
type Reading struct {
	// Backlog says that bytes are waiting for the link, and not for a receiver that has stopped.
	Backlog bool

	// Queue says that the round trip is longer than it lately was.
	Queue bool

	// Carried counts the lane's bytes that have crossed the link, either way. It may start again from zero.
	Carried uint64
}

// A Gauge says whether a link is full. Whatever is late on such a link is no sign of a sick node.
type Gauge struct {
	last      Reading
	readAt    time.Duration
	shortfall float64 // bytes, in the present backlog
	fullUntil time.Duration
}

// Observe takes a reading.
func (g *Gauge) Observe(now time.Duration, r Reading) {
	carried := float64(r.Carried - min(g.last.Carried, r.Carried))
	elapsed := now - g.readAt
	shortfall := minRate*elapsed.Seconds() - carried
	hasBacklog := r.Backlog && g.last.Backlog
	g.last = r
	g.readAt = now
	if hasBacklog {
		g.shortfall = min(max(g.shortfall+shortfall, 0), 2*maxShortfall)
	} else {
		g.shortfall = 0
	}
	switch {
	case g.shortfall > maxShortfall:
		g.fullUntil = 0
	case r.Queue && (hasBacklog || shortfall < 0): // On a link that carries little, it is someone else's queue or a longer route.
		g.fullUntil = now + fullMemory
	case hasBacklog:
		g.fullUntil = min(max(g.fullUntil, now)+backlogWeight*elapsed, now+fullMemory)
	}
}

// IsFull reports whether the link has lately been full.
func (g *Gauge) IsFull(now time.Duration) bool { return now < g.fullUntil }
