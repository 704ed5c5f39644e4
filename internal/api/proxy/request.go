package proxy

import (
	"bytes"
	"errors"
	"slices"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/resp"
	"github.com/perchdb/perch/internal/wire"
)

const (
	// requestOverhead is about what a request takes beyond its bytes, with a reply of smallReply.
	requestOverhead = 1 << 10
	smallReply      = 512

	// laneOverhead is charged for a tagged command that takes a connection to a node for itself.
	laneOverhead = 1 << 20
)

var (
	errTaggedState = errors.New("ERR a proxy needs this command in order with the others: send it without TAGGED")

	replyBehindRefusal = resp.AppendError(nil, "TRYAGAIN not started, because a command before it in its pipeline was refused")
)

// keyless lists the commands that a node answers without touching a key or the connection.
var keyless = []string{
	"PING", "ECHO", "TIME", "LASTTICK", "LOGID", "SELECT", "INFO", "ROLE", "READONLY", "READWRITE", "COMMAND", "CONFIG",
}

// words is a command with its prefixes told apart. It points into the input.
type words struct {
	tag   []byte   // nil unless it is TAGGED
	all   [][]byte // without that prefix
	token []byte   // nil unless it has ONCE
	args  [][]byte // without either; empty if a prefix is malformed
}

func split(args [][]byte) words {
	w := words{all: args}
	if len(args) >= 2 && resp.Is(args[0], "TAGGED") {
		w.tag = args[1]
		w.all = args[2:]
	}
	w.token, w.args, _ = kv.CutOnce(w.all)
	return w
}

func (w *words) is(name string) bool { return len(w.args) > 0 && resp.Is(w.args[0], name) }

// isExactly is for a command without arguments. With any, a node rejects it unheeded.
func (w *words) isExactly(name string) bool { return len(w.args) == 1 && w.is(name) }

// A request is a command that has yet to be answered. It owns its bytes.
type request struct {
	sequence.Place // unless it is tagged
	relayed        relay.Command

	conn     *conn
	upstream *upstream
	lane     *lane           // nil if it is tagged, and needs none
	command  *client.Command // until it is on its way, and while it goes alone
	header   []byte          // of its reply, if it is tagged
	size     int

	isScan    bool
	hasToken  bool // an EXEC whose MULTI had ONCE
	isWatched bool // an EXEC that replies null in place of a refusal

	reply []byte
}

// take handles the connection's next command, or the error that takes its place.
func (c *conn) take(args [][]byte, err error) {
	w := split(args)
	if _, malformed := err.(resp.ProtocolError); malformed {
		c.ending = true
	} else if !w.is("QUIT") && !c.logsIn(&w) {
		err = c.connect(err)
	}
	switch {
	case err != nil:
		c.reject(&w, err)
	case c.answerItself(&w):
	case w.tag != nil:
		c.takeTagged(&w)
	case c.hasNoRoomForStep(&w):
		c.reject(&w, errNoRoom)
	default:
		c.takeInOrder(&w)
	}
}

func (c *conn) newRequest(w *words) *request {
	r := &request{conn: c, upstream: c.upstream}
	if w.tag != nil {
		r.header = resp.AppendBulk(resp.AppendArray(nil, 2), w.tag)
		c.tagged++
	}
	c.pending++
	r.charge(requestOverhead + len(r.header))
	return r
}

func (r *request) charge(bytes int) {
	r.size += bytes
	r.conn.pendingBytes += bytes
	r.conn.proxy.memory.add(bytes)
}

// reply answers a command that goes to no node.
func (c *conn) reply(w *words, reply []byte) {
	r := c.newRequest(w)
	r.reply = reply
	switch {
	case w.tag != nil:
		r.Reply()
	case bytes.HasPrefix(reply, []byte("-TRYAGAIN")): // the writes behind it must be refused too
		r.Kind = sequence.Relayed
		c.order.Add(r)
	default:
		r.Kind = sequence.Known
		c.order.Add(r)
	}
}

// reject answers a command with an error, which does to a transaction what it would on a node.
func (c *conn) reject(w *words, err error) {
	c.reply(w, resp.AppendError(nil, err.Error()))
	switch {
	case c.ending:
	case c.multi.open && w.tag == nil:
		c.lane.whisper(relay.Step, "PING")
	case c.multi.open && w.is("WATCH"):
		c.lane.whisper(relay.Step, "WATCH", "key")
	case w.is("WATCH") && c.upstream != nil:
		c.multi.watching = true
		c.lane.whisper(relay.Watch, "WATCH")
	}
}

func (c *conn) takeInOrder(w *words) {
	r := c.newRequest(w)
	r.lane = c.lane
	if !c.transact(r, w) {
		r.describe(w)
	}
	r.Kind = sequence.Relayed
	if kind := r.relayed.Kind; kind == relay.Write || kind == relay.ExecWrite {
		r.Kind = sequence.Write
	}
	r.spell(w, r.Kind == sequence.Write && w.token == nil && !r.hasToken)
	c.unstarted++
	c.order.Add(r)
}

// takeTagged leaves a command to the Go client, unless it may take long or needs a certain node.
func (c *conn) takeTagged(w *words) {
	if slices.ContainsFunc([]string{"MULTI", "EXEC", "DISCARD", "UNWATCH", "WATCH"}, w.is) {
		c.reject(w, errTaggedState)
		return
	}
	upstream := c.upstreamForTagged()
	r := c.newRequest(w)
	r.upstream = upstream
	r.describe(w)
	r.spell(w, r.relayed.Kind == relay.Write && w.token == nil)
	if r.relayed.Loner {
		c.unsent = append(c.unsent, r)
		return
	}
	r.charge(laneOverhead)
	r.lane = newLane(c)
	r.send()
	r.lane.publish()
}

// describe is for a command that is no part of a transaction. One that the proxy does not know
// may be a write of a later release, so it is treated as one.
func (r *request) describe(w *words) {
	if len(w.args) == 0 { // the node will say what is wrong
		r.relayed.Kind = relay.Keyless
		return
	}
	r.relayed.Loner = true
	switch command := kv.Lookup(w.args[0]); {
	case command == nil && slices.ContainsFunc(keyless, w.is):
		r.relayed.Kind = relay.Keyless
	case command == nil, command.Kind == kv.Write:
		r.relayed.Kind = relay.Write
	case command.Kind == kv.Read:
		r.relayed.Kind = relay.Read
	default:
		r.relayed = relay.Command{Kind: relay.Read, Slow: true}
		if r.isScan = w.is("SCAN") && len(w.args) > 1; r.isScan {
			r.relayed.Node = r.upstream.cursors.nodeOf(w.args[1])
		}
	}
}

// spell copies the command, and gives it a token if it needs one.
func (r *request) spell(w *words, needsToken bool) {
	r.command = new(client.Command)
	rest := w.all
	switch {
	case needsToken:
		r.upstream.StartOnce(r.command)
	case len(rest) == 0:
		r.command.Reset("TAGGED")
	default:
		r.command.Reset(string(rest[0]))
		rest = rest[1:]
	}
	for _, arg := range rest {
		r.command.Add(arg)
	}
	r.charge(2 * r.command.Size())
}

// Start implements sequence.Command.
func (r *request) Start() {
	if r.lane == nil {
		r.finish(r.reply, true)
		return
	}
	r.conn.unstarted--
	r.send()
}

func (r *request) send() {
	const header = 16
	r.relayed.Wire = r.command.AppendTo(make([]byte, 0, header+r.command.Size()))
	r.relayed.Done = r.finish
	r.lane.add(r)
}

// Abort implements sequence.Command.
func (r *request) Abort(sequence.Cause) {
	r.conn.unstarted--
	r.keep(replyBehindRefusal, true)
	r.lane.relay.AddRefused(r.relayed.Kind)
}

// Handle takes the Go client's outcome for a command that went alone, or is tagged.
func (r *request) Handle(reply client.Reply, err error) {
	r.conn.visit(func() {
		text, inDoubt := r.outcome(reply, err)
		switch {
		case r.lane == nil && text == nil:
			r.finish(r.failure(inDoubt, "the proxy reached no node in time"), false)
		case r.lane == nil:
			r.finish(text, false)
		case text == nil:
			r.lane.relay.AloneFailed(inDoubt)
		default:
			r.lane.relay.AloneAnswered(text)
		}
	})
}

// outcome returns no reply if no node has given a final one.
func (r *request) outcome(reply client.Reply, err error) (_ []byte, inDoubt bool) {
	if err == nil {
		if !r.mayKeep(len(reply.Raw)) {
			return r.failure(true, "the proxy has no memory to keep the reply: read replies sooner"), false
		}
		return reply.Raw, false
	}
	inDoubt = errors.Is(err, client.ErrUnknown)
	refusal, fromNode := errors.AsType[client.ServerError](err)
	code := refusal.Code()
	if code == "REPLYLOST" || fromNode && !inDoubt && code != "TRYAGAIN" && code != "LOADING" {
		return resp.AppendError(nil, refusal.Error()), false
	}
	return nil, inDoubt
}

// mayKeep bounds the replies that the Go client brings. Unlike a line, it cannot be left unread.
func (r *request) mayKeep(bytes int) bool {
	c := r.conn
	if bytes <= smallReply || r.header == nil && bytes <= allowance {
		return true
	}
	return c.out.size()+bytes <= maxUnsent && c.proxy.memory.hasRoom(bytes)
}

func (r *request) failure(inDoubt bool, reason string) []byte {
	switch kind := r.relayed.Kind; {
	case kind != relay.Write && kind != relay.ExecWrite:
		return resp.AppendError(nil, "NOLEASE "+reason)
	case inDoubt:
		return resp.AppendError(nil, "UNKNOWN the write may or may not take effect: "+reason)
	}
	return resp.AppendError(nil, "TRYAGAIN the command had no effect: "+reason)
}

// finish is a relay.Command's Done.
func (r *request) finish(reply []byte, refused bool) {
	if r.isScan {
		r.noteCursor(reply)
	}
	if r.header != nil {
		r.reply = reply
		r.Reply()
		return
	}
	r.keep(reply, refused)
	if refused {
		r.End(sequence.Refused)
	} else {
		r.End(sequence.Answered)
	}
	r.conn.order.Finish(r)
}

// keep copies a reply until its turn.
func (r *request) keep(reply []byte, refused bool) {
	if refused && r.isWatched {
		reply = r.upstream.login.version.AppendNullArray(nil)
	}
	r.reply = bytes.Clone(reply)
	r.charge(max(len(reply)-smallReply, 0))
}

// noteCursor looks at the reply to a SCAN, whose third line is the next cursor.
func (r *request) noteCursor(reply []byte) {
	if lines := bytes.SplitN(reply, []byte("\r\n"), 4); len(lines) == 4 {
		r.upstream.cursors.note(lines[2], r.lane.address)
	}
}

// Reply implements sequence.Command.
func (r *request) Reply() {
	c := r.conn
	c.out.add(r.header, r.reply)
	r.reply = nil
	r.charge(-r.size)
	c.pending--
	if r.header == nil {
		return
	}
	c.tagged--
	if r.lane != nil {
		r.lane.release()
	}
}

// Answer implements sequence.Command. The gate is on the node, so nothing is answered at once.
func (*request) Answer() bool { return false }

// Follow implements sequence.Command, for reads that a proxy does not have.
func (*request) Follow(wire.NodeID) bool { return false }

// Withdraw implements sequence.Command, likewise.
func (*request) Withdraw() {}
