package relay

import (
	"bytes"
	"slices"

	"github.com/perchdb/perch/internal/protocol/outcome"
)

// Reply takes the line's next reply.
func (r *Relay) Reply(reply []byte) {
	r.heardAt = r.host.Now()
	r.line.noteLife(r.heardAt)
	switch o := outcome.Of(reply); {
	case r.line.owed() == 0: // The node is about to hang up.
		r.closeLine()
	case o.IsRefusal(): // even of a step that is replayed
		isConfirmed := o == outcome.DisksFull && outcome.Of(r.trouble.lastRefusal) == o && r.line.replayed == 0
		r.trouble.lastRefusal = bytes.Clone(reply)
		r.move(false)
		if isConfirmed {
			r.refuseForFullDisks(reply)
		}
		if o == outcome.DisksFull && !slices.ContainsFunc(r.queue, (*Command).isAwaitedInDoubt) {
			r.forfeitOverdue()
		}
	case r.forbidsWriteInDoubt(reply):
		r.move(false)
		r.forfeitForbidden(reply)
	case r.line.replayed > 0:
		r.line.replayed--
	case r.deservesAnotherTry(o):
		r.move(true)
	case r.sendNextStage(reply):
	default:
		r.trouble.end()
		r.answerFromLine(reply)
	}
	r.dispatch()
}

// refuseForFullDisks follows a second refusal for that reason, and the move. More tries would only use up the
// time of the commands behind. A kept read fails only for a refusal of its own, and no write fails with it.
func (r *Relay) refuseForFullDisks(refusal []byte) {
	first := r.queue[0]
	if !first.Kind.Writes() || slices.ContainsFunc(r.queue, func(c *Command) bool { return c.inDoubt }) {
		return
	}
	if first.isKept {
		r.refuseWrites(r.queue[:1], refusal)
		return
	}
	r.refuseWrites(slices.DeleteFunc(slices.Clone(r.queue), func(c *Command) bool { return c.isKept }), refusal)
}

// forbidsWriteInDoubt reports whether a node has denied its user a write, or a step of one, that
// another node was sent before. That node may have another file of users, and may yet run it.
// A kept read has no effect to be in doubt about.
func (r *Relay) forbidsWriteInDoubt(reply []byte) bool {
	if outcome.Of(reply) == outcome.Answered || r.firstBeyondSteps() < 0 {
		return false
	}
	c := r.queue[r.firstBeyondSteps()]
	lacksForfeit := c.isForfeit && isError(reply, "ERR unknown command '")
	if !lacksForfeit && outcome.Of(reply) != outcome.Forbidden {
		return false
	}
	c.isForbidden = c.inDoubt && !c.isKept
	return c.isForbidden
}

// firstBeyondSteps returns the index of the first command that is not a step, or -1.
func (r *Relay) firstBeyondSteps() int {
	return slices.IndexFunc(r.queue, func(c *Command) bool { return c.Kind != Step })
}

// sendNextStage reports whether the first command goes on after a reply.
func (r *Relay) sendNextStage(reply []byte) bool {
	c := r.queue[0]
	if c.Stages == nil {
		return false
	}
	wire := c.Stages.Next(reply, r.host.Now())
	if wire == nil {
		return false
	}
	r.host.Write(wire)
	return true
}

func (r *Relay) deservesAnotherTry(o outcome.Outcome) bool {
	if o == outcome.NoLease {
		return !r.queue[0].done && r.line.writes == 0
	}
	return o == outcome.Unknown
}

// AwaitsReplyToWrite reports whether the line's next reply is to a write whose client still waits for it.
func (r *Relay) AwaitsReplyToWrite() bool {
	if r.line.replayed > 0 || r.line.sent == 0 {
		return false
	}
	c := r.queue[0]
	return c.Kind.Writes() && !c.isKept && !c.done
}

// ReplyDropped says that the line's next reply cannot be passed on, and so the line is of no more use.
func (r *Relay) ReplyDropped(reason string) {
	if r.line.replayed == 0 && r.line.sent > 0 {
		code := "-ERR "
		if r.queue[0].Kind.Writes() {
			code = "-UNKNOWN "
		}
		r.answerFromLine([]byte(code + reason + "\r\n"))
	}
	r.Lost()
}

func (r *Relay) answerFromLine(reply []byte) {
	r.noteProgress(len(reply))
	c := r.dequeue(reply)
	r.line.count(c, -1)
	r.cutOff.workDone += c.work()
	if outcome.Of(reply) != outcome.Answered && (c.Kind.Writes() || c.Kind == Step) {
		r.line.mayRefuse = true
	}
	c.finish(reply, false)
}

// AloneAnswered takes the reply to a command that went alone. No copy of it can take effect from now on.
func (r *Relay) AloneAnswered(reply []byte) {
	r.alone = false
	r.noteProgress(len(reply))
	r.dequeue(reply).finish(reply, false)
	r.dispatch()
}

// AloneFailed says that the host has given up on it. refusal is a node's last, or nil.
func (r *Relay) AloneFailed(inDoubt bool, refusal []byte) {
	r.alone = false
	c := r.queue[0]
	c.inDoubt = inDoubt && c.Kind.Writes()
	r.trouble.lastRefusal = refusal
	if isAwaited := c.inDoubt && c.IsPop && (c.PopDue.IsZero() || r.host.Now().Before(c.PopDue)); !isAwaited {
		r.giveUp(0)
	}
	r.dispatch()
}
