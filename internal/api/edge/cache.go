package edge

import (
	"context"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/protocol/sublease"
)

// The cache is the Go client's. Each login has its own client, and so its own entries and sub-leases, in one memory.
//
// An untagged read may hit only in its turn. If that has come when it arrives, takeHit answers it. Otherwise its
// relay asks the cache later, by way of cachedRead. A tagged read has no turn, and is left to the Go client.

// maxUnsentHits bounds the replies that a client gets from the cache without reading them. The nodes answer the rest,
// and know how to wait.
const maxUnsentHits = 256 << 10

// takeHit reports whether it has answered a command. It allocates nothing.
func (c *conn) takeHit(w *words) bool {
	if !c.isPlainRead(w) || !c.hasTurn() {
		return false
	}
	if len(c.hits) == 0 && c.out.Size() > maxUnsentHits {
		return false
	}
	hits, isHit := c.upstream.Recall(c.hits, w.args)
	if w.hasMissed = !isHit; !isHit {
		return false
	}
	if size := len(hits) - len(c.hits); size > allowance && !c.edge.memory.hasRoom(size) {
		return false
	}
	c.hits = hits
	if len(c.hits) > allowance/2 {
		c.sendHits()
	}
	return true
}

// isPlainRead is false if anything but the reply comes of a command.
func (c *conn) isPlainRead(w *words) bool {
	switch {
	case w.route != read, w.err != nil, w.tag != nil, len(w.once) > 0:
		return false
	case c.upstream == nil, c.multi.IsOpen():
		return false
	case c.listening == nil:
		return true
	}
	return !c.listening.tracks() && !c.listening.session.IsConfined()
}

// hasTurn asks the relay too, since that keeps a write that was answered UNKNOWN until it can no longer take effect.
func (c *conn) hasTurn() bool { return c.order.Idle() && c.lane.relay.Idle() }

// sendHits must come before any later reply.
func (c *conn) sendHits() {
	if len(c.hits) == 0 {
		return
	}
	c.out.Add(c.hits)
	c.hits = c.hits[:0]
	if cap(c.hits) > allowance {
		c.hits = nil
	}
}

// A cachedRead is a request, as a relay.CachedRead.
type cachedRead request

func (r *cachedRead) Foresee() relay.Outlook {
	switch r.foresight = r.upstream.Foresee(client.Spelled(r.relayed.Wire, true)); {
	case r.foresight.IsCached:
		return relay.Cached
	case r.foresight.IsFetchable:
		return relay.Fetchable
	}
	return relay.Uncached
}

func (r *cachedRead) Fetch() {
	r.isFetched = true
	r.conn.queue((*request)(r))
}

// Handle takes the Go client's outcome for a fetch.
func (r *cachedRead) Handle(reply client.Reply, _ error) {
	r.lane.visit(func() { r.lane.relay.Fetched(&r.relayed, len(reply.Raw)) })
}

func (r *cachedRead) Recall() []byte {
	c := r.conn
	if c.pendingBytes > 2*maxPendingBytes {
		return nil
	}
	reply, isHit := r.foresight.Recall(c.hits[len(c.hits):])
	if !isHit || len(reply) > smallReply && !c.hasRoomForReply(len(reply)) {
		return nil
	}
	return reply
}

func (r *cachedRead) Forgo() { r.foresight.Forgo() }

// leave hands a request to the Go client.
func (r *request) leave() {
	if !r.writes && !r.isFetched {
		r.conn.edge.readsAway.Add(1)
	}
	switch alive := r.conn.alive; {
	case r.isFetched:
		r.foresight.Fetch(alive, (*cachedRead)(r))
	case r.foresight.IsFetchable:
		r.foresight.Fetch(r.limitIfDelayed(alive), r)
	default:
		command := client.Spelled(r.relayed.Wire, !r.writes)
		if r.hasMissed {
			command.SkipCache()
		}
		r.upstream.Queue(r.limitIfDelayed(alive), &command, r)
	}
}

// limitIfDelayed keeps the Go client from giving a command its whole time again. A pop's later attempts have no date.
func (r *request) limitIfDelayed(ctx context.Context) context.Context {
	if !r.isDelayed || r.relayed.Arrived.IsZero() {
		return ctx
	}
	limited, cancel := context.WithDeadline(ctx, r.relayed.Arrived.Add(relay.Timeout))
	context.AfterFunc(limited, cancel)
	return limited
}

// A Go client may itself use an edge. It gets no sub-lease there, since its requests would go to any node.

var replyNoSubLease = resp.AppendBulk(nil, (&sublease.Grant{Refusal: "it uses an edge, which does the caching"}).Append(nil))

// asksForSubLease leaves a malformed request to a node, which says what is wrong.
func (w *words) asksForSubLease() bool {
	if len(w.args) < 3 || len(w.args) > 4 || !w.is(sublease.RenewCommand) {
		return false
	}
	_, isCursor := sublease.ParsePosition(w.args[1])
	return isCursor
}

func isLoan(args [][]byte) bool {
	return len(args) > 1 && resp.Is(args[0], sublease.LendCommand) && routeOf(args[1]) == read
}
