package clocks

import (
	"cmp"
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// sureFor keeps a node that wakes from a long pause from going by what it knew before.
const sureFor = 2 * time.Second

// Dating returns what this node knows of the cluster's time.
func (c *Clocks) Dating() calendar.Dating { return c.dating }

// Suspect is that of Dating, without a copy of all that for each write.
func (c *Clocks) Suspect(now wire.Time) wire.Time { return c.dating.Suspect(now) }

// SetTimeOfDay takes that from the voters' clocks, once a beat.
func (c *Clocks) SetTimeOfDay(now wire.Time, log Log) {
	isSure := c.readTimeOfDay(now)
	if log.MayHold {
		c.watchForSteps(now, log, isSure)
	}
	c.measureLead(now)
}

func (c *Clocks) readTimeOfDay(now wire.Time) (isSure bool) {
	links := c.linksToVoters()
	isVoter := c.peers.Self().IsVoter()
	read, sure := calendar.NewCalendar(now, links, isVoter, 0)
	if sure || !c.knowsTheVoters() {
		c.lowerBound = calendar.LowerBound{}
	} else {
		c.lowerBound.Note(now, links, isVoter)
	}
	switch {
	case !sure:
		c.confirmer.Forget()
		c.dating = calendar.Dating{TimeOfDay: cmp.Or(read, c.dating.TimeOfDay)}
	case c.knowsTheVoters() && c.confirmer.Confirms(read.Calendar, now, links, isVoter):
		c.dating = calendar.Dating{TimeOfDay: read, SureUntil: now.Mono + sureFor}
		c.weighDating(now)
		return true
	case c.dating.InDoubt(now):
		c.dating.TimeOfDay = read // as a guess
	default:
		// What this node was last sure of holds for the rest of sureFor.
	}
	return false
}

func (c *Clocks) linksToVoters() (links []*calendar.Link) {
	for _, p := range c.peers.Others() {
		if p.IsVoter() {
			links = append(links, &p.Link)
		}
	}
	return links
}

// weighDating adds what a write needs to state its skew.
func (c *Clocks) weighDating(now wire.Time) {
	c.dating.Play = c.play(now)
	c.dating.Blur = calendar.Blur(now, c.linksToVoters(), c.peers.Self().IsVoter())
}

// knowsTheVoters reports whether no voter knows of a later membership than this node does. A majority
// of the old voters may be a minority of the new. One of any such majority has received the change.
func (c *Clocks) knowsTheVoters() bool {
	for _, p := range c.peers.Others() {
		if p.IsVoter() && !p.IsSilent() && p.Apart == nil && p.MembersVersion() > c.peers.View().Version {
			return false
		}
	}
	return true
}

// LowerBound returns a time that has surely passed although the voters' clocks disagree or have stepped, or zero.
func (c *Clocks) LowerBound(now wire.Time) wire.Time {
	if c.held.IsOn() {
		return wire.Time{Mono: now.Mono, Wall: c.held.Passed()}
	}
	if c.newcomer.isWaiting {
		return wire.Time{Mono: now.Mono}
	}
	return c.lowerBound.Passed(now)
}

// Passed returns a time by which keys may end now, or zero.
func (c *Clocks) Passed(now wire.Time) wire.Time {
	if c.dating.InDoubt(now) {
		return c.LowerBound(now)
	}
	return c.dating.Overdue(now)
}
