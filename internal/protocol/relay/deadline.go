package relay

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/profile"
)

// Every command is answered within Timeout of its arrival, whatever it waits for. A stock client that times out
// sends its whole pipeline again, and the writes in it then apply twice. There are three exceptions:
//
//   - A long pipeline gets its time afresh with each reply. So does any other, within a time-out that its client has stated.
//   - A patient read takes as long as its node shows signs of life, and the time of the commands behind it starts
//     when it ends. It is one that blocks, or a slow one in a pipeline that has no write to repeat.
//   - An attempt of a blocking pop that may have taken an element waits until that pop is due.
//
// The time in which the client does not take its replies does not count. None of this outlasts a cut-off: see cutoff.go.
//
// A write whose time is up is answered UNKNOWN, and is then overdue. It must still take effect
// before the connection's later writes, or never. So it stays in the queue, and is sent again
// until a node answers it.
//
// No new write is sent meanwhile. So an outage of any length leaves few writes to keep. And if the connection
// has to be closed (see forfeit.go), no write that its client then sends again can have run.

const (
	// Timeout is how long a command is tried. A client that timed out would send a write again, and that copy gets another token.
	Timeout = profile.AnswerBy

	// The client's connection is ended if an overdue write cannot even be forfeited. This is time to try other nodes.
	maxForbidden = 100 * time.Millisecond

	// Commands that are further apart are those of many callers, which pile up on a shared connection in any stall.
	together = 50 * time.Millisecond

	// LookInterval is how often a relay that owes replies looks at them, at least.
	LookInterval = 250 * time.Millisecond
)

// A pipeline is long if so many commands arrive together, or so many bytes pass while one waits.
const (
	LongPipeline      = profile.LongPipeline
	LongPipelineBytes = 1 << 20
)

var (
	replyUnknown = []byte("-UNKNOWN the write may or may not take effect: no node gave the edge its outcome in time\r\n")
	replyRefused = []byte("-TRYAGAIN the command had no effect: no node took it from the edge in time\r\n")
	replyNoNode  = []byte("-NOLEASE no node answered the edge in time\r\n")
	replyOK      = []byte("+OK\r\n")
	replyQueued  = []byte("+QUEUED\r\n")
)

// pipeline is what the deadlines need to know of the commands that are under way together.
type pipeline struct {
	writes      bool   // since the relay was last idle
	traffic     int    // bytes of commands and replies, ever
	longThrough uint64 // the commands up to this serial are part of a long pipeline
}

// noteAdded is for the newest command.
func (r *Relay) noteAdded(c *Command) {
	p := &r.pipeline
	p.writes = c.Kind.Writes() || p.writes && len(r.queue) > 1
	c.trafficBefore = p.traffic
	r.noteTraffic(len(c.Wire))
	if len(r.queue) < LongPipeline {
		return
	}
	if first := r.queue[len(r.queue)-LongPipeline]; !first.done && c.Arrived.Sub(first.Arrived) <= together {
		p.longThrough = r.added
	}
}

func (r *Relay) noteTraffic(bytes int) {
	p := &r.pipeline
	p.traffic += bytes
	if p.traffic-r.queue[0].trafficBefore >= LongPipelineBytes {
		p.longThrough = r.added
	}
}

func (r *Relay) isInLongPipeline(c *Command) bool {
	return !c.done && c.serial <= r.pipeline.longThrough
}

// Deadline returns when a command that arrived at a time must have its reply, as things stand.
func (r *Relay) Deadline(arrived time.Time) time.Time {
	return r.cutOff.bound(r.timeIsUpAt(arrived))
}

// timeIsUpAt is Deadline without the cut-off.
func (r *Relay) timeIsUpAt(arrived time.Time) time.Time {
	end := later(arrived, r.renewedAt).Add(Timeout)
	if !r.IsPatient {
		return end
	}
	extended := r.repliedAt.Add(Timeout)
	if limit := arrived.Add(r.Patience); r.Patience > 0 && limit.Before(extended) {
		extended = limit
	}
	return later(end, extended)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// renew gives all commands their time afresh.
func (r *Relay) renew() { r.renewedAt = r.host.Now() }

func (r *Relay) isPatient(c *Command) bool {
	if c.done || c.isHurried {
		return false
	}
	return c.Blocks || c.Slow && (!r.pipeline.writes || r.IsPatient)
}

// noteProgress is for a reply to the first command, or a part of one.
func (r *Relay) noteProgress(bytes int) {
	r.noteTraffic(bytes)
	if c := r.queue[0]; r.isPatient(c) || r.isInLongPipeline(c) {
		r.renew()
	} else if r.IsPatient && !c.done {
		r.repliedAt = r.host.Now()
	}
}

// isSent reports whether a node has a command, or may have.
func (r *Relay) isSent(index int) bool { return index < r.line.sent || r.alone && index == 0 }

// mayTakeEffect reports whether a command is a write that cannot be refused any more.
func (r *Relay) mayTakeEffect(index int) bool {
	c := r.queue[index]
	return c.inDoubt || c.Kind.Writes() && r.isSent(index)
}

func (r *Relay) deadlineOf(index int) time.Time {
	c := r.queue[index]
	if c.IsPop && r.mayTakeEffect(index) && !r.isBarred(index) {
		if c.PopDue.IsZero() {
			return r.cutOff.bound(r.host.Now().Add(Timeout)) // Only a cut-off ever comes.
		}
		return r.cutOff.bound(later(c.PopDue, r.Deadline(c.Arrived)))
	}
	return r.Deadline(c.Arrived)
}

// isBarred reports whether a write cannot be sent again, since the nodes forbid it, or one before it that is in doubt.
func (r *Relay) isBarred(index int) bool {
	return slices.ContainsFunc(r.queue[:index+1], func(c *Command) bool { return c.inDoubt && c.isForbidden })
}

// isLeftToHost reports whether the host will end a command soon after its deadline. It can say more of why.
func (r *Relay) isLeftToHost(index int) bool {
	const soon = 100 * time.Millisecond
	return r.alone && index == 0 && r.aloneSince.Add(Timeout).Sub(r.deadlineOf(0)) < soon
}

// watch sees that look is called by the first deadline. Deadlines are in the queue's order, but for those of pops.
func (r *Relay) watch() {
	if r.Idle() || !r.lookAt.IsZero() {
		return
	}
	at := r.host.Now().Add(LookInterval)
	for i, c := range r.queue {
		if c.done || r.isLeftToHost(i) {
			continue
		}
		if deadline := r.deadlineOf(i); deadline.Before(at) {
			at = deadline
		}
		break
	}
	r.lookBy(at)
}

func (r *Relay) lookBy(at time.Time) {
	r.lookAt = at
	r.host.After(max(at.Sub(r.host.Now()), time.Millisecond), func() {
		if r.lookAt.Equal(at) {
			r.lookAt = time.Time{}
			r.excuseOwnPause(r.host.Now().Sub(at))
			r.look()
		}
	})
}

// excuseOwnPause keeps a blocked read from failing because the host did not run, and so sent no probes.
func (r *Relay) excuseOwnPause(lateness time.Duration) {
	if lateness > LookInterval && r.isBlocked() {
		r.renew()
	}
}

// isBlocked reports whether the first command is a blocking read that its client still waits for.
func (r *Relay) isBlocked() bool { return !r.Idle() && r.queue[0].Blocks && r.isPatient(r.queue[0]) }

func (r *Relay) look() {
	if r.host.ClientIsSlow() {
		r.renew()
		r.line.noteLife(r.host.Now())
		r.abandonSessions()
	}
	r.spareFloor()
	r.watchLine()
	r.expire()
	r.shed()
	if r.isHopeless() {
		r.giveUpAll()
		r.host.HangUp()
	}
	r.dispatch()
}

// spareFloor keeps the writes that wait behind a blocked read from holding their session's floor down.
func (r *Relay) spareFloor() {
	if r.Idle() || !r.queue[0].Blocks {
		return
	}
	for _, c := range r.queue {
		if r.host.Now().Sub(c.Arrived) > Timeout {
			c.Number.Abandon()
		}
	}
}

// expire gives up the commands whose time is up. It leaves no line busy with one of them, unless others need that line.
func (r *Relay) expire() { r.expireFrom(0) }

// expireNewest spares each of a long run of late commands the search through those before it.
func (r *Relay) expireNewest() {
	if last := len(r.queue) - 1; last > 0 && !r.queue[last-1].givenUpAt.IsZero() {
		r.expireFrom(last)
	} else {
		r.expire()
	}
}

func (r *Relay) expireFrom(first int) {
	now := r.host.Now()
	mustMove, mayMove := false, false
	for i := first; i < len(r.queue); i++ {
		c := r.queue[i]
		if now.Before(r.Deadline(c.Arrived)) && !c.done {
			break
		}
		if c.done || r.isLeftToHost(i) || now.Before(r.deadlineOf(i)) {
			continue
		}
		if i < r.line.sent {
			mayMove = true
			mustMove = mustMove || c.Slow
			mustMove = mustMove || c.Kind == Watch // It might yet succeed, and then the EXEC too.
		}
		r.giveUp(i)
	}
	isAwaited := func(c *Command) bool { return !c.done }
	if mustMove || mayMove && !slices.ContainsFunc(r.queue[:r.line.sent], isAwaited) {
		r.move(true)
	}
}

// isHopeless reports whether no node will settle an overdue write, and the client would resend none that may run.
func (r *Relay) isHopeless() bool {
	hopeless := false
	for i, c := range r.queue {
		if !c.done && (!hopeless || r.mayTakeEffect(i)) {
			return false
		}
		if isOverdue := c.done && c.inDoubt; isOverdue && c.isForbidden {
			hopeless = hopeless || r.host.Now().Sub(c.givenUpAt) > maxForbidden
		}
	}
	return hopeless
}

// giveUpAll leaves no part of a pipeline without a reply, for which some clients would send all of it again.
func (r *Relay) giveUpAll() {
	for i, c := range r.queue {
		if !c.done {
			r.giveUp(i)
		}
	}
}

// giveUp replies to a command that no node has answered.
func (r *Relay) giveUp(index int) {
	c := r.queue[index]
	c.givenUpAt = r.host.Now()
	refusal, failure := r.trouble.lastRefusal, replyNoNode
	if r.hasLessThan(profile.HangUpTime) && c.givenUpAt.Before(r.timeIsUpAt(c.Arrived)) {
		refusal, failure = ReplyTooLate, ReplyReadTooLate
	}
	switch c.Kind {
	case Write, ExecWrite:
		if r.mayTakeEffect(index) {
			r.trouble.hadOverdueWrite = true
			c.finish(replyUnknown, false)
		} else {
			r.refuseWrites(r.queue[index:], refusal)
		}
	case Step: // If the node objects, EXEC will say so.
		c.finish(replyQueued, false)
	case Multi, Discard, Unwatch:
		c.finish(replyOK, false)
	default:
		c.finish(failure, false)
		if !r.isSent(index) {
			c.disarm()
		}
	}
}

// refuseWrites is for the end of the queue, from a write that no node has or may have. That
// is then true of the later ones too.
func (r *Relay) refuseWrites(commands []*Command, reply []byte) {
	if reply == nil {
		reply = replyRefused
	}
	for _, c := range commands {
		if c.Kind.Writes() {
			c.finish(reply, true)
			c.disarm()
		}
	}
}
