package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/expiry"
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

// closeAhead orders a closing if a key will fall due by the time that it takes effect.
func closeAhead(r *Replica) {
	if wait := r.leader.closer.nextAt.Sub(r.awake); wait > 0 {
		r.wakeIn(wait)
		return
	}
	stop, due := closingStop(r)
	if stop == 0 {
		closePassed(r)
		return
	}
	if e, ok := closing(r, r.dating.Best(r.now).Wall+stop-r.stampClock()); ok {
		setStop(r, &e, stop, due)
		orderClosing(r, &e)
	}
}

// closePassed orders a closing if a key is due already. It also comes before writes, so that none finds such a key alive.
func closePassed(r *Replica) {
	if e, ok := closing(r, passedTime(r).Wall); ok {
		orderClosing(r, &e)
	}
}

// closing returns the entry that closes a time, unless no key needs it.
func closing(r *Replica, through time.Duration) (e wire.Entry, ok bool) {
	c, millis := &r.leader.closer, through.Milliseconds()
	if millis <= 0 {
		return e, false
	}
	if c.closed > millis+time.Second.Milliseconds() { // The clocks have been set back.
		c.closed = 0
	}
	command, wait := r.cfg.Machine.Closing(c.closed, millis, r.now.Mono)
	if wait > 0 {
		r.wakeIn(wait)
	}
	if command == nil {
		return e, false
	}
	c.open = slices.DeleteFunc(c.open, func(slot wire.Slot) bool { return slot <= r.released })
	if len(c.open) == maxOpenClosings {
		return e, false
	}
	c.closed = millis
	w := wire.Write{Command: command, Level: r.chosen.levels.Active}
	return wire.Entry{Slot: r.log.Received() + 1, Author: r.leader.author, Write: w}, true
}

func orderClosing(r *Replica, e *wire.Entry) {
	c := &r.leader.closer
	c.nextAt = r.awake.Add(expiry.Step * time.Millisecond)
	c.open = append(c.open, e.Slot)
	r.counters.Closings++
	r.refreshAdvice()
	r.leader.stamping.noteWrite(r.leader.stamping.widest, r.stampClock())

	s := r.parse(e.Command)
	s.orderedAt = r.now.Mono
	r.noteOrdered(e)
	r.receive(e, s)
}

// allResponders returns an audience that has the responders of every key.
func allResponders(view *roster.View) (widest *roster.Audience) {
	for i := range view.Ranges {
		widest = view.Widen(widest, view.AudienceOf(i))
	}
	return widest
}
