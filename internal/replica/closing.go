package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/expiry"
	"github.com/perchdb/perch/internal/protocol/release"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// This file has the leader close time (R33). A closing is a slot that ends every key which is due by its time.
//
// That time is the slot's stop time, so the keys end when they are due, and their reads wait no longer than for
// any stamped write. A closing without a stop time may take effect at once, so it closes only what has surely passed.

// maxOpenClosings keeps closings from piling up while nothing is released.
const maxOpenClosings = 1024

// closer belongs to the leader.
type closer struct {
	closed int64 // the time of its last closing, in milliseconds
	nextAt awake.Time
	open   []wire.Slot // its closings that are not released

	announced []announcedClosing // these have no slots yet
}

type announcedClosing struct {
	write wire.Write
	until time.Duration // on the monotonic clock
}

// passedTime returns a time by which keys may end now, or zero.
func passedTime(r *Replica) wire.Time {
	if r.dating.InDoubt(r.now) {
		return r.chores.lowerBound.Passed(r.now)
	}
	return r.dating.Overdue(r.now)
}

// planClosings runs on every node, so that a new leader knows the next deadlines.
func planClosings(r *Replica) {
	now := passedTime(r)
	hasSlack := !isBusy(r.self) && !slices.ContainsFunc(r.peers.Others(), isBusy)
	r.applier.Ask(func() { r.cfg.Machine.PlanClosings(now, hasSlack) })
}

func isBusy(p *peers.Peer) bool {
	return !p.IsSilent() && (p.Is(wire.ApplierLags) || p.Is(wire.Strained) || p.Is(wire.Burdened) || p.Is(wire.DiskFilling))
}

// closeAhead begins a closing if a key will fall due by the time that it takes effect.
func closeAhead(r *Replica) {
	orderAnnouncedClosings(r)
	if wait := r.leader.closer.nextAt.Sub(r.awake); wait > 0 {
		r.wakeIn(wait)
		return
	}
	switch stop, due := closingStop(r); {
	case stop == 0:
		closePassed(r)
	case r.origin.held.isOn:
		announceClosing(r)
	default:
		if w, ok := closing(r, dateOfStop(r, stop)); ok {
			e := nextEntry(r, w)
			setStop(r, &e, stop, due)
			orderClosing(r, &e)
		}
	}
}

// dateOfStop returns the time of day at a stop time. With time daemons, that is on another clock.
func dateOfStop(r *Replica, stop time.Duration) time.Duration {
	return r.dating.Best(r.now).Wall + stop - r.stampClock()
}

// closePassed orders a closing if a key is due already. It also comes before writes, so that none finds such a key alive.
func closePassed(r *Replica) {
	if w, ok := closing(r, passedTime(r).Wall); ok {
		orderClosing(r, new(nextEntry(r, w)))
	}
}

// announceClosing gives a closing a notice, as all writes then have (R30). Otherwise they would wait for its receipts.
func announceClosing(r *Replica) {
	c, timing := &r.leader.closer, timingFor(r, r.leader.stamping.widest)
	lead := timing.Hold + min(timing.Stop, release.LongestStop)
	stop := r.stampClock() + lead
	w, ok := closing(r, min(dateOfStop(r, stop), stop)) // The notice marks no key that is due after its stop time.
	if !ok {
		return
	}
	w.Origin, w.Notice = r.self.Incarnation, newNotice(r, r.now.Mono+lead)
	sendToAll(r, &wire.Notices{Writes: []wire.Announced{{Notice: *w.Notice}}})
	c.announced = append(c.announced, announcedClosing{w, r.now.Mono + timing.Hold})
	r.wakeIn(timing.Hold)
}

func orderAnnouncedClosings(r *Replica) {
	c := &r.leader.closer
	for ; len(c.announced) > 0 && c.announced[0].until <= r.now.Mono; c.announced = c.announced[1:] {
		if !r.wall.Relies() { // Its time may be ahead, and it can have no stop time.
			c.closed = 0
			continue
		}
		e := nextEntry(r, c.announced[0].write)
		r.refreshAdvice()
		stampAnnounced(r, &e, r.stampClock())
		orderClosing(r, &e)
	}
	if len(c.announced) > 0 {
		r.wakeIn(c.announced[0].until - r.now.Mono)
	}
}

// closing returns the write that closes a time, unless no key needs it.
func closing(r *Replica, through time.Duration) (w wire.Write, ok bool) {
	c, millis := &r.leader.closer, through.Milliseconds()
	if millis <= 0 {
		return w, false
	}
	if c.closed > millis+time.Second.Milliseconds() { // The clocks have been set back.
		c.closed = 0
	}
	command, wait := r.cfg.Machine.Closing(c.closed, millis, r.now.Mono)
	if wait > 0 {
		r.wakeIn(wait)
	}
	if command == nil {
		return w, false
	}
	c.open = slices.DeleteFunc(c.open, func(slot wire.Slot) bool { return slot <= r.released })
	if len(c.open) >= maxOpenClosings {
		return w, false
	}
	c.closed, c.nextAt = millis, r.awake.Add(expiry.Step*time.Millisecond)
	return wire.Write{Command: command, Level: r.chosen.levels.Active}, true
}

func orderClosing(r *Replica, e *wire.Entry) {
	r.leader.closer.open = append(r.leader.closer.open, e.Slot)
	r.counters.Closings++
	if !r.board.MayCount(e, r.lead.Ballot) {
		r.refreshAdvice()
		r.leader.stamping.noteWrite(r.leader.stamping.widest, r.stampClock())
	}
	orderEntry(r, e, r.parse(e.Command))
}

// allResponders returns an audience that has the responders of every key.
func allResponders(view *roster.View) (widest *roster.Audience) {
	for i := range view.Ranges {
		widest = view.Widen(widest, view.AudienceOf(i))
	}
	return widest
}
