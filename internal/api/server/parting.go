package server

import (
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/redisconn"
	"github.com/perchdb/perch/internal/protocol/sequence"
)

// A WATCH or a MULTI ends with its connection. But ioredis and node-redis send the rest of the transaction on their next
// connection, where it runs unwatched, or step by step. So a node does not part from a client inside a transaction:
//
//   - A transaction that has been opened keeps its connection open until the EXEC: see sequence.Lull.
//   - Once a connection has come to a lull, a hold keeps new transactions from opening.
//
// That goes by time, and cannot help in a crash. A connection whose name has the part only-watched needs neither.
// All of this file runs under the connection's lock.

const (
	// A node that cannot wait for ever gives a client transactionPatience from its last WATCH or MULTI.
	// So a watch that the application has long abandoned delays nothing.
	transactionPatience = 3 * time.Second

	// Such a node refuses a WATCH once it has been looking for a lull for lastWatch. Any other connection
	// has come to one by then, so only a client that keeps a watch open is refused.
	lastWatch = sequence.OpenFor
)

// demandWatch is for a command whose turn has come. One before it may have changed the connection's name since it arrived.
func (c *conn) demandWatch(r *request) {
	if r.unwatched && r.err == nil {
		r.err = redisconn.CheckUnwatched(c.name)
	}
}

// isInTransaction reports whether the client counts on a WATCH or a MULTI of this connection, and is to be waited for.
func (c *conn) isInTransaction() bool {
	m := &c.multi
	switch {
	case c.port != ClientPort || c.ending || c.hasUrgedFor(lastWatch+transactionPatience):
		return false
	case m.watches != nil && m.watches.unanswered > 0:
		return true
	case !c.urgentSince.IsZero() && time.Since(m.renewed) > transactionPatience:
		return false
	}
	return m.IsOpen() || m.watches != nil && m.watches.trusted
}

// noteUrgency starts the time for transactions afresh in each hold.
func (c *conn) noteUrgency(h *Hold) {
	if h != nil && h != c.urgentHold && !c.leaving {
		c.urgentHold = h
		c.urgentSince = time.Now()
	}
}

func (c *conn) hasUrgedFor(d time.Duration) bool {
	return !c.urgentSince.IsZero() && time.Since(c.urgentSince) > d
}

// judgeTransaction takes a WATCH, a held MULTI or a watched EXEC that would otherwise wait.
func (c *conn) judgeTransaction(p *pending) sequence.Verdict {
	switch {
	case !c.lull.IsOpen() && p.opensTransaction():
		return sequence.Wait
	case !c.lull.IsOpen(): // If the EXEC waited, it might be sent again without its watch.
		return sequence.Refuse
	case !p.opensTransaction():
		return sequence.Wait
	case c.hasUrgedFor(lastWatch):
		return sequence.Refuse
	}
	return sequence.Run
}

// isLoneMultiHeld is for a MULTI that is being taken. If nothing follows it, the client may be waiting for
// its reply. Any other is answered at once, since its transaction may be one of reads, which no hold stops.
func (c *conn) isLoneMultiHeld() bool {
	if _, fate := c.fate(); fate == Spared {
		return false
	}
	c.keepLooking()
	return c.batch.taken+1 == len(c.batch.requests) && c.input.start == c.input.end && !c.lull.IsOpen()
}

func (r *request) opensTransaction() bool { return r.is(kv.Watch) || r.heldMulti }
