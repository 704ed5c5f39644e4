package sim

import (
	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/protocol/forward"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/wire"
)

// newForwarder returns one that runs beside the loop, as a client's connection does.
func (p *process) newForwarder() *forward.Forwarder {
	n := p.node
	return forward.New(forward.Config{
		Self: wire.Peer{Node: n.Name, Incarnation: p.incarnation}, Gate: p.gate, Clock: p.clock,
		Send: func(m *wire.Message) { n.Link(p.world.Node(m.Hop(n.Name))).send(m) },
		Later: func(do func()) {
			p.after(0, func() { p.run(task{fromReads, func(*process) { do() }}) })
		},
		Parse: kv.NewPeerReader(p.store, nil, p.clock).Parse,
	})
}

// sourceOf says in which queue a message waits at its destination.
func (l *Link) sourceOf(m *wire.Message) source {
	if p := l.to.process; p != nil && p.forwarder.Takes(m) {
		return fromReads
	}
	return fromPeer(l.from, m.Body.Lane())
}

// forwardable is a read of a connection, or a tagged one if that is zero.
func (p *process) forwardable(r *Request, keys [][]byte, connection int) *forward.Read {
	return &forward.Read{Command: p.encode(r.Args, uint64(connection)), Keys: keys, Connection: uint64(connection)}
}

// ask does what the server does with a read that the gate has refused.
func (p *process) ask(r *Request, read *forward.Read, done replica.Done) wire.NodeID {
	done = p.once(r, done)
	read.Done = func(reply []byte, answered bool) {
		if answered {
			done(reply, nil)
			return
		}
		p.after(0, func() { // The loop cannot be entered from within.
			p.run(task{fromWrites, func(*process) { p.replica.Read(read.Command, read.Waited, done) }})
		})
	}
	responder := p.forwarder.Ask(read)
	if responder == "" {
		read.Done(nil, false)
	}
	return responder
}

func (q *queued) forward() {
	c := q.connection
	read := c.process.forwardable(q.request, q.Keys, c.id)
	if responder := c.process.ask(q.request, read, q.done); responder != "" {
		c.queue.Forwarded(&q.Place, responder, &read.Serial)
	}
}

func (q *queued) Follow(responder wire.NodeID) bool {
	c, p := q.connection, q.connection.process
	if !p.forwarder.Responds(responder, q.Keys) {
		c.world.probes["read stayed among followers"]++
		return false
	}
	c.world.probes["read followed another to its responder"]++
	read, done := p.forwardable(q.request, q.Keys, c.id), p.once(q.request, q.done)
	read.Done = func(reply []byte, answered bool) {
		if answered {
			done(reply, nil)
		} else {
			done(nil, replica.ErrNoLease)
		}
	}
	c.queue.Forwarded(&q.Place, responder, &read.Serial)
	p.forwarder.Follow(read, responder)
	return true
}

func (q *queued) Withdraw() {
	q.connection.world.probes["follower withdrawn"]++
	q.reply = nil
	q.failure = nil
	q.ended = false
}
