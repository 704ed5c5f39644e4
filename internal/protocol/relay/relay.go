// Package relay takes the commands of one client's connection to whichever node is well, so
// that they take effect once, and in the order sent. It is the part of `perch edge` that a
// right answer rests on.
//
//	command.go      what the relay knows of a command
//	relay.go        when and where each command is sent
//	reply.go        what a node's reply means
//	between.go      reads among writes
//	cached.go       reads that a cache answers
//	move.go         leaving a node
//	deadline.go     giving up on a command
//	cutoff.go       giving up sooner, for a client that is about to time out
//	forfeit.go      settling a write that cannot be sent again
//	shed.go         bounding what an outage leaves in the queue
//	overload.go     keeping a backlog where it can still be refused
//	stall.go        noticing a line that passes nothing
//	stop.go         writes that wait, and reads that must not, while the host stops
//	gone.go         writes whose client went while they waited
//	transaction.go  what a new node must be told of a transaction that is under way
//
// It has no goroutines, sockets or parser, so its tests run on simulated time.
package relay

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/sys/spare"
)

// A Host has the sockets. It makes one call of its Relay at a time, and none from within these.
type Host interface {
	Now() time.Time
	After(d time.Duration, do func())

	// SendAlone sends a command under TAGGED, and tries other nodes as it sees fit. It
	// ends in Relay.AloneAnswered or Relay.AloneFailed.
	SendAlone(*Command)

	// Keep gives a read a Number, and puts that in its Wire. It reports whether it could.
	Keep(*Command) bool

	// Open starts a line to a node, and returns its address, or "" if none is up. Relay.Opened
	// follows, and Relay.Reply for each reply. Relay.Lost may come at any time.
	//
	// A line is a strict connection (CLIENT STRICT). Once its node has replied TRYAGAIN or
	// LOADING on it, or has forbidden a write or a step, none of its later writes takes
	// effect. Any of its writes that reaches the log uses its token.
	Open(prefer, avoid string) string
	Write([]byte)
	Close() // nothing more is heard of the line

	// Probe sends something on the line that a node answers out of turn. Relay.ProbeAnswered follows, in place of Relay.Reply.
	Probe()

	// ClientIsSlow reports whether the line is left unread, because the client does not take its replies,
	// or other clients have the memory that the reply to a write needs.
	ClientIsSlow() bool

	// Misplaced reports whether a new line would go to a better node, and Astray whether
	// that is worth a wait.
	Misplaced() bool
	Astray() bool

	// HangUp ends the client's connection, once that has got its replies. Until then it may be called again.
	HangUp()
}

// A client that has pipelined is expected to do so again for this long.
const pipeliningLingers = time.Second

type lineState uint8

const (
	closed lineState = iota
	opening
	open
)

// A line is what a relay knows of its connection to a node. It is zero while there is none.
type line struct {
	state lineState
	fresh bool // it has had no command before this dispatch, so all that waited for it go together
	rests bool // it has had none since the last call of Tidy

	mayRefuse bool // a write or a step got an error, so its node may take no more writes

	aliveAt  time.Time // when it last brought something, or began to owe
	probedAt time.Time // zero unless a probe is out
	unfitAt  time.Time // of the last call of Suspect

	replayed int // replies that are to come before the first command's
	sent     int // commands at the front of the queue that are on it

	// These count among the commands that are on it.
	writes     int
	writeBytes int
	work       int // of those writes: see cutoff.go
	quickReads int
	slowReads  int
}

// owed returns how many replies are to come.
func (l *line) owed() int { return l.replayed + l.sent }

// count adds a command to the line, or takes it off if change is -1.
func (l *line) count(c *Command, change int) {
	l.sent += change
	if c.Kind.Writes() {
		l.writes += change
		l.writeBytes += change * len(c.Wire)
		l.work += change * c.work()
	}
	if c.isQuickRead() {
		l.quickReads += change
	} else if c.Slow {
		l.slowReads += change
	}
}

// A Relay keeps the order of one connection's commands, wherever they go.
//
// A command that has nothing else in flight needs no ordering. It goes alone, under TAGGED,
// and shares packets with other clients' commands. That is all that a pool's connection does.
//
// Any others go on a line, where the node keeps them in order (R20). They are never hedged,
// since two nodes could answer two reads in the wrong order. Instead the whole line moves:
// the old one is closed, and all that is unanswered is sent again on a new one.
//
// The old node may still act on what it was sent, at any time. But every line has the
// unanswered writes in the same order, under the same tokens, and no node runs a write of a
// line without those before it. So the first copies reach the log in order, and the others
// have no effect. move.go has what this means for reads.
type Relay struct {
	// IsPatient gives any pipeline the time of a long one, since the client has stated its time-out.
	// Unless Patience is zero, that takes no command beyond so long after its arrival.
	IsPatient bool
	Patience  time.Duration

	// Window, unless zero, bounds the new writes on the line: see overload.go.
	Window int

	// Introduce, if set, returns the first command of each line, which tells its node whose it is. The client is
	// an heir, and may count on a watch of an earlier connection, until it has sent UNWATCH or an EXEC has been answered.
	Introduce func(isHeir bool) []byte
	isSilent  bool // see NoteSilent

	host Host

	// queue has the commands that no node has answered, oldest first. Some may be done.
	queue       []*Command
	room        spare.Room[*Command]
	alone       bool // the first is under TAGGED, and none is on the line
	aloneSince  time.Time
	pipelinedAt time.Time

	pipeline  pipeline
	renewedAt time.Time // no command's time starts before this
	repliedAt time.Time // likewise, within its Patience; only set if IsPatient
	cutOff    cutOff
	lookAt    time.Time // zero unless a timer is set

	added     uint64 // commands, ever
	lastWrite uint64 // the serial of the newest
	goneAt    uint64 // that of a blocked command whose client has gone, until the next dispatch; or zero

	line    line
	address string // of the line's node, or of the last one's
	heardAt time.Time

	transaction transaction
	trouble     trouble
	caching     caching
}

// New returns a relay that has no line yet.
func New(host Host) *Relay { return &Relay{host: host} }

// Idle reports whether no command is unanswered, or in doubt.
func (r *Relay) Idle() bool { return len(r.queue) == 0 }

// HasRepliedToAll reports whether every command has its reply. A node may still owe its own, and a write may yet take effect.
func (r *Relay) HasRepliedToAll() bool {
	return !slices.ContainsFunc(r.queue, func(c *Command) bool { return !c.done })
}

// Add takes the client's next command.
func (r *Relay) Add(c *Command) {
	now := r.host.Now()
	if r.Idle() {
		r.heardAt = now
	} else {
		r.pipelinedAt = now
	}
	if c.Arrived.IsZero() {
		c.Arrived = now
	}
	r.queue = append(r.queue, c)
	r.added++
	c.serial = r.added
	if c.Kind.Writes() {
		r.lastWrite = c.serial
	}
	r.noteAdded(c)

	if len(r.queue) == 1 { // It may go alone.
		r.refuseIfTooLate(0)
	}
	switch deadline := r.Deadline(c.Arrived); {
	case c.done, !now.Before(deadline):
		r.caching.lineThrough = c.serial
		c.Cached = nil
		r.expireNewest()
		r.dispatch()
		return
	case deadline.Before(r.lookAt):
		r.lookBy(deadline)
	}

	// Whatever comes behind a lone command has to wait for its reply.
	isLone := c.Taggable && !c.IsHeld && now.Sub(r.pipelinedAt) > pipeliningLingers
	if isLone || r.foresee(c) {
		r.caching.lineThrough = c.serial
		c.Cached = nil
		r.alone = true
		r.aloneSince = now
		r.host.SendAlone(c)
	}
	r.dispatch()
}

// Reconnect closes the line of a relay that is idle.
func (r *Relay) Reconnect() { r.closeLine() }

// Tidy closes a line that has had no command since the last call, unless something rests on it. Otherwise each
// connection of a pool that ever sent a pipeline would keep one of its node's connections for good.
func (r *Relay) Tidy() {
	switch {
	case r.line.state != open:
	case !r.line.rests:
		r.line.rests = true
	case r.line.owed() > 0:
	case r.transaction.watching, r.transaction.steps != nil:
	default:
		r.closeLine()
	}
}

// End says that the client has gone. Nodes may still have its unanswered writes. If the session's
// floor passed only the first of those, the others would run without it. So it must never pass them.
func (r *Relay) End() { r.abandonSessions() }

// abandonSessions gives the host's later writes a new session, whose floor this relay's writes do not hold down.
func (r *Relay) abandonSessions() {
	for _, c := range r.queue {
		c.Number.Abandon()
	}
}

// HasWrites reports whether any write is waiting for a node's reply, and so may hold its session's floor down.
func (r *Relay) HasWrites() bool { return !r.Idle() && r.lastWrite >= r.queue[0].serial }

// WaitingSince returns when the line's node last showed progress, if it owes any. It may
// rightly take long if the wait is patient.
func (r *Relay) WaitingSince() (since time.Time, patient bool) {
	if r.line.state != opening && r.line.owed() == 0 {
		return time.Time{}, false
	}
	return r.heardAt, r.line.sent > 0 && r.queue[0].Slow
}

// ReadingSince returns when the oldest command on the line arrived, if that is a read which a node with a lease answers in a moment.
func (r *Relay) ReadingSince() time.Time {
	if r.line.sent == 0 || !r.queue[0].isQuickRead() {
		return time.Time{}
	}
	return r.queue[0].Arrived
}

// dispatch sends what can be sent.
func (r *Relay) dispatch() {
	r.refuseOrphans()
	if !r.alone {
		r.dropSettled()
		for r.line.sent < len(r.queue) && r.advance(r.queue[r.line.sent]) {
		}
		r.line.fresh = r.line.fresh && r.line.sent == 0
	}
	r.watch()
}

// dropSettled saves opening a line for commands that have been given up.
func (r *Relay) dropSettled() {
	if r.line.state == open {
		return
	}
	for !r.Idle() && r.queue[0].isSettled() {
		r.dequeue(nil)
	}
}

// send reports whether it has put the command on the line.
func (r *Relay) send(c *Command) bool {
	if c.IsHeld || r.mustWait(c) {
		return false
	}
	if r.line.state == open && r.wantsAnotherNode(c) {
		if r.line.owed() > 0 {
			return false
		}
		r.closeLine()
	}
	if r.line.state == closed && !r.trouble.resting {
		r.openLine(c)
	}
	if r.line.state != open {
		return false
	}
	r.refuseIfTooLate(r.line.sent)
	r.line.rests = false
	if r.line.owed() == 0 {
		r.line.noteLife(r.host.Now())
	}
	if c.Stages != nil {
		c.hasBlocked = true
		c.Wire = c.Stages.First(r.host.Now())
	}
	r.keepIfBetween(c)
	r.line.count(c, 1)
	r.host.Write(c.Wire)
	return true
}

// mustWait reports whether a command has to wait for replies to those that are on the line.
func (r *Relay) mustWait(c *Command) bool {
	onLine := r.queue[:r.line.sent]
	switch {
	case len(onLine) == 0:
		return false
	case onLine[len(onLine)-1].Kind == Watch:
		return true // see transaction.go
	case onLine[len(onLine)-1].isForfeit: // The node may not know that command, and go on.
		return !c.isForfeit
	case c.Blocks, onLine[0].Blocks: // It has the line to itself, so it can always move.
		return true
	case r.awaitsItsPlace(c), r.wouldTrapASlowRead(c), r.wouldStartLate(c), r.isBeyondWindow(c):
		return true
	case c.isQuickRead() && r.line.writes > 0: // It will be kept, and so counts as a write.
	case !c.Kind.Writes() || c.inDoubt:
		return false
	case r.line.writes == 0:
		return r.line.quickReads > 0 // see between.go
	}
	return r.hasOverdueWrite()
}

// hasOverdueWrite reports whether the line has a write whose client has been told UNKNOWN.
// deadline.go says why no new write may follow it.
func (r *Relay) hasOverdueWrite() bool {
	if !r.trouble.hadOverdueWrite {
		return false // which saves the search
	}
	isOverdue := func(c *Command) bool { return c.done && c.Kind.Writes() }
	r.trouble.hadOverdueWrite = slices.ContainsFunc(r.queue[:r.line.sent], isOverdue)
	return r.trouble.hadOverdueWrite
}

func (r *Relay) wantsAnotherNode(c *Command) bool {
	switch {
	case c.Node != "":
		return c.Node != r.address
	case r.line.fresh, r.transaction.watching:
		return false
	case c.Kind == Watch && r.line.mayRefuse: // To move at the EXEC would lose the watch.
		return true
	case r.line.sent == 0 && r.host.Misplaced():
		return true
	}
	return r.host.Astray()
}

func (r *Relay) openLine(first *Command) {
	avoid := ""
	if r.trouble.failures > 0 {
		avoid = r.address
	}
	address := r.host.Open(first.Node, avoid)
	if address != first.Node {
		first.Node = "" // That node is down, and another will say that it cannot answer.
	}
	if address == "" {
		r.rest()
		return
	}
	r.address = address
	r.line.state = opening
	r.heardAt = r.host.Now()
}

func (r *Relay) closeLine() {
	if r.line.state != closed {
		r.host.Close()
	}
	r.line = line{}
	r.trouble.suspectedAt = time.Time{}
}

// Opened says that the line is ready for commands.
func (r *Relay) Opened() {
	r.line.state = open
	r.line.fresh = true
	r.line.noteLife(r.host.Now())
	for _, wire := range r.preamble() {
		r.line.replayed++
		r.host.Write(wire)
	}
	r.dispatch()
}

// dequeue takes the first command off the queue, with its reply if a node gave one.
// A write that is overdue stays until a node answers it, and so keeps its number too.
func (r *Relay) dequeue(reply []byte) *Command {
	c := r.queue[0]
	r.queue = r.room.Pop(r.queue)
	c.isAnswered = reply != nil && !c.done
	r.transaction.note(c, reply)
	if outcome.Of(reply) == outcome.BelowFloor { // Another client of this user has raised the floor.
		c.Number.Abandon()
	}
	c.Number.Release()
	return c
}
