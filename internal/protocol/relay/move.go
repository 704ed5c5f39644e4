package relay

import (
	"slices"
	"time"
)

// A read can be sent again only while no write behind it may have taken effect. Otherwise the
// new node could show it that write, or something that came after. Such a read is trapped:
// only the node that has it can answer it, and when the line moves it fails. That needs reads
// and writes in flight together on one connection, where the reads wait for the writes anyway.
//
// A write that is answered UNKNOWN must still take effect before the connection's later
// writes, or never. So it stays in the queue, and is sent again until a node answers it.

const (
	// Timeout is how long a command is tried. Clients are promised an answer within 4 s.
	Timeout = 3500 * time.Millisecond

	// A line that has trapped reads or a watch waits this long for a suspect node.
	patience = time.Second

	// A node is suspect for this long after the host last said so.
	suspicionLingers = 250 * time.Millisecond

	// The client's connection is ended if a write stays in doubt for this long after its
	// deadline. A token of the client's own is good for 2 minutes only.
	maxDoubt = 15 * time.Second

	maxRest      = 200 * time.Millisecond
	deadlineStep = 50 * time.Millisecond
)

var (
	replyUnknown = []byte("-UNKNOWN the write may or may not take effect: no node gave the proxy its outcome in time\r\n")
	replyRefused = []byte("-TRYAGAIN the command had no effect: no node took it from the proxy in time\r\n")
	replyNoNode  = []byte("-NOLEASE no node answered the proxy in time\r\n")
	replyTrapped = []byte("-NOLEASE the read's node was lost, and another might show a write that was sent after it\r\n")
	replyOK      = []byte("+OK\r\n")
	replyQueued  = []byte("+QUEUED\r\n")
)

// trouble is what has gone wrong since a node last answered.
type trouble struct {
	failures    int
	lastRefusal []byte
	resting     bool // before the next line

	suspectedAt    time.Time // last
	suspectedSince time.Time // without a break

	watching bool // a timer for the deadlines is set
}

func (t *trouble) end() {
	t.failures = 0
	t.lastRefusal = nil
	t.suspectedAt = time.Time{}
}

func (t *trouble) suspects(now time.Time) bool { return now.Sub(t.suspectedAt) < suspicionLingers }

// Lost says that the line has broken, or could not be opened.
func (r *Relay) Lost() {
	if r.Idle() || r.alone {
		r.closeLine()
		return
	}
	r.move(true)
	r.dispatch()
}

// Suspect says that the line's node is silent, or has no lease.
func (r *Relay) Suspect(othersAreWell bool) {
	t, now := &r.trouble, r.host.Now()
	if !t.suspects(now) {
		t.suspectedSince = now
	}
	t.suspectedAt = now
	if othersAreWell && (now.Sub(t.suspectedSince) >= patience || !r.movingLosesSomething()) {
		r.Lost()
	}
	r.watchDeadlines()
}

func (r *Relay) movingLosesSomething() bool {
	if r.line == open && r.transaction.watching {
		return true
	}
	firstRead := slices.IndexFunc(r.queue[:r.sent], func(c *Command) bool { return c.Kind.reads() && !c.done })
	return firstRead >= 0 && r.hasWriteOnLine(firstRead)
}

// hasWriteOnLine looks at the commands from an index on.
func (r *Relay) hasWriteOnLine(from int) bool {
	return slices.ContainsFunc(r.queue[from:r.sent], func(c *Command) bool { return c.Kind.writes() })
}

// move leaves the line, whose writes may yet take effect unless the node has refused them.
func (r *Relay) move(writesMayRun bool) {
	trapped := false
	for i, c := range slices.Backward(r.queue) {
		if c.Kind.writes() && i < r.sent && writesMayRun {
			c.inDoubt = true
		}
		trapped = trapped || c.inDoubt
		if trapped && c.Kind.reads() {
			c.finish(replyTrapped, false)
		}
		if c.isSettled() {
			c.disarm()
		}
		if c.Slow && r.trouble.failures == 0 {
			c.deadline = r.host.Now().Add(Timeout)
		}
	}
	r.closeLine()
	if r.trouble.failures == 0 {
		r.trouble.failures++ // the first retry goes to another node at once
	} else {
		r.rest()
	}
}

func (r *Relay) rest() {
	t := &r.trouble
	t.failures++
	t.resting = true
	r.host.After(min(time.Millisecond<<min(t.failures, 10), maxRest), func() {
		t.resting = false
		r.dispatch()
	})
}

// watchDeadlines sets a timer while any command's deadline counts. That of a command's first
// attempt does not while its node is well, since the node has deadlines of its own.
func (r *Relay) watchDeadlines() {
	if r.trouble.watching || r.Idle() {
		return
	}
	calm := r.alone && len(r.queue) == 1 || r.sent == len(r.queue) && !r.queue[0].delayed
	if calm && r.trouble.suspectedAt.IsZero() {
		return
	}
	r.trouble.watching = true
	r.host.After(deadlineStep, func() {
		r.trouble.watching = false
		r.expire()
		r.dispatch()
	})
}

func (r *Relay) expire() {
	now := r.host.Now()
	suspect := r.trouble.suspects(now)
	for i, c := range r.queue {
		inGoodHands := i < r.sent && !suspect && (!c.delayed || c.Slow)
		switch {
		case now.Before(c.deadline), inGoodHands, i == 0 && r.alone:
		case !c.done:
			r.giveUp(i)
		case c.inDoubt && now.Sub(c.deadline) > maxDoubt:
			r.host.HangUp()
			return
		}
	}
}

// giveUp replies to a command that no node has answered.
func (r *Relay) giveUp(index int) {
	c, onLine := r.queue[index], index < r.sent
	switch {
	case c.Kind.writes() && (c.inDoubt || onLine):
		c.finish(replyUnknown, false)
	case c.Kind.writes():
		r.refuseWrites(r.queue[index:])
	case c.Kind == Step: // if the node objects, EXEC will say so
		c.finish(replyQueued, false)
	case c.Kind == Multi, c.Kind == Discard, c.Kind == Unwatch:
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
		if c.Kind.writes() {
			c.finish(reply, true)
			c.disarm()
		}
	}
}
