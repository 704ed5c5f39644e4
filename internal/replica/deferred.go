package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file sends again the commands of this node that the log has deferred: see machine.Deferral.
//
//  1. The first deferral of a connection gives it a line that is suspended. Its new commands wait there.
//  2. The command that resumes the connection follows all that it has in flight.
//  3. Those come back in order, and take their places ahead of the new ones.
//  4. Once the connection is resumed, none is in flight, and the line moves like any other.
//
// If a command cannot be sent again, all that come back after it are refused, and so are the new ones.

// timeToRerun is how long before its deadline a deferred write must start.
const timeToRerun = 600 * time.Millisecond

var errBehindLost = fmt.Errorf("%w: a command before it on this connection could not run in time", machine.ErrTryAgain)

// A suspension is the state of a line from step 1 to step 4.
type suspension struct {
	connection uint64
	returned   int  // how many of the line's tickets have come back from the log
	isBroken   bool // a command will never run, so no later one may
}

// takeBackDeferred takes a slot of this node's own, before its proposal is finished.
func takeBackDeferred(r *Replica, p *proposal, applied *apply.Slot) {
	if len(applied.Deferred) == 0 {
		return
	}
	commands := slices.Collect(batch.Commands(applied.Command))
	for _, d := range applied.Deferred {
		quote := r.cfg.Machine.Quote(r.cfg.Machine.PrepareAgain(commands[d.Command], d.Deferral))
		l := lineForDeferred(r, quote.User(), d.Deferral)
		done := p.claimInTime(d.Command)
		switch s := l.suspension; {
		case done == nil:
			breakSuspension(r, l)
		case s != nil && s.isBroken:
			refuseReturned(r, l, done, errBehindLost)
		case d.IsInDoubt:
			refuseReturned(r, l, done, machine.ErrDeadlineInDoubt)
		default:
			t := &ticket{quote: quote, connection: d.Connection, done: done, late: p.callers[d.Command].late, deadline: p.callers[d.Command].deadline}
			putBack(r, l, t)
		}
	}
}

// refuseReturned also refuses the commands that have joined the line since it broke, for they are behind this one.
func refuseReturned(r *Replica, l *line, done machine.Done, why error) {
	done(nil, why)
	breakSuspension(r, l)
}

func putBack(r *Replica, l *line, t *ticket) {
	t.wasDeferred = true
	t.size = wire.CommandSize(t.quote.Size())
	t.keys = len(t.quote.Footprint().Keys)
	t.quote.Shelve()
	t.account = r.intake.accounts.Open(t.quote.User(), t.size)
	t.parcel = r.sendAhead(t.quote.Bytes())
	r.intake.push(l, t)
	if s := l.suspension; s != nil {
		l.tickets = slices.Insert(l.tickets[:len(l.tickets)-1], s.returned, t)
		s.returned++
	}
}

// lineForDeferred takes steps 1 and 2 if they are due. A user's commands that keep no order share a line, which is never suspended.
func lineForDeferred(r *Replica, user machine.User, d machine.Deferral) *line {
	in := &r.intake
	if d.Connection == 0 {
		if l := in.lineOf(user, secondTry); l != nil {
			return l
		}
		return in.addLine(user, secondTry)
	}
	old := in.lineWith(d.Connection)
	if old != nil && old.suspension != nil {
		return old
	}
	l := in.addLine(user, resumption)
	l.suspension = &suspension{connection: d.Connection}
	if old != nil {
		in.moveConnection(d.Connection, old, l)
	}
	proposeResume(r, l)
	if d.Follows { // This node has missed the first, as after a snapshot.
		breakSuspension(r, l)
	}
	return l
}

func (in *intake) moveConnection(connection uint64, from, to *line) {
	isMoved := func(t *ticket) bool { return t.connection == connection }
	for _, t := range from.tickets {
		if isMoved(t) {
			to.add(t)
		}
	}
	from.tickets = slices.DeleteFunc(from.tickets, isMoved)
	from.unloaded = slices.DeleteFunc(from.unloaded, isMoved)
	delete(from.connections, connection)
}

func proposeResume(r *Replica, l *line) {
	connection := l.suspension.connection
	w := wire.Write{Command: r.cfg.Machine.Resume(connection)}
	c := caller{deadline: r.now.Mono + writeTimeout, done: func(_ []byte, err error) {
		if err != nil {
			breakSuspension(r, l)
		}
		l.suspension = nil
		r.wakeIn(0)
	}}
	if held := &r.origin.held; held.isOn {
		r.origin.holdAlone(w, c, held.book(connection, held.roundBegan(r.cfg.Clock)), 0)
	} else {
		r.origin.proposeAlone(w, c, r.now.Mono)
	}
	r.wakeIn(0)
}

// breakSuspension spares the commands that have come back already, since they are ahead of the one that is lost.
func breakSuspension(r *Replica, l *line) {
	s := l.suspension
	if s == nil {
		return
	}
	s.isBroken = true
	if s.returned < len(l.tickets) {
		first := l.tickets[s.returned]
		r.refuseInLine(l, errBehindLost, func(t *ticket) bool { return t == first })
	}
}

// breakSuspensions follows a snapshot, which does not say which of the commands in it were deferred.
func breakSuspensions(r *Replica) {
	for _, l := range r.intake.lines {
		breakSuspension(r, l)
	}
}
