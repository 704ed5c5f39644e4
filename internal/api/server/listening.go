package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/sys/access"
)

// listening joins a connection to package notify (R28). A connection has none until it subscribes,
// tracks keys, or asks for the id by which another may redirect to it. It implements notify.Client.
type listening struct {
	conn    *conn
	session *notify.Session
	user    *access.User // the last that has logged in
	writer  uint64       // marks its writes under NOLOOP

	tracked [][]byte // the keys of the request that is being taken

	caughtUpAt int // how much input the connection had received at the last CatchUp
}

// listenCommands are rows of localCommands.
func listenCommands() (commands []localCommand) {
	for _, verb := range notify.Verbs {
		commands = append(commands, localCommand{verb.Name, verb.Arity(), func(c *conn, args [][]byte) {
			c.failOn(c.listening.session.Run(&verb, args[1:]))
			c.badge.subscribes.Store(c.listening.session.Subscribes())
		}})
	}
	return commands
}

var serveEdge = localCommand{"CLIENT", -2, func(c *conn, args [][]byte) { c.failOn(c.listening.session.Serve(args)) }}

func (c *conn) failOn(err error) {
	if err != nil {
		c.fail(err)
	}
}

// listen is for a command that changes what the connection hears.
func (c *conn) listen() *notify.Session {
	c.listens = true
	c.badge.listens.Store(true)
	c.followUser() // A reload since this command was allowed has not seen that it listens.
	return c.openSession()
}

func (c *conn) openSession() *notify.Session {
	if c.listening == nil {
		c.listening = &listening{conn: c, user: c.user, writer: rand.Uint64() | 1}
		c.listening.session = c.server.courier.Open(c.listening, c.id, nameOf(c.user))
	}
	return c.listening.session
}

func nameOf(user *access.User) string {
	if user == nil {
		return ""
	}
	return user.Name
}

// heed takes each request of a connection that listens, and each local one, on its arrival. Only a guest can fail to.
func (c *conn) heed(r *request) (heeded bool) {
	if l := c.listening; l != nil {
		if c.hurried && l.session.Tracks() { // A guest may put a request back, and the session must see each just once.
			return false
		}
		l.arrive(r)
	}
	if r.err == nil && r.local != nil && c.port != SentinelPort {
		c.heedLocal(r)
	}
	return true
}

func (l *listening) arrive(r *request) {
	c := l.conn
	if c.user != nil && c.user != l.user {
		l.user = c.user
		c.ending = c.ending || !l.session.LogIn(c.user.Name)
	}
	// Behind a command that waits, there may be one that ends the subscriptions.
	if r.err == nil && c.order.Idle() && l.session.IsConfined() {
		var reply []byte
		if reply, r.err = notify.Confine(r.args); reply != nil {
			r.replyWith(reply)
		}
	}
	command := r.command
	if r.err != nil {
		command = nil
	}
	if r.tagged && c.multi.IsOpen() { // It is no step, and runs at once.
		l.tracked = l.session.ArriveAside(command, r.args)
	} else {
		l.tracked = l.session.Arrive(command, r.args, c.multi.IsOpen())
	}
	if len(l.tracked) > 0 {
		l.session.Track(l.tracked)
	}
}

func (c *conn) heedLocal(r *request) {
	subcommand := notify.LookupSubcommand(r.args)
	isFromEdge := notify.IsRequest(r.args)
	switch {
	case r.local.name == "RESET" && c.listening != nil && !r.tagged:
		c.listening.session.StopTracking()
	case r.local.name == "HELLO", r.local.name == "CLIENT" && resp.Is(r.args[1], "ID"):
		c.openSession()
	case subcommand == nil && !isFromEdge && notify.LookupVerb(r.args[0]) == nil:
	case r.tagged:
		r.err = notify.ErrTagged
	case c.multi.IsOpen():
		r.err = kv.ErrNotQueueable
	case subcommand != nil:
		var reply []byte
		reply, r.err = subcommand.Run(c.listen(), r.args)
		r.replyWith(reply)
	case isFromEdge:
		c.listen()
		r.local = &serveEdge
	default:
		c.listen()
	}
}

// changesSubscriptions reports whether the commands behind this one must not be judged until it has run.
func (p *pending) changesSubscriptions() bool {
	return p.local != nil && len(p.args) > 0 && notify.LookupVerb(p.args[0]) != nil
}

// replyWith takes a reply in RESP3. A plain OK, as of CLIENT CACHING, does not part the writes around it.
func (r *request) replyWith(reply []byte) {
	if string(reply) == statusOK {
		r.local = nil
		r.status = statusOK
		return
	}
	r.local = &localCommand{name: r.local.name, run: func(c *conn, _ [][]byte) { c.out = c.version.AppendReply(c.out, reply) }}
}

// depart is for the request that is being taken, if that has to wait. Like the next three, it may be called on nil.
func (l *listening) depart() *notify.Flight {
	if l == nil || len(l.tracked) == 0 {
		return nil
	}
	return l.session.Depart(l.tracked)
}

// land follows a reply. As in Redis, what a write means for its own connection leaves together with that.
func (l *listening) land(p *pending) {
	switch {
	case p.flight == nil:
	case p.failure != nil, outcome.IsRefusal(p.err), notify.IsRefusal(p.reply):
		l.session.LandRefused(p.flight)
	default:
		l.session.Land(p.flight)
	}
	if p.conn.listens && p.is(kv.Write) {
		p.conn.server.hub.Dispatch()
		l.session.Drain()
	}
}

func (l *listening) reset() error {
	if l == nil {
		return nil
	}
	l.conn.badge.subscribes.Store(false)
	return l.session.UnsubscribeAll()
}

func (l *listening) close() {
	if l != nil {
		l.session.Close()
	}
}

// cutNoLoop takes an edge's "NOLOOP number" off a write, and reports whether there was one.
func (r *request) cutNoLoop() bool {
	if len(r.args) < 3 || !resp.Is(r.args[0], notify.NoLoop) {
		return false
	}
	writer, ok := resp.ParseInt(r.args[1])
	command := kv.Lookup(r.args[2])
	writes := command != nil && command.Kind == kv.Write
	if !ok || !writes && !resp.Is(r.args[2], "EXEC") {
		return false
	}
	r.writer = uint64(writer)
	r.all = slices.Concat(r.oncePrefix(), r.args[2:])
	return true
}

// forListeners adds to an encoded write what the log must know of this node's listeners.
func (c *conn) forListeners(encoded []byte, r *request) []byte {
	writer := r.writer
	if c.listening != nil && c.listening.session.IgnoresOwnWrites() {
		writer = c.listening.writer
	}
	if writer == 0 && c.server.hub.Subscriptions() == 0 {
		return encoded
	}
	return kv.ForListeners(encoded, r.command, r.args, writer, c.server.hub.Receivers)
}

// Deliver implements notify.Client.
func (l *listening) Deliver() {
	c := l.conn
	for more := true; more; {
		c.mu.Lock()
		c.begin()
		more = l.session.Drain()
		c.flush()
		c.mu.Unlock()
	}
}

// Drop implements notify.Client.
func (l *listening) Drop(reason string) {
	l.conn.server.vigil.noteDrop(reason)
	l.conn.sever()
}

// Version implements notify.Client.
func (l *listening) Version() resp.Version { return l.conn.version }

// Send implements notify.Client. It does not copy a large payload, which thousands of connections may share.
func (l *listening) Send(part []byte) {
	c := l.conn
	if len(part) <= ownRoom {
		c.out = append(c.out, part...)
		c.endReply()
		return
	}
	c.flush()
	own := c.out
	c.out = part
	c.write()
	c.out = own
}

// OpenSource implements notify.Client.
func (l *listening) OpenSource(sink notify.Sink) notify.Source {
	s := l.conn.server
	s.vigil.join()
	return source{s.hub.Listen(sink, l.user, l.writer), l.conn}
}

// A source is a listener under the node's vigil.
type source struct {
	*notify.Listener
	conn *conn
}

// Add starts no subscription at a node that is behind, which would pass old messages off as new. The connection
// then ends, since several clients ignore an error in reply to SUBSCRIBE, and would wait for ever.
func (s source) Add(kind notify.Kind, names [][]byte) error {
	if kind.IsSubscription() && !s.Interests().Subscribed() {
		defer s.conn.order.ForgetTime()
		if !s.conn.server.isCurrent(s.conn.alive) {
			s.conn.stopTaking()
			return errNotCurrent
		}
	}
	return s.Listener.Add(kind, names)
}

// CatchUp needs a barrier, since PUBLISH is acknowledged before a far node has applied it. One serves all commands that had arrived by then.
func (s source) CatchUp() error {
	if c := s.conn; c.listening.caughtUpAt != c.input.received {
		defer c.order.ForgetTime()
		if !c.server.awaitBarrier(c.alive) {
			c.stopTaking()
			return errMayMissMessages
		}
		c.listening.caughtUpAt = c.input.received
	}
	return s.Listener.CatchUp()
}

func (s source) Close() {
	s.Listener.Close()
	s.conn.server.vigil.leave()
}

// resolveConfigSet makes a write out of CONFIG SET, since the setting for events is the whole cluster's. The slow log is each node's own.
func (r *request) resolveConfigSet() error {
	if setsSlowLog(r.args) {
		r.local = &setSlowLog
		return nil
	}
	if len(r.args) < 4 {
		return kv.WrongArity("config|set")
	}
	if len(r.args)%2 != 0 {
		return kv.ErrSyntax
	}
	for pair := range slices.Chunk(r.args[2:], 2) {
		if !bytes.EqualFold(pair[0], []byte(kv.EventsSetting)) {
			return fmt.Errorf("ERR Unknown option or number of arguments for CONFIG SET - '%.128s'", pair[0])
		}
	}
	if len(r.args) > 4 {
		return fmt.Errorf("ERR CONFIG SET failed (possibly related to argument '%s') - duplicate parameter", r.args[4])
	}
	r.args[2] = []byte(kv.EventsSetting)
	r.command = &kv.SetEvents
	if _, err := notice.ParseClasses(r.args[3]); err != nil {
		return err
	}
	return r.command.Check(r.args)
}

// eventsSetting waits for a change that is in flight. A node that could not answer a read of its name gives its own copy.
func (c *conn) eventsSetting() string {
	o := &c.server.options
	key := []byte(kv.EventsSetting)
	if o.Gate.Try(c.now(), [][]byte{key}, gate.NoLook) == gate.Held {
		c.server.passBarrier(c.alive)
		c.order.ForgetTime()
	}
	return o.Machine.Events().String()
}
