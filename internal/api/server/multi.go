package server

import (
	"errors"
	"slices"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/redisconn"
)

const (
	statusOK     = "+OK\r\n"
	statusQueued = "+QUEUED\r\n"
	noReplies    = "*0\r\n"
)

var errTaggedMulti = errors.New("ERR a transaction needs its commands in order: send them without TAGGED")

// multi is a connection's transaction while it is being spelled out. It belongs to the receiver.
//
// Each request becomes a status that only has to wait for its place among the
// replies, and EXEC becomes one ordinary read or write. So a transaction costs what a
// single command does, and a pipeline of them travels together.
type multi struct {
	redisconn.Txn
	steps   kv.Transaction
	locals  localSteps
	charged int // to the server's budget

	watches *watchList // nil unless it IsWatching
}

// transact turns a request into what it means at this point of a transaction.
func (c *conn) transact(r *request) {
	if c.port == SentinelPort {
		return
	}
	isReset := r.local != nil && r.local.name == "RESET"
	if r.err == nil && r.tagged && (isReset || r.is(kv.Watch) || r.local != nil && r.local.run == nil) {
		r.err = errTaggedMulti
	}
	switch {
	case r.err != nil:
		c.reject(r)
	case r.tagged || r.last:
	case isReset:
		c.watcher.disclaim()
		c.endTransaction()
	default:
		c.follow(r)
	}
}

func (c *conn) reject(r *request) {
	if c.isLostWatchOfEdge(r) || c.multi.RejectWatch(r.all, r.err) {
		c.multi.SetWatching(true)
		c.watchList().Expect()
	}
	if r.tagged || r.last {
		return
	}
	var action redisconn.Action
	if action, r.err = c.multi.Reject(r.all, r.err, c.isStranger()); action == redisconn.Discard {
		c.endTransaction()
	}
}

func (c *conn) follow(r *request) {
	var action redisconn.Action
	switch action, r.err = c.multi.Take(r.oncePrefix(), r.args); action {
	case redisconn.Open:
		c.drain.NoteTransaction(c.age())
		c.noteSpelling(r.args[0])
		r.heldMulti = c.isLoneMultiHeld()
		r.becomes(statusOK)
	case redisconn.Queue:
		if r.err = c.enqueue(r); r.err != nil {
			c.multi.Spoil()
			return
		}
		r.becomes(statusQueued)
	case redisconn.Execute:
		r.local = nil
		r.err = c.exec(r)
	case redisconn.Discard:
		c.endTransaction()
		r.becomes(statusOK)
	case redisconn.Watch:
		r.lastWatch = c.multi.LastWatch()
		r.err = c.watch(r)
	case redisconn.FailWatch:
		c.watchList().Expect()
	case redisconn.Unwatch:
		c.watcher.disclaim()
		c.unwatch()
		r.becomes(statusOK)
	}
}

func (r *request) becomes(status string) { r.command, r.local, r.status = nil, nil, status }

func (c *conn) enqueue(r *request) error {
	m := &c.multi
	switch {
	case r.command != nil && !r.command.Queueable():
		return kv.ErrNotQueueable
	case r.once:
		return redisconn.ErrOnceInMulti
	case m.IsSpoiled():
		return nil
	}
	var err error
	if r.command != nil {
		err = m.steps.Add(r.command, r.args)
	} else {
		err = m.locals.add(m.Local(r.args), r)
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
	r.lastWatch = m.LastWatch()
	once, guard, err := m.Exec(r.oncePrefix(), c.order.IsStrict())
	if err != nil {
		return err
	}
	r.once = len(once) > 0
	r.unwatched = guard == redisconn.Unwatched
	m.locals.others = m.steps.Len()
	r.isHeirsRead = r.unwatched && m.steps.Len() > 0 && !m.steps.Writes() && c.mayHaveLostWatch()
	needsLog := !r.unwatched || r.isHeirsRead
	r.command, r.args = m.steps.Command(needsLog)
	if m.locals.hasTime && r.once && (r.is(kv.Write) || c.keepsRead(r.command, once)) {
		c.server.options.Machine.KeepTime(&m.steps)
		r.command, r.args = m.steps.Command(needsLog)
	}
	r.all = slices.Concat(once, r.args)
	r.mayInherit = r.is(kv.Write) && c.watcher.heirship == heir
	if m.charged > allowance {
		c.batch.isHeavy = true
	}
	if !r.unwatched { // A list that has had no WATCH counts as failed.
		c.watchList().attach(r)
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

// demandWatch is for a command whose turn has come. One before it may have changed the connection's name since it arrived.
func (c *conn) demandWatch(r *request) {
	if r.unwatched && r.err == nil {
		r.err = redisconn.CheckUnwatched(c.name)
	}
}
