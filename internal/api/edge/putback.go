package edge

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/sys/poll"
)

// This file returns the elements of a pop whose client was told UNKNOWN, or has gone: see package putback.
// All of it runs under the connection's lock, except where it says otherwise.

// A taking is one attempt of a pop under the edge's own number, from when a node may have it until its reply is in the outbox.
type taking struct {
	*putback.Claim
	pop      *putback.Pop
	upstream *upstream
	wire     []byte
	number   once.Number

	isAnswered bool
}

// noteUndo is for a new write. Whoever has given a pop a token can still fetch its reply, and so answers for it.
func (r *request) noteUndo(pop putback.Pop, isPop bool) {
	if isPop && !r.hasToken {
		r.undo = new(pop)
	}
}

// beginTaking is for a write that is about to leave.
func (r *request) beginTaking() {
	if r.undo == nil {
		return
	}
	t := &taking{pop: r.undo, upstream: r.upstream, wire: r.relayed.Wire, number: r.relayed.Number}
	t.Claim = putback.NewClaim(*t.pop, t.putBack)
	r.taking = t
	if r.conn.takings == nil {
		r.conn.takings = map[*taking]struct{}{}
	}
	r.conn.takings[t] = struct{}{}
}

// putBack takes a nil reply if the outcome is not known.
func (t *taking) putBack(reply []byte) {
	words, _, _ := new(resp.Parser).Parse(t.wire, nil, len(t.wire))
	t.upstream.PutBack(words[:once.PrefixWords], *t.pop, reply)
}

// abandon must come before the release of an unanswered attempt's number, since nodes would then forget its reply.
func (t *taking) abandon() {
	t.Abandon()
	if !t.isAnswered {
		t.number.Abandon()
		t.putBack(nil)
	}
}

// endAttempt takes what the client is to be told of a write.
func (r *request) endAttempt(reply []byte) {
	t := r.taking
	if t == nil {
		return
	}
	t.isAnswered = outcome.Of(reply) != outcome.Unknown
	if t.pop.Took(reply) {
		t.Learn(bytes.Clone(reply))
		return
	}
	t.abandon()
	delete(r.conn.takings, t)
	r.taking = nil
}

// abandonTakings is for a connection that has ended.
func (c *conn) abandonTakings() {
	for t := range c.takings {
		t.abandon()
	}
	c.takings = nil
	c.out.AbandonParcels()
}

// sendElements is for a pop that has taken some. They are its client's once the socket has taken the whole reply.
func (c *conn) sendElements(t *taking, header, reply []byte) {
	if c.isGone {
		return
	}
	if !c.isProbing && c.departure.IsSuspected(c.lender) {
		c.isProbing = true
		c.pending++
		c.out.Add(header, reply[:1])
		c.out.Hold()
		header, reply = nil, reply[1:]
		go c.probe()
	}
	delete(c.takings, t)
	c.out.AddParcel(t.Claim, header, reply)
}

// probe runs without the lock. It lets the replies that are held go, unless their client has closed its socket.
func (c *conn) probe() {
	c.out.Drain()
	hasGone := c.out.HasFailed() || poll.AwaitReset(c.lender)
	if hasGone {
		c.kill()
	}
	c.visit(func() {
		c.isProbing = false
		c.departure.NoteReader()
		c.pending--
		c.out.Resume()
	})
}

// awaitPutBacks is for an edge that is stopping.
func (all *upstreams) awaitPutBacks() {
	all.mu.Lock()
	open := slices.Collect(maps.Keys(all.open))
	all.mu.Unlock()
	var finishing sync.WaitGroup
	for _, u := range open {
		finishing.Go(func() { u.FinishPutBacks(relay.Timeout) })
	}
	finishing.Wait()
}
