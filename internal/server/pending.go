package server

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/gate"
	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/replica"
)

const (
	// A connection is not read while this much is pending. That lets one carry
	// 50,000 small writes a second over a round trip of 300 ms.
	maxPending      = 16 << 10
	maxPendingBytes = 16 << 20

	// allowance is what a connection may have pending when the server's memory is
	// spent, so that none can starve another.
	allowance = 16 << 10

	// Clients are promised an answer to a write within 4 s, some of which an overload can
	// take in the sockets. The backend's own limit leaves room for a brief wait. After the
	// longest, a write still has time to cross the world.
	promised     = 4 * time.Second
	answerWithin = 3200 * time.Millisecond
	briefWait    = 100 * time.Millisecond
	longestWait  = 2800 * time.Millisecond

	// About what a pending command and each of its arguments take beyond their bytes.
	pendingOverhead = 512
	argOverhead     = 48
)

var (
	errBehindFailure = fmt.Errorf("not started, because a command before it on this connection failed: %w", replica.ErrTryAgain)
	errWaitedTooLong = fmt.Errorf("not started, because the commands before it on this connection took too long: %w", replica.ErrTryAgain)
	errTimeIsUp      = fmt.Errorf("%w: it was not released in time", replica.ErrUnknown)
	errReadTimedOut  = errors.New("NOLEASE the read needed other nodes, which did not answer in time")
)

// A backlog is a connection's pending commands.
//
// Tagged ones start at once and are only counted. Untagged ones form a queue and
// leave it in order. What has started is always its front, and is either a run
// of commands that the log keeps in order, or one command of any other kind. The
// run is of writes, and of the reads between them: were those to wait for their
// turn here, each would cost the writes behind it a round trip.
type backlog struct {
	pending      int
	pendingBytes int

	queue   []*pending
	started int
	writes  int // in the queue and not started

	// doomed is how many of the next commands to start were waiting behind one
	// that timed out. They fail rather than each wait as long again.
	doomed int
}

// A pending is a request that could not be answered at once. It owns its bytes.
type pending struct {
	request
	conn    *conn
	size    int
	arrived time.Duration
	encoded []byte    // for the backend
	query   *kv.Query // for a StreamRead
	scan    *kv.Scan  // for a KeyspaceRead
	refusal error     // why it must not be started, if known on arrival
	between bool      // a Read that goes through the log, between two writes

	// The outcome is set by whoever has the command, and read after finished.
	reply    []byte // in RESP3
	failure  error  // from the backend
	finished bool
}

func (c *conn) congested() bool {
	return c.pending >= maxPending || c.pendingBytes >= maxPendingBytes || c.pendingBytes >= allowance && c.share.buffered.spent()
}

// postpone copies a request, and starts it or puts it in the queue.
func (c *conn) postpone(r *request) {
	p := c.keep(r)
	c.pending, c.pendingBytes = c.pending+1, c.pendingBytes+p.size
	c.share.buffered.add(p.size)
	if c.mail.open() {
		c.finisher.Go(c.finish)
	}
	switch {
	case p.tagged:
		c.launch(p)
	case len(c.queue) == 0: // it has had its try already
		c.queue, c.started = append(c.queue, p), 1
		c.launch(p)
	default:
		c.queue = append(c.queue, p)
		if p.is(kv.Write) {
			c.writes++
		}
		c.advance()
	}
}

func (c *conn) keep(r *request) *pending {
	p := &pending{conn: c, request: request{
		tagged: r.tagged, tag: bytes.Clone(r.tag), once: r.once, err: r.err, local: r.local, command: r.command, verdict: r.verdict,
		status: r.status, watches: r.watches, fetch: r.fetch && r.is(kv.Read),
	}}
	p.size, p.arrived = pendingOverhead+len(p.tag), c.now().Mono
	if p.err == nil && p.command != nil {
		c.encode(p, r)
	}
	switch {
	case p.is(kv.StreamRead):
		p.query, p.err = kv.ParseQuery(r.args)
		p.size += goroutineSize
	case p.is(kv.KeyspaceRead):
		p.scan, p.err = kv.ParseScan(r.args)
		p.size += goroutineSize
	case p.is(kv.Read), p.is(kv.Watch):
		p.copyArgs(r.args)
		p.keys, p.hashes = p.command.Keys.Of(p.args), slices.Clone(r.hashes)
	case p.local != nil:
		p.copyArgs(r.args)
	}
	return p
}

// encode dates a command, and puts it in the backend's form.
func (c *conn) encode(p *pending, r *request) {
	tie, dating, now := c.tie, c.server.options.Backend.Status().Dating, c.now()
	if p.tagged {
		tie = 0
	}
	date := dating.Calendar.Correct(now) // a read makes do with a guess
	if p.is(kv.Write) {
		date = dating.Date(now)
		if dating.InDoubt(now) && p.command.NeedsTime(r.args) {
			p.refusal = replica.ErrClocksInDoubt
		}
	}
	p.encoded, p.err = kv.Encode(r.all, tie, date)
	if p.once && p.is(kv.Write) {
		p.encoded = c.claimOnce(p.encoded)
	}
	if p.is(kv.Watch) {
		p.encoded = p.watches.Watch(c.owner, p.encoded)
	}
	p.size += len(p.encoded)
}

func (p *pending) copyArgs(args [][]byte) {
	joined := slices.Concat(args...)
	p.size += len(joined) + argOverhead*len(args)
	p.args = make([][]byte, len(args))
	for i, arg := range args {
		p.args[i], joined = joined[:len(arg)], joined[len(arg):]
	}
}

// advance replies to the finished commands at the front of the queue, and starts
// those whose turn has come.
func (c *conn) advance() {
	for len(c.queue) > 0 && !c.dead {
		switch {
		case c.queue[0].finished:
			c.sendReply(c.queue[0])
			c.started--
			c.dequeue()
		case c.started == len(c.queue), c.started > 0 && !c.joinsRun(c.queue[c.started]):
			return
		default:
			c.startNext()
		}
	}
}

// joinsRun reports whether the next command may start before those that have are done.
func (c *conn) joinsRun(next *pending) bool {
	front := c.queue[0]
	return (front.is(kv.Write) || front.between) && (next.is(kv.Write) || next.status != "" || next.is(kv.Read) && c.writes > 0)
}

func (c *conn) startNext() {
	p, doomed := c.queue[c.started], c.doomed > 0
	c.doomed = max(c.doomed-1, 0)
	if p.between = p.is(kv.Read) && c.started > 0; p.is(kv.Write) {
		c.writes--
	}
	switch {
	case c.started == 0 && c.answer(&p.request):
		c.dequeue()
	case p.status != "":
		c.started++
		p.reply, p.finished = []byte(p.status), true
	case doomed:
		c.started++
		p.done(nil, errBehindFailure)
	default:
		c.started++
		c.launch(p)
	}
}

func (c *conn) dequeue() {
	c.discard(c.queue[0])
	c.queue[0], c.queue = nil, c.queue[1:]
}

func (c *conn) discard(p *pending) {
	c.pending, c.pendingBytes = c.pending-1, c.pendingBytes-p.size
	c.share.buffered.add(-p.size)
	c.mail.sent(p.reply)
}

// launch hands a command over, and returns at once. It comes back by done.
func (c *conn) launch(p *pending) {
	o := &c.server.options
	switch {
	case p.err != nil:
		p.done(nil, nil)
	case p.fetch:
		c.server.fetch(p)
	case p.refusal != nil:
		p.done(nil, p.refusal)
	case p.query != nil:
		c.server.running.Go(func() { p.done(p.awaitStream()) })
	case p.scan != nil:
		c.server.running.Go(func() { p.done(p.scanKeys()) })
	case p.between:
		c.submit(p, p.encoded)
	case p.is(kv.Read) && p.verdict == gate.Held:
		c.hold(p, c.beforeNextWrite(p))
	case p.is(kv.Read):
		o.Backend.Read(p.encoded, c.beforeNextWrite(p))
	case p.watches != nil && p.is(kv.Write):
		c.submit(p, p.watches.Guard(p.encoded))
	default:
		c.submit(p, p.encoded)
	}
}

// submit sees that a write is answered within answerWithin of its arrival, although the
// backend counts from now and the write may have waited long for its turn.
func (c *conn) submit(p *pending, command []byte) {
	backend := c.server.options.Backend
	switch waited := c.now().Mono - p.arrived; {
	case waited < briefWait:
		backend.Submit(command, p.done)
	case waited > longestWait:
		p.done(nil, errWaitedTooLong)
	default:
		backend.Submit(command, p.doneWithin(answerWithin-waited))
	}
}

// beforeNextWrite returns a read's done. Replies keep their order, so an untagged read
// has only as long as the first write behind it that can still be answered as promised.
func (c *conn) beforeNextWrite(p *pending) replica.Done {
	if p.tagged || c.writes == 0 {
		return p.done
	}
	now := c.now().Mono
	for _, q := range c.queue {
		if q.is(kv.Write) && now-q.arrived < promised {
			return p.doneWithin(q.arrived + answerWithin - now)
		}
	}
	return p.done
}

// doneWithin returns a done that calls itself with errTimeIsUp, unless it is called in time.
func (p *pending) doneWithin(limit time.Duration) replica.Done {
	var once sync.Once
	timer := time.AfterFunc(limit, func() { once.Do(func() { p.done(nil, errTimeIsUp) }) })
	return func(reply []byte, err error) {
		timer.Stop()
		once.Do(func() { p.done(reply, err) })
	}
}
