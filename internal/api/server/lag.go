package server

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/outcome"
)

const (
	lagInterval = 200 * time.Millisecond

	// A burst of requests makes the queue grow in one interval, or in two that it straddles.
	lagIntervals = 3
)

var errFallingBehind = outcome.Refusal("this node is overloaded, and large reads arrive on this connection faster than it answers them")

// lag decides when a connection's large reads are refused.
//
// A request of 50 bytes can ask for a megabyte, so the sockets' buffers can hold minutes
// of work, which would keep a node busy long after its clients had given up. Small reads
// are never refused: that costs about as much as answering, so it would only lose answers.
//
// A long queue is no sign of overload, since a pipeline makes one on purpose. Nor is a
// queue that grows because its client reads slowly. The sign is one that grows steadily
// while the connection has to wait for others. All that is in it is then refused.
type lag struct {
	received int  // bytes, ever
	large    bool // a large read has come since the last sample
	crowded  bool // the connection has waited for others since then

	sampledAt      time.Duration
	arrived, taken int // bytes, until then
	lastArrivals   int // in the interval before

	outrun     int  // for how many intervals in a row
	wasCrowded bool // in any of them

	refusing bool
}

// sample takes the bytes of requests that are waiting: in hand, and still in the socket.
func (l *lag) sample(now time.Duration, inHand, inSocket int) {
	arrived, taken := l.received+inSocket, l.received-inHand
	switch arrivals := arrived - l.arrived; {
	case arrivals <= (taken-l.taken)*5/4: // the margin is for a window that wavers
		l.outrun, l.wasCrowded = 0, false
	case arrivals > l.lastArrivals*3/2: // TCP doubles its pace through a pipeline from afar
		l.outrun, l.wasCrowded = 1, l.crowded
	default:
		l.outrun, l.wasCrowded = l.outrun+1, l.wasCrowded || l.crowded
	}
	l.refusing = l.refusing || l.outrun >= lagIntervals && l.wasCrowded
	l.lastArrivals = arrived - l.arrived
	l.sampledAt, l.arrived, l.taken, l.large, l.crowded = now, arrived, taken, false, false
}

// caughtUp is called when no request is waiting.
func (l *lag) caughtUp() { *l = lag{sampledAt: l.sampledAt} }

// watchLag is for the receiver, after a large read. rest is what is left of its batch.
func (c *conn) watchLag(rest []request) {
	now := c.now().Mono
	if now-c.lag.sampledAt < lagInterval {
		return
	}
	inHand := c.input.end - c.input.start
	for i := range rest {
		inHand += rest[i].wireSize()
	}
	c.lag.sample(now, inHand, c.UnreadBytes())
}

// UnreadBytes returns how much input the kernel and the spool hold. Where that is not known, no read
// is ever refused for lagging.
func (c *conn) UnreadBytes() int {
	if c.lender == nil {
		return 0
	}
	return c.lender.Unread() + int(c.spool.size.Load())
}

// wireSize is about what the request took in the input.
func (r *request) wireSize() int {
	const framing, tagged = len("$1\r\n\r\n"), len("$6\r\nTAGGED\r\n$10\r\n\r\n")
	size := len("*2\r\n")
	if r.tagged {
		size += tagged + len(r.tag)
	}
	for _, arg := range r.all {
		size += framing + len(arg)
	}
	return size
}
