package clocks

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Log is what a node knows of the log.
type Log struct {
	Hold    calendar.Hold
	MayHold bool // as machine.Machine.Hold returns them

	// IsRunning says that there is a leader, and that this process has seen its own Join chosen. The leader on its disk may be long gone.
	IsRunning bool

	// These are as in calendar.Gap.
	Past    calendar.Past
	IsWhole bool
	HasTail bool
}

// watchForSteps follows the reading of the clocks, and leaves the time in doubt while it is held (R41).
func (c *Clocks) watchForSteps(now wire.Time, log Log, isSure bool) {
	wasHeld := c.held.IsOn()
	c.witness.NoteLog(now.Mono, log.Hold)
	c.newcomer.isWaiting = c.awaitsWitnesses(now, log, isSure)
	c.weighGap(now, log)
	switch {
	case !isSure:
		c.witness.NotePassed(now.Mono, c.lowerBound.Passed(now).Wall)
	case c.witness.HasWatched(), !c.newcomer.isWaiting:
		c.witness.NoteSure(now.Mono, c.dating.Calendar)
	}
	if c.newcomer.isWaiting {
		c.dating.SureUntil = 0
	}
	c.held = calendar.Hold{}
	if c.witness.IsHolding(now.Mono) {
		c.held = c.witness.Hold(now.Mono)
		later := calendar.Calendar(max(c.held.Old, c.held.New) - now.Mono)
		c.dating = calendar.Dating{TimeOfDay: calendar.TimeOfDay{Calendar: later}}
	}
	switch isHeld := c.held.IsOn(); {
	case isHeld && !wasHeld:
		c.log.Warn("most voters' clocks have stepped, or a start has found them far from the log's last date, so no key gets a lifetime, and none ends by the new time: put the clocks back, or run `perch clocks confirm` if they are right now",
			"step", c.held.Step().Round(time.Second), "believed_in", c.held.Left().Round(time.Second))
	case wasHeld && !isHeld && log.Hold.Verdict == calendar.Believed:
		c.log.Info("the voters' new time is believed")
	case wasHeld && !isHeld:
		c.log.Info("the voters' clocks have stepped back")
	}
}

// Hold returns the hold on time as this node sees it. It is zero unless one is on.
func (c *Clocks) Hold() calendar.Hold { return c.held }

// Motion returns what this node has to tell the log of a step, if anything.
func (c *Clocks) Motion(now wire.Time, isLeader bool) (_ calendar.Motion, isDue bool) {
	if m := c.newcomer.motion; m.Verdict == calendar.Held {
		return m, true
	}
	return c.witness.Motion(now.Mono, isLeader)
}
