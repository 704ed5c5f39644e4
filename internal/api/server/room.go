package server

import (
	"cmp"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/inbox"
)

// This file says when a connection is not read, and when its writes are refused on arrival. It runs under the connection's lock.

const (
	// A connection is not read while this much is pending. That lets one carry
	// 50,000 small writes a second over a round trip of 300 ms.
	maxPending      = 16 << 10
	maxPendingBytes = 16 << 20

	// One whose commands are all tagged may have more of them, since its reads would wait too. This
	// covers a change of leader at 100,000 writes a second.
	maxTaggedPending = 128 << 10

	// A pipeline that waits for the node's inbox looks at it this often, and whenever it gets a reply.
	inboxCheck = 20 * time.Millisecond

	// If no reply comes for this long, it is read on. Writes that stayed in the socket would be answered late.
	inboxPatience = 500 * time.Millisecond
)

// isAtItsLimit reports whether the connection has as much pending as any may.
func (c *conn) isAtItsLimit() bool {
	if c.order.Idle() {
		return c.pending >= maxTaggedPending || c.pendingBytes-c.pending*pendingOverhead >= maxPendingBytes
	}
	return c.pending >= maxPending || c.pendingBytes >= maxPendingBytes
}

func (c *conn) congested() bool {
	return c.pendingBytes >= allowance && (c.isAtItsLimit() || c.share.buffered.spent())
}

// awaitsInbox reports whether the rest of a pipeline should stay in its socket, because its user's writes are
// queueing. TCP then slows the client to the cluster's pace, and none of its writes waits long enough to be refused.
func (c *conn) awaitsInbox() bool {
	if c.pendingBytes < allowance || c.order.Idle() || c.order.WithholdsReply() {
		return false
	}
	switch c.server.options.Inbox(c.owner.User()) {
	case inbox.Clear:
		return false
	case inbox.Crowded:
		return true
	default:
		return c.age() < c.progressAt+inboxPatience
	}
}

// watchInbox sees that a wait for the inbox ends, even if no reply comes.
func (c *conn) watchInbox() {
	if c.watchingInbox || c.congested() {
		return
	}
	c.watchingInbox = true
	c.After(inboxCheck, func() { c.watchingInbox = false })
}

// chooseLine comes before a command goes to the backend. A connection whose first such command is a read
// probably only reads, so it waits apart from its user's writers. It keeps that line for good, and so its order.
func (c *conn) chooseLine(p *pending) {
	if !c.hasLine && p.is(kv.Read) {
		c.readLine = inbox.ReadLine(c.firstOwner.User())
	}
	c.hasLine = true
	p.Line = cmp.Or(c.readLine, p.Line)
}

// shedsTaggedWrite reports whether a tagged write is refused before it has cost anything.
// A put-back is not shed, since its sender may hold the only copy of its elements.
func (c *conn) shedsTaggedWrite(r *request) bool {
	user := c.owner.User()
	return c.server.options.Full(user) || !r.putsBack && c.server.options.Inbox(user) == inbox.Shedding
}
