package server

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/redisconn"
)

const (
	maxWatched = 4096

	// While the node refuses writes, the wait between tries to release a list doubles from
	// firstUnwatchWait to lastUnwatchWait. After that the list is left to expire.
	firstUnwatchWait = time.Second
	lastUnwatchWait  = 128 * time.Second
)

var errTooManyWatched = fmt.Errorf("ERR a transaction can watch at most %d keys", maxWatched)

// A watcher is a connection's WATCHes.
//
// Every node holds the watched keys, at the user's expense, until a command in the log releases
// them. Usually that is the EXEC. Otherwise the watcher sends an UNWATCH, once the client has left
// the list and none of the list's commands is still to be answered.
type watcher struct {
	begun      uint64       // how many lists
	unreleased []*watchList // oldest first

	inheritance
}

// A watchList is filled in as its WATCH commands finish. They join no run of writes,
// so that is before their EXEC starts.
type watchList struct {
	*kv.WatchList
	keys int // asked for

	unanswered int  // of its WATCHes and its EXEC
	left       bool // no more of those will come
	sent       bool // one of its WATCHes has left the connection's queue; otherwise the log cannot hold it
	held       bool // the log may hold it, by the outcomes so far
	trusted    bool // its last WATCH was answered with OK
	isLost     bool // its connection has ended first: see heir.go
}

// isLostWatchOfEdge takes a request that is refused. An edge sends a WATCH without keys on purpose, when it has lost its client's watch.
func (c *conn) isLostWatchOfEdge(r *request) bool {
	return c.order.IsStrict() && len(r.all) == 1 && resp.Is(r.all[0], "WATCH")
}

// isFailedWatchOfEdge is for the same word inside a transaction. An edge passes on no WATCH of its client's there.
// It sends one of its own, which is sure to fail. That watches nothing, so it needs no right to the key that it names.
func (c *conn) isFailedWatchOfEdge(r *request) bool {
	return c.order.IsStrict() && c.multi.IsOpen() && r.is(kv.Watch)
}

// watchList returns the list for the next EXEC, and begins it if there is none.
func (c *conn) watchList() *watchList {
	if c.multi.watches == nil {
		w := &c.watcher
		id := c.tie + 2*w.begun // the tie is random and odd
		w.begun++
		c.multi.watches = &watchList{WatchList: kv.NewWatchList(id)}
		w.unreleased = append(w.unreleased, c.multi.watches)
	}
	return c.multi.watches
}

// watch takes a WATCH on its arrival, and returns the error that it is refused with, if any.
func (c *conn) watch(r *request) error {
	list := c.watchList()
	list.Expect()
	if r.once {
		return redisconn.ErrOnceInMulti
	}
	keys := r.command.Keys.Of(r.args)
	if list.keys+len(keys) > maxWatched {
		return errTooManyWatched
	}
	if err := kv.CheckWatch(keys); err != nil {
		return err
	}
	list.keys += len(keys)
	list.attach(r)
	return nil
}

func (l *watchList) attach(r *request) {
	l.unanswered++
	r.watches = l
}

// isRefusedWatchedExec reports whether to reply null in place of TRYAGAIN or LOADING. Every client
// then starts again from WATCH. One with a token gets the error, since an earlier copy may have taken effect.
func (p *pending) isRefusedWatchedExec() bool {
	if p.conn.order.IsStrict() {
		return false // The client may have sent a copy to another node.
	}
	if errors.Is(p.failure, machine.ErrDisksFull) {
		return false // The client would start again for ever, and never learn why.
	}
	return p.watches != nil && p.is(kv.Write) && !p.once && hadNoEffect(p.failure)
}

// sendNullExec replies to a transaction that has not run.
func (c *conn) sendNullExec(p *pending) {
	if err := p.lastWatch.CheckNull(); err != nil && !p.once {
		c.fail(err)
	} else {
		c.out = c.version.AppendNullArray(c.out)
	}
}

func hadNoEffect(failure error) bool {
	return errors.Is(failure, machine.ErrTryAgain) || errors.Is(failure, machine.ErrLoading)
}

// noteWatchOutcome takes a WATCH, or the EXEC after it, that has finished.
func (c *conn) noteWatchOutcome(p *pending) {
	list := p.watches
	list.unanswered--
	list.trusted = false
	switch {
	case hadNoEffect(p.failure):
	case p.failure != nil:
		list.held = true
	case p.is(kv.Write):
		list.held = false
	case list.Confirm(p.keys, p.reply):
		p.lastWatch.Confirm()
		list.held = true
		list.trusted = true
		c.drain.NoteTransaction(c.age())
	}
	c.releaseIfIdle(list)
}

// unwatch leaves the present list, if there is one.
func (c *conn) unwatch() {
	if list := c.multi.watches; list != nil {
		c.multi.watches = nil
		list.left = true
		c.releaseIfIdle(list)
	}
}

func (c *conn) releaseIfIdle(list *watchList) {
	if !list.left || list.unanswered > 0 {
		return
	}
	w := &c.watcher
	i := slices.Index(w.unreleased, list)
	w.unreleased = slices.Delete(w.unreleased, i, i+1)
	if list.sent && list.held {
		c.server.submitUnwatch(list.release(), firstUnwatchWait)
	}
}

// releaseAllWatches is for a connection that has ended, perhaps with commands unanswered. A WATCH that is
// still waiting for admission may enter the log behind the UNWATCH, so that is sent again once the wait must be over.
//
// Nobody is charged for an UNWATCH, so one is sent only for a WATCH that was. A connection may have thousands more in its queue.
func (c *conn) releaseAllWatches() {
	server := c.server
	for _, list := range c.watcher.unreleased {
		if !list.sent {
			continue
		}
		command := list.release()
		server.submitUnwatch(command, firstUnwatchWait)
		if list.unanswered > 0 {
			time.AfterFunc(promised, func() { server.submitUnwatch(command, firstUnwatchWait) })
		}
	}
}

// submitUnwatch tries again after wait if the backend refuses the command. If it gives up, or the node stops, the list expires.
func (s *Server) submitUnwatch(command []byte, wait time.Duration) {
	s.options.Backend.Submit(command, nil, func(_ []byte, err error) {
		if hadNoEffect(err) && wait <= lastUnwatchWait && s.stopping.Err() == nil {
			time.AfterFunc(wait, func() { s.submitUnwatch(command, 2*wait) })
		}
	})
}
