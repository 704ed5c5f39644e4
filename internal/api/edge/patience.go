package edge

import (
	"context"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/sys/clock"
)

// This file holds a connection to the deadline of its profile.Pipeline. The relay ends the commands that it has.
// A timer ends the rest: a pop that waits for elements, input that has not been read, and replies that have not been sent.

type pipeline struct {
	profile.Pipeline

	isTimed  bool
	endWaits context.CancelFunc // of the pop that blocks the connection
}

// notePacket is for bytes that have just been read.
func (c *conn) notePacket(bytes int) {
	p, client := &c.pipeline, &c.parting.library
	beginsCommand := len(c.in.unused()) == bytes && !c.parser.Skipping() && !c.overflow.isLate
	if p.NotePacket(c, client, profile.Packet{At: c.now, BeginsCommand: beginsCommand, FillsBuffer: c.in.end == len(c.in.buffer)}) {
		c.lane.relay.ForgetCutOff()
	}
	c.limitPipeline()
	if p.MayBeHeldUp(client, c.now) {
		c.order.AwaitSilence(profile.HeldUpPause)
	}
}

// OldestOwed implements profile.Connection.
func (c *conn) OldestOwed() (time.Time, bool) {
	for r := range c.order.Started() {
		return r.arrivedAt, true
	}
	return c.now, !c.order.Idle()
}

// UnacknowledgedBytes implements profile.Connection.
func (c *conn) UnacknowledgedBytes() int {
	if c.lender == nil {
		return 0
	}
	return c.lender.Unacknowledged()
}

// UnreadBytes implements profile.Connection.
func (c *conn) UnreadBytes() int {
	if c.lender == nil {
		return 0
	}
	return c.lender.Unread()
}

// notePipelined is for an untagged command, before it reaches the relay.
func (c *conn) notePipelined(r *request) {
	if r.writes && !r.hasToken {
		c.pipeline.NoteWrite()
	}
	if r.relayed.Blocks || r.pop != nil {
		c.pipeline.NoteWait(len(c.in.unused()) == 0)
	}
	if r.pop != nil && r.undo == nil {
		c.limitLoneMove(r)
	}
	c.limitPipeline()
}

// limitLoneMove is for BLMOVE and BRPOPLPUSH, which cannot be put back. If one is sent by itself, no attempt of it
// may be in doubt when its client times out. Just before that, it waits to see whether the client stays.
func (c *conn) limitLoneMove(r *request) {
	timeOut := c.pipeline.LoneWaitTimeOut(&c.parting.library)
	if timeOut.IsZero() {
		return
	}
	r.pop.timeOut = timeOut
	timer := time.AfterFunc(time.Until(timeOut)-profile.Margin, func() {
		c.visit(func() {
			if r.pop != nil && !r.pop.IsWaiting() {
				c.lane.relay.CutOff(time.Now())
			}
		})
	})
	context.AfterFunc(r.pop.wanted, func() { timer.Stop() })
}

// outwaitTimeOut runs without the lock, for a pop that has been called.
func (r *request) outwaitTimeOut() {
	if r.pop.timeOut.IsZero() {
		return
	}
	var wait time.Duration
	r.conn.visit(func() { wait = profile.TimeToOutwait(r.pop.timeOut, time.Now(), r.conn.pipeline.AttemptTime()) })
	if wait > 0 {
		clock.Sleep(r.pop.wanted, wait)
	}
}

// noteReply comes before an untagged reply can reach the client.
func (c *conn) noteReply() {
	if p := &c.pipeline; c.parting.library.MayTimeOut() {
		p.NoteReply(&c.parting.library, c.lane.Now())
		if c.pending == 1 {
			p.NoteLastReply(c, &c.parting.library)
		}
		c.limitPipeline()
	}
}

// deadline is zero unless the pipeline wouldRepeat.
func (c *conn) deadline() time.Time { return c.pipeline.Deadline(&c.parting.library) }

func (c *conn) wouldRepeat() bool { return c.pipeline.WouldRepeat(&c.parting.library) }

// limitPipeline follows whatever may change the deadline.
func (c *conn) limitPipeline() {
	deadline := c.deadline()
	c.lane.relay.CutOff(deadline)
	if !deadline.IsZero() && !c.pipeline.isTimed {
		c.lookAtPipelineIn(time.Until(deadline) - profile.WriteTime)
	}
}

// lookAtPipelineIn looks at least once a second, since the next pipeline may have less time.
func (c *conn) lookAtPipelineIn(wait time.Duration) {
	c.pipeline.isTimed = true
	c.After(min(wait, time.Second), c.lookAtPipeline)
}

func (c *conn) lookAtPipeline() {
	c.pipeline.isTimed = false
	isOver := c.order.Idle() && !c.hasInput && c.out.Size() == 0
	if !c.overflow.isLate && (isOver || !c.wouldRepeat()) {
		return
	}
	left := time.Until(c.deadline())
	if left > profile.WriteTime && !c.overflow.isLate { // Writes may still start.
		c.limitPipeline()
		return
	}
	if c.UnreadBytes() >= allowance {
		c.overflow.isLate = true
	}
	if c.overflow.isLate && left <= profile.WriteTime/2 {
		c.overflow.hasHappened.Store(true)
		_ = c.socket.SetReadDeadline(time.Now())
	}
	if left > 0 {
		c.lookAtPipelineIn(min(left, profile.WriteTime/2))
		return
	}
	if c.blockedBy != nil {
		c.pipeline.endWaits()
	}
	c.out.Shorten(relay.ReplyReadTooLate)
}

// skip takes the place of take once the pipeline is late, and too long to be refused command by command in the usual way.
// To discard it unread would be quicker still, but go-redis would then fail the commands that have succeeded too.
func (c *conn) skip(args [][]byte) {
	const maxSkipped = 1 << 20
	if _, _, isTagged := kv.CutTag(args); isTagged || c.overflow.skipped == maxSkipped {
		c.overflow.hasHappened.Store(true)
	} else {
		c.overflow.skipped++
	}
}

// lateWords are the replies to the commands that were skipped, and to any behind them.
func (c *conn) lateWords() string {
	short := "-" + c.parting.library.Refusal("too late") + "\r\n"
	replies := strings.Repeat(short, c.overflow.skipped)
	return strings.Replace(replies, "too late", profile.TooLate, 1) + c.parting.library.Overflow(profile.TooLate)
}

// awaitSlowReader is for a line's goroutine, without the lock. Replies that piled up for a client which is reading
// could not reach it in time. If they stay at the node, the relay sees that, and starts fewer writes.
func (c *conn) awaitSlowReader() {
	const maxAhead = 512 << 10
	for c.out.Size() > maxAhead && !c.out.IsWritingFor(standoffInterval) && clock.Sleep(c.alive, time.Millisecond/4) {
		c.out.FlushAside()
	}
}

func (c *conn) silence() time.Duration { return c.pipeline.Silence(&c.parting.library, time.Now()) }

// takes reports whether a write's reply may be the only copy of some data.
func (w *words) takes() bool {
	command := w.command()
	return command != nil && command.MayTakeData(w.args)
}

// isTooLate reports whether a pop must make no attempt, since one node's failure would lose its element.
func (r *request) isTooLate() bool { return r.header == nil && r.conn.lane.relay.IsTooLateToTake() }
