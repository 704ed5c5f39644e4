package edge

import (
	"context"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/sys/clock"
)

// This file holds a connection to the deadline of its profile.Pipeline. The relay ends the commands that it has.
// A timer ends the rest: a pop that waits for elements, input that has not been read, and replies that have not been sent.

type pipeline struct {
	profile.Pipeline

	goesOn   bool // the socket had more of it when the edge last looked
	isTimed  bool
	endWaits context.CancelFunc // of the pop that blocks the connection
}

// notePacket is for bytes that have just been read.
func (c *conn) notePacket(bytes int) {
	p, isNewCommand := &c.pipeline, len(c.in.unused()) == bytes && !c.parser.Skipping()
	switch {
	case !isNewCommand, p.goesOn, c.overflow.isLate:
	case !c.order.Idle(), c.hasUnreadReplies():
		p.NoteCaller(c.now, c.oldestArrival())
	default:
		p.Begin(c.now)
		c.lane.relay.ForgetCutOff()
	}
	p.NoteInput()
	p.goesOn = c.in.end == len(c.in.buffer) && c.unreadBytes() > 0
	c.limitPipeline()
	if !c.order.AwaitsMore && c.wouldRepeat() && p.MayBeHeldUp(c.now) {
		c.awaitPause()
	}
}

// awaitPause withholds the last reply while input keeps coming. Otherwise the rest would pass for a new pipeline, with all of its time ahead.
func (c *conn) awaitPause() {
	wait := profile.ReplyTime/2 - c.silence()
	if c.order.AwaitsMore = wait > 0; c.order.AwaitsMore {
		c.After(min(wait, drain.LookInterval), c.awaitPause)
	}
}

func (c *conn) oldestArrival() time.Time {
	for r := range c.order.Started() {
		return r.arrivedAt
	}
	return c.now
}

// hasUnreadReplies is true of a client that is still sending a pipeline, whose earlier commands have all been answered.
// A short pipeline of reads, which the cache may have answered, is spared the system call.
func (c *conn) hasUnreadReplies() bool {
	commands := c.pipeline.Commands()
	matters := commands > 1 && c.wouldRepeat() || commands >= relay.LongPipeline && c.parting.library.MayTimeOut()
	return matters && c.lender != nil && c.lender.Unacknowledged() > allowance
}

func (c *conn) unreadBytes() int {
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
	if r.pop.timeOut = timeOut; timeOut.IsZero() {
		return
	}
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
func (p *blockedPop) outwaitTimeOut() {
	if left := time.Until(p.timeOut); left < profile.Margin+profile.WriteTime && left > -profile.HangUpTime {
		clock.Sleep(p.wanted, left+profile.HangUpTime)
	}
}

// noteReply comes before an untagged reply can reach the client. So input that is here by now is no new pipeline.
func (c *conn) noteReply() {
	if p := &c.pipeline; c.parting.library.MayTimeOut() {
		p.NoteReply(&c.parting.library, c.lane.Now())
		if c.pending == 1 && (c.wouldRepeat() || p.Commands() > 1) {
			p.goesOn = c.unreadBytes() > 0
		}
		c.limitPipeline()
	}
}

// deadline is zero unless the pipeline wouldRepeat.
func (c *conn) deadline() time.Time { return c.pipeline.Deadline(&c.parting.library) }

// wouldRepeat reports whether a write would run twice if the client timed out.
func (c *conn) wouldRepeat() bool { return !c.deadline().IsZero() }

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
	if c.unreadBytes() >= allowance {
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
	const short = "-TRYAGAIN\ttoo late\r\n"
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

// silence returns for how long no input has come. At its deadline, a pipeline cannot wait for a pause any longer.
func (c *conn) silence() time.Duration {
	if c.wouldRepeat() && !time.Now().Before(c.deadline()) {
		return c.pipeline.Age(time.Now())
	}
	return time.Since(c.inputAt)
}

// takes reports whether a write's reply may be the only copy of some data.
func (w *words) takes() bool {
	command := w.command()
	return command != nil && command.MayTakeData(w.args)
}

// isTooLate reports whether a pop must make no attempt, since one node's failure would lose its element.
func (r *request) isTooLate() bool { return r.header == nil && r.conn.lane.relay.IsTooLateToTake() }
