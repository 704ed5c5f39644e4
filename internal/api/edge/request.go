package edge

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/slowreader"
	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/redisconn"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/protocol/sequence"
)

const (
	// requestOverhead is about what a request takes beyond its bytes, with a reply of smallReply.
	requestOverhead = 1 << 10
	smallReply      = 512

	// maxUnsent bounds the replies that wait for one client.
	maxUnsent = 64 << 20
)

var replyDropped = resp.AppendError(nil, slowreader.Failure)

var replyBehindRefusal = resp.AppendError(nil, "TRYAGAIN not started, because a command before it in its pipeline was refused")

// A request is a command that has yet to be answered. It owns its bytes.
//
// An untagged one has two places. The relay keeps its effect in order, and may have to keep it
// after the client has its reply. The connection's sequence.Queue keeps its reply in order with
// those that the edge gives itself, and refuses the writes of a pipeline behind a refusal.
type request struct {
	sequence.Place
	relayed relay.Command

	conn     *conn
	upstream *upstream
	lane     *lane    // nil if it needs no relay
	next     *request // in conn.unqueued or conn.spent
	header   []byte   // of its reply, if it is tagged
	size     int      // as charged

	arrivedAt time.Time

	writes    bool
	hasToken  bool // of the application's own, so it may have sent other copies
	isTime    bool // The log keeps no reply to that.
	isScan    bool
	isInfo    bool // its reply gets the edge's own section
	isWatched bool // an EXEC that replies null in place of a refusal

	lastWatch *redisconn.LastWatch // of a WATCH, or of such an EXEC

	isPlain   bool // only its relay and its sequence.Queue keep it
	hasMissed bool // in the cache
	isDelayed bool // it has waited for its Go client, or for memory

	isCounted bool // by the valve
	isShed    bool // by the valve
	copies    int  // further writes that the valve has shed just behind it, and that get the same reply

	mayBeRetried bool // a stop has refused it, and will run no later write of its connection

	isHeld bool // an EXEC whose reply waits in held for the edge's own steps
	held   []byte

	foresight client.Foresight // zero unless its relay has asked
	isFetched bool

	pop        *blockedPop // nil unless it may take several attempts
	hasWaited  bool        // it is a pop that has waited for elements
	wasInDoubt bool        // the Go client has given up on a tagged write that may have run
	logChanges uint64      // the count for the log that its attempt of a pop was sent to

	undo  *putback.Pop   // nil unless its elements may be put back
	claim *putback.Claim // nil unless it is such a pop, and has or may have taken elements

	reply  []byte
	flight *notify.Flight // nil unless its keys are tracked
}

// spareRequests are zero, but for the room of their Wire. A fresh one costs a dozen cache misses, and its share of a collection.
var spareRequests = sync.Pool{New: func() any { return new(request) }}

// recycle is for a request that nothing can reach any more.
func (r *request) recycle() {
	wire := r.relayed.Wire[:0]
	if kind := r.relayed.Kind; kind == relay.Multi || kind == relay.Step || cap(wire) > smallReply {
		wire = nil
	}
	*r = request{}
	r.relayed.Wire = wire
	spareRequests.Put(r)
}

func (c *conn) newRequest(w *words) *request {
	r := spareRequests.Get().(*request)
	r.conn, r.upstream, r.arrivedAt, r.flight = c, c.upstream, c.arrivedAt, c.listening.depart()
	if w.tag != nil {
		r.header = resp.AppendBulk(resp.AppendArray(nil, 2), w.tag)
		c.tagged++
	}
	c.pending++
	r.charge(requestOverhead + len(r.header))
	return r
}

// newRelayed is for a command that goes to a node.
func (c *conn) newRelayed(w *words, command relay.Command) *request {
	r := c.newRequest(w)
	c.listening.noteRelayed()
	r.writes = command.Kind.Writes()
	r.hasToken, r.hasMissed = len(w.once) > 0, w.hasMissed
	r.isScan = command.Slow && w.is("SCAN")
	r.isTime = w.is("TIME")
	r.isInfo = command.Kind == relay.Keyless && w.asksAboutEdge()
	command.Caller = r
	if r.writes {
		command.Token = r
	}
	command.Arrived = c.arrivedAt
	command.Takes = r.writes && !r.hasToken && c.parting.library.MayTimeOut() && (command.Kind == relay.ExecWrite || w.takes())
	if command.Kind == relay.Read && command.Taggable && !r.isTime && c.edge.options.Cache != nil {
		command.Cached = (*cachedRead)(r)
	}
	r.undo = w.undo
	command.Wire, command.Number = c.spell(slices.Grow(r.relayed.Wire, spelledSize(w, r.writes)), c.listening.marked(w), r.writes)
	r.relayed = command
	if command.Kind == relay.Write {
		c.notePop(r, w)
	}
	r.charge(2 * len(command.Wire)) // There is a copy on its way.
	return r
}

func (r *request) charge(bytes int) {
	r.size += bytes
	r.conn.pendingBytes += bytes
	if r.conn.pendingBytes-r.conn.billed > allowance {
		r.conn.bill()
	}
}

// bill brings the edge's counts up to date. All cores share them, so that is done once for a packet.
func (c *conn) bill() {
	if c.pendingBytes != c.billed {
		c.edge.memory.add(c.pendingBytes - c.billed)
		c.billed = c.pendingBytes
	}
	if c.replies > 0 {
		c.edge.counters.replies.Add(c.replies)
		c.replies = 0
	}
}

// Answer implements sequence.Command. It is the relay that asks the cache.
func (*request) Answer() bool { return false }

// Start implements sequence.Command.
func (r *request) Start() {
	if r.lane == nil { // The edge has refused it.
		r.Done(r.reply, true)
		return
	}
	r.conn.unstarted--
	r.countWrite()
	if !r.defersPop() {
		r.beginTaking()
		r.lane.add(&r.relayed)
	}
}

// Abort implements sequence.Command.
func (r *request) Abort(sequence.Cause) {
	r.conn.unstarted--
	r.relayed.Number.Release()
	if c := r.conn; c.valve.IsOverloaded(c.inputAt) {
		r.keep(replyOverloaded, true)
	} else {
		r.keep(replyBehindRefusal, true)
	}
	if r.relayed.Kind == relay.ExecWrite {
		r.lane.relay.AddDiscard()
	}
}

// Handle takes the Go client's outcome for a command that went alone, or is tagged.
func (r *request) Handle(reply client.Reply, err error) {
	reads := int64(fewReads)
	if !r.writes {
		reads = manyReads
		r.conn.edge.readsAway.Add(-1)
	}
	if r.header != nil && r.isPopInDoubt(err) {
		r.upstream.Send(r.conn.alive, new(client.Spelled(r.relayed.Wire, false)), r)
		return
	}
	if r.header != nil {
		defer r.releaseNumber(r.relayed.Number, err)
	}
	r.conn.visitAndSend(reads, func() {
		if err == nil && r.waitsForRoom(len(reply.Raw)) {
			return
		}
		o := r.resultOf(reply, err)
		r.conn.lent = reply.Raw
		switch {
		case r.lane != nil && o.reply != nil:
			r.lane.relay.AloneAnswered(o.reply)
		case r.lane != nil:
			r.lane.relay.AloneFailed(o.inDoubt, o.refusal)
		case o.reply != nil:
			r.Done(o.reply, false)
		case o.refusal != nil:
			r.Done(o.refusal, true)
		default:
			r.Done(r.failure(o.inDoubt, "no node answered the edge in time"), false)
		}
	})
}

// isPopInDoubt reports whether a tagged attempt of a blocking pop must be sent again, to learn what it took.
func (r *request) isPopInDoubt(err error) bool {
	r.wasInDoubt = r.wasInDoubt || errors.Is(err, client.ErrUnknown)
	timedOut := errors.Is(err, context.DeadlineExceeded)
	if due := r.relayed.PopDue; !r.wasInDoubt || !r.relayed.IsPop || !due.IsZero() && !time.Now().Before(due) {
		return false
	}
	before := r.logChanges
	r.logChanges = r.upstream.LogChanges()
	hasLostLog := r.logChanges != before && errors.Is(err, client.ErrUnknown)
	return (timedOut || hasLostLog) && r.upstream.HasSameClusterAs(before)
}

// releaseNumber is for a tagged command, which no relay has. Nodes must keep the reply to a pop that its connection has not taken.
func (r *request) releaseNumber(number once.Number, err error) {
	last, _ := errors.AsType[client.ServerError](err)
	if outcome.OfText(last) == outcome.BelowFloor || r.undo != nil && !r.conn.Alive() {
		number.Abandon()
	}
	number.Release()
}

// A result is how the Go client has ended a command.
type result struct {
	reply []byte // nil if no node has given a final one

	inDoubt bool   // the write may yet take effect
	refusal []byte // the last node's, if it had no effect
}

func (r *request) resultOf(reply client.Reply, err error) result {
	if err == nil && !r.mayKeep(len(reply.Raw)) {
		return result{reply: r.failure(true, "the edge has no memory to keep the reply: read replies sooner")}
	}
	if err == nil {
		return result{reply: reply.Raw}
	}
	inDoubt := r.wasInDoubt || errors.Is(err, client.ErrUnknown)
	last, fromNode := errors.AsType[client.ServerError](err)
	text := resp.AppendError(nil, string(last))
	switch o := outcome.OfText(last); {
	case o == outcome.ReplyLost, o.IsTooOld():
		return result{reply: text} // Every copy would get this.
	case inDoubt, !fromNode:
		return result{inDoubt: inDoubt}
	case o.IsRefusal():
		return result{refusal: text}
	}
	return result{reply: text}
}

// mayKeep bounds the replies that the Go client brings. Unlike a line, it cannot be left unread.
func (r *request) mayKeep(bytes int) bool {
	switch {
	case bytes <= smallReply:
		return true
	case bytes <= allowance && r.header == nil: // A connection has one such command at a time.
		return true
	case r.writes: // It may be the only copy of what the write took.
		return r.header == nil || r.conn.out.Size()+bytes <= maxUnsent
	}
	return r.conn.hasRoomForReply(bytes)
}

func (c *conn) hasRoomForReply(bytes int) bool {
	return c.out.Size()+bytes <= maxUnsent && c.mayHold(bytes)
}

// mayHold reports whether the edge has memory for a large reply to this connection.
func (c *conn) mayHold(bytes int) bool {
	if c.out.HasDelivered(2 * max(bytes, allowance)) {
		return c.edge.memory.hasRoomForReader(bytes)
	}
	return c.edge.memory.hasRoom(bytes)
}

// waitsForRoom reports whether a lone read will be sent again, once the clients that fill the memory may have been evicted.
func (r *request) waitsForRoom(bytes int) bool {
	if r.writes || r.header != nil || r.mayKeep(bytes) || !r.conn.out.HasDelivered(0) || time.Since(r.arrivedAt) >= memoryWait {
		return false
	}
	r.isDelayed = true
	r.lane.After(slowReader/4, func() { r.conn.queue(r) })
	return true
}

func (r *request) failure(inDoubt bool, reason string) []byte {
	switch {
	case !r.writes:
		return resp.AppendError(nil, "NOLEASE "+reason)
	case inDoubt:
		return resp.AppendError(nil, "UNKNOWN the write may or may not take effect: "+reason)
	}
	return resp.AppendError(nil, "TRYAGAIN the command had no effect: "+reason)
}

// Done implements relay.Caller.
func (r *request) Done(reply []byte, refused bool) {
	if r.isHeld && hasRun(reply) {
		r.held = bytes.Clone(reply)
		return
	}
	r.endAttempt(reply)
	if r.pop != nil && r.continuePop(reply) {
		return
	}
	r.endIfGone()
	if read, isBlocking := r.relayed.Stages.(*blocking.Read); isBlocking {
		reply = read.Result(reply)
	}
	if r.isScan {
		r.lane.noteCursor(reply)
	}
	if r.isInfo {
		reply = r.conn.edge.addOwnSection(reply, r.upstream.login.version)
	}
	r.keep(reply, refused)
	switch {
	case r.header != nil:
		r.Reply()
		return
	case refused:
		r.End(sequence.Refused)
	default:
		r.End(sequence.Answered)
	}
	r.conn.order.Finish(r)
}

// keep holds a reply until its turn. That has usually come, so one that is lent is copied only if it is still here at conn.leave.
func (r *request) keep(reply []byte, refused bool) {
	if refused {
		r.reply = r.reword(reply)
		return
	}
	if c := r.conn; len(c.lent) > 0 && len(reply) > 0 && &c.lent[0] == &reply[0] {
		r.reply, c.borrowers = reply, append(c.borrowers, r)
	} else {
		r.reply = bytes.Clone(reply)
	}
	r.charge(max(len(reply)-smallReply, 0))
}

// reword makes a refusal, which begins with TRYAGAIN or LOADING, into what the client would get from a node.
func (r *request) reword(refusal []byte) []byte {
	reason := string(refusal[bytes.IndexAny(refusal, " \t")+1 : len(refusal)-2])
	disksAreFull := outcome.Of(refusal) == outcome.DisksFull
	switch {
	case disksAreFull && !r.hasToken: // A node does not say this of a write with a token.
		return resp.AppendError(nil, "OOM "+reason)
	case r.isWatched && !disksAreFull: // Every client then starts again from WATCH.
		return r.upstream.login.version.AppendNullArray(nil)
	case r.header != nil, r.mayBeRetried:
		return bytes.Clone(refusal)
	}
	return resp.AppendError(nil, r.conn.parting.library.Refusal(reason)) // never LOADING, after which redis-py resends a whole pipeline
}

// Reply implements sequence.Command.
func (r *request) Reply() {
	c := r.conn
	if r.lastWatch != nil {
		r.followWatch()
	}
	c.countReply(r.reply)
	r.endCount()
	for range r.copies {
		c.countReply(r.reply)
		c.out.Add(r.reply)
	}
	if r.header == nil {
		c.noteReply()
	}
	switch {
	case r.claim != nil:
		c.sendElements(r)
	case r.writes, len(r.reply) <= slowreader.Small:
		c.out.Add(r.header, r.reply)
	case c.reprieve.Shortens(c.lender):
		c.out.Add(r.header, replyDropped)
	default:
		c.out.AddRead(r.header, r.reply)
	}
	c.listening.land(r.flight, r.reply)
	r.reply = nil
	r.charge(-r.size)
	c.pending--
	if c.blockedBy == r {
		c.blockedBy = nil
		c.pipeline.endWaits()
	}
	if r.isPlain && r.relayed.IsOver() {
		r.next, c.spent = c.spent, r
	}
	if r.header == nil {
		return
	}
	c.tagged--
	if r.lane != nil {
		r.lane.release()
	}
}
