package server

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/voucher"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/policy/sample"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/lobby"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/queue"
)

// Replies are written out early once they come to flushSize.
const flushSize = 32 << 10

// A conn is one client's connection.
//
// Its own goroutine, the receiver, reads a packet, answers all that can be
// answered at once, and writes those replies with one system call. A connection
// that only makes local reads needs nothing else. Between packets the receiver lends
// the socket to package poll, and sleeps for as long as one of that package's workers,
// a guest, can do its work.
//
// A command that has to wait is copied and becomes pending. When it is done the
// protocol's loop drops it in the mailbox, which is all that the loop ever does
// for a client. A second goroutine, the finisher, started on first need, sends
// those replies and starts the commands that were waiting their turn.
//
// The two take turns under mu, and hold it while they write to the socket. So a
// client that does not read stops both, and is itself no longer read.
type conn struct {
	server *Server
	socket net.Conn
	lender poll.Lender // beneath the socket; may be nil
	share  *share
	id     int64
	tie    uint64 // orders its untagged writes in the log; unique in the cluster

	port     Port
	screened bool            // its user or its port may forbid a command
	sentinel SentinelSession // on that port only

	// These belong to the receiver, or its guest.
	input    input
	batch    batch
	multi    multi
	borrower borrower
	vouchers voucher.Book[kv.Owner]
	session
	stay *lobby.Guest // nil if nobody has to log in

	mu       queue.Mutex
	roomy    sync.Cond // signalled when pending commands have gone
	out      []byte    // replies not yet written, in order
	hurried  bool      // a guest is at work, so nothing may wait
	version  resp.Version
	name     string
	isShared bool // see clientShared
	reader   localReader
	nearby   nearby // what that reads
	series   series
	dice     sample.Dice
	lag      lag
	ending   bool // no more commands are taken
	dead     bool // no more replies are sent
	backlog
	outbox    outbox
	blockedBy *pending // an untagged pop, a change of subscriptions, or a transaction that may change the name, which is not over
	watcher   watcher

	listening *listening // may be nil
	listens   bool       // it has subscribed, or turned tracking on

	longScript uint64 // see ranLong

	// order has the untagged commands that wait, and the time that reads go by.
	order *sequence.Queue[*pending]

	// drained ends once no more commands will come. A blocked read then gives up.
	drained context.Context

	presence
	mobility

	mail     mailbox
	finisher sync.WaitGroup
	scouting scouting
	spool    spool
	counters counters
	tallies  diagnosis.Tallies
	streak   streak
	badge    badge
}

func newConn(s *Server, socket net.Conn, id int64) *conn {
	c := &conn{server: s, socket: socket, lender: poll.LenderOf(socket), id: id, tie: rand.Uint64() | 1, version: resp.V2}
	if s.options.SimulatedTime {
		c.mu.AllowSimulatedTime()
	}
	c.roomy.L = &c.mu
	c.order = sequence.New[*pending](c, s.options.Gate, s.options.Backend.Now)
	c.order.MayBeLarge, c.order.MaxLarge = (*pending).mayHaveLargeReply, c.maxLargeReplies
	c.order.Silence, c.order.HasEnoughWork = c.silence, c.hasEnoughWork
	if s.options.Forwarder != nil {
		c.order.HasResponder = s.options.Forwarder.HasResponder
	}
	c.dice = sample.Dice(rand.Uint64())
	c.input = input{buffer: make([]byte, inputSize), parser: resp.Parser{MaxArgs: keptArgs}}
	c.reader.init(&s.options, ownRoom)
	c.nearby = nearby{state: s.options.State, heads: s.options.Machine}
	c.reader.KeepTo(&c.nearby)
	c.series.init(&c.reader, &c.nearby)
	c.charge(s.anonymous)
	c.alive, c.kill = context.WithCancel(s.abandoned)
	c.taking, c.dismiss = context.WithCancel(s.abandoned)
	c.opened = time.Now()
	return c
}

// run serves the connection from start to end.
func (c *conn) run() {
	// Closing ends a write that holds mu, and abandoning ends a wait that keeps
	// the socket from closing. So neither can come after the other.
	defer context.AfterFunc(c.server.abandoned, func() { _ = c.socket.Close() })()
	defer context.AfterFunc(c.server.abandoned, c.abandon)()
	defer c.kill()
	defer c.dismiss()
	var drain context.CancelFunc
	c.drained, drain = context.WithCancel(c.taking)
	defer context.AfterFunc(c.server.stopping, func() { c.leave(true) })()
	if c.port == SentinelPort {
		defer c.openSentinel()()
	}
	if c.greet() {
		c.receive()
	}
	closeSocket := c.hangUp
	if c.spool.hasOverflowed.Load() {
		closeSocket = poll.DiscardRest(c.socket)
	}
	c.stopEviction()
	drain()

	c.mu.Lock()
	c.stopTaking()
	c.loseWatches()
	c.endTransaction()
	for c.pending > 0 && !c.dead {
		c.roomy.Wait()
	}
	c.listening.close()
	c.noteLastReply()
	farewell := c.lastWords
	c.mu.Unlock()

	c.closeMail()
	c.finisher.Wait()
	c.scouting.running.Wait()
	c.releaseAllWatches()
	c.abandonPops()
	c.leaveRoom()
	c.releaseAllKeys()
	c.share.buffered.add(-c.outbox.billed)
	c.input.release()
	c.input.releaseWide()
	c.bidFarewell(farewell)
	closeSocket()
}

func (c *conn) abandon() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.die()
}

func (c *conn) die() {
	c.dead, c.ending = true, true
	c.kill()
	c.roomy.Broadcast()
}

// serve handles what input there is and n bytes more, and reports whether to read again.
func (c *conn) serve(n int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.arrived(n)
	c.sendScouts()
	lastRefused := c.lag.refusing && c.UnreadBytes() == 0
	c.begin()
	c.endReply() // A guest may not wait, so it may have left this and makeRoom undone.
	c.makeRoom()
	for r := c.next(); r != nil; r = c.next() {
		c.take(r)
		c.makeRoom()
		if c.lag.large {
			c.watchLag(c.batch.requests[c.batch.taken:])
		}
	}
	c.flush()
	if lastRefused || c.lag.outrun > 0 && c.UnreadBytes() == 0 {
		c.lag.caughtUp()
	}
	if c.input.tidy() {
		c.forgetBatch()
	}
	if c.input.grown() && c.isStranger() {
		return false // a stranger gets none of the server's memory
	}
	return !c.ending
}

func (c *conn) arrived(bytes int) {
	if bytes > 0 && c.input.start == c.input.end {
		c.reprieve.Review(c.lender)
	}
	if bytes > 0 {
		c.notePacket(bytes)
	}
	c.input.end += bytes
	c.input.received += bytes
	c.lag.received += bytes
	c.counters.received.Add(uint64(bytes))
}

// isStranger reports whether the client has yet to log in.
func (c *conn) isStranger() bool { return c.user == nil && c.server.options.Users != nil }

// begin forgets the time, which may be older than a new request. It is for whoever has
// just locked mu, or read the socket.
func (c *conn) begin() {
	c.order.ForgetTime()
	c.yield()
	c.noteActive()
}

// next returns the first request that is yet to be taken, or nil.
func (c *conn) next() *request {
	b := &c.batch
	if b.taken == len(b.requests) && !c.ending {
		c.refill()
		b.prefetch(&c.server.options)
	}
	if b.taken == len(b.requests) || c.ending {
		return nil
	}
	return &b.requests[b.taken]
}

// take answers the next request or makes it pending. Only a guest can fail to. It may go on with a series.
func (c *conn) take(r *request) (taken bool) {
	if c.blockedBy != nil && !c.awaitPop() {
		return false
	}
	c.pipeline.NoteCommand()
	if r.last {
		c.ending, c.hasQuit = true, true
	}
	if r.err == nil && r.command != nil {
		r.err = c.server.options.Machine.CheckLevel(r.command, r.args)
	}
	if r.err == nil && r.putsBack {
		r.err = c.server.options.checkPutBack(r)
	}
	if c.screened {
		c.screen(r)
		c.noteScreened(r)
	}
	if !c.streak.goesOn(r, c.user) {
		c.beginStreak(r)
	}
	r.tally = c.streak.tally
	if r.borrows {
		c.noteBorrower(r)
	}
	if r.isForScripts() && !c.prepareScript(r) {
		return false
	}
	if (c.listens || r.local != nil) && !c.heed(r) {
		return false
	}
	if c.multi.IsOpen() || r.local != nil || r.err != nil || r.is(kv.Watch) {
		c.transact(r)
	}
	if r.is(kv.Write) && r.watches == nil { // It may be a step whose MULTI was lost.
		r.unwatched = true
	}
	if r.once {
		c.keepRead(r)
	}
	answered := (r.tagged || c.order.Idle() && !c.order.AwaitsMore) && c.answer(r)
	switch {
	case answered:
	case c.hurried && r.is(kv.Read) && r.verdict == gate.Answered && !r.cold: // its reply is large
		return false
	default:
		c.postponeOrRefuse(r)
	}
	if c.pending > 0 && !c.mayGatherMore() {
		c.handOver()
	}
	c.streak.calls++
	if r.err != nil {
		r.tally.Errors.Add(1)
	}
	c.batch.taken++
	if answered {
		c.takeSeries(r)
	}
	return true
}

func (c *conn) postponeOrRefuse(r *request) {
	isShed := c.shedsColdRead(r)
	if !isShed && (!r.tagged || !c.congested()) {
		c.outbox.isGathering = true
		c.postpone(r)
		c.outbox.isGathering = false
		return
	}
	r.tally.Errors.Add(1)
	switch c.beginReply(r); {
	case r.is(kv.Write):
		c.counters.writesRefused.Add(1)
		c.fail(errNoRoomToWrite)
	case isShed:
		c.counters.refused.Add(uint64(len(r.keys)))
		c.fail(errDiskIsBusy)
	default:
		c.counters.refused.Add(uint64(len(r.keys)))
		c.fail(errNoRoomToRead)
	}
	c.endReply()
}

// mustWait is false if only the server's memory is short, and all that is pending is tagged.
// The shortage may be others' doing, and a write left in the socket would be answered late. An
// untagged command cannot be refused instead, as its reply would have to wait too.
func (c *conn) mustWait() bool {
	if c.fetching >= maxFetching || c.hasEnoughWork() && !c.order.WithholdsReply() {
		return true
	}
	if !c.congested() {
		return c.awaitsInbox()
	}
	queued := !c.order.Idle() && !c.order.WithholdsReply()
	return queued || c.isAtItsLimit()
}

// makeRoom waits until the connection may take another request.
func (c *conn) makeRoom() {
	for c.mustWait() && !c.dead {
		c.flush()
		if !c.dead {
			c.awaitRoom()
		}
	}
}

// answer replies to a request whose turn has come, if that needs no waiting.
func (c *conn) answer(r *request) bool {
	c.demandWatch(r)
	if !r.tagged && (r.is(kv.Write) || outcome.IsRefusal(r.err)) {
		return false // A refusal must go through the queue, which refuses the writes behind it.
	}
	if r.heldMulti || r.isLogID() && c.provesLogByBarrier() || r.isTime() && c.timeToOutwait(r) > 0 {
		return false
	}
	if r.locals != nil && r.is(kv.Read) {
		r.verdict = gate.Held // so that its reply comes back whole, to be sent among theirs
		return false
	}
	if r.is(kv.Read) && (r.isLarge || c.ranLong(r)) {
		r.verdict = gate.Answered
		return c.answerLarge(r)
	}
	start := len(c.out)
	c.beginReply(r)
	switch {
	case r.err != nil:
		c.fail(r.err)
	case r.status != "":
		c.out = append(c.out, r.status...)
	case r.local != nil && r.local.name == sublease.RenewCommand:
		c.grantSubLease(r)
	case r.isTime() && !r.tagged: // The reads behind it may have their tickets already.
		c.tellTime(c.server.options.timeToTell(c.order.TimeInTurn()))
	case r.local != nil:
		r.local.run(c, r.args)
	case r.command.Kind == kv.Write && c.shedsTaggedWrite(r):
		c.counters.writesRefused.Add(1)
		r.tally.Errors.Add(1)
		c.fail(errFull)
	case r.command.Kind != kv.Read || !c.readSmall(r):
		c.out = c.out[:start]
		isCramped := r.command.Kind == kv.Read && r.verdict == gate.Answered
		return isCramped && !c.noteMisses(r) && c.answerLarge(r)
	}
	c.endReply()
	return true
}

func (c *conn) beginReply(r *request) { c.out = r.appendTag(c.out) }

func (c *conn) endReply() {
	if len(c.out) >= flushSize && !c.hurried {
		c.flush()
		c.yield()
	}
}

// yield comes before each bounded piece of work.
func (c *conn) yield() {
	if c.server.options.Yield(c.now()) {
		c.waitedForOthers()
	}
}

func (c *conn) waitedForOthers() {
	c.order.ForgetTime()
	c.lag.crowded = true
}

// now returns a time after the arrival of every request in hand. It reads the
// clock once for a packet, and again after anything that may have blocked.
func (c *conn) now() wire.Time { return c.order.Now() }

func (c *conn) flush() {
	c.handOver()
	c.streak.publish()
	c.order.ForgetTime()
	if len(c.out) > 0 {
		c.noteOutput()
	}
	switch {
	case len(c.out) > 2*flushSize && !c.dead: // such as the echo of a large command
		large := c.server.outgoing.pack(c, c.out, time.Now())
		c.out = nil
		c.deliver(large)
	case len(c.out) > 0:
		c.write()
		c.out = c.out[:0]
	}
}

func (c *conn) write() {
	if c.dead {
		return
	}
	c.written += len(c.out)
	c.counters.sent.Add(uint64(len(c.out)))
	c.beginWrite()
	sent, err := c.socket.Write(c.out)
	c.endWrite()
	c.unsent.noteSent(sent)
	if err != nil {
		c.failWrite()
	}
}

func (c *conn) failWrite() {
	c.die()
	_ = c.socket.SetReadDeadline(past) // the receiver may be waiting for input
}
