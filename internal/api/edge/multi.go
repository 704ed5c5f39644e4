package edge

import (
	"errors"
	"net/netip"
	"strconv"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/protocol/redisconn"
	"github.com/perchdb/perch/internal/protocol/relay"
)

var errTooManyOwnSteps = errors.New("ERR the CLIENT and HELLO commands of this transaction are too large: send them outside it")

// multi is a connection's transaction. The node checks the steps. The edge only needs to know where they end, and whether any writes.
type multi struct {
	redisconn.Txn
	writes   bool
	pops     putback.Transaction
	own      []redisconn.LocalStep
	ownBytes int
	bytes    int // of all its steps
}

// transact takes a command that is inside a transaction, or has to do with one.
func (c *conn) transact(w *words) {
	m := &c.multi
	if err := c.checkStep(w); err != nil {
		c.reject(w, err)
		return
	}
	if !m.IsOpen() && c.parting.library.ReconnectsInSilence() {
		c.lane.relay.NoteSilent()
	}
	kind := relay.Keyless // The node will say what is wrong with it.
	action, err := m.Take(w.once, w.args)
	switch action {
	case redisconn.Open:
		kind, w.once = relay.Multi, nil
		c.parting.NoteTransaction(c.age())
	case redisconn.Queue:
		kind = relay.Step
		m.writes = m.writes || w.route.mayWrite()
		c.notePopStep(w)
		c.noteOwnStep(w)
	case redisconn.Execute:
		c.exec(w)
		return
	case redisconn.Discard:
		kind, *m = relay.Discard, multi{}
	case redisconn.Watch:
		kind = relay.Watch
		c.parting.NoteTransaction(c.age())
	case redisconn.FailWatch:
		c.lane.relay.AddFailedWatch(true)
	case redisconn.Unwatch:
		kind = relay.Unwatch
	}
	if err != nil {
		c.reply(w, resp.AppendError(nil, err.Error()))
		return
	}
	r := c.newRelayed(w, relay.Command{Kind: kind})
	if kind == relay.Watch {
		r.lastWatch = m.LastWatch()
	}
	c.addInOrder(r)
}

// notePopStep keeps nothing of a transaction that no node would take.
func (c *conn) notePopStep(w *words) {
	m := &c.multi
	if m.bytes += spelledSize(w, false); m.bytes > 2*maxInput {
		m.pops.Add(nil, false)
	}
	if w.route == keyless || w.route == ownCommand || w.route == transaction {
		m.pops.AddLocal()
	} else {
		m.pops.Add(w.args, w.route == read)
	}
}

// checkStep finds what the edge must not leave to a node.
func (c *conn) checkStep(w *words) error {
	switch {
	case w.isExactly("WATCH"): // A node would take it for the edge's word that a watch was lost.
		return kv.WrongArity("WATCH")
	case !c.multi.IsOpen(), w.isExactly("EXEC"), w.isExactly("DISCARD"):
	case w.is("EXEC"): // It would end the transaction there.
		return kv.WrongArity("EXEC")
	case !c.hasRoomForStep():
		return errNoRoom
	case w.mayBeOwnStep():
		return c.checkOwnStep(w)
	}
	return nil
}

// hasRoomForStep bounds the steps that relays keep after they are answered. To refuse one
// spoils its transaction, which frees the others.
func (c *conn) hasRoomForStep() bool {
	return c.lane.charged <= allowance || c.edge.memory.hasRoom(1)
}

func (c *conn) exec(w *words) {
	if c.mustConfirmWatch() && !c.confirmWatch() {
		return
	}
	m := c.multi
	c.multi = multi{}
	lastWatch := m.LastWatch()
	prefix, guard, err := m.Exec(w.once, false)
	if err == nil && guard == redisconn.Unwatched {
		err = redisconn.CheckUnwatched(c.hello.Name)
	}
	if err == nil {
		w.once = prefix
		w.noteUndo(m.pops.Pop())
		err = c.checkRoomToPop(w)
	}
	if err != nil {
		c.reply(w, resp.AppendError(nil, err.Error()))
		c.lane.relay.AddDiscard()
		return
	}
	if guard == redisconn.Resent {
		c.lane.relay.AddFailedWatch(true)
	}
	kind := relay.ExecRead
	if m.writes {
		kind = relay.ExecWrite
	}
	r := c.newRelayed(w, relay.Command{Kind: kind})
	if r.isWatched = guard == redisconn.Watched && !r.hasToken; r.isWatched {
		r.lastWatch = lastWatch
	}
	if len(m.own) > 0 {
		c.execWithOwnSteps(r, m.own)
		return
	}
	if m.writes && c.shedsWrite() {
		c.order.RefuseNext()
	}
	c.addInOrder(r)
}

// followWatch is for the reply to a WATCH or to its EXEC, as that is sent.
func (r *request) followWatch() {
	switch err := r.lastWatch.CheckNull(); {
	case !r.isWatched && string(r.reply) == "+OK\r\n":
		r.lastWatch.Confirm()
	case err != nil && blocking.FoundNothing(r.reply):
		r.reply = resp.AppendError(nil, err.Error())
	}
}

// mustConfirmWatch reports whether an EXEC has to wait for the reply to its WATCH, which a node may forbid and forget.
func (c *conn) mustConfirmWatch() bool {
	return c.multi.IsWatching() && redisconn.CheckUnwatched(c.hello.Name) != nil
}

// confirmWatch reports whether the connection is still alive.
func (c *conn) confirmWatch() bool {
	switch isIdle := c.awaitIdle(); {
	case !c.Alive():
		return false
	case isIdle:
		c.multi.SetWatching(c.lane.relay.IsWatching())
	default:
		c.lane.relay.AddFailedWatch(true)
	}
	return true
}

// endWatch is for a QUIT or a RESET. A line that just closed would leave the watch to the client's next connections.
func (c *conn) endWatch() {
	switch {
	case c.multi.IsOpen():
		c.lane.relay.AddDiscard()
	case c.multi.IsWatching():
		c.lane.relay.AddUnwatch()
	}
	c.multi = multi{}
}

// introduce is the relay's Introduce. An application on the edge's own machine, as at a Unix socket, has the address that nodes see anyway.
func (c *conn) introduce(isHeir bool) []byte {
	from, _ := netip.ParseAddrPort(c.socket.RemoteAddr().String())
	to, _ := netip.ParseAddrPort(c.socket.LocalAddr().String())
	address, age := "", int64(-1)
	if from.Addr() != to.Addr() {
		address = from.Addr().String()
	}
	if isHeir {
		age = time.Since(c.parting.openedAt).Microseconds()
	}
	return resp.AppendCommand(nil, "CLIENT", "FOR", address, strconv.FormatInt(age, 10))
}
