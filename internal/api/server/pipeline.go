package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/slowreader"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/protocol/sequence"
)

// This file keeps a hold or a close from cutting a pipeline in two: sequence.Lull has the rule.
// Except where it says otherwise, it runs under the connection's lock.

// A write that has waited is answered before a client with a time-out of 3 s would send it again. Or else it
// starts only after that, when such a client has hung up. A hand-back can need that long: the write may wait almost
// for its lull, and then for the news to reach the other clients.
const (
	beforeTimeOut = sequence.MaxWait + timeToRun
	afterTimeOut  = profile.GoneBy
	maxPause      = profile.MinTimeOut + profile.Margin
)

// A client whose machine acknowledges nothing for this long is taken to have gone.
const deliveryPatience = 5 * time.Second

var (
	errMoving   = fmt.Errorf("%w: this node is sending its clients elsewhere", machine.ErrTryAgain)
	errMoved    = fmt.Errorf("%w: this node is sending its clients elsewhere, and runs no more writes on this connection", machine.ErrTryAgain)
	errNoPermit = fmt.Errorf("%w: this node cannot reach a majority of voters to confirm that it may keep its clients", machine.ErrTryAgain)
)

// mobility is the part of a connection that lets its client be moved.
type mobility struct {
	opened time.Time
	region atomic.Pointer[string]

	// See Client.
	wrote, hearsSentinel atomic.Bool
	resender             atomic.Uint32

	// taking ends when no more input is to be read. The commands that have been taken are still answered, but one that blocks gives up.
	taking  context.Context
	dismiss context.CancelFunc

	hungUp   atomic.Bool  // the receiver has read the end of the stream
	barred   atomic.Bool  // it starts no write that its client would resend
	progress atomic.Int32 // in a hold
	owing    atomic.Bool  // a hold or a close waits for its replies
	reprieve slowreader.Reprieve
	strikes  int // under the server's mutex: see DismissStrays

	// These are under the connection's mutex.
	lull        sequence.Lull
	parked      []parkedCommand
	looking     bool      // a look is due
	leaving     bool      // it is to close as soon as it is quiet
	urgentSince time.Time // zero unless the node cannot wait for ever
	written     int       // bytes of replies
	delivery    *delivery // nil unless the lull is quiet
	urgentHold  *Hold     // the last that has set that

	library         profile.Profile
	cutOff          time.Duration // the age by which the pipeline must be answered, or zero: see patience.go
	lastWords       string        // its farewell, once all that it has started is answered
	pipelines       bool          // its client has sent a write without waiting for a reply, before or behind it
	lastMayBeResent bool          // the last command that joined the queue
}

// A parkedCommand has not started. The first of a connection is one that must wait, and the rest keep their order.
type parkedCommand struct {
	*pending
	command []byte
}

// age is the lull's clock.
func (c *conn) age() time.Duration { return time.Since(c.opened) }

// isResendable reports whether an untagged command would apply twice if it were sent again.
func (p *pending) isResendable() bool { return p.is(kv.Write) && !p.once }

// holdsUpAHandover tells a blocked read to give up, as if it had timed out. It needs no lock.
func (p *pending) holdsUpAHandover() bool { return !p.tagged && p.conn.owing.Load() }

// fate returns the present hold, and what it or a close means for the connection.
func (c *conn) fate() (*Hold, Fate) {
	h := c.server.hold.Load()
	switch {
	case c.leaving || c.barred.Load():
		return h, Closed
	case h == nil:
		return nil, Spared
	}
	return h, h.fateOf(c.client())
}

// park reports whether an untagged command that is about to be submitted has to wait, or is refused.
func (c *conn) park(p *pending, command []byte) bool {
	if len(c.parked) == 0 {
		switch verdict, refusal := c.judge(p); verdict {
		case sequence.Run:
			c.noteStart(p)
			return false
		case sequence.Refuse:
			p.done(nil, refusal)
			return true
		}
	}
	c.parked = append(c.parked, parkedCommand{p, command})
	c.keepLooking()
	return true
}

// judge decides on a command when none before it waits. The error is for a refusal.
func (c *conn) judge(p *pending) (sequence.Verdict, error) {
	if !p.isResendable() && !p.opensTransaction() {
		return sequence.Run, nil
	}
	if _, fate := c.fate(); fate != Spared {
		if verdict := c.judgeInParting(p); verdict != sequence.Run {
			return verdict, errMoving
		}
	}
	return c.server.options.Permit(c.now().Mono), errNoPermit
}

func (c *conn) judgeInParting(p *pending) sequence.Verdict {
	verdict := c.lull.Judge(p.number)
	switch {
	case c.barred.Load() && (c.lull.IsOpen() || verdict == sequence.Run):
		return sequence.Refuse
	case verdict == sequence.Wait && (p.watches != nil || p.opensTransaction()):
		return c.judgeTransaction(p)
	}
	return verdict
}

func (c *conn) noteStart(p *pending) {
	if !p.isResendable() && !p.is(kv.Watch) {
		return
	}
	if !c.wrote.Load() {
		c.wrote.Store(true)
	}
	c.lull.Start(p.number, c.age())
}

// lookNow takes the lock itself.
func (c *conn) lookNow() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.begin()
	c.look()
}

func (c *conn) keepLooking() {
	if c.looking {
		return
	}
	c.looking = true
	c.After(sequence.LookInterval, func() {
		c.looking = false
		c.look()
	})
}

// look decides on the commands that wait, and on the end of the connection.
func (c *conn) look() {
	if c.isDeserted() {
		c.drop() // A client that has only half closed would pass an error to its caller.
	}
	if c.dead {
		if c.lastWords == "" {
			c.progress.Store(quiet)
		}
		return
	}
	h, fate := c.fate()
	if fate != Spared {
		c.progress.Store(min(c.progress.Load(), drained)) // A hold that is sealed from now on waits for this look.
		c.noteUrgency(h)
		sight := c.sight(h != nil && !c.leaving && !c.barred.Load() && !h.sealed.Load())
		sight.MayLinger = c.mayLinger(h, fate)
		c.lull.Look(sight)
	}
	c.unpark(fate)
	owesFarewell := fate == Closed && c.farewell() != ""
	if c.barred.Load() || fate == Closed && h != nil && (h.closing.Load() || owesFarewell && h.sealed.Load()) {
		c.leaving = true
	}
	c.owing.Store(fate != Spared && !c.lull.IsQuiet())
	isQuiet := c.hasDelivered(fate != Spared && c.lull.IsQuiet())
	switch {
	case fate == Spared:
		c.progress.Store(unseen)
	case isQuiet && !owesFarewell:
		c.progress.Store(quiet)
	case c.lull.IsOpen():
		c.progress.Store(open)
	default:
		c.progress.Store(drained)
	}
	if c.leaving && isQuiet && !c.lull.Lingers() {
		c.closeInLull()
	}
	if len(c.parked) > 0 || fate != Spared && (!isQuiet || !c.order.Idle() || c.lull.Lingers()) {
		c.keepLooking()
	}
}

// A delivery is the wait for a client's machine to acknowledge the replies that it was owed.
type delivery struct {
	through int // in written
	began   time.Time
}

// hasDelivered takes whether those replies have all been made. If one is lost, and the news of a master overtakes it, the client resends.
func (c *conn) hasDelivered(answered bool) bool {
	if !answered {
		c.delivery = nil
		return false
	}
	if c.lender == nil || !c.wrote.Load() {
		return true
	}
	if c.delivery == nil {
		c.flush()
		c.delivery = &delivery{through: c.written, began: time.Now()}
	}
	return c.written-c.lender.Unacknowledged() >= c.delivery.through || time.Since(c.delivery.began) >= deliveryPatience
}

// isDeserted reports whether the client has hung up on commands that were held. It may have sent them elsewhere.
func (c *conn) isDeserted() bool {
	if len(c.parked) > 0 {
		return c.hungUp.Load() || c.isReset()
	}
	_, fate := c.fate()
	return fate != Spared && c.hungUp.Load() && c.hasQueuedWhatWouldBeHeld()
}

// hasQueuedWhatWouldBeHeld looks behind a slow command. The hold may be over when that ends.
func (c *conn) hasQueuedWhatWouldBeHeld() bool {
	for p := range c.order.Waiting() {
		if p.isResendable() || p.opensTransaction() {
			return true
		}
	}
	return false
}

func (c *conn) sight(stays bool) sequence.Sight {
	s := sequence.Sight{Now: c.age(), Stays: stays}
	_, s.More = c.Input()
	if len(c.parked) == 0 {
		s.InTransaction = c.isInTransaction()
		return s
	}
	first := c.parked[0]
	s.Waiting = true
	s.WaitingSince = first.taken
	s.MayResend = c.mayResend(first.pending)
	s.Stays = stays && !first.opensTransaction() // The hold would have to wait for its EXEC.
	return s
}

// unpark starts or refuses the commands whose wait is over.
func (c *conn) unpark(fate Fate) {
	for len(c.parked) > 0 {
		p := c.parked[0]
		verdict, refusal := c.judge(p.pending)
		if p.Vetoed() {
			verdict, refusal = sequence.Refuse, inbox.ErrBehindRefusal
		}
		waited := c.age() - p.taken
		overdue := waited >= maxPause || waited >= sequence.MaxWait && fate != Paused
		switch {
		case verdict == sequence.Run && waited <= sequence.MaxWait:
			c.noteStart(p.pending)
			c.send(p.pending, p.command, c.timeForHeldWrite())
		case verdict == sequence.Run && waited < afterTimeOut && c.awaitsReplies():
			return
		case verdict == sequence.Run:
			c.noteStart(p.pending)
			c.send(p.pending, p.command, maxPause+timeToRun)
		case verdict == sequence.Refuse:
			c.refuseParked(p.pending, refusal)
		case !overdue:
			return
		case fate == Closed && c.lull.IsQuiet():
			c.leaving = true // A stock client takes a closed connection to another node, and passes a refusal to its caller.
			return
		default:
			p.done(nil, refusal)
		}
		c.parked[0] = parkedCommand{}
		c.parked = c.parked[1:]
	}
}

// timeForHeldWrite returns how soon a write that has waited for under sequence.MaxWait is answered, if only by UNKNOWN.
func (c *conn) timeForHeldWrite() time.Duration {
	if c.isLikelyToResend() {
		return beforeTimeOut
	}
	return maxPause + timeToRun
}

// awaitsReplies is false for a connection that many callers share. Each of its writes would delay the next for ever.
func (c *conn) awaitsReplies() bool {
	return c.age()-c.parked[len(c.parked)-1].taken >= sequence.Silence
}

// closeInLull ends a quiet connection once the commands before those that wait have been answered.
func (c *conn) closeInLull() {
	c.stopTaking()
	if len(c.parked) > 0 && c.lull.IsNext(c.parked[0].number) {
		c.flush()
		c.noteLastReply()
		c.drop()
	}
}

func (c *conn) drop() {
	c.parked = nil
	c.die()
	c.dismiss()
}

// leave closes the connection between two pipelines, once all that it has started is answered.
// It takes the lock itself, which a client that does not read can keep from it.
func (c *conn) leave(urgent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaving = true
	if urgent && c.urgentSince.IsZero() {
		c.urgentSince = time.Now()
	}
	c.begin()
	c.look()
}

func (c *conn) stopTaking() {
	c.ending = true
	c.dismiss()
}

func (c *conn) giveUpWrites(after time.Duration) {
	now := c.age()
	for p := range c.order.Started() {
		switch {
		case now-p.taken < after:
		case p.sent:
			p.doneOnce(nil, errTimeIsUp)
		case c.barrierRead != nil && c.lull.MayFollowAWrite(p.taken):
			c.barrierRead.giveUp(errTimeIsUp)
		}
	}
}
