package intake

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

// The commands of this node that the log has deferred are sent again: see machine.Deferral.
//
//  1. The first deferral of a connection gives it a queue that is suspended. Its new commands wait there.
//  2. The replica proposes the command that resumes the connection. That follows all that the connection has in flight.
//  3. Those come back in order, and take their places ahead of the new ones.
//  4. Once the connection is resumed, none is in flight, and the queue moves like any other.
//
// If a command cannot be sent again, all that come back after it are refused, and so are the new ones.

// timeToRerun is how long before its deadline a deferred write must start.
const timeToRerun = 600 * time.Millisecond

// ErrBehindLost refuses a command behind one that the log has deferred for too long.
var ErrBehindLost = fmt.Errorf("%w: a command before it on this connection could not run in time", machine.ErrTryAgain)

// A suspension is the state of a queue from step 1 to step 4.
//
// Invariant: the first returned of the queue's tickets have come back from the log, and no others have.
type suspension struct {
	connection uint64
	returned   int
	isBroken   bool // a command will never run, so no later one may
}

// Suspend returns the queue for a deferred command, and reports whether this call took step 1, so that step 2 is due.
// A user's commands that keep no order share a queue, which is never suspended.
func (in *Intake) Suspend(user machine.User, connection uint64) (q *Queue, mustResume bool) {
	if connection == 0 {
		if q = in.queueOf(user, secondTry); q == nil {
			q = in.addQueue(user, secondTry)
		}
		return q, false
	}
	old := in.queueWith(connection)
	if old != nil && old.suspension != nil {
		return old, false
	}
	q = in.addQueue(user, resumption)
	q.suspension = &suspension{connection: connection}
	if old != nil {
		moveConnection(connection, old, q)
	}
	return q, true
}

func moveConnection(connection uint64, from, to *Queue) {
	isMoved := func(t *ticket) bool { return t.Connection == connection }
	for _, t := range from.tickets {
		if isMoved(t) {
			to.add(t)
		}
	}
	from.tickets = slices.DeleteFunc(from.tickets, isMoved)
	from.unloaded = slices.DeleteFunc(from.unloaded, isMoved)
	delete(from.connections, connection)
}

// MayRerun reports whether a deferred command may be put back. Otherwise it refuses the command, and all that are behind it.
// done is nil if the client has had an answer already.
func (in *Intake) MayRerun(v *View, q *Queue, d machine.Deferral, done machine.Done) bool {
	switch s := q.suspension; {
	case done == nil:
		in.Break(v, q)
	case s != nil && s.isBroken:
		in.refuseReturned(v, q, done, ErrBehindLost)
	case d.Refusal != nil:
		in.refuseReturned(v, q, done, d.Refusal)
	default:
		return true
	}
	return false
}

// refuseReturned also refuses the commands that have joined the queue since it broke, for they are behind this one.
func (in *Intake) refuseReturned(v *View, q *Queue, done machine.Done, why error) {
	done(nil, why)
	in.Break(v, q)
}

// PutBack is step 3. The command has its Connection and Late.
func (in *Intake) PutBack(q *Queue, c *Command) {
	t := &ticket{Command: *c, wasDeferred: true, keys: len(c.Quote.Footprint().Keys)}
	t.Quote.Shelve()
	t.account = in.accounts.Open(t.Quote.User(), t.Size)
	in.push(q, t)
	if s := q.suspension; s != nil {
		q.tickets = slices.Insert(q.tickets[:len(q.tickets)-1], s.returned, t)
		s.returned++
	}
}

// Resume is step 4. It is given the outcome of the command of step 2.
func (in *Intake) Resume(v *View, q *Queue, err error) {
	if err != nil {
		in.Break(v, q)
	}
	q.suspension = nil
	in.wakeIn(0)
}

// Break is told that a command of a suspended connection is lost. It spares those that have come back already, since they are ahead of that one.
func (in *Intake) Break(v *View, q *Queue) {
	s := q.suspension
	if s == nil {
		return
	}
	s.isBroken = true
	if s.returned < len(q.tickets) {
		first := q.tickets[s.returned]
		in.refuse(v, q, ErrBehindLost, func(t *ticket) bool { return t == first })
	}
}

// BreakAll follows a snapshot, which does not say which of the commands in it were deferred.
func (in *Intake) BreakAll(v *View) {
	for _, q := range in.queues {
		in.Break(v, q)
	}
}
