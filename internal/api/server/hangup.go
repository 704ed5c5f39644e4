package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/sys/poll"
)

// presence is what a connection's waiting commands know of its client.
//
// The receiver learns that a client has gone by reading the end of its stream. But it does
// not read while the connection has too much pending, and the end may be stuck behind data
// that the client could not send. So no command may wait without limit while the receiver
// is stalled. Only a blocked XREAD could, and it gives up instead.
// Its reply then draws a reset from a client that has gone, and the next write fails.
type presence struct {
	// alive ends once no more replies can be sent. Work for the connection then stops,
	// since its memory is no longer counted.
	alive context.Context
	kill  context.CancelFunc

	hasQuit bool // under mu: it has sent QUIT, and is owed the replies before that

	departure poll.Departure // under mu
	strays    putback.Strays // likewise
	unsent    unsentPops     // likewise

	stalledSince atomic.Pointer[time.Time] // nil unless the receiver waits for room
}

// awaitRoom is one wait of the receiver, which holds mu.
func (c *conn) awaitRoom() {
	now := time.Now()
	c.stalledSince.CompareAndSwap(nil, &now)
	c.watchInbox()
	c.roomy.Wait()
	c.pipeline.NoteBacklog(c.timeNow())
	c.heedDismissal()
	if !c.mustWait() {
		c.stalledSince.Store(nil)
	}
}

// heedDismissal follows each wait of the receiver. A connection that was killed meanwhile takes no more of its input.
func (c *conn) heedDismissal() {
	if c.taking.Err() != nil {
		c.ending = true
	}
}

// hasGone reports whether the client has closed its end or been sent away, so that an element would be lost on it. It needs no lock.
func (c *conn) hasGone() bool { return c.drained.Err() != nil || poll.HasHungUp(c.lender) }

// endIfGone takes an untagged command that has blocked, and is over. As in Redis, the commands
// behind it do not run if their client has gone meanwhile. One might take an element for nobody.
func (c *conn) endIfGone(p *pending) {
	if isStillReading := c.hasQuit && !poll.HasHungUp(c.lender); c.hasGone() && !isStillReading {
		c.stopTaking()
		p.End(sequence.Failed) // for those that were taken already
	}
}

// isReset reports whether the kernel knows that no reply can reach the client.
func (c *conn) isReset() bool { return c.lender != nil && c.lender.IsReset() }

// isStalled ignores the brief waits of a connection that is merely busy.
func (p *presence) isStalled() bool {
	since := p.stalledSince.Load()
	return since != nil && time.Since(*since) >= leaseCheck
}
