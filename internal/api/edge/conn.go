package edge

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/arrival"
	"github.com/perchdb/perch/internal/api/outbox"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/slowreader"
	"github.com/perchdb/perch/internal/api/voucher"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/policy/outrun"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/lobby"
	"github.com/perchdb/perch/internal/sys/poll"
)

const (
	// drainTimeout is longer than any command but a blocking one waits for its reply.
	drainTimeout = 5 * time.Second

	// lingerTime is how long it may take to turn a client away.
	lingerTime = 100 * time.Millisecond

	// The goroutine that has a command or a reply also sends it, while fewer reads than this are with the nodes.
	// So many take about as long to send as another thread takes to wake. More share packets, and are spread over the cores.
	fewReads = 4

	// This takes its place for a round of guests, which shares its packets anyway, and for a read's reply, which can share none.
	// So many replies take about 0.2 ms to send.
	manyReads = 64
)

// A conn is one application's connection.
//
// Its own goroutine, the receiver, reads commands. Between packets it lends the socket to
// package poll, whose workers take the commands that need no waiting. Replies come on the
// goroutines of the Go client and of the connection's lines.
//
// All of them take turns under mu, and none holds that while it waits for a socket or calls
// the Go client. Whatever is to be sent is noted under the lock, and sent by whoever lets go.
type conn struct {
	edge   *Edge
	socket net.Conn
	lender poll.Lender // beneath the socket; may be nil
	stay   *lobby.Guest
	id     int64
	out    *outbox.Outbox

	alive     context.Context
	kill      context.CancelFunc
	isDropped atomic.Bool // it has missed notifications, so it must answer no new command

	// These belong to the receiver, or its guest.
	in      *inbox
	backlog arrival.Backlog
	parser  resp.Parser
	args    [][]byte
	guestly departure // what a guest is yet to send

	mu      sync.Mutex
	changed sync.Cond // signalled when commands have ended, or the connection

	pending      int // commands whose replies are not in the outbox yet
	pendingBytes int
	billed       int    // of those, to the edge's memory
	replies      uint64 // that the edge has yet to count
	tagged       int    // of those pending
	unstarted    int    // of those pending, the ones that have not reached their relay

	lastNumber once.Number // that one of its writes got

	ending   bool // no more commands are taken
	isGone   bool // no more replies can be sent
	received int  // bytes, ever
	hasInput bool // some are yet to become a command

	mayHaveMoreInput bool // the last read filled the inbox

	inputAt     time.Time // of the last read that brought any
	arrivedAt   time.Time // from which the commands in the inbox count their time
	lastReadEnd uint64    // in the socket

	now time.Time // zero until somebody asks, each time that mu is taken

	listening *listening // usually nil

	blockedBy *request                       // an untagged pop that is not over
	claims    map[*putback.Claim]once.Number // of the pops whose replies are not in the outbox yet
	hasHungUp atomic.Bool                    // the receiver has read the end of the stream
	strays    putback.Strays
	departure poll.Departure
	ahead     lookAhead
	pipeline  pipeline

	valve    outrun.Valve
	overflow overflow
	reprieve slowreader.Reprieve
	vouchers voucher.Book[tokenScope]

	parting parting
	multi   multi
	session
	order *sequence.Queue[*request] // of the untagged replies
	lane  *lane                     // of the untagged commands

	// A node's reply stays in its reader's buffer until mu is let go.
	lent      []byte // the latest
	borrowers []*request

	// These wait for mu to be let go.
	hits      []byte           // replies from the cache, for the outbox
	unqueued  *request         // for the Go client; a list, newest first
	spent     *request         // to be used again; a list
	unflushed []*outbox.Outbox // of lines
}

func newConn(e *Edge, socket net.Conn, stay *lobby.Guest, id int64) *conn {
	c := &conn{edge: e, socket: socket, stay: stay, lender: poll.LenderOf(socket), id: id, in: newInbox(&e.memory)}
	c.changed.L = &c.mu
	c.parting.openedAt = time.Now()
	c.hello.Version = resp.V2
	c.alive, c.kill = context.WithCancel(stay.Context())
	c.out = outbox.New(e.memory.add, socket, sync.OnceFunc(func() { go c.killOnceSettled() }))
	c.order = sequence.New[*request](c, nil, nil)
	c.order.Silence = c.silence
	c.lane = newLane(c)
	return c
}

// run serves the connection from start to end. It stops soon after ctx ends.
func (c *conn) run(ctx context.Context) {
	context.AfterFunc(c.alive, c.abandon)
	defer context.AfterFunc(ctx, c.stopBetweenPipelines)()
	if c.shakeHands() {
		c.eviction = time.AfterFunc(loginTime, c.evictStranger)
		c.receive()
		c.eviction.Stop()
	}

	c.visit(c.noteCutPipeline)
	hangUp, patience := c.endInput()
	go c.killWhenOverdue(patience)
	c.mu.Lock()
	c.ending = true
	c.await(func() bool { return c.pending == 0 })
	if words := c.lastWords(); words != "" && c.Alive() {
		c.out.Add([]byte(words))
	}
	c.mu.Unlock()
	c.out.Drain()
	c.out.Seal()
	hangUp()
	c.release()
}

func (c *conn) shakeHands() bool {
	secured, ok := c.socket.(*tls.Conn)
	if !ok {
		return true
	}
	ctx, cancel := context.WithTimeout(c.alive, loginTime)
	defer cancel()
	return secured.HandshakeContext(ctx) == nil
}

// abandon ends every wait of a connection that has been killed.
func (c *conn) abandon() {
	_ = c.socket.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changed.Broadcast()
}

// await is for the receiver. It returns early if the connection ends.
func (c *conn) await(ready func() bool) {
	if ready() {
		return
	}
	c.unlockAndFlush()
	c.mu.Lock()
	for !ready() && c.Alive() {
		c.changed.Wait()
	}
	c.noteOldInput()
}

// awaitIdle reports false if the command's time is nearly up, and the relay still holds one that it has given up. That lasts as long as an outage.
func (c *conn) awaitIdle() bool {
	r := c.lane.relay
	isTooLate := func() bool { return time.Until(r.Deadline(c.arrivedAt)) < relay.LookInterval && r.HasRepliedToAll() }
	c.await(func() bool { return c.unstarted == 0 && (r.Idle() || isTooLate()) })
	return r.Idle()
}

// noteOldInput follows each wait of the receiver for the nodes.
func (c *conn) noteOldInput() {
	c.pipeline.NoteBacklog(time.Now())
	if c.lender != nil {
		_, taken := poll.LastRead(c.socket)
		c.backlog.Note(taken, c.lender.Unread(), c.arrivedAt, time.Now())
	}
}

// renewInput follows a wait that does not count for the commands behind it.
func (c *conn) renewInput() {
	c.backlog.Clear()
	c.arrivedAt = time.Now()
	c.pipeline.NoteBacklog(c.arrivedAt)
}

// visit does some work under the lock, unless the connection has ended. It waits for no socket.
func (c *conn) visit(work func()) { c.visitAndSend(fewReads, work) }

// visitAndSend is visit. It sends the client's last reply itself while fewer than so many reads are with the nodes.
func (c *conn) visitAndSend(reads int64, work func()) {
	c.mu.Lock()
	if c.Alive() {
		work()
	}
	d := c.leave()
	d.sendToNodesAside(fewReads)
	if d.isLast && d.readsAway < reads {
		c.out.FlushAtOnce()
	} else {
		c.out.FlushAside()
	}
}

// unlockAndFlush is for the receiver. It waits for the sockets, and so is not read while they are full.
func (c *conn) unlockAndFlush() {
	usesTags := c.tagging != nil // Such a client reads while it sends, and its replies cannot be left at the nodes.
	isShared := c.isShared()     // Its queue must grow in the edge, where the valve can see it.
	d := c.leave()
	d.flushUpstreams(fewReads)
	if len(d.lines) > 0 && c.out.Size() > allowance { // A node may stop reading a line that has stopped for the client.
		defer c.watchForOverflow()()
	}
	for _, line := range d.lines {
		if isShared {
			line.FlushAtOnce()
		} else if isSlow(line.Flush) {
			c.mu.Lock()
			c.noteOldInput()
			c.mu.Unlock()
		}
	}
	if !usesTags && c.mayRunAhead() {
		c.out.FlushAtOnce()
	} else if isSlow(func() { c.awaitClient(usesTags) }) {
		c.mu.Lock()
		c.renewInput() // The client has not been waiting for replies.
		c.mu.Unlock()
	}
}

func (c *conn) awaitClient(usesTags bool) {
	c.overflow.isReceiverSending.Store(!usesTags)
	defer c.overflow.isReceiverSending.Store(false)
	defer c.watchForOverflow()()
	c.out.Flush()
}

func isSlow(flush func()) bool {
	began := time.Now()
	flush()
	return time.Since(began) > slowWrite
}

// mayRunAhead reports whether there is memory for more replies that the client does not take. Most libraries read
// nothing until they have sent a whole pipeline. If the edge waited for them, they would time out and send it again.
func (c *conn) mayRunAhead() bool {
	return c.out.Size() < maxUnsent && c.out.Parcels() < maxUndelivered && c.edge.memory.isPlentiful()
}

// A departure is what has to be sent once the lock has been let go.
type departure struct {
	upstreams [2]*upstream // either may be nil
	lines     []*outbox.Outbox
	readsAway int64 // see fewReads
	isLast    bool  // the client is owed no more replies, so none could join those in its outbox
}

// leave lets go of the lock.
func (c *conn) leave() departure {
	c.sendHits()
	if c.Alive() {
		c.order.Advance()
	}
	for _, r := range c.borrowers {
		r.reply = bytes.Clone(r.reply)
	}
	clear(c.borrowers)
	c.lent, c.borrowers = nil, c.borrowers[:0]
	for c.spent != nil {
		r := c.spent
		c.spent = r.next
		r.recycle()
	}
	c.bill()
	c.lane.publish()
	d := departure{lines: c.unflushed, isLast: c.pending == 0, readsAway: c.edge.readsAway.Load()}
	unqueued := c.unqueued
	if unqueued != nil {
		d.upstreams = [2]*upstream{c.upstream, c.tagging}
	}
	c.unqueued = nil
	c.unflushed = nil
	c.now = time.Time{}
	c.changed.Signal()
	c.mu.Unlock()

	for next := reverse(unqueued); next != nil; {
		r := next
		next = r.next // Its reply may come at once, and another command then has it.
		r.leave()
	}
	return d
}

// queue leaves a request to the Go client.
func (c *conn) queue(r *request) {
	r.next = c.unqueued
	c.unqueued = r
}

func reverse(list *request) (reversed *request) {
	for list != nil {
		r := list
		list = r.next
		r.next = reversed
		reversed = r
	}
	return reversed
}

func (d departure) flushUpstreams(reads int64) {
	for _, u := range d.upstreams {
		switch {
		case u == nil:
		case d.readsAway < reads:
			u.FlushHere()
		default:
			u.Flush()
		}
	}
}

// sendToNodesAside waits for no socket.
func (d departure) sendToNodesAside(reads int64) {
	d.flushUpstreams(reads)
	for _, line := range d.lines {
		line.FlushAtOnce()
	}
}

// hangUp ends the connection, once a client that has written has had time to read its replies.
func (c *conn) hangUp() {
	defer c.kill()
	if !c.overflow.hasWritten.Load() {
		poll.HangUp(c.socket)
		return
	}
	poll.Linger(c.socket, c.parting.library.AlwaysReads())
}

// killWhenOverdue bounds the wait for the last replies. For a client that has written, only time in which it takes none counts.
func (c *conn) killWhenOverdue(patience time.Duration) {
	began, delivery := time.Now(), poll.NewDelivery(c.socket)
	for clock.Sleep(c.alive, standoffInterval) {
		isOverdue := time.Since(began) >= patience
		if c.overflow.hasWritten.Load() {
			delivery.NoteWrite(c.out.LastWrite())
			isOverdue = delivery.IsOverdue(patience) && !c.out.IsSealed() // The hang-up has its own bound.
			if delivery.IsOverdue(patience / 2) {
				c.shortenReplies()
			}
		}
		if isOverdue {
			c.kill()
		}
	}
}

// killOnceSettled is for a client that has gone. A relay that ends with writes in flight abandons its login's session,
// whose last replies nodes then keep for minutes. Clients that kept vanishing would so fill the memory for replies.
func (c *conn) killOnceSettled() {
	defer c.kill()
	for began := time.Now(); time.Since(began) < relay.Timeout; {
		hasWrites := false
		c.visit(func() {
			c.ending, c.isGone = true, true
			c.lane.relay.RefuseUnsent()
			hasWrites = c.lane.relay.HasWrites()
		})
		if !hasWrites || !clock.Sleep(c.alive, drain.LookInterval) {
			return
		}
	}
}

// release gives back all that a connection held, once nothing more can reach it.
func (c *conn) release() {
	c.mu.Lock()
	c.pendingBytes = 0
	c.bill()
	c.abandonClaims()
	c.lane.release()
	c.listening.close()
	if c.unstarted > 0 { // Nothing would ever release their numbers.
		c.lastNumber.Abandon()
	}
	c.logOut()
	c.mu.Unlock()
	c.out.Drain()
	c.in.release()
	c.reprieve.End()
}

// Alive implements sequence.Connection.
func (c *conn) Alive() bool { return c.alive.Err() == nil }

// Input implements sequence.Connection.
func (c *conn) Input() (received int, more bool) {
	switch {
	case c.ending:
		return c.received, false
	case c.hasInput:
		return c.received, true
	}
	return c.received, c.UnreadBytes() > 0
}

// After implements sequence.Connection.
func (c *conn) After(d time.Duration, do func()) {
	time.AfterFunc(d, func() { c.visit(do) })
}
