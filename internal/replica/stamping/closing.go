package stamping

import (
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/expiry"
	"github.com/perchdb/perch/internal/protocol/release"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A closing is a slot that ends every key which is due by its time (R33).
//
// That time is the slot's stop time, so the keys end when they are due, and their reads wait no longer than for
// any stamped write. A closing without a stop time may take effect at once, so it closes only what has surely passed.

// maxOpenClosings keeps closings from piling up while nothing is released.
const maxOpenClosings = 1024

// An Agenda knows when keys fall due: see machine.Machine.
type Agenda interface {
	Closing(closed, through int64, mono time.Duration) (command []byte, wait time.Duration)
}

type closer struct {
	agenda Agenda

	closed int64 // the time of the last closing, in milliseconds
	nextAt awake.Time
	open   []wire.Slot // the closings that are not released

	held []Closing // announced and not yet ordered, oldest first
}

// A Closing is one that the leader must order, or first announce. Its Command is nil if none is due.
type Closing struct {
	wire.Write

	// NoticeStop is zero unless it needs a notice (R30). It is then the notice's stop time, on the monotonic clock.
	NoticeStop time.Duration

	stop, due time.Duration // zero unless it is stamped without a notice
	heldUntil time.Duration // on the monotonic clock
}

// CloseAhead returns a closing if a key will fall due by the time that it takes effect, and how soon to ask again.
// While writes have notices, it gets one too. Otherwise they would wait for its receipts.
func (t *Turn) CloseAhead(v View, writesHaveNotices bool) (c Closing, wake time.Duration) {
	if wait := t.closer.nextAt.Sub(v.Now); wait > 0 {
		return c, wait
	}
	stop, due := t.closingStop(v)
	switch {
	case stop == 0:
		return t.ClosePassed(v)
	case writesHaveNotices:
		return t.closeWithNotice(v)
	}
	c, wake = t.closer.begin(v, t.dateOfStop(v, stop))
	c.stop, c.due = stop, due
	return c, wake
}

// ClosePassed is CloseAhead for the keys that are due already. It also comes before writes, so that none finds such a key alive.
func (t *Turn) ClosePassed(v View) (_ Closing, wake time.Duration) {
	return t.closer.begin(v, t.clocks.Passed(v.Clock).Wall)
}

// closingStop is stopTime for a closing that may be ordered now. It returns zero if that would get no stop time.
func (t *Turn) closingStop(v View) (stop, due time.Duration) {
	if !t.clocks.Wall.Relies() || t.clocks.Dating().InDoubt(v.Clock) {
		return 0, 0
	}
	t.refreshAdvice(v.Now)
	if !t.isRead {
		return 0, 0
	}
	now, plan := t.clocks.StampTime(v.Clock), t.planFor(v, planKey{t.widest, t.widest})
	if stop = min(max(t.lastStop, now+plan.Delay), now+release.LongestStop); stop <= now {
		return 0, 0
	}
	return stop, now + plan.Due
}

// dateOfStop returns the time of day at a stop time. With time daemons, that is on another clock.
//
// Keys end by it, so it is the early estimate. Where the voters are far, the clock bound keeps that from lagging.
func (t *Turn) dateOfStop(v View, stop time.Duration) time.Duration {
	now := t.clocks.StampTime(v.Clock)
	return t.clocks.Dating().NotTooLateKnowing(v.Clock, now-t.clocks.Doubt()) + stop - now
}

func (t *Turn) closeWithNotice(v View) (c Closing, wake time.Duration) {
	timing := t.timingFor(v, t.widest)
	lead := timing.Hold + min(timing.Stop, release.LongestStop)
	stop := t.clocks.StampTime(v.Clock) + lead
	c, wake = t.closer.begin(v, min(t.dateOfStop(v, stop), stop)) // The notice marks no key that is due after its stop time.
	if c.Command == nil {
		return c, wake
	}
	c.NoticeStop, c.heldUntil = v.Clock.Mono+lead, v.Clock.Mono+timing.Hold
	return c, min(wake, timing.Hold)
}

// begin returns the closing of a time, unless no key needs it.
func (c *closer) begin(v View, through time.Duration) (_ Closing, wake time.Duration) {
	millis, wake := through.Milliseconds(), time.Duration(math.MaxInt64)
	if millis <= 0 {
		return Closing{}, wake
	}
	if c.closed > millis+time.Second.Milliseconds() { // The clocks have been set back.
		c.closed = 0
	}
	command, wait := c.agenda.Closing(c.closed, millis, v.Clock.Mono)
	if wait > 0 {
		wake = wait
	}
	if command == nil {
		return Closing{}, wake
	}
	c.open = slices.DeleteFunc(c.open, func(slot wire.Slot) bool { return slot <= v.Released })
	if len(c.open) >= maxOpenClosings {
		return Closing{}, wake
	}
	c.closed, c.nextAt = millis, v.Now.Add(expiry.Step*time.Millisecond)
	return Closing{Write: wire.Write{Command: command}}, wake
}

// Hold keeps a closing that has been given its notice, until that has had time to arrive.
func (t *Turn) Hold(c Closing) { t.closer.held = append(t.closer.held, c) }

// NextHeld returns the first held closing if its time has come, and otherwise how soon that is.
func (t *Turn) NextHeld(v View) (_ Closing, wake time.Duration) {
	for c := &t.closer; len(c.held) > 0; {
		first := c.held[0]
		if wait := first.heldUntil - v.Clock.Mono; wait > 0 {
			return Closing{}, wait
		}
		c.held = c.held[1:]
		if !t.clocks.Wall.Relies() { // Its time may be ahead, and it can have no stop time.
			c.closed = 0
			continue
		}
		return first, 0
	}
	return Closing{}, math.MaxInt64
}

// StampClosing is Stamp for the entry of a closing.
func (t *Turn) StampClosing(v View, e *wire.Entry, c Closing, noticeMayCount bool) {
	t.closer.open = append(t.closer.open, e.Slot)
	t.refreshAdvice(v.Now)
	now := t.clocks.StampTime(v.Clock)
	if c.Notice != nil {
		t.stampAnnounced(v, e, now)
	} else if c.stop != 0 {
		t.setStop(v, e, c.stop, c.due)
	}
	if !noticeMayCount {
		t.noteWrite(t.widest, now)
	}
}
