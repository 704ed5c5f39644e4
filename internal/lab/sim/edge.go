package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// stockTimeout is a little less than go-redis waits for a reply. No pipeline here is long enough to be allowed more.
const stockTimeout = 2900 * time.Millisecond

// An edgeConnection is a client's connection to an edge. It stands in for package edge, and
// runs the real relay.Relay and once.Sender over strict connections to the nodes.
//
// The record has what the client sends and gets. The copies that the nodes see stay off it.
type edgeConnection struct {
	world  *World
	sender *once.Sender // shared with the edge's other connections
	relay  *relay.Relay
	line   *edgeLine // nil if there is none
	cache  *Child    // may be nil
	ended  bool

	id, last   int // as in Connection
	unanswered int

	nodes    []*Node       // that new lines go to
	patience time.Duration // with a silent node
	overload float64       // see Connection

	forbidding float64  // the chance that the node of a new line forbids all writes
	blocked    *Request // the last blocking read, or nil
}

// An edgeLine delays what the edge sends while it is stalled. Its node gets all that later, even if the edge has left.
type edgeLine struct {
	*Connection
	server    edgeServer
	unsent    []*Request
	unreplied []edgeCopy
	stalled   bool
}

type edgeCopy struct {
	*Request
	ownReply string // the edgeServer's, if the request only keeps its place
}

func (w *World) connectToEdge(sender *once.Sender) *edgeConnection {
	e := &edgeConnection{world: w, sender: sender, nodes: w.nodes, patience: time.Second}
	e.id = w.nodes[0].Connect().id
	e.relay = relay.New(e)
	e.watchLine()
	return e
}

// edgeCall is a relay.Caller.
type edgeCall struct {
	*Request
	edge *edgeConnection
}

func (c edgeCall) Done(reply []byte, _ bool) {
	c.edge.unanswered--
	if strings.Contains(string(reply), "the read's node was lost") {
		c.edge.world.probes["read trapped at an edge"]++
	}
	if strings.HasPrefix(string(reply), "-NOPERM") { // The record knows no users.
		reply = []byte("-TRYAGAIN\r\n")
	}
	c.answer(reply, nil)
}

// An edgeToken is a relay.Token.
type edgeToken struct {
	world *World
	wire  []byte
}

func (t edgeToken) Forfeit() []byte {
	t.world.probes["write forfeited by an edge"]++
	return underPrefix(t.wire, "FORFEIT")
}

func underPrefix(wire []byte, command string) []byte {
	return []byte(strings.Join(append(strings.Fields(string(wire))[:once.PrefixWords], command), " "))
}

func (e *edgeConnection) send(args ...string) *Request {
	return e.sendAs(func(*relay.Command) {}, args...)
}

// sendAs lets the caller change what the relay gets.
func (e *edgeConnection) sendAs(change func(*relay.Command), args ...string) *Request {
	w := e.world
	r := &Request{node: w.nodes[0], Op: history.Op{Node: "an edge", Args: args, Call: int64(w.now), Client: e.id, After: e.last}}
	r.Outcome = history.Unknown
	w.requests = append(w.requests, r)
	e.last = len(w.requests)
	e.unanswered++

	c := &relay.Command{Kind: relay.Write, Wire: []byte(strings.Join(args, " ")), Caller: edgeCall{r, e}, Taggable: true}
	if command, _ := kv.Resolve(toBytes(args)); command.Kind == kv.Read {
		c.Kind = relay.Read
		r.Path = Forwarded
		if e.cache != nil && (args[0] == "GET" || args[0] == "MGET") {
			c.Cached = edgeRead{edgeCall{r, e}, c}
		}
	} else {
		e.number(c)
		r.Args = recordedArgs(c.Number, args)
		c.Token = edgeToken{w, c.Wire}
	}
	change(c)
	switch {
	case c.Blocks:
		e.blocked = r
	case !c.IsPop:
		defer e.expectInTime(strings.Join(args, " "), &r.Answered)
	}
	e.relay.Add(c)
	return r
}

// expectInTime is for a new command. Its time starts at the end of any blocking read before it.
func (e *edgeConnection) expectInTime(command string, isAnswered *bool) {
	w, ahead := e.world, e.blocked
	var look func()
	look = func() {
		switch {
		case *isAnswered:
		case ahead != nil && (!ahead.Answered || w.now < time.Duration(ahead.Return)+stockTimeout):
			e.After(10*time.Millisecond, look)
		default:
			w.Failf("too slow: an edge has not answered %q in %v, so a stock client would send it again", command, stockTimeout)
		}
	}
	e.After(stockTimeout, look)
}

func (e *edgeConnection) number(c *relay.Command) {
	var tick once.Tick
	for _, n := range e.world.nodes {
		tick = max(tick, n.Tick())
	}
	c.Number = e.sender.Next()
	c.Wire = append([]byte(strings.Join(sessionPrefix(c.Number, tick), " ")+" "), c.Wire...)
}

// Keep implements relay.Host, as do the other exported methods.
func (e *edgeConnection) Keep(c *relay.Command) bool {
	e.world.probes["read kept for an edge"]++
	e.number(c)
	return true
}

func (e *edgeConnection) Now() time.Time  { return time.Unix(1e9, 0).Add(e.world.now) }
func (e *edgeConnection) Misplaced() bool { return false }
func (e *edgeConnection) Astray() bool    { return false }
func (e *edgeConnection) Close()          { e.line = nil }

func (e *edgeConnection) ClientIsSlow() bool { return false }

// Probe gets no answer while the line is stalled.
func (e *edgeConnection) Probe() {
	l := e.line
	e.After(10*time.Millisecond, func() {
		switch {
		case e.line != l:
		case l.stalled:
			e.Probe()
		default:
			e.relay.ProbeAnswered()
		}
	})
}

func (e *edgeConnection) HangUp() {
	e.relay.End()
	e.ended = true
	e.line = nil
}

func (e *edgeConnection) After(d time.Duration, do func()) {
	e.world.After(d, func() {
		if !e.ended {
			do()
		}
	})
}

// watchLine does what the Go client's probes do.
func (e *edgeConnection) watchLine() {
	since, isPatient := e.relay.WaitingSince()
	switch {
	case e.line == nil:
	case !e.line.Alive():
		e.relay.Lost()
	case isPatient:
	case !since.IsZero() && e.Now().Sub(since) > e.patience:
		e.relay.Suspect(true)
	}
	e.After(20*time.Millisecond, e.watchLine)
}

// copyOf returns a command as a node gets it. The relay's own commands are PINGs, for which a read of an unused key stands.
func copyOf(wire []byte, n *Node) *Request {
	args := strings.Fields(string(wire))
	if wire[0] == '*' {
		args = []string{"GET", "a:ping"}
	}
	return &Request{node: n, Op: history.Op{Node: string(n.Name), Args: args, Outcome: history.Unknown}}
}

// replyTo returns what the server would send.
func replyTo(r *Request) []byte {
	switch {
	case r.Reply != "":
		return []byte(r.Reply)
	case r.Path != Write:
		return []byte("-NOLEASE\r\n")
	case r.Outcome == history.Refused:
		return []byte("-TRYAGAIN\r\n")
	}
	return []byte("-UNKNOWN\r\n")
}

// SendAlone makes one attempt, where the Go client might make several.
func (e *edgeConnection) SendAlone(c *relay.Command) {
	n := pick(e.world, e.nodes...)
	sent, ended := copyOf(c.Wire, n), false
	end := func() {
		if ended || e.ended {
			return
		}
		ended = true
		c.Caller.(edgeCall).node = n
		if sent.Reply != "" {
			e.relay.AloneAnswered(replyTo(sent))
		} else {
			e.relay.AloneFailed(sent.Outcome == history.Unknown, nil)
		}
	}
	n.Connect().deliver([]*Request{sent.Then(func(*Request) { end() })}, false)
	e.After(relay.Timeout, end)
}

func (e *edgeConnection) Open(_, _ string) string {
	n := pick(e.world, e.nodes...)
	if !n.Up() {
		return ""
	}
	l := &edgeLine{Connection: n.Connect()}
	l.Overload = e.overload
	l.server.forbids = e.forbidding > 0 && e.world.chance(e.forbidding)
	l.queue.MakeStrict()
	e.line = l
	e.After(time.Millisecond, func() {
		if e.line == l {
			e.relay.Opened()
		}
	})
	return n.String()
}

func (e *edgeConnection) Write(wire []byte) {
	l := e.line
	if until, command, blocks := cutBlock(string(wire)); blocks {
		e.After(max(until-e.world.now, 0), func() { e.writeTo(l, command) })
	} else {
		e.writeTo(l, string(wire))
	}
}

func (e *edgeConnection) writeTo(l *edgeLine, wire string) {
	command, ownReply := l.server.take(wire)
	sent := copyOf([]byte(cmp.Or(command, "*PING")), l.node).Then(func(*Request) {
		for e.line == l && len(l.unreplied) > 0 && l.unreplied[0].Answered {
			first := l.unreplied[0]
			l.unreplied = l.unreplied[1:]
			e.relay.Reply([]byte(cmp.Or(first.ownReply, string(replyTo(first.Request)))))
		}
	})
	l.unreplied = append(l.unreplied, edgeCopy{sent, ownReply})
	l.unsent = append(l.unsent, sent)
	e.world.After(0, l.flush)
}

func (l *edgeLine) flush() {
	if !l.stalled && len(l.unsent) > 0 {
		l.deliver(slices.Clone(l.unsent), false)
		l.unsent = nil
	}
}

func (l *edgeLine) stall(d time.Duration) {
	l.stalled = true
	l.world.After(d, func() {
		l.stalled = false
		l.flush()
	})
}

// addEdge adds an edge with a few clients, each of which shares its connection among callers.
func (t *traffic) addEdge() {
	w := t.World
	sender := once.NewSender(w.unique)
	for range 2 {
		client := &edgeClient{pipeliner: pipeliner{traffic: t, writeShare: pick(w, 0.2, 0.5)}, sender: sender}
		t.every(w.scale(50*time.Millisecond, 500*time.Millisecond), client.send)
	}
}

type edgeClient struct {
	pipeliner
	sender *once.Sender
	edge   *edgeConnection
}

func (c *edgeClient) send() {
	w := c.World
	if c.edge == nil || c.edge.ended {
		c.edge = w.connectToEdge(c.sender)
		c.edge.patience = w.scale(100*time.Millisecond, 2*time.Second)
		c.edge.overload = pick(w, 0, 0, 0.1)
		if w.options.Children {
			c.edge.cache = pick(w, w.children...)
		}
		c.hangUpOnceStopped(c.edge)
	}
	e := c.edge
	if e.line != nil && w.chance(0.1) {
		e.line.stall(w.scale(10*time.Millisecond, time.Second))
	}
	for range min(1+w.rand.IntN(4), maxUnanswered-e.unanswered) {
		if e.cache != nil && w.chance(0.8) {
			e.send("GET", pick(w, quietKeys...))
			continue
		}
		e.send(c.draw()...).Then(c.follow)
	}
	switch {
	case w.chance(0.03):
		e.HangUp()
	case w.chance(0.2) && e.line != nil:
		e.relay.Lost()
	}
}

func (c *edgeClient) hangUpOnceStopped(e *edgeConnection) {
	if c.stopped {
		e.HangUp()
	}
	e.After(50*time.Millisecond, func() { c.hangUpOnceStopped(e) })
}
