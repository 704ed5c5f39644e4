package sequence

import (
	"sync/atomic"
	"time"
)

// Once a command is refused, every write behind it in its pipeline is refused too. So an
// application can send the pipeline again from there, and its writes keep their order.
//
// The Redis protocol does not say where a pipeline ends, and a long one arrives in many
// packets. So the refusal stands until the client pauses between two commands. The last
// reply is withheld until then. A client that waits for all its replies therefore always
// does pause, and what it sends next is never taken for a part of the old pipeline.
//
// A packet can be later than any pause. So the server also words its refusals in such a
// way that no stock client resends a pipeline by itself: see server/refusals.go.
const (
	// A pause is an interval of this length in which nothing arrives.
	pauseInterval = 10 * time.Millisecond

	// A pause ends a refusal only after so many intervals, which outlast one lost packet.
	minIntervals = 25

	// A connection that many callers share may never pause. Once input has come in busyIntervals,
	// it is enough that all of it has been taken, and after maxIntervals not even that.
	// An interval does not count if nothing was read while commands were waiting: the
	// host may have had no room for the rest of the pipeline.
	busyIntervals = 10
	maxIntervals  = 100
)

// A pipeline is the commands that arrive from the end of one refusal to the end of the next.
type pipeline struct {
	refused atomic.Uint64 // the lowest number of a command that was refused, or zero
}

func (p *pipeline) refuseFrom(number uint64) {
	for {
		old := p.refused.Load()
		if old != 0 && old <= number {
			return
		}
		if p.refused.CompareAndSwap(old, number) {
			return
		}
	}
}

// Vetoed reports whether a write must be refused, because a command before it was. The
// writes of a run start before the fate of the earlier ones is known. So whoever accepts
// writes for the log must ask this of each, in order, and from any goroutine.
func (p *Place) Vetoed() bool { return p.Veto().Stands() }

// A Veto is all that Vetoed needs of a Place. To ask it touches no memory that is the command's own.
type Veto struct {
	pipeline *pipeline
	number   uint64
}

// Veto may be called on a nil Place.
func (p *Place) Veto() Veto {
	if p == nil || p.Kind != Write {
		return Veto{}
	}
	return Veto{p.pipeline, p.number}
}

// Stands is Vetoed.
func (v Veto) Stands() bool {
	if v.pipeline == nil {
		return false
	}
	refused := v.pipeline.refused.Load()
	return refused != 0 && refused < v.number
}

// refusal waits for the end of a pipeline in which a command was refused.
type refusal struct {
	pipeline *pipeline // the one that commands join; nil until one has

	standing  bool
	intervals int // for which it has stood
	busy      int // those in which input came
	received  int // the connection's count at the start of the last
}

func (r *refusal) current() *pipeline {
	if r.pipeline == nil {
		r.pipeline = &pipeline{}
	}
	return r.pipeline
}

// Refuse is for a host that sheds load, and so answers a read with a refusal at once. That
// reply is not withheld.
func (q *Queue[C]) Refuse() {
	p := &Place{}
	if q.Idle() {
		q.added++
		p.number = q.added
		p.pipeline = q.refusal.current()
	} else {
		p = q.commands[0].place()
	}
	p.End(Refused)
	q.beginRefusing(p.pipeline)
}

// RefuseNext is for a host that sheds load. The write that it adds next begins a refusal.
func (q *Queue[C]) RefuseNext() { q.overdue = true }

// IsRefusing reports whether a write that is added now will be refused, because one before it was.
func (q *Queue[C]) IsRefusing() bool { return q.refusal.standing }

// RefuseUnread is for a host that had no room to read on while a write timed out. The writes in its
// input have waited as long, so it is too late to start them. The first of them begins a refusal.
func (q *Queue[C]) RefuseUnread() {
	if !q.overdue && !q.refusal.standing {
		q.overdue = true
		q.lookForOverdue()
	}
}

// lookForOverdue ends RefuseUnread once the input has run out without a write. The next may be hours away.
func (q *Queue[C]) lookForOverdue() {
	_, more := q.connection.Input()
	q.overdue = q.overdue && more && q.connection.Alive()
	if q.overdue {
		q.connection.After(pauseInterval, q.lookForOverdue)
	}
}

func (q *Queue[C]) beginRefusing(refused *pipeline) {
	if q.strict {
		return // This one never ends, so there is no pause to look for.
	}
	r := &q.refusal
	if r.standing || refused != r.pipeline {
		return
	}
	r.standing = true
	r.received, _ = q.connection.Input()
	q.connection.After(pauseInterval, q.lookForPause)
}

func (q *Queue[C]) lookForPause() {
	if !q.connection.Alive() {
		return // Its commands will never leave, so the refusal would stand for ever.
	}
	if q.expects { // The pause is the host's own.
		q.connection.After(pauseInterval, q.lookForPause)
		return
	}
	r := &q.refusal
	received, more := q.connection.Input()
	paused := received == r.received
	r.received = received
	if !paused || len(q.commands) <= 1 {
		r.intervals++
	}
	if !paused {
		r.busy++
	}
	waited := paused && (r.intervals >= minIntervals || q.hasLongSilence())
	ended := !more && (waited || r.busy >= busyIntervals)
	if !ended && r.intervals < maxIntervals {
		q.connection.After(pauseInterval, q.lookForPause)
		return
	}
	*r = refusal{}
	q.Advance()
}

func (q *Queue[C]) hasLongSilence() bool {
	return q.Silence != nil && q.Silence() >= minIntervals*pauseInterval
}

// WithholdsReply reports whether the queue's only command is waiting for the next, or for a
// pause. The host must then take another, however short of memory it is.
func (q *Queue[C]) WithholdsReply() bool {
	return len(q.commands) == 1 && !q.expects && (q.refusal.standing || q.AwaitsMore && q.commands[0].place().mayBeAnsweredNow())
}

func (p *Place) mayBeAnsweredNow() bool { return p.finished || p.Kind == Local || p.Kind == Read }

// AwaitSilence withholds the last reply until no input has come for some time. Silence must be set.
func (q *Queue[C]) AwaitSilence(silence time.Duration) {
	wait := silence - q.Silence()
	if q.AwaitsMore || wait <= 0 || !q.connection.Alive() {
		return
	}
	q.AwaitsMore = true
	q.connection.After(min(wait, pauseInterval), func() {
		q.AwaitsMore = false
		q.AwaitSilence(silence)
		q.Advance()
	})
}

// Expect says whether the host has a command in hand that may have to wait before it is added. No refusal ends meanwhile.
func (q *Queue[C]) Expect(hasCommand bool) { q.expects = hasCommand }
