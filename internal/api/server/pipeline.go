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
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/profile"
)

// This file joins a connection to package drain, which keeps a hold or a close from cutting a pipeline in two.
// Except where it says otherwise, it runs under the connection's lock.

// A client whose machine acknowledges nothing for this long is taken to have gone.
const deliveryPatience = 5 * time.Second

var (
	errMoving   = fmt.Errorf("%w: this node is sending its clients elsewhere", machine.ErrTryAgain)
	errMoved    = fmt.Errorf("%w: this node is sending its clients elsewhere, and runs no more writes on this connection", machine.ErrTryAgain)
	errNoPermit = fmt.Errorf("%w: this node cannot reach a majority of voters to confirm that it may keep its clients", machine.ErrTryAgain)

	// go-redis may be left to send the pipeline again after errMoved: see refusals.go.
	refusals = [...]error{drain.RefuseMoving: errMoving, drain.RefuseLast: errMoved, drain.RefuseUnpermitted: errNoPermit, drain.RefuseVetoed: inbox.ErrBehindRefusal}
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
	drain    drain.Drain[parkedCommand]
	looking  bool      // a look is due
	written  int       // bytes of replies
	delivery *delivery // nil unless the drain is quiet

	library   profile.Profile
	pipeline  pipeline
	lastWords string // its farewell, once all that it has started is answered
}

// A parkedCommand has not started.
type parkedCommand struct {
	*pending
	command []byte
}

// age is the drain's clock.
func (c *conn) age() time.Duration { return time.Since(c.opened) }

// isResendable reports whether an untagged command would apply twice if it were sent again.
func (p *pending) isResendable() bool { return p.is(kv.Write) && !p.once }

// holdsUpAHandover tells a blocked read to give up. It needs no lock.
func (p *pending) holdsUpAHandover() bool { return !p.tagged && p.conn.owing.Load() }

func (p *pending) role() drain.Role {
	switch {
	case p.heldMulti:
		return drain.Multi
	case p.is(kv.Watch):
		return drain.Watch
	case !p.isResendable():
		return drain.Other
	case p.watches != nil:
		return drain.WatchedExec
	}
	return drain.Write
}

// drainView returns all but what only a look needs.
func (c *conn) drainView() drain.View {
	v := drain.View{Now: c.ageOfRun(), IsBarred: c.barred.Load(), Permit: c.server.options.Permit(c.now().Mono)}
	if h := c.server.hold.Load(); h != nil {
		v.Move = drain.Move{ID: h.id, Fate: h.fateOf(c.client()), IsSealed: h.sealed.Load(), IsClosing: h.closing.Load()}
	}
	return v
}

func (c *conn) isSpared() bool {
	v := c.drainView()
	return c.drain.Fate(&v) == drain.Spared
}

// park reports whether an untagged command that is about to be submitted has to wait, or is refused.
func (c *conn) park(p *pending, command []byte) bool {
	role := p.role()
	if role == drain.Other && !c.drain.IsHolding() {
		return false
	}
	v := c.drainView()
	switch action := c.drain.Admit(&v, drain.Entry[parkedCommand]{Command: parkedCommand{p, command}, Role: role, Number: p.number, Arrived: p.taken}); action {
	case drain.Start:
		c.noteStart(p)
		return false
	case drain.Hold:
		c.keepLooking()
	default:
		p.done(nil, refusals[action])
	}
	return true
}

// unpark starts or refuses a command whose wait is over.
func (c *conn) unpark(p parkedCommand, action drain.Action) {
	limit := drain.MaxWait
	switch action {
	case drain.StartUnhurried:
		limit = drain.MaxPause
		fallthrough
	case drain.Start:
		if p.isTooLate() {
			p.done(nil, p.lateness())
			return
		}
		c.noteStart(p.pending)
		c.send(p.pending, p.command, limit+timeToRun)
	default:
		p.done(nil, refusals[action])
	}
}

func (c *conn) noteStart(p *pending) {
	if !c.wrote.Load() && (p.isResendable() || p.is(kv.Watch)) {
		c.wrote.Store(true)
	}
}

// isLoneMultiHeld is for a MULTI that is being taken. If nothing follows it, the client may be waiting for
// its reply. Any other is answered at once, since its transaction may be one of reads, which no hold stops.
func (c *conn) isLoneMultiHeld() bool {
	if c.isSpared() {
		return false
	}
	c.keepLooking()
	return c.batch.taken+1 == len(c.batch.requests) && c.input.start == c.input.end && !c.drain.IsOpen()
}

func (c *conn) transaction() drain.Transaction {
	switch m := &c.multi; {
	case c.port != ClientPort || c.ending:
	case m.watches != nil && m.watches.unanswered > 0:
		return drain.Opening
	case m.IsOpen() || m.watches != nil && m.watches.trusted:
		return drain.Opened
	}
	return drain.NoTransaction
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
	c.After(drain.LookInterval, func() {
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
	if !c.isSpared() {
		c.progress.Store(min(c.progress.Load(), drained)) // A hold that is sealed from now on waits for this look.
	}
	d, v := &c.drain, c.drainView()
	v.IsResender, v.RetriesElsewhere = c.region.Load() != nil || c.library.Resender() != 0, c.library.Resender().IsGoRedis()
	v.TakesFarewell, v.Transaction = c.library.Farewell() != "", c.transaction()
	_, v.HasMore = c.Input()
	d.Look(&v, c.unpark)

	isHeld := d.Fate(&v) != drain.Spared
	c.owing.Store(isHeld && !d.IsQuiet())
	isQuiet := c.hasDelivered(isHeld && d.IsQuiet())
	switch {
	case !isHeld:
		c.progress.Store(unseen)
	case isQuiet && !d.OwesFarewell(&v):
		c.progress.Store(quiet)
	case d.IsOpen():
		c.progress.Store(open)
	default:
		c.progress.Store(drained)
	}
	if isQuiet && d.MayStopTaking() {
		c.closeInLull()
	}
	if d.IsHolding() || isHeld && (!isQuiet || !c.order.Idle() || d.Lingers()) {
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
	if c.drain.IsHolding() {
		return c.hungUp.Load() || c.isReset()
	}
	return c.hungUp.Load() && !c.isSpared() && c.hasQueuedWhatWouldBeHeld()
}

// hasQueuedWhatWouldBeHeld looks behind a slow command. The hold may be over when that ends.
func (c *conn) hasQueuedWhatWouldBeHeld() bool {
	for p := range c.order.Waiting() {
		if p.role() != drain.Other {
			return true
		}
	}
	return false
}

// closeInLull ends a quiet connection once the commands before those that wait have been answered.
func (c *conn) closeInLull() {
	c.stopTaking()
	if c.drain.IsLeftWithHeld() {
		c.flush()
		c.noteLastReply()
		c.drop()
	}
}

func (c *conn) drop() {
	c.drain.DropHeld()
	c.die()
	c.dismiss()
}

// leave closes the connection between two pipelines, once all that it has started is answered.
// It takes the lock itself, which a client that does not read can keep from it.
func (c *conn) leave(urgent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drain.Leave(c.age(), urgent)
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
		case c.barrierRead != nil && c.drain.MayFollowAWrite(p.taken):
			c.barrierRead.giveUp(errTimeIsUp)
		}
	}
}
