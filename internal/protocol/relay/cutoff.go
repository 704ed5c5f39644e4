package relay

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/profile"
)

// The host may know when its client will time out, and send the whole pipeline again: see profile.Pipeline.
// Every command then ends by the cut-off that it names, and no write is sent that would be in doubt at that time.

// ReplyTooLate refuses such a write.
var ReplyTooLate = []byte("-TRYAGAIN the command had no effect: " + profile.TooLate + "\r\n")

// ReplyReadTooLate ends a read at the cut-off.
var ReplyReadTooLate = []byte("-NOLEASE " + profile.TooLate + "\r\n")

type cutOff struct {
	at       time.Time // zero if there is none
	since    time.Time
	workDone int // since then
}

// CutOff ends all commands by a time, whatever would give them longer. A later call moves it.
func (r *Relay) CutOff(at time.Time) {
	if r.cutOff.at.IsZero() {
		r.cutOff = cutOff{since: r.host.Now()}
	}
	r.cutOff.at = at
	if !at.IsZero() && at.Before(r.lookAt) {
		r.lookBy(at)
	}
}

// ForgetCutOff is for a new pipeline.
func (r *Relay) ForgetCutOff() { r.cutOff = cutOff{} }

func (c *cutOff) bound(deadline time.Time) time.Time {
	if !c.at.IsZero() && c.at.Before(deadline) {
		return c.at
	}
	return deadline
}

// IsTooLateToTake reports whether a write that Takes would be refused.
func (r *Relay) IsTooLateToTake() bool { return r.isTooLate(true) }

func (r *Relay) isTooLate(takes bool) bool {
	return !r.cutOff.at.IsZero() && profile.IsTooLate(r.cutOff.at.Sub(r.host.Now()), takes)
}

func (r *Relay) hasLessThan(needed time.Duration) bool {
	return !r.cutOff.at.IsZero() && r.cutOff.at.Sub(r.host.Now()) < needed
}

// isNewWrite reports whether a command is a write that can still be refused, if it is not on the line.
func (c *Command) isNewWrite() bool { return c.Kind.Writes() && !c.done && !c.inDoubt }

// refuseIfTooLate is for a command that is about to be sent.
func (r *Relay) refuseIfTooLate(index int) {
	c := r.queue[index]
	if c.isNewWrite() && r.isTooLate(c.takes()) {
		r.refuseWrites(r.queue[index:], ReplyTooLate)
	}
}

// wouldStartLate reports whether a write would wait for too long at its node, where it could not be refused any more.
func (r *Relay) wouldStartLate(c *Command) bool {
	if r.cutOff.at.IsZero() || !c.isNewWrite() {
		return false
	}
	now := r.host.Now()
	return profile.HasEnoughWork(r.line.work, r.cutOff.workDone, now.Sub(r.cutOff.since), r.cutOff.at.Sub(now))
}

func (c *Command) takes() bool { return c.Takes || c.IsPop }

func (c *Command) work() int { return profile.Work(len(c.Wire), c.takes()) }
