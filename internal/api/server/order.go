package server

import (
	"errors"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/protocol/forward"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/sequence"
)

// This file joins a connection to package sequence, which decides when its untagged
// commands start. All of it runs under the connection's lock.

func (r *request) kind() sequence.Kind {
	switch {
	case r.heldMulti:
		return sequence.Barrier
	case r.isInert():
		return sequence.Known
	case r.isTime():
		return sequence.Read
	case r.err != nil, r.command == nil:
		return sequence.Local
	case r.is(kv.Read):
		return sequence.Read
	case r.is(kv.Write):
		return sequence.Write
	}
	return sequence.Barrier
}

// inertCommands are the local commands on which no later write depends, and that show none.
var inertCommands = []string{"PING", "ECHO", "SELECT", "AUTH", "LASTTICK", "INFO", "ROLE", "READONLY", "READWRITE", "COMMAND"}

// isInert reports whether the writes behind a request may start before it is answered. Otherwise
// each such request would cost them a round trip.
func (r *request) isInert() bool {
	switch {
	case r.err != nil:
		return !outcome.IsRefusal(r.err)
	case r.local == nil:
		return r.status != ""
	case r.local.name == "CLIENT":
		return resp.Is(r.args[1], "SETINFO") || resp.Is(r.args[1], "GETNAME") || resp.Is(r.args[1], "ID")
	}
	return slices.Contains(inertCommands, r.local.name)
}

func (p *pending) outcome() sequence.Outcome {
	switch {
	case errors.Is(p.failure, forward.ErrReturned):
		return sequence.Returned
	case outcome.IsRefusal(p.err):
		return sequence.Refused
	case p.failure == nil:
		return sequence.Answered
	case !p.is(kv.Write):
		return sequence.Failed
	case hadNoEffect(p.failure):
		return sequence.Refused
	}
	return sequence.Failed
}

// Answer implements sequence.Command.
func (p *pending) Answer() bool {
	p.reply, p.failure = nil, nil // It may have been returned.
	p.checkRights()
	if !p.conn.answer(&p.request) {
		if p.cold {
			p.conn.fetch(p)
			p.conn.fetchAhead()
		}
		p.HasLapsed = p.verdict == gate.Lapsed
		return false
	}
	if p.watches != nil { // an EXEC that could not be encoded
		p.conn.noteWatchOutcome(p)
	}
	p.conn.discard(p)
	return true
}

// Start implements sequence.Command.
func (p *pending) Start() { p.conn.launch(p) }

// Abort implements sequence.Command.
func (p *pending) Abort(cause sequence.Cause) {
	p.failure = errBehindFailure
	if cause == sequence.BehindRefusal {
		p.failure = inbox.ErrBehindRefusal
	}
	if p.watches != nil {
		p.conn.noteWatchOutcome(p)
	}
}

// Reply implements sequence.Command.
func (p *pending) Reply() {
	if p.Kind == sequence.Known {
		p.Answer()
		return
	}
	if p.heldMulti { // The transaction is open, however the wait has ended.
		p.reply = []byte(p.status)
		p.failure = nil
	}
	p.conn.sendReply(p)
	p.conn.discard(p)
	p.recycle()
}

// Alive implements sequence.Connection.
func (c *conn) Alive() bool { return !c.dead }

// Input implements sequence.Connection.
func (c *conn) Input() (received int, more bool) {
	if c.ending {
		return c.input.received, false
	}
	inHand := c.batch.taken < len(c.batch.requests) || c.input.start < c.input.end
	return c.input.received, inHand || c.input.parser.Skipping() || c.UnreadBytes() > 0
}

// After implements sequence.Connection.
func (c *conn) After(d time.Duration, do func()) {
	time.AfterFunc(d, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.begin()
		do()
		c.flush()
		c.roomy.Signal()
	})
}
