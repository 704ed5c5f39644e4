package clocks

import (
	"cmp"
	"math"
	"time"

	"github.com/perchdb/perch/internal/protocol/clocktrust"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// ReplyDelay returns how long it is until a stop time has passed on the slowest clock that this node has measured.
func (c *Clocks) ReplyDelay(now wire.Time, stopTime time.Duration) time.Duration {
	// A queue can make a clock seem any way out. One that really is further out than this loses its trust.
	return min(stopTime-c.slowest(now), clocktrust.Tolerance(c.peers.Farthest()))
}

// Others is for release.Evidence (R32).
func (c *Clocks) Others(now wire.Time) (slowest, second time.Duration) {
	for _, p := range c.peers.Others() {
		second = max(second, p.Evidence.Horizons.Passed(now.Mono))
	}
	return c.slowest(now), second
}

// slowest returns the earliest time that a node seems to compare with stop times.
func (c *Clocks) slowest(now wire.Time) time.Duration {
	slowest, ok := c.Wall.Slowest()
	if !ok {
		return math.MaxInt64
	}
	if c.HasDaemon { // Surveys compare wall clocks, of which a daemon promises nothing.
		return slowest
	}
	for _, p := range c.peers.Others() {
		if !p.IsVoter() && p.Is(wire.Leased) && !p.Is(wire.BadClock) {
			slowest = min(slowest, now.Wall+clocktrust.AtWorst(c.readerAhead(p), c.MaxOffset))
		}
	}
	return slowest
}

// readerAhead returns how far a reader's wall clock seems to be ahead of this node's. Readers measure only voters,
// so two of them are compared by way of the voter that shows the other to be slowest.
func (c *Clocks) readerAhead(reader *peers.Peer) (ahead time.Duration) {
	self := c.peers.Self()
	if self.IsVoter() {
		return self.OffsetOf(reader)
	}
	for _, own := range self.Survey().Links {
		if its, ok := reader.LinkTo(own.To); ok {
			ahead = min(ahead, own.Offset-its.Offset)
		}
	}
	return ahead
}

// mostLead is how far apart two nodes' dates can be. A clock that is further out is replaced by the voters' time.
const mostLead = 500 * time.Millisecond

// Lead returns how long it is until every node's date has reached this one's. That is the clock bound or, with none, what is measured.
func (c *Clocks) Lead() time.Duration { return cmp.Or(c.Wall.Status().Wait, c.measuredLead) }

func (c *Clocks) measureLead(now wire.Time) {
	if c.measuredLead = 0; c.Wall.Status().Wait != 0 {
		return
	}
	correction := c.dating.Date(now).Wall - now.Wall
	for _, p := range c.peers.Others() {
		if p.IsSilent() {
			continue
		}
		ahead := c.peers.Self().OffsetOf(p)
		if !p.IsVoter() {
			ahead = c.readerAhead(p)
		}
		if lead := correction - ahead; lead <= mostLead {
			c.measuredLead = max(c.measuredLead, lead.Round(time.Millisecond))
		}
	}
}

// MaxReplyDelay predicts from the surveys how long any node keeps a reply after its slot's release.
func (c *Clocks) MaxReplyDelay() (longest time.Duration) {
	if c.MaxOffset == 0 || c.HasDaemon {
		return 0
	}
	for _, node := range c.peers.HeardMembers() {
		for _, link := range c.peers.Get(node).Survey().Links {
			longest = max(longest, -clocktrust.AtWorst(link.Offset, c.MaxOffset)-c.MaxOffset)
		}
	}
	return min(longest, clocktrust.Tolerance(c.peers.Farthest()))
}
