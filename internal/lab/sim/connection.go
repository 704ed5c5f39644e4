package sim

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/forward"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Connection is a client's untagged connection to one process. It stands in for package
// server, and runs the real sequence.Queue.
//
// A server's goroutines take turns under the connection's lock, and any of them may lose its
// processor while the protocol's loop goes on. Here the turns are jobs, which run one at a
// time on a fiber. A job may sleep before each read, and between the gate's verdict and the look.
type Connection struct {
	// Dawdle is the chance that a job sleeps at each such place, for up to LongestDawdle.
	Dawdle        float64
	LongestDawdle time.Duration

	// A connection that Lurks sleeps before a read until the value changes, which is the worst moment to wake.
	Lurks bool

	// Overload is the chance that the loop refuses a write. Impatience is the chance that the
	// server gives up on a held read, as it does for the sake of a write behind it.
	Overload, Impatience float64

	world   *World
	node    *Node
	process *process // nil if the node was down
	id      int      // also the tie of its writes
	last    int      // the After of its next request
	queue   *sequence.Queue[*queued]
	order   *link.Order // of its latest run of forwarded reads

	socket   []*Request // arrived, and not yet read
	inHand   int        // read, and not yet taken
	received int
	partial  bool // the first bytes of another command have arrived too

	jobs    []func()
	working bool
	fiber   *fiber // set while a job may sleep
}

// Connect opens a connection to the node's present process.
func (n *Node) Connect() *Connection {
	w := n.world
	c := &Connection{world: w, node: n, process: n.process, id: len(w.connections) + 1}
	if c.process != nil {
		c.queue = sequence.New[*queued](c, c.process.gate, c.process.clock)
		c.queue.HasResponder = c.process.hasResponder
	}
	w.connections = append(w.connections, c)
	return c
}

// Pipeline sends commands together on a new connection.
func (n *Node) Pipeline(commands ...string) []*Request { return n.Connect().Send(commands...) }

// Send sends commands in one packet, and returns at once.
func (c *Connection) Send(commands ...string) []*Request {
	requests := c.newRequests(commands)
	c.deliver(requests, false)
	return requests
}

// SendInTwo sends a pipeline whose packets come apart, before the command with the given
// index or in the middle of it.
func (c *Connection) SendInTwo(commands []string, cut int, inMiddle bool, gap time.Duration) []*Request {
	requests := c.newRequests(commands)
	c.deliver(requests[:cut], inMiddle)
	c.world.After(gap, func() { c.deliver(requests[cut:], false) })
	return requests
}

func (c *Connection) newRequests(commands []string) (requests []*Request) {
	for _, command := range commands {
		r := c.node.newRequest(strings.Fields(command))
		r.Client = c.id
		r.After = c.last
		c.last = len(c.world.requests)
		if len(requests) > 0 {
			r.ahead = requests[len(requests)-1]
		}
		requests = append(requests, r)
	}
	return requests
}

func (c *Connection) deliver(requests []*Request, partial bool) {
	if !c.Alive() {
		return
	}
	c.process.queued += len(requests)
	c.socket = append(c.socket, requests...)
	c.partial = partial
	c.schedule(c.serve)
}

// serve reads the socket, and takes each command as the server does.
func (c *Connection) serve() {
	packet := c.socket
	c.socket = nil
	c.received += len(packet)
	c.inHand = len(packet)
	c.queue.ForgetTime()
	c.queue.Now()
	for _, r := range packet {
		q := c.parse(r)
		if !c.queue.Idle() || !q.Answer() {
			c.queue.Add(q)
		}
		c.inHand--
	}
}

// Alive implements sequence.Connection.
func (c *Connection) Alive() bool { return c.process != nil && c.process.state != ended }

// Input implements sequence.Connection.
func (c *Connection) Input() (received int, more bool) {
	return c.received, c.inHand > 0 || c.partial || len(c.socket) > 0
}

// After implements sequence.Connection.
func (c *Connection) After(d time.Duration, do func()) {
	c.process.after(d, func() { c.schedule(do) })
}

// schedule runs a job once the connection's earlier jobs have ended.
func (c *Connection) schedule(job func()) {
	c.process.run(task{fromReads, func(*process) {
		c.jobs = append(c.jobs, job)
		switch {
		case c.working:
		case c.Dawdle == 0:
			c.work()
		default:
			c.fiber = newFiber(c.work)
			c.fiber.resume()
		}
	}})
}

func (c *Connection) work() {
	c.working = true
	for len(c.jobs) > 0 {
		job := c.jobs[0]
		c.jobs = c.jobs[1:]
		job()
	}
	c.working = false
	c.fiber = nil
}

// dawdle may let time pass in the middle of a job.
func (c *Connection) dawdle() {
	if c.Lurks || c.fiber == nil || !c.world.chance(c.Dawdle) {
		return
	}
	c.sleep(c.world.scale(time.Millisecond, c.LongestDawdle))
}

// lurk may let time pass until a read would give another reply.
func (c *Connection) lurk(q *queued) {
	if !c.Lurks || c.fiber == nil || !c.world.chance(c.Dawdle) {
		return
	}
	look := func() []byte {
		reply, _ := q.look(c.process.clock())
		return reply
	}
	before := look()
	for end := c.world.now + c.LongestDawdle; c.world.now < end && bytes.Equal(look(), before); {
		c.sleep(2 * time.Millisecond)
	}
}

func (c *Connection) sleep(d time.Duration) {
	wake := task{fromReads, func(*process) { c.fiber.resume() }}
	c.process.after(d, func() { c.process.run(wake) })
	c.fiber.wait()
}

// hangUp ends the fibers that still sleep when a run is over.
func (w *World) hangUp() {
	for _, n := range where(w.nodes, (*Node).Up) {
		n.process.applier.stop()
	}
	for _, c := range w.connections {
		if c.fiber != nil {
			c.fiber.stop()
		}
	}
}

// queued is a request inside the server. It implements sequence.Command.
type queued struct {
	sequence.Place
	connection *Connection
	request    *Request
	command    *kv.Command
	args       [][]byte

	verdict gate.Verdict
	reply   []byte
	failure error
	ended   bool

	needsLog bool // by its last look
}

func (c *Connection) parse(r *Request) *queued {
	q := &queued{connection: c, request: r, args: toBytes(r.Args)}
	q.Kind = sequence.Write
	if command, err := kv.Resolve(q.args); err == nil && command.Kind == kv.Read {
		q.Kind = sequence.Read
		q.command = command
		q.Keys = command.Keys.Of(q.args)
		r.Path = Forwarded
	}
	return q
}

func (q *queued) look(arrival wire.Time) ([]byte, gate.Sight) {
	p := q.connection.process
	p.arrival, p.nearby.hasMissed = arrival, false
	reply := p.reader.Read(nil, resp.V3, q.command, q.args, hashesOf(q.Keys))
	q.needsLog = p.reader.Cramped()
	return reply, p.reader.Sight()
}

func (q *queued) Answer() bool {
	if q.Kind != sequence.Read {
		return false
	}
	c, p := q.connection, q.connection.process
	c.dawdle()
	q.verdict = c.queue.Try(q.Keys, func(arrival wire.Time) (sight gate.Sight) {
		c.lurk(q)
		q.reply, sight = q.look(arrival)
		return sight
	})
	q.HasLapsed = q.verdict == gate.Lapsed
	p.reads.Note(&p.dice, q.Keys, q.verdict == gate.Refused)
	q.Unready = q.verdict == gate.Answered && p.fetchesFor(q.request, q.Keys, q.fetched)
	if q.verdict != gate.Answered || q.needsLog {
		return false
	}
	q.request.Path = Local
	q.Reply()
	return true
}

// fetched leaves a read whose keepers are silent to its next look.
func (q *queued) fetched(bool) {
	q.connection.schedule(func() {
		q.Unready = false
		q.connection.queue.Advance()
	})
}

func (q *queued) Start() {
	switch {
	case q.Kind == sequence.Write || q.Between():
		q.submit()
	case q.verdict == gate.Held && !q.Forwarded():
		q.hold()
	default:
		q.forward()
	}
}

var errOverloaded = fmt.Errorf("%w: the loop is overloaded", machine.ErrTryAgain)

// submit does what package node does with a write.
func (q *queued) submit() {
	c, r := q.connection, q.request
	c.process.run(task{fromWrites, func(p *process) {
		switch {
		case !q.Vetoed() && c.world.chance(c.Overload):
			q.done(nil, errOverloaded)
		case p.timeIsInDoubtFor(r):
			q.done(nil, machine.ErrClocksInDoubt)
		default:
			command := p.encodeAs(r.Args, uint64(c.id), q.Kind == sequence.Write && c.queue.IsStrict())
			p.offerInPlace(command, &q.Place, 0, p.once(r, q.done))
		}
	}})
}

func (q *queued) hold() {
	c, p := q.connection, q.connection.process
	if c.world.chance(c.Impatience) {
		p.after(c.world.scale(time.Millisecond, 200*time.Millisecond), func() { q.done(nil, machine.ErrNoLease) })
	}
	var reply []byte
	resumed := p.expect(q.request)
	look := func(arrival wire.Time) (sight gate.Sight) {
		reply, sight = q.look(arrival)
		return sight
	}
	c.queue.Hold(look, func() bool { return !q.needsLog }, func(answered bool) {
		resumed()
		if !answered {
			p.afterAside(0, q.forward)
			return
		}
		q.request.Path = Held
		q.done(reply, nil)
	})
}

func (q *queued) forward() {
	c, p := q.connection, q.connection.process
	r := forward.Read{Command: p.encode(q.request.Args, uint64(c.id)), Keys: q.Keys, Done: p.once(q.request, q.done)}
	if !q.Forwarded() {
		p.readElsewhere(r, q.verdict)
		return
	}
	if !q.IsAhead() {
		c.order = new(link.Order)
	}
	c.world.probeIf(q.IsAhead(), "a read was forwarded ahead")
	r.Order, r.IsAhead = c.order, q.IsAhead()
	p.readElsewhere(r, gate.Refused)
}

// done is a machine.Done, which heeds only its first call.
func (q *queued) done(reply []byte, err error) {
	if q.ended {
		return
	}
	q.ended = true
	q.connection.world.probeIf(errors.Is(err, inbox.ErrBehindRefusal), "write refused behind another")
	q.reply = reply
	q.failure = err
	switch {
	case err == nil:
		q.End(sequence.Answered)
	case errors.Is(err, forward.ErrReturned):
		q.connection.world.probes["a forwarded read was returned"]++
		q.ended, q.failure = false, nil
		q.End(sequence.Returned)
	case q.Kind == sequence.Write && hadNoEffect(err):
		q.End(sequence.Refused)
	default:
		q.End(sequence.Failed)
	}
	c := q.connection
	c.After(0, func() {
		c.queue.Finish(q)
		c.queue.Advance()
	})
}

func (q *queued) Abort(cause sequence.Cause) {
	q.failure = inbox.ErrBehindRefusal
	if cause == sequence.BehindRefusal {
		q.connection.world.probes["write refused behind another"]++
	}
}

func (q *queued) Reply() {
	r := q.request
	if q.Kind == sequence.Read && q.failure != nil {
		q.failure = machine.ErrNoLease
	}
	q.connection.process.queued--
	r.answer(q.reply, q.failure)
	r.checkNotBehindRefusal()
}

// checkNotBehindRefusal fails the run if a write may have taken effect although one before it in
// its pipeline was refused. A client that then sent the pipeline again would apply it twice.
func (r *Request) checkNotBehindRefusal() {
	if r.Path != Write || r.Outcome == history.Refused {
		return
	}
	for earlier := r.ahead; earlier != nil; earlier = earlier.ahead {
		if earlier.Path == Write && earlier.Outcome == history.Refused {
			r.node.world.Failf("wrong answer: %v was taken, although the write before it was refused: %v", r, earlier)
		}
	}
}
