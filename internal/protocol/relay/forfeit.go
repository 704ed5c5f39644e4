package relay

import (
	"bytes"
	"slices"

	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/outcome"
)

// A write in doubt is usually settled by sending it again. That will not do if the nodes forbid it, have no room
// for it, or have begun another log. Yet some node may still have a copy, which must not run behind later writes.
// So FORFEIT takes its place, under the same token. Once that is answered, the write has run or never will.
//
// Below feature level 2 the nodes have no such command, and the client's connection is ended instead.

// A Token is the ONCE prefix of a write.
type Token interface {
	// Forfeit returns FORFEIT under that prefix, as a node gets it.
	Forfeit() []byte
}

// A forfeiture is the Caller of a FORFEIT whose client still waits for the write.
type forfeiture struct {
	Caller
	refusal []byte
}

func (f forfeiture) Done(reply []byte, _ bool) {
	if outcome.Of(reply) == outcome.Forfeited {
		f.Caller.Done(f.refusal, false)
	} else { // It may be the write's own reply, but not in the shape that its command would give it.
		f.Caller.Done(replyUnknown, false)
	}
}

func (c *Command) isAwaitedInDoubt() bool { return c.inDoubt && !c.done }

func (c *Command) canBeForfeited() bool { return c.inDoubt && c.Token != nil }

// forfeit disarms a write that is not on the line, and returns the command that must follow it in the queue.
// If the client still waits, and the write has not run, its reply will be the refusal.
func (c *Command) forfeit(refusal []byte) *Command {
	f := &Command{
		Kind: Write, Wire: c.Token.Forfeit(), Caller: forfeiture{c.Caller, bytes.Clone(refusal)}, Number: c.Number, Arrived: c.Arrived,
		serial: c.serial, trafficBefore: c.trafficBefore, givenUpAt: c.givenUpAt, isForfeit: true, inDoubt: true, done: c.done,
	}
	c.Number = once.Number{}
	c.inDoubt = false
	c.done = true
	c.disarm()
	return f
}

// forfeitForbidden follows a node's refusal of the first write, and the move that this causes.
func (r *Relay) forfeitForbidden(refusal []byte) {
	if i := r.firstBeyondSteps(); r.queue[i].canBeForfeited() {
		r.queue = slices.Insert(r.queue, i+1, r.queue[i].forfeit(refusal))
	}
}

// forfeitOverdue is for a relay without a line. The last write goes first, so that none runs without those before it.
func (r *Relay) forfeitOverdue() {
	var forfeits []*Command
	end := 0
	for i, c := range slices.Backward(r.queue) {
		switch {
		case c.isAwaitedInDoubt():
		case c.canBeForfeited():
			forfeits = append(forfeits, c.forfeit(nil))
			end = max(end, i+1)
		case c.inDoubt && c.isKept: // It has no effect to be in doubt about.
			c.inDoubt = false
			c.disarm()
		}
	}
	r.queue = slices.Insert(r.queue, end, forfeits...)
}
