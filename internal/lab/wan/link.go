package wan

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
)

const (
	// MaxPacket is the size of the largest IP packet, as on Ethernet.
	MaxPacket = 1500

	// MeanBurst is the mean length of the outages that make up Conditions.Bursts.
	MeanBurst = 2 * time.Millisecond
)

// Conditions are what the data on one route meets. Fractions are of packets, and below 1.
type Conditions struct {
	// A trip takes Distance × Scale + Extra, and up to Jitter more. Jitter does not reorder, as
	// the queues along one path do not. So under load it tends to its maximum.
	Distance, Extra, Jitter time.Duration
	Scale                   float64

	Loss      float64 // lost at random
	Bursts    float64 // lost in outages that begin at random
	Reorder   float64 // held for ReorderBy, so that others pass
	ReorderBy time.Duration
	Duplicate float64 // delivered twice

	Spike    Recurrence // holds everything
	Blackout Recurrence // loses everything

	// Rate, unless it is zero, is the bits a second that the trunk carries. A packet that would
	// wait for longer than Queue is dropped.
	Rate  float64
	Queue time.Duration

	// MTU, unless it is zero, is the largest packet that passes whole. A router fragments a
	// larger one or, if the packet forbids that, tells its sender. In a BlackHole, a UDP packet
	// vanishes instead. TCP is still told, since such paths usually clamp its segments.
	MTU       int
	BlackHole bool

	Cut   bool // nothing passes
	NoUDP bool // only TCP passes
}

// A Recurrence lasts for Length in every Period. Length is the shorter, unless both are zero.
type Recurrence struct{ Length, Period time.Duration }

// left returns what is left of an occurrence, so long after the epoch.
func (r Recurrence) left(since time.Duration) time.Duration {
	if r.Length == 0 {
		return 0
	}
	return max(0, r.Length-since%r.Period)
}

// oneWay is the least time that a trip takes.
func (c *Conditions) oneWay() time.Duration {
	return time.Duration(float64(c.Distance)*c.Scale) + c.Extra
}

// blocks reports whether a packet can never pass.
func (c *Conditions) blocks(udp bool) bool { return c.Cut || udp && c.NoUDP }

// exceeds reports whether a packet is too large to pass whole.
func (c *Conditions) exceeds(size int) bool { return c.MTU > 0 && size > c.MTU }

// A link is the way from one node to another. Its conditions are replaced whole and never
// edited, so that the data's path does not wait for a change.
type link struct {
	atomic.Pointer[state]
	*trunk
	betweenRegions bool
	usual          Conditions // under Network.mu

	sent counters
	last time.Time // when the latest packet in order is due; under trunk.mu
}

type state struct {
	Conditions
	healed chan struct{} // nil unless the link is cut; closed when that ends
}

func newLink(g *geo.Geography, from, to string, t *trunk) *link {
	l := &link{trunk: t, betweenRegions: from != to, usual: Conditions{Distance: g.OneWay(from, to), Scale: 1}}
	if l.betweenRegions {
		l.usual.Jitter = g.Jitter
		l.usual.Loss = g.Loss
		l.usual.Bursts = g.BurstLoss
		l.usual.Reorder = g.Late
		l.usual.ReorderBy = g.LateBy
	}
	l.Store(&state{Conditions: l.usual})
	return l
}

func (l *link) set(c Conditions) {
	old := l.Load()
	next := &state{Conditions: c}
	if c.Cut {
		next.healed = old.healed
		if !old.Cut {
			next.healed = make(chan struct{})
		}
	}
	l.Store(next)
	if old.Cut && !c.Cut {
		close(old.healed)
	}
}

// A fate is what becomes of one packet.
type fate struct {
	copies    int // that arrive: 0, 1 or 2
	due       time.Time
	overtaken bool // later packets may be due before it
}

// admit decides the fate of a packet that is sent now.
func (l *link) admit(now time.Time, size int, udp bool) fate {
	c := &l.Load().Conditions
	l.sent.add(1, size)
	if c.blocks(udp) {
		return fate{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.Rate > 0 && l.free.Sub(now) > c.Queue {
		l.sent.overflowed.Add(1)
		return fate{}
	}
	departure := l.serialize(c, now, size)
	if chance(c.Loss) || l.isOut(c, now) {
		l.sent.lost.Add(1)
		return fate{}
	}
	f := fate{copies: 1, due: l.arrival(c, departure)}
	if !f.due.After(l.last) {
		f.due = l.last.Add(time.Nanosecond)
	}
	l.last = f.due
	if chance(c.Reorder) {
		f.due = f.due.Add(c.ReorderBy)
		f.overtaken = true
	}
	if chance(c.Duplicate) {
		f.copies = 2
	}
	return f
}

func chance(p float64) bool { return p > 0 && rand.Float64() < p }

// A trunk is what the links from one region to another have in common: they wait in one queue,
// and an outage strikes them all at once.
type trunk struct {
	epoch time.Time // sets the moments of spikes and blackouts

	mu                   sync.Mutex
	free                 time.Time // when the queue will be empty
	bursts               float64   // the fraction for which the next burst was drawn
	burstFrom, burstTill time.Time
}

// arrival draws when something that leaves at a given time arrives.
func (t *trunk) arrival(c *Conditions, departure time.Time) time.Time {
	return departure.Add(c.oneWay() + rand.N(c.Jitter+1) + c.Spike.left(departure.Sub(t.epoch)))
}

// serialize puts bytes in the queue, and returns when they will have left it. The caller holds mu.
func (t *trunk) serialize(c *Conditions, now time.Time, size int) time.Time {
	if c.Rate == 0 {
		return now
	}
	if t.free.Before(now) {
		t.free = now
	}
	t.free = t.free.Add(time.Duration(float64(8*size) / c.Rate * float64(time.Second)))
	return t.free
}

// isOut reports whether now lies in a blackout or a burst. The caller holds mu.
func (t *trunk) isOut(c *Conditions, now time.Time) bool {
	// This clock gains a thousandth, so that blackouts do not keep step with a sender's timers.
	since := now.Sub(t.epoch)
	if c.Blackout.left(since+since/1000) > 0 {
		return true
	}
	if c.Bursts == 0 {
		return false
	}
	if t.bursts != c.Bursts || now.Sub(t.burstTill) > time.Second {
		t.bursts = c.Bursts
		t.burstTill = now
	}
	meanGap := float64(MeanBurst) * (1 - c.Bursts) / c.Bursts
	for !now.Before(t.burstTill) {
		t.burstFrom = t.burstTill.Add(time.Duration(min(rand.ExpFloat64()*meanGap, float64(time.Hour))))
		t.burstTill = t.burstFrom.Add(time.Duration(rand.ExpFloat64() * float64(MeanBurst)))
	}
	return !now.Before(t.burstFrom)
}
