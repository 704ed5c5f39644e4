package clocks

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Skew returns how far the date that any node gives a write may be from the cluster's time, which must not be in doubt.
// A restore uses it only for a log from before version.StatedSkew. It must allow for each silent node, which may only be paused.
func (c *Clocks) Skew(now wire.Time, awakeNow awake.Time) calendar.Skew {
	play := c.play(now)
	skew := c.dating.SkewWithin(play, now, 0, 0)
	for _, p := range c.peers.Others() {
		skew = skew.Union(p.Link.Lateness(now))
		if p.IsMember() && p.HeardAt() != 0 {
			skew = skew.Union(calendar.LatenessAfter(awakeNow.Sub(p.HeardAt())))
		}
		if offset, roundTrip, ok := c.offsetOf(p); ok {
			skew = skew.Union(c.dating.SkewWithin(play, now, offset, roundTrip))
		}
	}
	return skew
}

// play returns how far the voters' time may be from what this node takes it to be. That is their median only
// if all are read, and are odd in number. Otherwise any voter's clock that is near it may be the right one.
func (c *Clocks) play(now wire.Time) calendar.Skew {
	play, voters, areAllRead := c.dating.SkewOf(now, 0, 0), 1, true
	if self := c.peers.Self(); self.IsMember() && !self.IsVoter() {
		voters = 0
	}
	for _, p := range c.peers.Others() {
		if !p.IsVoter() {
			continue
		}
		voters++
		areAllRead = areAllRead && p.Link.IsRead(now)
		if offset, roundTrip, ok := c.offsetOf(p); ok {
			play = play.Union(c.dating.SkewOf(now, offset, roundTrip))
		}
	}
	if areAllRead && voters%2 == 1 {
		return calendar.Skew{}
	}
	return play
}

// offsetOf returns how far a peer's clock seems ahead of this node's, and the length of the exchange that showed it.
func (c *Clocks) offsetOf(p *peers.Peer) (offset, roundTrip time.Duration, ok bool) {
	if p.IsSilent() {
		return 0, 0, false
	}
	if roundTrip, offset, ok = p.Link.Best(); ok && p.IsVoter() {
		return offset, roundTrip, true
	}
	link, ok := p.LinkTo(c.peers.Self().Node)
	return -link.Offset, link.RoundTrip, ok
}
