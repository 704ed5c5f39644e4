// Package clocks is what a node knows of the wall clocks, its own and its peers'.
//
//	clocks.go     whether they keep within their bound, so that stop times can rely on them (R9, R17)
//	slowest.go    how long a reply waits for a clock that is wrong by too little to be distrusted
//	timeofday.go  the cluster's time, by which keys expire
//	hold.go       whether that has stepped
//	confirm.go    an operator's word that the step was right
//	newcomer.go   when a node that has just started may go by it
//	skew.go       how far the dates of writes may be from that, for the backups
//
// The rules are in packages clocktrust and calendar. This one gives them their evidence, and logs their verdicts.
package clocks

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/clocktrust"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// A daemon's clock is poor if its error is this much more than twice the typical one.
const poorClock = 5 * time.Millisecond

// Promise is what the operator has said of the clocks: see replica.Config.
type Promise struct {
	MaxOffset time.Duration
	HasDaemon bool
}

// Clocks is one node's knowledge.
type Clocks struct {
	Promise
	Wall *clocktrust.Judge

	peers *peers.Table
	log   *slog.Logger
	fault string // the daemon's, as last logged

	dating     calendar.Dating
	confirmer  calendar.Confirmer
	lowerBound calendar.LowerBound

	measuredLead time.Duration // see Lead

	witness  calendar.Witness
	held     calendar.Hold
	newcomer newcomer

	confirmations []Confirmation
}

// New returns the Clocks of a process that has just started. It trusts none yet.
func New(table *peers.Table, promise Promise, now wire.Time, log *slog.Logger) *Clocks {
	c := &Clocks{Promise: promise, peers: table, log: log}
	if promise.HasDaemon {
		c.Wall = clocktrust.NewForDaemon(now)
	} else {
		c.Wall = clocktrust.New(promise.MaxOffset, now)
	}
	return c
}

// Read must see each reading of the clocks before the replica acts on it, since the wall clock may have stepped.
func (c *Clocks) Read(now wire.Time) {
	if step := c.Wall.Read(now); !c.HasDaemon && step.Abs() > c.MaxOffset {
		c.log.Warn("this node's wall clock stepped by more than max_clock_offset", "step", step.Round(time.Millisecond))
	}
}

// Compare takes an answer to a renewal, which may be this node's own.
func (c *Clocks) Compare(from *peers.Peer, answer *wire.Grant) {
	if from != c.peers.Self() {
		c.Wall.Compare(from.Node, answer)
	}
	var room [8]clocktrust.Voter
	voters := room[:0]
	for _, v := range c.peers.View().Voters {
		p := c.peers.Get(v.Node)
		voters = append(voters, clocktrust.Voter{Node: p.Node, Self: p == c.peers.Self(), Silent: p.IsSilent()})
	}
	wasBad := c.IsBad()
	c.Wall.Review(voters)
	switch bad, ahead := c.Wall.Bad(); {
	case c.HasDaemon: // see LogBound
	case bad && !wasBad:
		c.log.Warn("this node's wall clock is outside max_clock_offset, so reads wait longer here: check its time service, and restart this node if the warning outlasts the fault; if the clock is right, a link is much slower one way than the other, and the bound must cover that",
			"ahead", ahead.Round(time.Millisecond), "max_clock_offset", c.MaxOffset)
	case wasBad && !bad:
		c.log.Info("this node's wall clock is back within max_clock_offset")
	}
}

// IsBad reports whether this node's clock has been found outside its bound.
func (c *Clocks) IsBad() bool {
	bad, _ := c.Wall.Bad()
	return bad
}

// LogBound says when a node with a time daemon loses its bound, and why, or gains it.
func (c *Clocks) LogBound() {
	status := c.Wall.Status()
	if !c.HasDaemon || status.Fault == c.fault {
		return
	}
	c.fault = status.Fault
	if status.Fault == "" {
		c.log.Info("this node's clock has a bound", "error", status.Error)
	} else {
		c.log.Warn("this node's clock has no bound, so reads here wait longer for writes", "reason", status.Fault)
	}
}

// OwnError returns the error of this node's interval of true time, or zero if it has none.
func (c *Clocks) OwnError() time.Duration {
	interval, _ := c.Wall.Interval()
	return interval.Error
}

// typicalError returns the median error of the voters that have an interval, or zero.
func (c *Clocks) typicalError() time.Duration {
	var room [8]time.Duration
	errors := room[:0]
	for _, v := range c.peers.View().Voters {
		if p := c.peers.Get(v.Node); !p.IsSilent() && p.Survey().ClockError > 0 {
			errors = append(errors, p.Survey().ClockError)
		}
	}
	if len(errors) == 0 {
		return 0
	}
	slices.Sort(errors)
	return errors[(len(errors)-1)/2]
}

// HasUsualError reports whether a node's interval of true time is about as narrow as the voters'.
func (c *Clocks) HasUsualError(p *peers.Peer) bool {
	typical := c.typicalError()
	if typical == 0 {
		return true // No voter has one.
	}
	return p.Survey().ClockError > 0 && p.Survey().ClockError <= 2*typical+poorClock
}

// Doubt returns how long a typical node holds reads before it may release a stamped write.
func (c *Clocks) Doubt() time.Duration {
	if !c.HasDaemon {
		return c.MaxOffset
	}
	return 2 * cmp.Or(c.typicalError(), c.OwnError())
}

// StampTime returns the time that a typical responder now compares with stop times.
func (c *Clocks) StampTime(now wire.Time) time.Duration {
	interval, ok := c.Wall.Interval()
	if !ok {
		return now.Wall
	}
	return interval.Middle + c.Doubt()/2
}
