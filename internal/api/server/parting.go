package server

import (
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
)

// A WATCH or a MULTI ends with its connection. But ioredis and node-redis send the rest of the transaction on their next
// connection, where it runs unwatched, or step by step. So a node does not part from a client inside a transaction:
//
//   - A transaction that has been opened counts as a pipeline that has begun, and no lull ends that before the EXEC.
//   - A hold keeps new transactions from opening.
//
// That goes by time, and cannot help in a crash. A connection whose name has the part onlyWatched needs neither.
// All of this file runs under the connection's lock.

const (
	// A node that cannot wait for ever gives a client transactionPatience from its last WATCH or MULTI.
	// So a watch that the application has long abandoned delays nothing.
	transactionPatience = 3 * time.Second

	// Such a node refuses a WATCH once it has been looking for a lull for lastWatch. That outlasts
	// an idle connection's lull, so only a client that keeps a watch open is refused.
	lastWatch = 1500 * time.Millisecond

	// With this part in its name, a connection runs no transaction that has lost its watch, even in a crash. Without it,
	// ioredis and node-redis each ran one in a test that kills their node; with it, neither did. Its cost in speed was not
	// measured. It is off because such a connection can make no other write. Give it to each ioredis or node-redis
	// client that uses WATCH, and keep that client for nothing else. See journal/bug-handover-drops-a-watch.md.
	onlyWatched = "only-watched"
)

var (
	errLateTransaction = fmt.Errorf("%w: this node is sending its clients elsewhere", machine.ErrTryAgain)

	// Null or TRYAGAIN would be wrong here. The client may have sent a first copy on its last connection.
	errUnwatched = errors.New("UNKNOWN this connection is named " + onlyWatched + ", and has no watch: this copy did not run, but one on an earlier connection may have")
)

// isInTransaction reports whether the client counts on a WATCH or a MULTI of this connection, and is to be waited for.
func (c *conn) isInTransaction(urgent bool) bool {
	m := &c.multi
	switch {
	case urgent && c.hasUrgedFor(lastWatch+transactionPatience):
		return false
	case m.watches != nil && m.watches.unanswered > 0:
		return true
	case urgent && time.Since(m.renewed) > transactionPatience:
		return false
	}
	return m.open || m.watches != nil && m.watches.trusted
}

func (c *conn) hasUrgedFor(d time.Duration) bool {
	return c.lull != nil && c.lull.Urgent && time.Since(c.urgentSince) > d
}

// isWatchRunning reports whether the backend has a WATCH whose EXEC has arrived, or still may.
func (c *conn) isWatchRunning() bool {
	p := c.watcher.running
	return p != nil && (!p.watches.left || p.watches.unanswered > 1)
}

// endRunningWatch takes a WATCH that is back from the backend. No hold may stop the rest of its transaction.
func (c *conn) endRunningWatch() {
	if c.isWatchRunning() {
		c.beginPipeline(c.watcher.running.pipeline)
	}
	c.watcher.running = nil
}

// keepMulti does the same for a MULTI whose steps are still coming.
func (c *conn) keepMulti(urgent bool) {
	if c.multi.open && c.port == ClientPort && len(c.parked) == 0 && c.isInTransaction(urgent) {
		c.beginPipeline(c.pipeline)
	}
}

// isLoneMultiHeld is for a MULTI that is being taken. If nothing follows it, the client may be waiting for
// its reply. Any other is answered at once, since its transaction may be one of reads, which no hold stops.
func (c *conn) isLoneMultiHeld() bool {
	return c.batch.taken+1 == len(c.batch.requests) && c.input.start == c.input.end && c.isHeld()
}

func (r *request) opensTransaction() bool { return r.is(kv.Watch) || r.heldMulti }
