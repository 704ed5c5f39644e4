package server

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	oncerule "github.com/perchdb/perch/internal/protocol/once"
)

const (
	statusOK     = "+OK\r\n"
	statusQueued = "+QUEUED\r\n"
	noReplies    = "*0\r\n"
)

// Redis's own texts, but for the last two.
var (
	errNestedMulti  = errors.New("ERR MULTI calls can not be nested")
	errLoneExec     = errors.New("ERR EXEC without MULTI")
	errLoneDiscard  = errors.New("ERR DISCARD without MULTI")
	errWatchInMulti = errors.New("ERR WATCH inside MULTI is not allowed")
	errExecAbort    = errors.New("EXECABORT Transaction discarded because of previous errors.") //nolint:staticcheck

	errTaggedMulti = errors.New("ERR a transaction needs its commands in order: send them without TAGGED")
	errOnceInMulti = errors.New("ERR a transaction has one token: put ONCE before its EXEC")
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
	refused bool // that command was the MULTI
	steps   kv.Transaction
	locals  localSteps
	charged int // to the server's budget

	once    [][]byte   // the prefix of "ONCE token MULTI", which is kept for the EXEC
	watches *watchList // nil if no WATCH has come
	renewed time.Time  // by the last MULTI, or WATCH that succeeded
}

// transact turns a request into what it means at this point of a transaction.
func (c *conn) transact(r *request) {
	m := &c.multi
	if r.err != nil && m.open && !r.tagged {
		m.spoiled = true
	}
	switch {
	case r.spellsWatch():
		r.err = c.watch(r)
	case r.err != nil:
		c.heedRefusal(r)
	case r.tagged && r.local != nil && (r.local.run == nil || r.local.name == "RESET"):
		r.err = errTaggedMulti
	case r.tagged || r.last:
	case r.local != nil && r.local.name == "RESET":
		c.endTransaction()
	case r.local != nil && r.local.name == "UNWATCH" && m.open:
		r.local = &queuedUnwatch
		c.queue(r)
	case r.local != nil && r.local.run == nil:
		name := r.local.name
		r.local = nil
		r.err = c.control(r, name)
	case m.open:
		c.queue(r)
	}
}

// heedRefusal lets a MULTI or an EXEC that is refused still mark the start or the end of its steps.
func (c *conn) heedRefusal(r *request) {
	switch m := &c.multi; {
	case r.tagged || r.last:
	case m.open && kv.Spells(r.all, "EXEC"):
		r.err = kv.ExecRefusal(r.err)
		c.endTransaction()
	case !m.open && kv.SpellsOnceMulti(r.all) && !c.isStranger():
		m.open, m.spoiled, m.refused = true, true, true
	}
}

func (c *conn) queue(r *request) {
	r.err = c.enqueue(r)
	if r.err != nil {
		c.multi.spoiled = true
		return
	}
	r.command = nil
	r.local = nil
	r.status = statusQueued
}

func (c *conn) control(r *request, name string) error {
	switch m := &c.multi; {
	case name == "MULTI" && m.open:
		return errNestedMulti
	case name == "MULTI":
		m.open = true
		m.renewed = time.Now()
		c.noteSpelling(r.args[0])
		r.heldMulti = c.isLoneMultiHeld()
		for _, word := range r.oncePrefix() {
			m.once = append(m.once, bytes.Clone(word))
		}
	case name == "UNWATCH":
		c.unwatch()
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

func (c *conn) enqueue(r *request) error {
	m := &c.multi
	switch {
	case m.refused:
		return kv.ErrMultiRefused
	case r.command != nil && !r.command.Queueable():
		return kv.ErrNotQueueable
	case r.once:
		return errOnceInMulti
	case m.spoiled:
		return nil
	}
	var err error
	if r.command != nil {
		err = m.steps.Add(r.command, r.args)
	} else {
		err = m.locals.add(m.steps.Len(), r)
	}
	memory := m.steps.Memory() + m.locals.memory
	c.share.buffered.add(memory - m.charged)
	m.charged = memory
	if memory > allowance && c.share.buffered.spent() {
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
	once := r.oncePrefix()
	if m.once != nil {
		if r.once && !slices.EqualFunc(once[1:], m.once[1:], bytes.Equal) {
			return errOnceInMulti
		}
		once = m.once
		r.once = true
	}
	if r.once {
		c.guardRepeat(oncerule.AppendToken(nil, once))
	}
	r.unwatched = m.watches == nil
	m.locals.others = m.steps.Len()
	r.command, r.args = m.steps.Command(m.watches != nil)
	if m.locals.hasTime && r.once && (r.is(kv.Write) || c.keepsRead(r.command, once)) {
		c.server.options.Machine.KeepTime(&m.steps)
		r.command, r.args = m.steps.Command(m.watches != nil)
	}
	r.all = slices.Concat(once, r.args)
	if m.charged > allowance {
		c.batch.isHeavy = true
	}
	if m.watches != nil {
		m.watches.attach(r)
	}
	r.user = c.user
	if len(m.locals.steps) > 0 {
		r.locals = new(m.locals)
	}
	switch locals := r.locals; {
	case !r.is(kv.Read):
	case m.steps.Len() > 0:
		c.batch.addKeys(r)
	case locals == nil:
		r.command = nil
		r.status = noReplies
	default:
		r.command = nil
		r.local = &localCommand{name: "EXEC", run: func(c *conn, _ [][]byte) { locals.replyAmong(c, []byte(noReplies), nil) }}
	}
	return nil
}

// oncePrefix returns the words from ONCE up to the command's name, if there are any.
func (r *request) oncePrefix() [][]byte { return r.all[:len(r.all)-len(r.args)] }

func (c *conn) endTransaction() {
	c.unwatch()
	c.share.buffered.add(-c.multi.charged)
	c.multi = multi{}
}
