package edge

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/poll"
)

const (
	standoffInterval = 100 * time.Millisecond
	discardInterval  = 5 * time.Millisecond
)

// overflow ends a pipeline whose replies do not fit in the edge, if its client reads none until it has sent all of it.
// Both would otherwise wait until the client timed out, and sent its writes again. So the rest is discarded, and gets an error.
type overflow struct {
	// These are under the connection's lock: see skip.
	isLate  bool
	skipped int
	isCut   bool // see noteCutPipeline

	hasHappened       atomic.Bool
	isReceiverSending atomic.Bool // It cannot read on until the client reads, even if memory comes free.
	hasWritten        atomic.Bool // without a token
	wouldResend       atomic.Bool // it has written, and its library resends pipelines

	// These belong to the receiver.
	isWatched    bool
	endGuestWait func()
	standoff     poll.Standoff
}

// watchForOverflow is for the receiver, before a wait in which it does not read. It must call the result before it reads again.
func (c *conn) watchForOverflow() (stop func()) {
	o := &c.overflow
	if o.isWatched || c.lender == nil {
		return func() {}
	}
	o.isWatched = true
	if c.out.IsWritingFor(standoffInterval) && c.mustOverflow() { // The client's silence counts through many short waits.
		o.hasHappened.Store(true)
	}
	waiting, endWait := context.WithCancel(context.Background())
	ended := make(chan struct{})
	timer := time.AfterFunc(standoffInterval, func() {
		defer close(ended)
		for !o.hasHappened.Load() && !c.mustOverflow() {
			if !clock.Sleep(waiting, standoffInterval) {
				return
			}
		}
		o.hasHappened.Store(true)
		for waiting.Err() == nil {
			if !poll.Discard(c.socket) {
				clock.Sleep(waiting, discardInterval)
			}
		}
	})
	return func() {
		endWait()
		if !timer.Stop() {
			<-ended
		}
		o.isWatched = false
	}
}

// mustOverflow spares a client that only waits for the nodes.
func (c *conn) mustOverflow() bool {
	o := &c.overflow
	return o.standoff.IsHopeless(c.lender, o.hasWritten.Load(), o.wouldResend.Load()) &&
		(o.isReceiverSending.Load() || !c.mayRunAhead() && c.out.IsWritingFor(standoffInterval))
}

// BeginWait implements poll.Waiting.
func (g guest) BeginWait() {
	g.overflow.isReceiverSending.Store(true)
	g.overflow.endGuestWait = g.watchForOverflow()
}

// EndWait implements poll.Waiting.
func (g guest) EndWait() {
	g.overflow.endGuestWait()
	g.overflow.isReceiverSending.Store(false)
}

func (c *conn) noteResendableWrite() {
	c.overflow.hasWritten.Store(true)
	if c.parting.library.Resender() != 0 && !c.overflow.wouldResend.Load() {
		c.overflow.wouldResend.Store(true)
	}
}

// shortenReplies comes before a slow reader loses its connection. It reports whether that may have helped.
func (c *conn) shortenReplies() bool {
	isNew := c.overflow.hasWritten.Load() && c.reprieve.Begin(c.lender)
	return c.out.Shorten(replyDropped) || isNew
}

// getsLastChance is for a slow reader that is about to be disconnected. That would make some resend, so they first get time for an error.
func (c *conn) getsLastChance() bool {
	if !c.overflow.wouldResend.Load() {
		return false
	}
	c.overflow.hasHappened.Store(true)
	return !c.out.IsStuck(slowReader + drainTimeout)
}

// noteCutPipeline follows the receiver's loop. Whatever has made the edge end a connection with commands
// untaken, their client must not resend the writes before them. A stop has its own rule.
func (c *conn) noteCutPipeline() {
	if c.ending && !c.parting.hasEnded && c.wouldRepeat() && (c.hasInput || c.UnreadBytes() > 0) {
		c.overflow.isCut = true
		c.overflow.hasHappened.Store(true)
	}
}

// endInput follows the receiver's loop. It returns the way to close the connection, and the time for its last replies.
func (c *conn) endInput() (hangUp func(), patience time.Duration) {
	c.overflow.isWatched = true // From now on a read could block.
	if !c.overflow.hasHappened.Load() {
		return c.hangUp, drainTimeout
	}
	closeSocket := poll.DiscardRest(c.socket)
	return func() {
		closeSocket()
		c.kill()
	}, maxParting
}
