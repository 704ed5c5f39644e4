package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/logid"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/poll"
)

const (
	dialTimeout  = 2 * time.Second
	maxInFlight  = 1 << 17  // attempts on one connection
	maxUnwritten = 32 << 20 // bytes waiting for one socket

	refusedLoginRest = time.Second // Each try counts as a guess at the node.
)

// A conn is one connection to a node, dialled again whenever it breaks.
//
// Senders append to a buffer, and one goroutine writes whatever has gathered
// since its last write. So batches grow with the load, and a lone command waits
// for nothing. Only a caller of FlushHere writes for itself, if the socket
// has room. Another goroutine reads replies and finds their calls by tag.
type conn struct {
	client *Client
	addr   string
	*link
	node  atomic.Pointer[nodeInfo]    // nil until the first handshake
	up    atomic.Bool                 // changes only under mu
	claim atomic.Pointer[logid.Claim] // the last that was accepted; may be nil
	health
	workload

	isFirst      bool        // of its link
	hasBeenTried atomic.Bool // its first dial has had some outcome
	isLeaving    atomic.Bool // it gets no new commands: see dropLink

	sides atomic.Pointer[[]*conn] // nil until one is needed, and changed under mu: see bulk.go
	twin  *conn                   // the one at whose side this is, or nil
	cargo cargo                   // of one that has a twin

	// Under Client.mu, and one more than the ticks that they stand for.
	tick          uint64 // the last that the node gave
	disprovedTick uint64 // one that the log turned out not to have reached

	unflushed      atomic.Bool   // something was queued since the writer was last woken
	sidesUnflushed atomic.Bool   // likewise, at one of its sides
	wake           chan struct{} // holds at most one signal for the writer

	lastError errorReply // belongs to whoever reads the socket

	leaseTag atomic.Uint64 // of an unanswered question about the lease, or zero; set under mu

	lineCount    atomic.Int64 // of lines
	linesWaiting atomic.Int64 // of those whose callers wait for the node

	writing sync.Mutex // held from taking a batch until it is written
	batch   []byte     // under writing
	rest    []byte     // of that batch, which flushHere has left to the writer

	mu          sync.Mutex
	lines       map[*Line]struct{} // the callers' own connections to the same node
	socket      net.Conn
	unwritten   []byte
	isFirstDial bool    // it takes attempts although it is not up yet
	pending     pending // empty unless up, or isFirstDial
	isShared    bool    // see large.go
	tickTag     uint64  // of the latest question about the tick
	tickAskedAt time.Time
}

func newConn(c *Client, addr string, l *link) *conn {
	return &conn{client: c, addr: addr, link: l, lines: map[*Line]struct{}{}, wake: make(chan struct{}, 1), tickAskedAt: time.Now()}
}

// start keeps the connection up until its link ends. It sends the outcome of the first try to tried, unless that is nil.
func (cn *conn) start(tried chan<- error) { cn.client.tasks.Go(func() { cn.run(tried) }) }

func (cn *conn) run(tried chan<- error) {
	report := func(err error) {
		if !cn.hasBeenTried.Swap(true) && tried != nil {
			tried <- err
		}
	}
	name := func(err error) error { return fmt.Errorf("perch: node at %s: %w", cn.addr, err) }
	for failures := 2; ; failures++ {
		err := name(cn.session(func() { failures = 2; report(nil) }, func(err error) { report(name(err)) }))
		// A node that refuses this login may be in use under another.
		if _, isRefusal := errors.AsType[ServerError](err); !isRefusal && cn.client.life.Err() == nil {
			cn.client.opts.Bond.noteLost(cn.addr)
		}
		report(err)
		cn.drop(err)
		refusal, _ := errors.AsType[ServerError](err)
		if refusal.Code() == "WRONGPASS" && !clock.Sleep(cn.life, refusedLoginRest) || !cn.pause(failures) {
			return
		}
	}
}

// pause reports whether to dial again.
func (cn *conn) pause(failures int) bool {
	for began := time.Now(); clock.Sleep(cn.life, backoff(failures)); {
		if time.Since(began) >= formerSeedRest || !cn.isFormerSeed() || !cn.client.Connected() {
			return true
		}
	}
	return false
}

// session dials, calls ready, and serves the socket until it fails.
func (cn *conn) session(ready func(), refused func(error)) error {
	ctx, cancel := context.WithCancel(cn.life)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()

	dialer := cn.dialer()
	if wrap := cn.client.opts.Wrap; wrap != nil && cn.twin == nil { // Large replies would hold up those who read the socket.
		dialer.Wrap = wrap
	}
	socket, err := cn.dial(ctx, dialer)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	g := greeting{socket, &replyReader{src: heeding{socket, &cn.health}}}
	if err := cn.logIn(ctx, g); err != nil {
		return err
	}
	node, err := cn.awaitAdmission(ctx, g, refused)
	if err != nil {
		return err
	}
	cn.node.Store(node)
	cn.note(node.condition)
	cn.noteTick(node.tick)
	cn.writing.Lock()
	cn.rest = nil
	cn.writing.Unlock()
	cn.mu.Lock()
	cn.socket = socket
	cn.isFirstDial, cn.isShared = false, false
	cn.heard.Store(true)
	cn.up.Store(true)
	cn.mu.Unlock()
	cn.share(cn.twin == nil)
	cn.client.reroute()
	ready()

	writer.Go(func() {
		defer cancel()
		cn.write(ctx, socket)
	})
	return cn.read(g.replies, poll.LenderOf(socket))
}

// enqueue takes over one attempt of k, unless it returns an error.
func (cn *conn) enqueue(k *call) error {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if !cn.up.Load() && !cn.isFirstDial {
		return ErrUnavailable
	}
	if cn.pending.count >= maxInFlight || len(cn.unwritten) >= maxUnwritten {
		return ErrOverloaded
	}
	cn.queue(&k.cmd, k)
	if k.isRenewal {
		cn.askedTag++ // It does not count toward the next routine question.
	}
	return nil
}

// queue adds cmd to the next packet and returns its tag. Its reply is for k, which
// may be nil. The caller holds cn.mu.
func (cn *conn) queue(cmd *Command, k *call) uint64 {
	cn.unflushed.Store(true)
	tag := cn.pending.add(k)
	cn.unwritten = cmd.appendTagged(cn.unwritten, tag)
	return tag
}

// flush wakes the writer if anything has been queued. cn may be nil.
func (cn *conn) flush() {
	if cn == nil {
		return
	}
	cn.flushSides()
	if cn.takeUnflushed() {
		cn.wakeWriter()
	}
}

func (cn *conn) takeUnflushed() bool { return cn.unflushed.Load() && cn.unflushed.Swap(false) }

func (cn *conn) wakeWriter() {
	select {
	case cn.wake <- struct{}{}:
	default:
	}
}

// flushHere wakes the writer only for what the socket does not take at once.
func (cn *conn) flushHere() {
	if cn.takeUnflushed() && !cn.tryWrite() {
		cn.wakeWriter()
	}
	cn.flushSides()
}

// tryWrite never waits. It reports whether it has written all.
func (cn *conn) tryWrite() bool {
	if !cn.writing.TryLock() {
		return false
	}
	defer cn.writing.Unlock()
	if len(cn.rest) > 0 {
		return false
	}
	if socket := cn.takeBatch(); len(cn.rest) > 0 {
		cn.rest = cn.rest[poll.TryWrite(socket, cn.rest):]
	}
	return len(cn.rest) == 0
}

// takeBatch moves what has gathered to cn.rest, which must be empty. It returns the socket that this was queued for.
func (cn *conn) takeBatch() net.Conn {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	cn.batch, cn.unwritten = cn.unwritten, cn.batch[:0]
	cn.rest = cn.batch
	return cn.socket
}

func (cn *conn) write(ctx context.Context, socket net.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-cn.wake:
		}
		if cn.writeAll(socket) != nil {
			return
		}
	}
}

func (cn *conn) writeAll(socket net.Conn) error {
	cn.writing.Lock()
	defer cn.writing.Unlock()
	if err := cn.writeRest(socket); err != nil {
		return err
	}
	cn.takeBatch()
	return cn.writeRest(socket)
}

// writeRest keeps the rest if it fails, so that tryWrite sends nothing behind the gap.
func (cn *conn) writeRest(socket net.Conn) error {
	if len(cn.rest) == 0 {
		return nil
	}
	n, err := socket.Write(cn.rest)
	cn.rest = cn.rest[n:]
	return err
}

// noteIfAboutLease returns an error if the node must no longer be used.
func (cn *conn) noteIfAboutLease(tag uint64, reply Reply) error {
	if tag != cn.leaseTag.Load() {
		return nil
	}
	askedAt := cn.askedAt // It stays until leaseTag is cleared.
	cn.leaseTag.Store(0)
	fields := parseInfo(reply.Bytes)
	cn.note(conditionIn(fields))
	if reply.Kind == Error {
		return nil
	}
	return cn.reconsider(fields, askedAt)
}

func (cn *conn) deliver(tag uint64, reply Reply) {
	cn.mu.Lock()
	k := cn.pending.take(tag)
	aboutTick := tag == cn.tickTag
	cn.mu.Unlock()
	if aboutTick && reply.Kind == Integer {
		cn.noteTick(strconv.FormatInt(reply.Int, 10))
	}
	if k == nil {
		return // a probe, or an attempt that has expired
	}
	if cn.noteSize(k, reply) {
		return
	}
	if k.borrows {
		reply = cn.takeLoan(k, reply)
	}
	if reply.Kind != Error {
		if k.isScan && len(reply.Elems) > 0 {
			cn.client.cursors.note(reply.Elems[0].Bytes, cn)
		}
		if k.mutates {
			cmp.Or(cn.twin, cn).carried.Add(1)
		}
		k.settle(cn, answered, reply, nil)
		return
	}
	err, boxed := cn.lastError.of(reply.Bytes)
	if tick, ok := err.tooOld(); ok {
		cn.noteLogsTick(tick)
		k.settle(cn, k.startOver(), Reply{}, boxed)
		return
	}
	if err.isBelowFloor() {
		k.noteBelowFloor()
		k.settle(cn, unknowable, Reply{}, boxed)
		return
	}
	v, main := err.verdict(), cmp.Or(cn.twin, cn)
	if cn.lastError.isForWantOfRoom && k.mutates && main.isWorking.Load() {
		v = crowdedOut
		main.crowdedOut.Store(true)
	}
	// In an overload every node refuses, so to pass this one over would only send its writes abroad.
	if v != answered && v != rejected && (v != crowdedOut || !cn.client.strain.isOverloaded.Load()) {
		main.shun(k.mutates)
	}
	k.settle(cn, v, Reply{}, boxed)
}

// drop marks the connection down and gives up its attempts as lost.
func (cn *conn) drop(cause error) {
	cn.mu.Lock()
	cn.up.Store(false)
	fate := lost
	if cn.isFirstDial { // Nothing has been sent.
		fate = refused
	}
	cn.isFirstDial = false
	cn.unwritten = nil
	cn.leaseTag.Store(0)
	orphans := cn.pending.cells
	cn.pending = pending{lastTag: cn.pending.lastTag}
	cn.mu.Unlock()
	for _, a := range orphans {
		if a.call != nil {
			a.call.settle(cn, fate, Reply{}, cause)
		}
	}
}

// expire gives up the attempts whose callers have stopped waiting, and looks into
// any that are overdue.
func (cn *conn) expire(now time.Time) {
	var expired []*call
	opts, doubtful := &cn.client.opts, cn.lapsed.Load()
	overdue := now.Add(opts.Timeout - overdueAfter) // as a deadline
	isClosing := cn.client.closed.Load()
	by := overdue
	switch {
	case isClosing:
		by = now.Add(2 * maxTimeout)
	case opts.DisableHedging:
		by = now
	}
	cn.visitIfDue(by, func(a *attempt) {
		if (!isClosing || !a.call.isClosed()) && !now.After(a.deadline) && a.ctx.Err() == nil {
			doubtful = doubtful || a.deadline.Before(overdue)
		} else {
			expired = append(expired, cn.pending.take(a.tag))
		}
	})
	for _, k := range expired {
		k.settle(cn, lost, Reply{}, k.ended(now))
	}
	if len(cn.linesWaitingSince(now.Add(-overdueAfter).UnixNano())) > 0 || cn.hasLateRead(now) {
		doubtful = true
	}
	if doubtful && !opts.DisableHedging || cn.spared.Load() || cn.checkIsDue(now) || cn.claimIsDue(now) {
		cn.askAboutLease(now)
	}
}
