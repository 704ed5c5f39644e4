package edge

import (
	"errors"
	"math/rand/v2"
	"strconv"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
)

var errBehindRefusal = errors.New("ERR not started, because a command before it in its pipeline was refused")

// listening joins a connection to package notify (R28). The session is the edge's own, so it outlasts any
// node, and REDIRECT goes by the edge's ids. Its source is a feed. It implements notify.Client.
type listening struct {
	conn    *conn
	session *notify.Session
	writer  uint64 // marks its writes under NOLOOP
	feed    *feed  // the session's latest source, or nil

	flight *notify.Flight // of the command that is being taken, until that has a request
}

func (c *conn) listen() *notify.Session {
	if c.listening == nil {
		c.listening = &listening{conn: c, writer: uint64(rand.Int64() | 1)}
		c.listening.session = c.edge.courier.Open(c.listening, c.id, c.hello.User)
	}
	return c.listening.session
}

// tracks reports whether a command may have to wait for its keys to be tracked. It may be called on nil.
func (l *listening) tracks() bool { return l != nil && l.session.Tracks() }

// heed takes each command of a connection that listens, and each about a connection. It reports whether it has answered it.
func (c *conn) heed(w *words) (answered bool) {
	if l := c.listening; l != nil {
		if l.confine(w) {
			return true
		}
		l.track(w)
	}
	if w.err != nil || w.route != ownCommand {
		return false
	}
	verb, subcommand := notify.LookupVerb(w.args[0]), notify.LookupSubcommand(w.args)
	if verb != nil {
		w.err = kv.CheckArity(verb.Name, verb.Arity(), len(w.args))
	}
	switch {
	case w.isExactly("RESET") && c.listening != nil && w.tag == nil:
		c.listening.session.StopTracking()
		w.err = c.listening.session.UnsubscribeAll()
	case w.is("HELLO"), w.is("CLIENT") && subcommand == nil: // Its reply may have the id by which another redirects to it.
		c.listen()
	case w.err != nil, verb == nil && subcommand == nil:
	case w.tag != nil:
		w.err = notify.ErrTagged
	case c.multi.IsOpen():
		w.err = kv.ErrNotQueueable
	case verb != nil:
		w.err = c.runVerb(verb, w.args[1:])
		return w.err == nil
	default:
		var reply []byte
		if reply, w.err = subcommand.Run(c.listen(), w.args); w.err == nil {
			c.reply(w, c.hello.Version.AppendReply(nil, reply))
			return true
		}
	}
	return false
}

// runVerb waits for the earlier replies, since confirmations do not pass through the connection's queue.
func (c *conn) runVerb(verb *notify.Verb, names [][]byte) error {
	c.await(func() bool { return c.order.Idle() || c.order.WithholdsReply() })
	if !c.order.Idle() {
		c.ending = true // Several clients ignore an error in reply to SUBSCRIBE.
		return errBehindRefusal
	}
	return c.listen().Run(verb, names)
}

// confine is for a subscriber in RESP2. It leaves a command that is unknown or malformed to get its usual error.
func (l *listening) confine(w *words) (answered bool) {
	if w.err != nil || w.route == unknown || !l.session.IsConfined() {
		return false
	}
	if command := kv.Lookup(w.args[0]); command != nil {
		if w.err = command.Check(w.args); w.err != nil {
			return false
		}
	}
	var reply []byte
	if reply, w.err = notify.Confine(w.args); reply != nil {
		l.conn.reply(w, reply)
	}
	return reply != nil
}

// track has the feed's node track a read's keys before the read leaves. It may then go to any node.
func (l *listening) track(w *words) {
	if !l.session.Tracks() {
		return
	}
	command := w.command()
	var keys [][]byte
	if open := l.conn.multi.IsOpen(); open && w.tag != nil {
		keys = l.session.ArriveAside(command, w.args)
	} else {
		keys = l.session.Arrive(command, w.args, open)
	}
	if len(keys) > 0 {
		l.flight = l.session.Depart(keys)
		l.session.TrackAhead(keys, l.foresee)
	}
}

// foresee looks through the input that has arrived, so that a pipeline's reads share one round trip.
func (l *listening) foresee(forecast *notify.Forecast) {
	var parser resp.Parser
	input := l.conn.in.unused()
	input = input[:min(len(input), allowance)]
	for len(input) > 0 && input[0] == '*' { // A command in words is parsed in place.
		args, used, err := parser.Parse(input, nil, maxInput)
		w := split(args, err)
		if w.err != nil {
			return
		}
		forecast.Add(w.command(), w.args)
		input = input[used:]
	}
}

// command returns nil unless the words are a valid command of the table.
func (w *words) command() *kv.Command {
	if w.err != nil {
		return nil
	}
	if command := kv.Lookup(w.args[0]); command != nil && command.Check(w.args) == nil {
		return command
	}
	return nil
}

// marked returns a command as the nodes get it. Like the next four, it may be called on nil.
func (l *listening) marked(w *words) *words {
	if l == nil || !l.session.IgnoresOwnWrites() {
		return w
	}
	command := w.command()
	if writes := command != nil && command.Kind == kv.Write; !writes && !w.is("EXEC") {
		return w
	}
	marked := *w
	marked.args = append([][]byte{[]byte(notify.NoLoop), strconv.AppendUint(nil, l.writer, 10)}, w.args...)
	return &marked
}

// depart hands the flight to its request.
// noteRelayed is for a command that goes to a node. It may publish a message, or show that one has been.
func (l *listening) noteRelayed() {
	if l != nil && l.feed != nil {
		l.feed.caughtUpAt = 0
	}
}

func (l *listening) depart() (flight *notify.Flight) {
	if l != nil {
		flight, l.flight = l.flight, nil
	}
	return flight
}

func (l *listening) land(flight *notify.Flight, reply []byte) {
	switch {
	case flight == nil:
	case notify.IsRefusal(reply):
		l.session.LandRefused(flight)
	default:
		l.session.Land(flight)
	}
}

func (l *listening) logIn(user string) {
	switch {
	case l == nil:
	case !l.session.LogIn(user):
		l.conn.ending = true
	case l.feed != nil:
		l.feed.logIn(l.conn.upstream.login)
	}
}

func (l *listening) close() {
	if l != nil {
		l.session.Close()
	}
}

// Deliver implements notify.Client.
func (l *listening) Deliver() {
	c := l.conn
	for more := true; more; {
		c.out.Drain() // What a slow client cannot take stays in the session's queue, which is bounded.
		c.mu.Lock()
		more = l.session.Drain()
		c.mu.Unlock()
	}
	c.out.Flush()
}

// Drop implements notify.Client.
func (l *listening) Drop(reason string) {
	c := l.conn
	c.edge.options.Log.Warn("closing a client that would miss notifications", "client", c.socket.RemoteAddr(), "reason", reason)
	c.edge.counters.dropped.Add(1)
	c.isDropped.Store(true)
	go c.visit(c.endAfterWrites) // The caller may have the lock.
}

// endAfterWrites ends a connection that takes no more commands. Its client would send an unanswered write again.
func (c *conn) endAfterWrites() {
	if c.out.Size() > allowance && !c.lane.relay.HasWrites() { // It does not read, and its memory is wanted.
		c.kill()
		return
	}
	c.ending = true
	c.lane.relay.EndBlockedReads()
	c.stopReading()
}

// Version implements notify.Client.
func (l *listening) Version() resp.Version { return l.conn.hello.Version }

// Send implements notify.Client.
func (l *listening) Send(part []byte) { l.conn.out.Add(part) }

// OpenSource implements notify.Client.
func (l *listening) OpenSource(sink notify.Sink) notify.Source {
	l.feed = newFeed(l.conn, sink, l.writer)
	return l.feed
}
