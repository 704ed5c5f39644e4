package server

import (
	"errors"
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/kv"
)

const (
	maxWatched = 4096

	statusOK     = "+OK\r\n"
	statusQueued = "+QUEUED\r\n"
	noReplies    = "*0\r\n"
)

// Redis's own texts, but for the last three.
var (
	errNestedMulti  = errors.New("ERR MULTI calls can not be nested")
	errLoneExec     = errors.New("ERR EXEC without MULTI")
	errLoneDiscard  = errors.New("ERR DISCARD without MULTI")
	errWatchInMulti = errors.New("ERR WATCH inside MULTI is not allowed")
	errExecAbort    = errors.New("EXECABORT Transaction discarded because of previous errors.") //nolint:staticcheck

	errTaggedMulti    = errors.New("ERR a transaction needs its commands in order: send them without TAGGED")
	errOnceInMulti    = errors.New("ERR a transaction has one token: put ONCE before its EXEC")
	errTooManyWatched = fmt.Errorf("ERR a transaction can watch at most %d keys", maxWatched)
)

// multi is a connection's transaction while it is being spelled out.
//
// It follows requests as they arrive, and not as their turn comes, so it belongs to the
// receiver. Each request becomes a status that only has to wait for its place among the
// replies, and EXEC becomes one ordinary read or write. So a transaction costs what a
// single command does, and a pipeline of them travels together.
type multi struct {
	open    bool
	spoiled bool // a command was refused, so EXEC will be
	steps   kv.Transaction
	charged int // to the server's budget

	watches *watchList // nil if no key is watched
}

// A watchList is filled in as its WATCH commands finish. They join no run of writes,
// so that is before their EXEC starts.
type watchList struct {
	keys     []kv.Watched
	expected int
}

// transact turns a request into what it means at this point of a transaction.
func (c *conn) transact(r *request) {
	m := &c.multi
	switch {
	case r.err != nil:
		m.spoiled = m.spoiled || m.open && !r.tagged
	case r.tagged && (r.is(kv.Watch) || r.local != nil && (r.local.run == nil || r.local.name == "RESET")):
		r.err = errTaggedMulti
	case r.tagged || r.last:
	case r.is(kv.Watch):
		r.err = m.watch(r)
	case r.local != nil && r.local.name == "RESET":
		c.endTransaction()
	case r.local != nil && r.local.run == nil:
		name := r.local.name
		r.local = nil
		r.err = c.control(r, name)
	case m.open:
		if r.err = c.enqueue(r); r.err != nil {
			m.spoiled = true
		} else {
			r.command, r.status = nil, statusQueued
		}
	}
}

func (c *conn) control(r *request, name string) error {
	switch m := &c.multi; {
	case name == "MULTI" && m.open:
		return errNestedMulti
	case name == "MULTI":
		m.open = true
	case name == "UNWATCH" && m.open:
		m.spoiled = true
		return kv.ErrNotQueueable
	case name == "UNWATCH":
		m.watches = nil
	case name == "EXEC" && !m.open:
		return errLoneExec
	case name == "EXEC":
		return c.exec(r)
	case !m.open:
		return errLoneDiscard
	default:
		c.endTransaction()
	}
	r.status = statusOK
	return nil
}

func (m *multi) watch(r *request) error {
	if m.open {
		return errWatchInMulti
	}
	if m.watches == nil {
		m.watches = &watchList{}
	}
	keys := len(r.command.Keys.Of(r.args))
	if m.watches.expected+keys > maxWatched {
		return errTooManyWatched
	}
	m.watches.expected += keys
	r.watches = m.watches
	return nil
}

// noteWatched takes the outcome of a WATCH. If that failed, so will its EXEC.
func (p *pending) noteWatched() {
	p.watches.keys = kv.AppendWatched(p.watches.keys, p.keys, p.reply)
	if p.failure == nil && p.reply[0] == ':' {
		p.reply = []byte(statusOK)
	}
}

func (c *conn) enqueue(r *request) error {
	m := &c.multi
	switch {
	case r.command == nil || !r.command.Queueable():
		return kv.ErrNotQueueable
	case r.once:
		return errOnceInMulti
	case m.spoiled:
		return nil
	}
	err := m.steps.Add(r.command, r.args)
	c.server.buffered.add(m.steps.Memory() - m.charged)
	if m.charged = m.steps.Memory(); m.charged > allowance && c.server.buffered.spent() {
		return errNoRoom
	}
	return err
}

func (c *conn) exec(r *request) error {
	defer c.endTransaction()
	m := &c.multi
	if m.spoiled {
		return errExecAbort
	}
	once := r.all[:len(r.all)-len(r.args)]
	r.command, r.args = m.steps.Command(m.watches != nil)
	r.all, r.watches = slices.Concat(once, r.args), m.watches
	if r.is(kv.Read) {
		c.batch.addKeys(r)
		if len(r.keys) == 0 {
			r.command, r.status = nil, noReplies
		}
	}
	return nil
}

func (c *conn) endTransaction() {
	c.server.buffered.add(-c.multi.charged)
	c.multi = multi{}
}
