package relay

import "bytes"

// Reply takes the line's next reply.
func (r *Relay) Reply(reply []byte) {
	r.countWait()
	r.heardAt = r.host.Now()
	switch {
	case r.line.owed() == 0: // The node is about to hang up.
		r.closeLine()
	case isError(reply, "TRYAGAIN", "LOADING"): // even of a step that is replayed
		r.trouble.lastRefusal = bytes.Clone(reply)
		r.move(false)
	case r.forbidsWriteInDoubt(reply):
		r.move(false)
	case r.line.replayed > 0:
		r.line.replayed--
	case r.deservesAnotherTry(reply):
		r.move(true)
	default:
		r.trouble.end()
		r.answerFromLine(reply)
	}
	r.dispatch()
}

// forbidsWriteInDoubt reports whether a node has denied its user a write, or a step of one, that
// another node was sent before. That node may have another file of users, and may yet run it.
func (r *Relay) forbidsWriteInDoubt(reply []byte) bool {
	if !isError(reply, "NOPERM User") {
		return false
	}
	for _, c := range r.queue {
		if c.Kind != Step {
			return c.inDoubt
		}
	}
	return false
}

func (r *Relay) deservesAnotherTry(reply []byte) bool {
	switch {
	case isError(reply, "NOLEASE"):
		return !r.queue[0].done && r.line.writes == 0
	case isError(reply, "UNKNOWN too old"):
		return false // Every copy states the same tick, so none can run from now on.
	}
	return isError(reply, "UNKNOWN")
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
	c := r.dequeue(reply)
	r.line.count(c, -1)
	c.finish(reply, false)
}

// AloneAnswered takes the reply to a command that went alone. No copy of it can take effect from now on.
func (r *Relay) AloneAnswered(reply []byte) {
	r.alone = false
	r.dequeue(reply).finish(reply, false)
	r.dispatch()
}

// AloneFailed says that the host has given up on it. refusal is a node's last, or nil.
func (r *Relay) AloneFailed(inDoubt bool, refusal []byte) {
	r.alone = false
	c := r.queue[0]
	c.inDoubt = inDoubt && c.Kind.Writes()
	r.trouble.lastRefusal = refusal
	r.giveUp(0)
	r.dispatch()
}
