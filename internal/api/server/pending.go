package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/sys/stock"
)

const (
	// allowance is what a connection may have pending when the server's memory is
	// spent, so that none can starve another.
	allowance = 16 << 10

	// Clients are promised an answer to a write within 4 s, some of which an overload can
	// take in the sockets. The backend's own limit leaves room for a brief wait. After the
	// longest, a write still has time to cross the world.
	promised     = 4 * time.Second
	answerWithin = 3200 * time.Millisecond
	briefWait    = 100 * time.Millisecond
	timeToRun    = profile.WriteTime
	longestWait  = answerWithin - timeToRun

	// About what a pending command and each of its arguments take beyond their bytes.
	pendingOverhead = 512
	argOverhead     = 48
)

var (
	errBehindFailure = fmt.Errorf("not started, because a command before it on this connection failed: %w", machine.ErrTryAgain)
	errTooManyWrites = fmt.Errorf("%w: this node has too many writes waiting", machine.ErrTryAgain)
	errWaitedTooLong = fmt.Errorf("not started, because the commands before it on this connection took too long: %w", machine.ErrTryAgain)
	errTimeIsUp      = fmt.Errorf("%w: it was not released in time", machine.ErrUnknown)
	errReadTimedOut  = errors.New("NOLEASE the read needed other nodes, which did not answer in time")
)

// A backlog counts a connection's pending commands. Tagged ones start at once, and
// untagged ones when package sequence says so.
type backlog struct {
	pending      int
	pendingBytes int
	blocking     int // those of the commands that may wait for later writes
	large        largeReplies
	fetching     int                   // keys of the untagged reads that wait for the disk
	holding      map[*pending]struct{} // see holdKeys
	lastRound    int                   // how many large values a round may have, by those of the last haul
	shedsUntil   time.Duration         // see shedTime

	progressAt    time.Duration // the connection's age when a command last came back, or its queue began
	watchingInbox bool          // see watchInbox

	barrierRead *barrierRead             // nil unless one is running
	queuedPops  []*pending               // see atFront
	inRoom      map[*blockedPop]struct{} // the pops that have a waiter
	forwarded   *link.Order              // of the latest run of forwarded reads

	tellsTime, keptTime, lastTold time.Duration // see answerTime
	mostTold                      time.Duration // see noteScriptsTime
}

// A pending is a request that could not be answered at once. It owns its bytes.
type pending struct {
	request
	sequence.Place // unless it is tagged

	conn        *conn
	owner       kv.Owner // as of its arrival
	warrant     warrant
	size        int
	arrived     time.Duration
	date        dated
	encoded     []byte         // for the backend
	metered     []byte         // ends with that; nil once the backend has had it
	query       *kv.Query      // for a StreamRead
	scan        *kv.Scan       // for a KeyspaceRead
	shapes      kv.Shapes      // of its reply
	steps       int            // of a transaction under ONCE
	pop         *blockedPop    // nil unless it may take several attempts
	awaited     [][]byte       // the keys of an AWAITKEYS
	undo        *putback.Pop   // nil unless it is a pop whose elements may be put back
	claim       *putback.Claim // of such a pop's latest attempt
	contestedAt time.Time      // see retryContested
	refusal     error          // why it must not be started, if known on arrival

	held machine.Hold // nil unless it is a read at a node with a share

	flight   *notify.Flight // nil unless its keys are tracked
	ownTrail trail
	mayBlock bool
	inFull   bool // see retryOutgrown

	takesData, isOverdraft bool // see mailbox

	wanted   context.Context // for a query or a scan; it ends when that is to give up
	run      *scanRun        // likewise
	received int             // how much input its connection had had when it was taken

	// These are for the drain, and are not set if it is tagged.
	number uint64
	taken  time.Duration // the connection's age at its arrival
	work   int           // see noteWork

	replyGuess int // see largereplies.go

	// These begin its profile.Lap.
	workAhead int
	startedAt time.Duration

	sent  bool        // the backend has it, and a stock client would resend it or a write that waits for its reply
	ended atomic.Bool // see doneOnce

	backendsDone machine.Done // doneByBackend, kept from one use to the next
	hasTimer     bool         // see doneWithin

	// The outcome is set by whoever has the command, and read once it is back.
	reply   []byte // in RESP3
	failure error  // from the backend

	awaitsVouching bool // see overdue.go
	isFetchedAhead bool // see fetchAhead
	isUnloaded     bool // its keys could not be fetched
	hasBlocked     bool // it has waited for a later write
}

// sparePendings would otherwise be over half of a write's garbage.
var sparePendings stock.Depot[pending]

// recycle is the last use of a pending. The backend calls done exactly once, so it has let go of a write that has
// its reply. Timers, watches and pops may still refer to theirs.
func (p *pending) recycle() {
	if p.is(kv.Write) && p.reply != nil && !p.hasTimer && !p.takesData && p.pop == nil && !p.command.IsTransaction() {
		c, done := p.conn, p.backendsDone
		*p = pending{}
		p.backendsDone = done
		c.outbox.pendings.Give(&sparePendings, p)
	}
}

// postpone copies a request, and starts it or puts it in the queue.
func (c *conn) postpone(r *request) {
	p := c.keep(r)
	p.beginTrail(r)
	p.mayBlock = p.query != nil || p.pop != nil || p.is(kv.Await)
	if p.mayBlock {
		c.blocking++
	}
	c.pending, c.pendingBytes = c.pending+1, c.pendingBytes+p.size
	if c.mail.open() {
		c.finisher.Go(c.finish)
	}
	c.holdKeys(p)
	if !c.awaitVouching(p, r.args) && p.is(kv.Read) {
		if p.cold = r.cold; !p.cold {
			c.foreseeMisses(p)
		}
		p.HasLapsed = p.verdict == gate.Lapsed
	}
	if p.tagged {
		c.launchTagged(p)
		return
	}
	if p.cold {
		c.fetch(p)
	}
	if p.locals != nil && p.locals.mayRename { // The writes behind it would start before its steps have run.
		c.blockedBy = p
	}
	if p.changesSubscriptions() {
		c.blockedBy = p
	}
	p.taken, p.received = c.ageOfRun(), c.input.received
	if c.order.Idle() {
		c.progressAt = p.taken
	}
	c.noteHabits(p, r)
	p.number = c.drain.Take(p.taken)
	p.Kind = p.kind()
	p.Keys, p.StaysHere = p.keys, p.isTime()
	if p.is(kv.Read) && !c.order.Idle() {
		c.sampleQueued(p)
	}
	c.notePipelined(p)
	c.order.Add(p)
	c.watchDeadline()
	if c.server.hold.Load() != nil || c.barred.Load() && p.isResendable() {
		c.keepLooking() // The command may wait, or be refused, before it reaches park.
	}
	if p.is(kv.Write) {
		c.limitBarrierRead()
	}
}

func (c *conn) keep(r *request) *pending {
	p := c.outbox.pendings.Take(&sparePendings)
	p.conn, p.owner, p.warrant = c, c.owner, warrant{c.pass, c.user}
	p.request = *r
	p.tag = bytes.Clone(r.tag)
	p.all, p.args, p.keys, p.hashes = nil, nil, nil, nil // They point into the input.
	p.sampled, p.cold, p.isLarge = false, false, false
	if r.isTime() {
		p.date.toTell = c.server.options.timeToTell(c.now())
	}
	p.flight = c.listening.depart()
	p.Line = uint32(c.firstOwner.User())
	p.size, p.arrived = pendingOverhead+len(p.tag), c.now().Mono
	if p.locals != nil {
		p.size += p.locals.memory
	}
	if p.err == nil && p.command != nil {
		c.encode(p, r)
	}
	switch {
	case p.is(kv.Write):
		if len(r.keys) > 0 { // Only a kept read has its keys.
			p.replyGuess = c.guessReply(r, unmeasured)
		}
		c.keepPop(p, r)
		if p.takesData = p.command.MayTakeData(r.args); p.takesData {
			p.Refusal = c.refuseTaking
			p.noteUndo(r)
		}
	case p.is(kv.StreamRead):
		p.query, p.err = kv.ParseQuery(r.args)
		p.size += goroutineSize
	case p.is(kv.KeyspaceRead) && p.command.IsPubSub(), p.is(kv.Await):
		p.copyArgs(r.args)
		p.user = c.user
		p.size += goroutineSize
		if p.is(kv.Await) {
			p.keepAwait()
		}
	case p.is(kv.KeyspaceRead):
		p.copyArgs(r.args) // for scanAtPeer
		p.scan, p.err = kv.ParseScan(r.args)
		p.size += goroutineSize
	case p.is(kv.Read), p.is(kv.Watch):
		p.copyArgs(r.args)
		p.keys, p.hashes = p.command.Keys.Of(p.args), slices.Clone(r.hashes)
	case p.isLogID():
		p.copyArgs(r.args)
		p.size += goroutineSize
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
	date := dating.Date(now) // a read makes do with a guess
	if p.is(kv.Write) {
		var err error
		if date, err = c.server.options.Machine.Date(p.command, r.args, dating, now); err != nil {
			p.refusal = err
		}
		p.date.givesLifetime = p.command.MayGiveLifetime(r.args)
	}
	p.shapes = p.command.Shapes(r.args)
	if p.isOnceTransaction() {
		p.steps = kv.CountSteps(r.args)
		if p.locals != nil {
			p.steps = p.locals.others
		}
	}
	d, m := kv.Draft{Head: c.outbox.head[:0]}, c.server.options.Machine
	if p.err = d.Begin(r.all, p.command, tie, date); p.err != nil {
		return
	}
	bodySize := d.BodySize()
	p.date.place = kv.DatePlace(bodySize)
	p.date.note(date, dating, now)
	switch {
	case !p.is(kv.Write):
	case p.once:
		d.Head = c.claimOnce(d.Head, r.all[1], p.isFinal())
	case p.command.UsesFence():
		d.Head = c.owner.Claim(d.Head)
	}
	switch doubt := m.Doubt(date, dating, now); {
	case p.command.RunsScript(r.args):
		d.Head = kv.ForScripts(d.Head, p.user, doubt)
	case p.is(kv.Write), p.is(kv.Read):
		d.Head = kv.ForScripts(d.Head, nil, doubt)
	case p.is(kv.Watch):
		d.Head = p.watches.From(c.watchSource(), p.watches.Watch(c.owner, m.DateWatch(d.Head, doubt)))
	}
	if p.is(kv.Write) {
		d.Head = m.WithSkew(d.Head, date, &dating, now)
		p.date.skewPlace = len(d.Head) + bodySize
		d.Head = m.WithUserName(c.forListeners(d.Head, r), p.owner, c.user)
	}
	if p.returns != nil {
		d.Head, p.returns = kv.AsReturn(d.Head, p.returns), nil
	}
	p.metered, p.encoded = d.Meter(p.owner, bodySize)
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

func (c *conn) discard(p *pending) {
	c.endTrail(p)
	p.claim.Abandon()
	c.releaseKeys(p)
	if p.mayBlock {
		c.blocking--
	}
	if !p.tagged {
		c.noteAnswered(p)
		c.drain.Answer()
		c.advancePops()
	}
	c.pending, c.pendingBytes = c.pending-1, c.pendingBytes-p.size
	c.mail.sent(p)
	if p.size > allowance && c.reader.request == &p.request {
		c.forgetRead()
	}
	if c.blockedBy == p {
		c.blockedBy = nil
	}
	c.listening.land(p)
}

// launch hands a command over, and returns at once. It comes back by done.
func (c *conn) launch(p *pending) {
	p.trail.await(c.causeOf(p), c.now().Mono)
	o := &c.server.options
	p.checkRights()
	c.demandWatch(&p.request)
	switch {
	case p.err != nil:
		p.done(nil, nil)
	case p.refusal != nil:
		p.done(nil, p.refusal)
	case p.isTooLate():
		p.done(nil, p.lateness())
	case p.is(kv.Write) && o.Full(p.owner.User()):
		p.done(nil, errTooManyWrites)
	case c.statesLabelOfAnother(p):
		p.done(nil, errLabelOfAnother)
	case p.pop != nil && c.defersPop(p):
	case p.query != nil:
		c.launchBarrierRead(p, p.awaitStream)
	case p.scan != nil:
		c.launchBarrierRead(p, p.scanKeys)
	case p.is(kv.KeyspaceRead):
		c.launchBarrierRead(p, p.askPubSub)
	case p.is(kv.Await):
		c.launchBarrierRead(p, p.awaitKeys)
	case p.isLogID():
		c.launchBarrierRead(p, p.proveLog)
	case p.isTime() && p.Between():
		c.askLogForTime(p)
	case p.isTime():
		c.tellTimeLate(p)
	case p.Between():
		c.submit(p, p.encoded)
	case p.Forwarded():
		c.forwardInOrder(p)
	case p.is(kv.Read) && p.verdict == gate.Held:
		c.hold(p, c.beforeNextWrite(p))
	case p.is(kv.Read):
		o.readElsewhere(p, c.now(), c.beforeNextWrite(p))
	case p.is(kv.Watch):
		p.watches.sent = true
		c.submit(p, c.withKin(p, p.encoded))
	default:
		c.submit(p, c.guarded(p))
	}
}

func (c *conn) submit(p *pending, command []byte) {
	if p.tagged || !c.park(p, command) {
		c.send(p, command, answerWithin)
	}
}

// send sees that a write is answered within a limit from its arrival, although the
// backend counts from now and the write may have waited long for its turn.
func (c *conn) send(p *pending, command []byte, limit time.Duration) {
	p.checkRights() // It may have been parked.
	if p.heldMulti || p.err != nil {
		p.done(nil, nil)
		return
	}
	waited := c.waitOf(p)
	if waited > limit-timeToRun {
		p.done(nil, errWaitedTooLong)
		return
	}
	c.noteWork(p)
	c.chooseLine(p)
	command = c.server.options.redate(p, p.meter(c.claimPop(p, command)), c.now())
	p.sent = p.isResendable() || p.Between()
	p.ended.Store(false) // A script that has outgrown its allowance is sent again.
	if p.backendsDone == nil {
		p.backendsDone = p.doneByBackend
	}
	if waited < briefWait {
		c.addToOutbox(Submission{command, &p.Place, p.backendsDone})
	} else {
		c.addToOutbox(Submission{command, &p.Place, p.doneWithin(limit - waited)})
	}
}

// waitOf returns how much of its time a command has used up. A far or lapsed read that goes through the log may have been
// behind a blocked pop or a slow client, and was promised no time. So it has as long as the first write behind it.
func (c *conn) waitOf(p *pending) time.Duration {
	if p.tagged || p.Kind != sequence.Read || !c.order.GoesTogether(p) {
		return c.now().Mono - p.arrived
	}
	if limit, found := c.timeForNextWrite(); found {
		return answerWithin - limit
	}
	return 0
}

// beforeNextWrite returns a read's done. Replies keep their order, so an untagged read
// has only as long as the first write behind it that can still be answered as promised, and as its pipeline.
func (c *conn) beforeNextWrite(p *pending) machine.Done {
	if p.tagged {
		return p.done
	}
	if limit, found := c.timeForRead(); found {
		return p.doneWithin(limit)
	}
	return p.done
}

// timeForNextWrite returns how soon the first waiting write must be answered, of those that still can be as promised.
func (c *conn) timeForNextWrite() (limit time.Duration, found bool) {
	now := c.now().Mono
	for q := range c.order.WaitingWrites() {
		if now-q.arrived < promised {
			return q.arrived + answerWithin - now, true
		}
	}
	return 0, false
}

// doneWithin returns a done that calls itself with errTimeIsUp, unless it is called in time.
func (p *pending) doneWithin(limit time.Duration) machine.Done {
	p.hasTimer = true
	timer := time.AfterFunc(limit, func() { p.doneOnce(nil, errTimeIsUp) })
	return func(reply []byte, err error) {
		timer.Stop()
		p.doneByBackend(reply, err)
	}
}
