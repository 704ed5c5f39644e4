package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/profile"
)

// This file holds a connection to the deadline of its profile.Pipeline, which has the rule for nodes and edges.
// All of it runs under the connection's lock, and concerns only untagged commands.
//
//	before the deadline   a write starts only if it is likely to be answered by then
//	at the deadline       all that has started is given up
//	after it              nothing starts, and no large reply is sent but that of a write

// A late pipeline's commands are refused one by one for this long. The rest of it is then discarded.
const refusingTime = profile.ReplyTime / 2

var (
	errTooLate     = fmt.Errorf("%w: %s", machine.ErrTryAgain, profile.TooLate)
	errReadTooLate = errors.New(profile.TooLate)
	errCutOff      = fmt.Errorf("%w: %s", machine.ErrUnknown, profile.TooLate)
)

type pipeline struct {
	profile.Pipeline

	isTimed bool
	isCut   bool               // its unread rest is discarded
	endWait context.CancelFunc // of the last pop that has waited; may be nil

	workUnderWay, workDone int         // see profile.Work
	lap                    profile.Lap // of the last write that was answered
}

// wouldRepeat is false of an edge's line. That spells its commands as its own client does, but never repeats a write.
// Nor does a file of plain words in lower case. A hand-over still takes that for a resender, which costs it little.
func (c *conn) wouldRepeat() bool {
	return c.pipeline.WouldRepeat(&c.library) && !c.order.IsStrict() && (!c.input.hasPlainWords || c.library.HasSpoken())
}

// timeNow reads only the monotonic clock.
func (c *conn) timeNow() time.Time { return c.opened.Add(c.ageOfRun()) }

// timeLeft is for a pipeline that wouldRepeat.
func (c *conn) timeLeft() time.Duration { return c.pipeline.Deadline(&c.library).Sub(c.timeNow()) }

func (c *conn) isLate() bool { return c.wouldRepeat() && c.timeLeft() <= 0 }

// notePacket is for bytes that have just been read, and are not yet part of the input.
func (c *conn) notePacket(bytes int) {
	p, in, now := &c.pipeline, &c.input, c.timeNow()
	beginsCommand := in.start == in.end && !in.parser.Skipping()
	if p.NotePacket(c, &c.library, profile.Packet{At: now, BeginsCommand: beginsCommand, FillsBuffer: bytes == len(in.space())}) {
		assert(p.workUnderWay == 0, "a pipeline begins with no write under way")
		p.workDone, p.lap, c.large = 0, profile.Lap{}, largeReplies{}
	}
	if !c.wouldRepeat() {
		return
	}
	if p.MayBeHeldUp(&c.library, now) {
		c.order.AwaitSilence(profile.HeldUpPause)
	}
	if c.timeLeft() < -refusingTime && c.UnreadBytes() >= allowance {
		p.isCut = true
		c.spool.hasOverflowed.Store(true)
	}
	c.watchDeadline()
}

// noteBacklog follows a long wait for the client to take a reply, which may have been the last that it was owed.
func (c *conn) noteBacklog() {
	c.pipeline.NoteBacklog(c.timeNow())
	c.pipeline.NoteLastReply(c, &c.library)
}

// OldestOwed implements profile.Connection.
func (c *conn) OldestOwed() (time.Time, bool) {
	if c.order.Idle() {
		return time.Time{}, false
	}
	return c.opened.Add(c.order.First().taken), true
}

// UnacknowledgedBytes implements profile.Connection.
func (c *conn) UnacknowledgedBytes() int {
	if c.lender == nil {
		return 0
	}
	return c.lender.Unacknowledged()
}

// notePipelined is for a command that is about to join the queue.
func (c *conn) notePipelined(p *pending) {
	if p.isResendable() {
		c.pipeline.NoteWrite()
	}
	if p.blocks() {
		c.pipeline.NoteWait(c.batch.taken+1 == len(c.batch.requests) && c.input.start == c.input.end)
	}
	if p.pop != nil && p.undo == nil {
		c.limitLoneMove(p)
	}
}

// limitLoneMove is for a blocking pop that cannot be put back: see profile.TimeToOutwait.
func (c *conn) limitLoneMove(p *pending) {
	timeOut := c.pipeline.LoneWaitTimeOut(&c.library)
	if timeOut.IsZero() {
		return
	}
	p.pop.timeOut = timeOut
	p.pop.timer = time.AfterFunc(time.Until(timeOut)-profile.Margin, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		p.giveUp()
	})
}

// giveUp does nothing unless the backend has the command.
func (p *pending) giveUp() {
	if p.work > 0 {
		p.doneOnce(nil, errCutOff)
	}
}

func (p *pending) blocks() bool {
	if p.query != nil {
		return p.query.MayBlock()
	}
	return p.mayBlock
}

// noteAnswered is for a command of the queue, before its reply can reach the client.
func (c *conn) noteAnswered(p *pending) {
	c.pipeline.workUnderWay -= p.work
	c.pipeline.workDone += p.work
	assert(c.pipeline.workUnderWay >= 0, "a write's work is done once")
	if p.pop != nil && p.pop.timer != nil {
		p.pop.timer.Stop() // It would keep the reply in memory.
	}
	if p.workAhead >= profile.LongPipeline && p.failure == nil && c.wouldRepeat() {
		c.pipeline.lap = profile.Lap{Work: p.workAhead, Took: c.age() - p.startedAt}
	}
	if p.work > 0 && p.replyGuess >= smallReply {
		c.noteLargeReply(p)
	}
	if c.library.MayTimeOut() && c.order.HasOnly(p) {
		c.pipeline.NoteLastReply(c, &c.library)
	}
}

// noteOutput comes before replies are written.
func (c *conn) noteOutput() {
	if c.pipeline.HeedsReplies(&c.library) {
		c.pipeline.NoteReply(&c.library, c.timeNow())
	}
}

// isTooLate reports whether a command must not start, or a pop make no more attempts.
func (p *pending) isTooLate() bool {
	c := p.conn
	switch {
	case p.tagged, !c.wouldRepeat():
		return false
	case p.is(kv.Write):
		return profile.IsTooLate(c.timeLeft(), p.takesData && !p.once)
	}
	return c.timeLeft() <= 0
}

func (p *pending) lateness() error {
	if p.is(kv.Write) || p.is(kv.Watch) {
		return errTooLate
	}
	return errReadTooLate
}

// noteWork is for a command that goes to the backend, perhaps not for the first time.
func (c *conn) noteWork(p *pending) {
	if !p.tagged && p.work == 0 {
		p.work = profile.Work(len(p.encoded), p.takesData && !p.once)
		c.pipeline.workUnderWay += p.work
		p.workAhead, p.startedAt = c.pipeline.workUnderWay, c.ageOfRun()
		c.expectReply(p)
	}
}

// hasEnoughWork is the sequence.Queue's HasEnoughWork. Writes that are too late need not wait to be refused.
func (c *conn) hasEnoughWork() bool {
	p := &c.pipeline
	if c.hasEnoughLargeReplies() {
		return true
	}
	if p.workUnderWay < profile.LongPipeline || !c.wouldRepeat() {
		return false
	}
	now := c.timeNow()
	left := p.Deadline(&c.library).Sub(now)
	if profile.IsTooLate(left, false) || p.lap.Allows(p.workUnderWay, left) {
		return false
	}
	return profile.HasEnoughWork(p.workUnderWay, p.workDone, p.Age(now), left)
}

// untilDeadline returns the context of a pop's wait.
func (c *conn) untilDeadline(p *pending) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(c.alive)
	if !p.tagged {
		c.pipeline.endWait = cancel
	}
	return ctx, cancel
}

// watchDeadline follows whatever may give a queue a deadline. It looks at least once a second, since the next pipeline may have less time.
func (c *conn) watchDeadline() {
	if c.pipeline.isTimed || c.order.Idle() || c.dead || !c.wouldRepeat() {
		return
	}
	c.pipeline.isTimed = true
	wait := c.timeLeft()
	if wait <= 0 {
		wait = refusingTime
	}
	c.After(min(wait, time.Second), func() {
		if c.isLate() {
			c.cutOff()
		}
		c.pipeline.isTimed = false
		c.watchDeadline()
	})
}

// cutOff gives up the commands that have started. Reads of keys have timers of their own: see timeForRead.
func (c *conn) cutOff() {
	for p := range c.order.Started() {
		p.giveUp()
	}
	if c.barrierRead != nil {
		c.barrierRead.giveUp(errReadTooLate)
	}
	if c.pipeline.endWait != nil {
		c.pipeline.endWait()
	}
}

// timeForRead returns how soon a read that starts now must be answered, if that is known.
func (c *conn) timeForRead() (limit time.Duration, found bool) {
	limit, found = c.timeForNextWrite()
	if c.wouldRepeat() && (!found || c.timeLeft() < limit) {
		return c.timeLeft(), true
	}
	return limit, found
}

func (c *conn) silence() time.Duration { return c.pipeline.Silence(&c.library, c.timeNow()) }
