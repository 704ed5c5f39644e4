package intake

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/policy/contention"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/replica/shipping"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A costly command waits this long at most for room in its user's window.
	queueTimeout = time.Second

	// One flush spends about this much work, 2.5 ms, on the estimates of a queue.
	maxQueueEffort = 5 << 20

	// A walk along a queue counts so much of that for each command.
	effortPerTicket = 32
)

var (
	errCostly       = fmt.Errorf("%w: this user has too much work in flight, on large values or many keys", machine.ErrTryAgain)
	errExpiryIsLate = fmt.Errorf("%w: keys are expiring late, so writes that set a TTL are slowed", machine.ErrTryAgain)
)

// A Queue is one user's waiting commands, oldest first. Those that wait a round trip for other
// nodes, to load their keys or take their parcel, have a queue apart, so that the user's other connections go on.
//
// Invariant: all of a connection's tickets are in one queue, and connections counts them.
type Queue struct {
	user        admission.User
	awaits      awaited
	lane        int // zero unless it awaits a keeper
	hadParcel   bool
	tickets     []*ticket
	connections map[uint64]int
	reviewAt    time.Duration // no ticket is given up before this

	unloaded []*ticket // those whose loads have not begun, and some that have left since

	suspension *suspension // nil unless the log is deferring its commands
}

// awaited is what the first command of a queue waited for.
type awaited uint8

const (
	ownNode awaited = iota
	farLoads
	farParcel
	roomOnLinks
	keeper       // see inputs.go
	watchersTurn // see package contention

	// These are for commands that the log has deferred.
	secondTry
	resumption
)

// Age lets the users' past work fade. It comes before Advance.
func (in *Intake) Age(now awake.Time) { in.accounts.Age(now) }

// HasQueues reports whether Advance has anything to look at.
func (in *Intake) HasQueues() bool { return len(in.queues) > 0 }

// Advance refuses the waiting commands that are overdue, and returns the Steps of those that can go on.
// Each Step bears on the next, so the replica takes it before it asks for that.
func (in *Intake) Advance(v *View) iter.Seq[Step] {
	return func(yield func(Step) bool) {
		for _, q := range in.queues {
			in.expire(v, q)
			for load := in.nextLoad(v, q); load != nil; load = in.nextLoad(v, q) {
				if !yield(Step{Load: load}) {
					return
				}
			}
			effort := 0
			for step := in.nextStart(v, q, &effort); step.Starts || step.Parcel != nil; step = in.nextStart(v, q, &effort) {
				if !yield(step) {
					return
				}
			}
		}
		in.queues = slices.DeleteFunc(in.queues, func(q *Queue) bool { return len(q.tickets) == 0 && q.suspension == nil })
	}
}

// nextStart takes the first command out of a queue, if that may start. It adds the work of its estimates to effort.
func (in *Intake) nextStart(v *View, q *Queue, effort *int) (none Step) {
	fits := func(t *ticket) bool { return !in.awaitsExpiry(t, false) && in.fits(v, t, t.excess) }
	for len(q.tickets) > 0 {
		t := q.tickets[0]
		switch {
		case q.suspension != nil:
			return none
		case !in.isLoaded(v, t):
			if in.stepAside(v, q) {
				continue
			}
			return none
		case q.awaits == watchersTurn && t.yields(v):
			return none
		case *effort > maxQueueEffort:
			in.wakeIn(0)
			return none
		case !t.IsRead && v.Refusal != nil: // To refuse it alone would let later ones pass it.
			return none
		case !fits(t): // That is by its last estimate, which is not worth repeating yet.
			return none
		}
		estimate := t.estimate(v, machine.Thorough)
		*effort += estimate.Effort
		if estimate.Refusal != nil {
			*effort += in.refuseFirst(v, q, estimate.Refusal)
			continue
		}
		if t.excess = admission.Excess(estimate.Work, t.Size); !fits(t) {
			t.Quote.Shelve()
			return none
		}
		if !in.hasInputs(v, t) {
			if t.Quote.Shelve(); t.inputs.isLost {
				*effort += in.refuseFirst(v, q, errLostShare)
			} else if !in.stepAside(v, q) {
				return none
			}
			continue
		}
		if parcel := t.ship(); parcel != nil {
			return Step{Parcel: parcel}
		}
		in.leave(q, q.pop())
		return in.start(v, t, estimate)
	}
	return none
}

// expire refuses the commands that have waited too long.
func (in *Intake) expire(v *View, q *Queue) {
	if v.IsLeaving && q.awaits >= keeper { // Their clients must hear before the node stops.
		in.refuse(v, q, ErrLeaving, func(*ticket) bool { return true })
	}
	if len(q.tickets) == 0 || v.Mono < q.reviewAt {
		return
	}
	q.reviewAt = q.giveUpAt(q.tickets[0])
	for _, t := range q.tickets[1:] { // Those that have come back from the log, or from another queue, may be older.
		q.reviewAt = min(q.reviewAt, q.giveUpAt(t))
	}
	if v.Mono < q.reviewAt {
		return
	}
	cause := errCostly
	if in.awaitsExpiry(q.tickets[0], false) {
		cause = errExpiryIsLate
	} else if q.tickets[0].inputs.isLacking {
		cause = errNoInputs
	} else if q.tickets[0].LackedInputs {
		cause = errLateInputs
	}
	// Going a beat early saves a walk along the queue in every flush.
	in.refuse(v, q, cause, func(t *ticket) bool { return v.Mono+peers.Beat >= q.giveUpAt(t) })
}

// giveUpAt lets a write that the log has deferred, or one behind that, wait for as long as it could still be answered in time.
func (q *Queue) giveUpAt(t *ticket) time.Duration {
	if (q.awaits >= secondTry || t.wasDeferred) && !t.IsRead {
		return t.Deadline - timeToRerun
	}
	return t.Arrived + q.timeout()
}

// timeout returns how long the queue's commands may wait. One with a parcel must not be refused for that, nor those behind it.
func (q *Queue) timeout() time.Duration {
	switch {
	case q.hadParcel:
		return shipping.Patience + 2*peers.Beat
	case q.awaits == watchersTurn:
		return contention.MaxTurn + queueTimeout
	}
	return queueTimeout
}

// refuseFirst returns the effort that it took.
func (in *Intake) refuseFirst(v *View, q *Queue, cause error) (effort int) {
	first := q.tickets[0]
	in.refuse(v, q, cause, func(t *ticket) bool { return t == first })
	return effortPerTicket * len(q.tickets)
}

// refuse refuses some commands. With each go all that wait behind it on
// its connection, since a client may send its whole pipeline again.
func (in *Intake) refuse(v *View, q *Queue, cause error, isRefused func(*ticket) bool) {
	var refused []*ticket
	broken := map[uint64]bool{}
	q.tickets = slices.DeleteFunc(q.tickets, func(t *ticket) bool {
		if !isRefused(t) && !broken[t.Connection] {
			return false
		}
		broken[t.Connection] = t.Connection != 0
		refused = append(refused, t)
		return true
	})
	if s := q.suspension; s != nil {
		s.isBroken = true
		s.returned = min(s.returned, len(q.tickets))
	}
	for _, t := range refused {
		in.leave(q, t)
		t.account.Close(t.Size)
		t.Done(nil, cmp.Or(in.Refusal(v.Refusal), cause))
	}
}

func (in *Intake) queueOf(user admission.User, awaits awaited) *Queue {
	for _, q := range in.queues {
		if q.user == user && q.awaits == awaits {
			return q
		}
	}
	return nil
}

// queueWith returns the queue in which a connection has commands, or nil.
func (in *Intake) queueWith(connection uint64) *Queue {
	for _, q := range in.queues {
		if q.has(connection) {
			return q
		}
	}
	return nil
}

// has reports whether a connection's next command must wait in this queue.
func (q *Queue) has(connection uint64) bool {
	if q.suspension != nil {
		return connection == q.suspension.connection
	}
	return connection != 0 && q.connections[connection] > 0
}

func (in *Intake) addQueue(user admission.User, awaits awaited) *Queue {
	q := &Queue{user: user, awaits: awaits, connections: map[uint64]int{}}
	in.queues = append(in.queues, q)
	return q
}

func (in *Intake) push(q *Queue, t *ticket) {
	q.add(t)
	in.count(t, 1)
}

func (q *Queue) add(t *ticket) {
	q.tickets = append(q.tickets, t)
	if t.isUnloaded {
		q.unloaded = append(q.unloaded, t)
	}
	q.hadParcel = q.hadParcel || t.Shipment.Digest != nil || t.goesWhole
	q.connections[t.Connection]++
	q.reviewAt = min(q.reviewAt, q.giveUpAt(t))
}

func (q *Queue) pop() *ticket {
	t := q.tickets[0]
	q.tickets[0], q.tickets = nil, q.tickets[1:]
	return t
}

// leave follows a ticket's removal from q.tickets.
func (in *Intake) leave(q *Queue, t *ticket) {
	if q.connections[t.Connection]--; q.connections[t.Connection] == 0 {
		delete(q.connections, t.Connection)
	}
	t.isUnloaded = false
	t.releaseInputs()
	in.count(t, -1)
}

func (in *Intake) count(t *ticket, sign int) {
	in.all.Commands += sign
	in.all.Bytes += sign * t.Size
	if t.IsRead {
		in.reads.Commands += sign
		in.reads.Bytes += sign * t.Size
	}
}
