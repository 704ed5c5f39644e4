package relay

import "time"

// A write whose time is up is answered UNKNOWN, and is then overdue. It must still take effect
// before the connection's later writes, or never. So it stays in the queue, and is sent again
// until a node answers it.
//
// If no node does, the queue would grow for ever, so in the end the client's connection is
// closed. Stock clients then send their unanswered writes again, and those would get new
// tokens. So no new write is sent while one is overdue.

const (
	// Timeout is how long a command is tried. go-redis 8 sends a write again after 3 s, and that copy gets another token.
	Timeout = 2750 * time.Millisecond

	// The client's connection is ended if a write is overdue for this long. It must be well over Timeout.
	maxOverdue = 15 * time.Second

	deadlineStep = 50 * time.Millisecond
)

var (
	replyUnknown = []byte("-UNKNOWN the write may or may not take effect: no node gave the edge its outcome in time\r\n")
	replyRefused = []byte("-TRYAGAIN the command had no effect: no node took it from the edge in time\r\n")
	replyNoNode  = []byte("-NOLEASE no node answered the edge in time\r\n")
	replyOK      = []byte("+OK\r\n")
	replyQueued  = []byte("+QUEUED\r\n")
)

// watchDeadlines sets a timer while any command's deadline counts.
func (r *Relay) watchDeadlines() {
	if r.trouble.timerIsSet || r.isCalm() {
		return
	}
	r.trouble.timerIsSet = true
	r.host.After(deadlineStep, func() {
		r.trouble.timerIsSet = false
		r.expire()
		r.dispatch()
	})
}

// isCalm reports whether others keep the deadlines. The host does for a lone command, and a node
// that is well does for the first attempts on its line.
func (r *Relay) isCalm() bool {
	switch {
	case r.Idle():
		return true
	case !r.trouble.suspectedAt.IsZero():
		return false
	case r.alone:
		return len(r.queue) == 1
	}
	return r.line.sent == len(r.queue) && !r.queue[0].delayed
}

func (r *Relay) expire() {
	now := r.host.Now()
	for i, c := range r.queue {
		switch {
		case now.Before(c.deadline), r.isInGoodHands(i, now):
		case !c.done:
			r.giveUp(i)
		case c.inDoubt && now.Sub(c.deadline) > maxOverdue:
			r.host.HangUp()
			return
		}
	}
}

// isInGoodHands reports whether somebody else will end a command in time.
func (r *Relay) isInGoodHands(index int, now time.Time) bool {
	if r.alone {
		return index == 0
	}
	if index >= r.line.sent || r.trouble.suspects(now) {
		return false
	}
	c := r.queue[index]
	return !c.delayed || c.Slow
}

// giveUp replies to a command that no node has answered.
func (r *Relay) giveUp(index int) {
	c := r.queue[index]
	onLine := index < r.line.sent
	switch c.Kind {
	case Write, ExecWrite:
		if c.inDoubt || onLine {
			r.trouble.hadOverdueWrite = true
			c.finish(replyUnknown, false)
		} else {
			r.refuseWrites(r.queue[index:])
		}
	case Step: // If the node objects, EXEC will say so.
		c.finish(replyQueued, false)
	case Multi, Discard, Unwatch:
		c.finish(replyOK, false)
	default:
		c.finish(replyNoNode, false)
		if !onLine {
			c.disarm()
		} else if c.Kind == Watch {
			r.move(true) // or it might yet succeed, and then the EXEC too
		}
	}
}

// refuseWrites is for the end of the queue, from a write that no node has or may have. That
// is then true of the later ones too.
func (r *Relay) refuseWrites(commands []*Command) {
	reply := replyRefused
	if r.trouble.lastRefusal != nil {
		reply = r.trouble.lastRefusal
	}
	for _, c := range commands {
		if c.Kind.Writes() {
			c.finish(reply, true)
			c.disarm()
		}
	}
}
