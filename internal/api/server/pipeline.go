package server

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/sequence"
)

// This file keeps a hold or a close from cutting a pipeline in two: sequence.Lull has the reason.
// Except where it says otherwise, it runs under the connection's lock.

var errLongPipeline = fmt.Errorf("%w: this node is sending its clients elsewhere, and cannot wait for the rest of this pipeline", machine.ErrTryAgain)

// A pipeline is the untagged commands that arrive between two lulls. Nobody looks
// for a lull until there is a need, so it may be many of the client's own pipelines.
type pipeline struct {
	// begun is set once one of its writes has started, which would apply twice if it were sent again.
	// An open transaction sets it too: see parting.go.
	// From then on, all of it must be answered before the client is made to leave.
	begun bool

	pending int
	ended   atomic.Bool // a lull has followed it
}

func (c *conn) joinPipeline(p *pending) {
	p.pipeline = c.pipeline
	p.pipeline.pending++
	if p.pipeline.begun {
		c.unanswered++
	}
	if c.lull != nil && c.lull.Refuses() && p.isResendable() {
		p.refusal = errLongPipeline
	}
	if p.is(kv.Watch) && c.hasUrgedFor(lastWatch) {
		p.refusal = errLateTransaction
	}
}

func (c *conn) leavePipeline(p *pending) {
	p.pipeline.pending--
	if p.pipeline.begun {
		c.unanswered--
	}
}

func (c *conn) beginPipeline(pl *pipeline) {
	if !pl.begun {
		pl.begun = true
		c.hasWritten = true
		c.unanswered += pl.pending
	}
}

// holdsUpAHandover tells a blocked read to give up, as if it had timed out. It needs no lock.
func (p *pending) holdsUpAHandover() bool { return p.pipeline != nil && p.pipeline.ended.Load() }

// seekLull ends the present pipeline at the next lull, if it has begun. It reports whether it has.
func (c *conn) seekLull(urgent bool) bool {
	if !c.pipeline.begun || c.ending {
		return false
	}
	if c.lull == nil {
		c.lull = &sequence.Lull{}
		c.lookForLull()
	}
	if urgent && !c.lull.Urgent {
		c.lull.Urgent = true
		c.urgentSince = time.Now()
	}
	return true
}

func (c *conn) lookForLull() {
	received, more := c.Input()
	found := c.lull.Look(received, more, c.owesReplies()) && !c.isInTransaction(c.lull.Urgent)
	if !found && !c.ending {
		if c.repliesDue != 0 && c.now().Mono >= c.repliesDue {
			c.repliesDue = 0
			c.lull.LetOut()
		}
		c.After(sequence.LookInterval, c.lookForLull)
		return
	}
	c.lull = nil
	c.repliesDue = 0
	c.pipeline.ended.Store(true)
	c.pipeline = &pipeline{}
	if len(c.parked) == 0 { // A held connection must be read on, or nobody would see its client hang up.
		c.bidFarewell()
	}
	if c.leaving {
		c.stopTaking()
	}
}

func (c *conn) owesReplies() bool { return c.pending > 0 || len(c.out) > 0 }

func (c *conn) withholdsReplies() bool {
	if c.farewell != nil {
		return c.pending == 0 // Only the last reply waits: see sendFarewell.
	}
	return c.lull != nil && c.lull.Withholds() && !c.ending && !c.isInTransaction(c.lull.Urgent)
}

// limitWithholding sees that a lull does not keep a write's reply for longer than is promised.
func (c *conn) limitWithholding(p *pending) {
	if c.lull == nil || !p.is(kv.Write) {
		return
	}
	if due := p.arrived + answerWithin; c.repliesDue == 0 || due < c.repliesDue {
		c.repliesDue = due
	}
}

// leave closes the connection between two pipelines, once all that it has taken is answered.
// It takes the lock itself, which a client that does not read can keep from it.
func (c *conn) leave(urgent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaving = true
	if c.hasResendableInQueue() { // those will run
		c.beginPipeline(c.pipeline)
	}
	if c.isWatchRunning() {
		c.beginPipeline(c.pipeline)
	}
	c.keepMulti(urgent)
	if c.hasWritten && len(c.parked) == 0 { // An earlier lull may have been inside a pipeline.
		c.beginPipeline(c.pipeline)
	}
	if !c.seekLull(urgent) {
		c.stopTaking()
	}
}

func (c *conn) stopTaking() {
	c.ending = true
	c.dismiss()
}
