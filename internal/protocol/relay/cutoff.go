package relay

import (
	"slices"
	"time"
)

// The host may know when its client will time out, and send the whole pipeline again. It then names a time by which
// every command is to end. That does not hold for those that arrive well after it: their client has not timed out.

// MinTakingTime is the least that a write gets if its reply may be the only copy of some data:
// time for a takeover, and for a write to cross the world.
const MinTakingTime = 1500 * time.Millisecond

// ReplyTooLate refuses such a write.
var ReplyTooLate = []byte("-TRYAGAIN the command had no effect: the client's time-out for this pipeline is probably too near\r\n")

// refuseIfTooLate is for a command that is about to be sent.
func (r *Relay) refuseIfTooLate(index int) {
	c := r.queue[index]
	if !c.Kind.Writes() || c.done || c.inDoubt || r.cutOffs == (cutOffs{}) && !c.KeepsDeadline {
		return
	}
	enough := r.host.Now().Add(time.Millisecond)
	if c.Takes || c.KeepsDeadline {
		enough = r.host.Now().Add(MinTakingTime)
	}
	end := r.cutOffs.bound(c.Arrived, enough)
	if c.KeepsDeadline {
		end = r.Deadline(c.Arrived)
	}
	if end.Before(enough) {
		r.refuseWrites(r.queue[index:], ReplyTooLate)
	}
}

// wouldStartLate reports whether a pop with a deadline would wait at its node behind a scan, where it could not be refused any more.
func wouldStartLate(c *Command, onLine []*Command) bool {
	return c.KeepsDeadline && !c.inDoubt && !c.done && slices.ContainsFunc(onLine, func(c *Command) bool { return c.Slow })
}

// Each is zero unless it is set.
type cutOffs struct{ firm, hurry time.Time }

func (c *cutOffs) bound(arrived, deadline time.Time) time.Time {
	for _, at := range [...]time.Time{c.firm, c.hurry} {
		if !at.IsZero() && at.Before(deadline) && arrived.Sub(at) < LookInterval {
			deadline = at
		}
	}
	return deadline
}

// CutOff ends the commands by a time, whatever would give them longer.
func (r *Relay) CutOff(at time.Time) {
	r.cutOffs.firm = at
	r.lookNoLaterThan(at)
}

// Hurry is CutOff, but it yields to a blocking read, and to all that gives commands their time afresh.
func (r *Relay) Hurry(at time.Time) {
	if !slices.ContainsFunc(r.queue, func(c *Command) bool { return c.Blocks && !c.done }) {
		r.cutOffs.hurry = at
		r.lookNoLaterThan(at)
	}
}

// ForgetHurry undoes Hurry.
func (r *Relay) ForgetHurry() { r.cutOffs.hurry = time.Time{} }

// ForgetCutOffs is for a new pipeline.
func (r *Relay) ForgetCutOffs() { r.cutOffs = cutOffs{} }

func (r *Relay) lookNoLaterThan(at time.Time) {
	if at.Before(r.lookAt) {
		r.lookBy(at)
	}
}
