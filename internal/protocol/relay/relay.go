// Package relay takes the commands of one client's connection to whichever node is well, so
// that they take effect once, and in the order sent. It is the part of `perch proxy` that a
// right answer rests on.
//
//	relay.go        where each command goes, and what its reply means
//	move.go         leaving a node, and giving up on a command
//	transaction.go  what a new node must be told of a transaction that is under way
//
// It has no goroutines, sockets or parser, so its tests run on simulated time.
package relay

import (
	"bytes"
	"time"
)

// Kind is what a Relay needs to know of a command.
type Kind uint8

// The kinds. Whatever comes between MULTI and its end is a Step.
const (
	Keyless Kind = iota // such as PING
	Read
	Write // it must have a ONCE token
	Watch
	Unwatch
	Multi
	Step
	ExecRead  // of a transaction that only reads
	ExecWrite // it must have a ONCE token
	Discard
)

func (k Kind) writes() bool { return k == Write || k == ExecWrite }

func (k Kind) reads() bool { return k == Read || k == ExecRead }

// A Command is one of the client's. The host sets the exported fields.
type Command struct {
	Kind Kind
	Wire []byte // as a node gets it

	Loner bool   // it can also go under TAGGED
	Slow  bool   // it may rightly take any time, as a blocking XREAD does
	Node  string // the address of the only node that can answer it, or empty

	// Done is called once, with a reply that is valid until it returns. A write that
	// is refused had no effect, and nor has any that the Relay had behind it.
	Done func(reply []byte, refused bool)

	deadline time.Time
	delayed  bool // it has gone alone, or waited for another line
	inDoubt  bool // a copy of this write may take effect, or has
	done     bool // Done has been called
}

// A Host has the sockets. It makes one call of its Relay at a time, and none from within these.
type Host interface {
	Now() time.Time
	After(d time.Duration, do func())

	// SendAlone sends a command under TAGGED, and tries other nodes as it sees fit. It
	// ends in Relay.AloneAnswered or Relay.AloneFailed.
	SendAlone(*Command)

	// Open starts a line to a node, and returns its address, or "" if none is up. Relay.Opened
	// follows, and Relay.Reply for each reply. Relay.Lost may come at any time.
	//
	// A line is an untagged connection. Once its node has replied TRYAGAIN or LOADING on
	// it, none of its later writes takes effect. Any of its writes that reaches the log uses its token.
	Open(prefer, avoid string) string
	Write([]byte)
	Close() // nothing more is heard of the line

	// Misplaced reports whether a new line would go to a better node, and Astray whether
	// that is worth a wait.
	Misplaced() bool
	Astray() bool

	// HangUp ends the client's connection.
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
	host Host

	// queue has the commands that no node has answered, oldest first. Some may be done.
	queue       []*Command
	sent        int  // how many of them are on the line
	alone       bool // the first is under TAGGED
	pipelinedAt time.Time

	line     lineState
	address  string // of the line's node, or of the last one's
	fresh    bool   // the line has had no command yet
	replayed int    // replies that are to come on it before the first command's
	heardAt  time.Time

	transaction transaction
	trouble     trouble
}

// New returns a relay that has no line yet.
func New(host Host) *Relay { return &Relay{host: host} }

// Idle reports whether no command is unanswered, or in doubt.
func (r *Relay) Idle() bool { return len(r.queue) == 0 }

// Add takes the client's next command.
func (r *Relay) Add(c *Command) {
	now := r.host.Now()
	if r.Idle() {
		r.heardAt = now
	} else {
		r.pipelinedAt = now
	}
	c.deadline = now.Add(Timeout)
	r.queue = append(r.queue, c)
	r.dispatch()
}

// AddRefused takes a write that the host has refused, and has replied to. If that is an
// EXEC, the node must still hear of the transaction's end.
func (r *Relay) AddRefused(kind Kind) {
	if kind == ExecWrite {
		r.Add(&Command{Kind: Discard, Wire: wireDiscard, done: true})
	}
}

// Reconnect closes the line of a relay that is idle.
func (r *Relay) Reconnect() { r.closeLine() }

// WaitingSince returns when the line's node last showed progress, if it owes any. It may
// rightly take long if the wait is patient.
func (r *Relay) WaitingSince() (since time.Time, patient bool) {
	if r.line != opening && r.sent+r.replayed == 0 {
		return time.Time{}, false
	}
	return r.heardAt, r.sent > 0 && r.queue[0].Slow
}

// dispatch sends what can be sent.
func (r *Relay) dispatch() {
	for r.line != open && !r.Idle() && !r.alone && r.queue[0].isSettled() {
		r.dequeue(nil)
	}
	for r.sent < len(r.queue) && !r.alone && r.send(r.queue[r.sent]) {
	}
	r.watchDeadlines()
}

// send reports whether the commands behind this one may follow.
func (r *Relay) send(c *Command) bool {
	if r.mayGoAlone(c) {
		r.alone = true
		c.delayed = true
		r.host.SendAlone(c)
		return false
	}
	if r.sent > 0 && r.queue[r.sent-1].Kind == Watch {
		return false // see transaction.go
	}
	if r.line == open && r.wantsAnotherNode(c) {
		if r.sent+r.replayed > 0 {
			return false
		}
		r.closeLine()
	}
	if r.line == closed && !r.trouble.resting {
		r.openLine(c)
	}
	if r.line != open {
		return false
	}
	r.fresh = false
	r.sent++
	r.host.Write(c.Wire)
	return true
}

func (r *Relay) mayGoAlone(c *Command) bool {
	if !c.Loner || c.delayed || len(r.queue) > 1 {
		return false
	}
	// Whatever came behind it would have to wait for its reply.
	return c.deadline.Sub(r.pipelinedAt) > Timeout+pipeliningLingers
}

func (r *Relay) wantsAnotherNode(c *Command) bool {
	switch {
	case c.Node != "":
		return c.Node != r.address
	case r.fresh, r.transaction.watching:
		return false
	}
	return r.sent == 0 && r.host.Misplaced() || r.host.Astray()
}

func (r *Relay) openLine(first *Command) {
	avoid := ""
	if r.trouble.failures > 0 {
		avoid = r.address
	}
	address := r.host.Open(first.Node, avoid)
	first.Node = "" // if that node is not well, another will say that it cannot answer
	if address == "" {
		r.rest()
		return
	}
	r.address = address
	r.line = opening
	r.heardAt = r.host.Now()
}

func (r *Relay) closeLine() {
	if r.line != closed {
		r.host.Close()
	}
	r.line = closed
	r.sent = 0
	r.replayed = 0
	r.trouble.suspectedAt = time.Time{}
}

// Opened says that the line is ready for commands.
func (r *Relay) Opened() {
	r.line = open
	r.fresh = true
	for _, c := range r.queue {
		c.delayed = c.delayed || r.trouble.failures > 0
	}
	for _, wire := range r.transaction.replay() {
		r.replayed++
		r.host.Write(wire)
	}
	r.dispatch()
}

// Reply takes the line's next reply.
func (r *Relay) Reply(reply []byte) {
	r.heardAt = r.host.Now()
	switch {
	case r.sent+r.replayed == 0: // the node is about to hang up
		r.closeLine()
	case isError(reply, "TRYAGAIN", "LOADING"): // even of a step that is replayed
		r.trouble.lastRefusal = bytes.Clone(reply)
		r.move(false)
	case r.replayed > 0:
		r.replayed--
	case r.deservesAnotherTry(reply):
		r.move(true)
	default:
		r.sent--
		r.trouble.end()
		r.answer(reply)
	}
	r.dispatch()
}

// ReplyDropped says that the line's next reply cannot be passed on, and so the line is of no more use.
func (r *Relay) ReplyDropped(reason string) {
	if r.replayed == 0 && r.sent > 0 {
		code := "-ERR "
		if r.queue[0].Kind.writes() {
			code = "-UNKNOWN "
		}
		r.sent--
		r.answer([]byte(code + reason + "\r\n"))
	}
	r.Lost()
}

func (r *Relay) deservesAnotherTry(reply []byte) bool {
	if isError(reply, "NOLEASE") {
		return !r.queue[0].done && !r.hasWriteOnLine(1)
	}
	return isError(reply, "UNKNOWN") && !isError(reply, "UNKNOWN too old")
}

// AloneAnswered takes the reply to a command that went alone.
func (r *Relay) AloneAnswered(reply []byte) {
	r.alone = false
	r.answer(reply)
	r.dispatch()
}

// AloneFailed says that the host has given up on it.
func (r *Relay) AloneFailed(inDoubt bool) {
	r.alone = false
	r.queue[0].inDoubt = inDoubt && r.queue[0].Kind.writes()
	r.giveUp(0)
	r.dispatch()
}

// answer ends the first command.
func (r *Relay) answer(reply []byte) {
	c := r.dequeue(reply)
	// These errors speak only for the copy that got them.
	if c.inDoubt && isError(reply, "NOPERM", "EXECABORT") {
		reply = replyUnknown
	}
	c.finish(reply, false)
}

func (r *Relay) dequeue(reply []byte) *Command {
	c := r.queue[0]
	r.queue[0] = nil
	if len(r.queue) == 1 {
		r.queue = r.queue[:0]
	} else {
		r.queue = r.queue[1:]
	}
	r.transaction.note(c, reply)
	return c
}

func (c *Command) finish(reply []byte, refused bool) {
	if !c.done {
		c.done = true
		c.Done(reply, refused)
	}
}

// isSettled reports whether nobody needs a node's reply to the command.
func (c *Command) isSettled() bool { return c.done && !c.inDoubt }

// isError reports whether a reply is an error that begins in one of some ways.
func isError(reply []byte, starts ...string) bool {
	if len(reply) == 0 || reply[0] != '-' {
		return false
	}
	for _, start := range starts {
		if bytes.HasPrefix(reply[1:], []byte(start)) {
			return true
		}
	}
	return false
}
