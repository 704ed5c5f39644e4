package server

import (
	"github.com/perchdb/perch/internal/protocol/forward"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/wire"
)

// This file joins a connection to package forward, for the reads that the gate refuses.

// forward sends a read whose turn has come to a responder. The reads behind it may follow it there.
func (c *conn) forward(p *pending) {
	read, responder := p.ask(c.beforeNextWrite(p))
	if responder != "" && !p.tagged {
		c.order.Forwarded(&p.Place, responder, &read.Serial)
	}
}

// ask sends a read to a responder, and failing that through the log. Any goroutine may call it.
func (p *pending) ask(done replica.Done) (*forward.Read, wire.NodeID) {
	o, read := &p.conn.server.options, p.forwardable()
	read.Done = func(reply []byte, answered bool) {
		if answered {
			done(reply, nil)
			return
		}
		o.Backend.Read(p.owner.Meter(p.encoded), read.Waited, done)
	}
	responder := o.Forwarder.Ask(read)
	if responder == "" {
		read.Done(nil, false)
	}
	return read, responder
}

func (p *pending) forwardable() *forward.Read {
	read := &forward.Read{Command: p.encoded, Keys: p.keys, User: p.owner.User()}
	if !p.tagged {
		read.Connection = uint64(p.conn.id)
	}
	return read
}

// Follow implements sequence.Command.
func (p *pending) Follow(responder wire.NodeID) bool {
	c, forwarder := p.conn, p.conn.server.options.Forwarder
	if c.order.Followers()*c.forwardedSize > maxFollowerBytes/2 || !forwarder.Responds(responder, p.keys) {
		return false
	}
	p.follows = true
	read, done := p.forwardable(), c.beforeNextWrite(p)
	read.Done = func(reply []byte, answered bool) {
		if answered {
			done(reply, nil)
		} else {
			done(nil, replica.ErrNoLease)
		}
	}
	c.order.Forwarded(&p.Place, responder, &read.Serial)
	forwarder.Follow(read, responder)
	return true
}

// Withdraw implements sequence.Command.
func (p *pending) Withdraw() {
	p.conn.mail.sent(p.reply)
	p.reply = nil
	p.failure = nil
	p.follows = false
}

// noteForwarded takes the size of a reply, by which the next followers' are guessed.
func (c *conn) noteForwarded(bytes int) {
	const recent = 8
	c.forwardedSize += (bytes - c.forwardedSize) / recent
}
