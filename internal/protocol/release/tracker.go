package release

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/horizon"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Stop times trust wall clocks, so both of their effects are also bounded on the
// monotonic clock: a leader whose clock is an hour fast blocks no key (R9).
const (
	// LongestStop is how long after its receipt a stamp takes effect at the latest.
	LongestStop = horizon.Longest

	// longestWait is how long after R5 holds a stamp's wait ends at the latest.
	// Every responder had the write by then, so all their stamps are in effect. It is over
	// six fifths of LongestStop, since this clock may be slewed fast and a responder's slow.
	longestWait = 550 * time.Millisecond
)

// Needs is what a chosen slot waits for, besides the release of every earlier slot.
type Needs struct {
	// Audiences must each be cleared (R5).
	Audiences []*roster.Audience

	// ByHorizons lets horizons stand in for the receipts of timed holders. Ballot is then at least as high as the one that chose the slot (R32).
	ByHorizons bool
	Ballot     wire.Ballot

	// Notice, if set, is one whose receipt counts as that of the slot (R30).
	Notice Notice

	// StopTime, if set, must then have passed on every clock that is within ClockBound (R9).
	StopTime   time.Duration
	ClockBound time.Duration

	// TrueTime says instead that true time must have passed StopTime (R17).
	TrueTime bool
}

// Tracker takes slots in log order as they are chosen, and releases them in log order (R5).
//
// A slot is due once its own audiences are cleared and its stop time has passed. It is
// released once every earlier slot is due as well. The waits of different slots run at the
// same time, and need only reports and clocks, so they neither add up nor form a cycle.
//
// A write takes effect when the first node releases it. From then on every read of its keys,
// or of any earlier write's, waits for that write or shows it.
type Tracker struct {
	// OnCleared, if set, hears of each slot that has only its stop time left to wait for.
	OnCleared func(wire.Slot, *Needs)

	// Lapsed counts the slots for which horizons have stood in for a receipt (R32). The caller may reset it.
	Lapsed uint64

	now        time.Duration // of the last Advance, on the monotonic clock
	released   wire.Slot
	unreleased []*waiter // in log order; the first of them is not due

	queues  []*queue  // for R5; none is empty
	stopped []*waiter // cleared, and waiting for a stop time
	proofs  proofs
	memo    memo
}

type waiter struct {
	Needs
	slot wire.Slot

	uncleared int           // audiences for which R5 does not hold yet
	clearedAt time.Duration // when the last of them was
	due       bool

	// R32. Invariant: hasLapsed implies needsProof.
	hasLapsed  bool // horizons have cleared an audience here
	needsProof bool // or they may have at the peer on whose word this node went
	releasedAt time.Duration
}

type queue struct {
	audience *roster.Audience
	waiters  []*waiter // in log order
}

// NewTracker returns a tracker for the slots after one that is released.
func NewTracker(released wire.Slot) *Tracker {
	return &Tracker{released: released, proofs: proofs{start: released, inDoubt: true}}
}

// Released returns the slot through which all are released.
func (t *Tracker) Released() wire.Slot { return t.released }

// Add takes the next chosen slot.
func (t *Tracker) Add(slot wire.Slot, needs Needs) {
	w := &waiter{Needs: needs, slot: slot, uncleared: len(needs.Audiences)}
	for _, audience := range w.Audiences {
		q := t.queue(audience)
		q.waiters = append(q.waiters, w)
	}
	t.unreleased = append(t.unreleased, w)
	if w.uncleared == 0 {
		t.fallDue(w)
	}
}

// fallDue ends a slot's own wait, and releases the slots before which none is still waiting.
func (t *Tracker) fallDue(w *waiter) {
	w.due = true
	for len(t.unreleased) > 0 && t.unreleased[0].due {
		next := pop(&t.unreleased)
		t.released = next.slot
		if next.needsProof {
			next.releasedAt = t.now
			t.proofs.waiters = append(t.proofs.waiters, next)
		}
	}
}

func (t *Tracker) queue(audience *roster.Audience) *queue {
	for _, q := range t.queues {
		if q.audience == audience {
			return q
		}
	}
	t.queues = append(t.queues, &queue{audience: audience})
	return t.queues[len(t.queues)-1]
}

// Advance applies the latest evidence. Some peer has found everything through
// known to be released. bound is this node's max_clock_offset, or zero if it
// does not trust its wall clock.
//
// It returns how soon time alone ends a wait, or zero if it ends none.
func (t *Tracker) Advance(evidence *Evidence, known wire.Slot, now wire.Time, bound time.Duration) time.Duration {
	t.now = now.Mono
	t.memo.advance++
	evidence.memo = &t.memo
	defer func() { evidence.memo = nil }()
	soonest := never
	t.queues = slices.DeleteFunc(t.queues, func(q *queue) bool {
		soonest = min(soonest, t.advanceQueue(q, evidence, known, now, bound))
		return len(q.waiters) == 0
	})
	t.stopped = slices.DeleteFunc(t.stopped, func(w *waiter) bool {
		if w.hasLapsed && w.stopWait(now, bound, evidence.Passed) > longestWait && w.hasReceipts(evidence) {
			w.hasLapsed, w.clearedAt = false, now.Mono
		}
		left := w.stopWait(now, bound, evidence.Passed)
		if left <= 0 || w.slot <= known {
			t.fallDue(w)
			return true
		}
		soonest = min(soonest, left)
		return false
	})
	if soonest = min(soonest, t.proofs.advance(evidence, now, bound)); soonest == never {
		return 0
	}
	return soonest
}

// advanceQueue clears the slots for which R5 holds, and returns how soon horizons clear the next.
func (t *Tracker) advanceQueue(q *queue, evidence *Evidence, known wire.Slot, now wire.Time, bound time.Duration) time.Duration {
	cleared := evidence.Cleared(q.audience, q.waiters[0].slot)
	for len(q.waiters) > 0 {
		switch w := q.waiters[0]; {
		case w.slot <= cleared:
		case w.slot <= known:
			w.needsProof = w.ByHorizons
		case evidence.clearedByNotice(q.audience, w.slot, w.Notice):
		case !w.ByHorizons:
			return never
		default:
			if left := evidence.untilLapsed(q.audience, w, now, bound); left > 0 {
				return left
			}
			w.hasLapsed, w.needsProof = true, true
			t.Lapsed++
		}
		t.clear(pop(&q.waiters), now)
	}
	return never
}

func (w *waiter) hasReceipts(e *Evidence) bool {
	return !slices.ContainsFunc(w.Audiences, func(a *roster.Audience) bool { return e.Cleared(a, w.slot) < w.slot })
}

func (t *Tracker) clear(w *waiter, now wire.Time) {
	switch w.uncleared--; {
	case w.uncleared > 0:
	case w.StopTime == 0:
		t.fallDue(w)
	default:
		w.clearedAt = now.Mono
		t.stopped = append(t.stopped, w)
		if t.OnCleared != nil {
			t.OnCleared(w.slot, &w.Needs)
		}
	}
}

// stopWait returns how long some responder may go on ignoring the write (R9, R17).
func (w *waiter) stopWait(now wire.Time, bound, passed time.Duration) time.Duration {
	left := untilPassed(w.StopTime, w.ClockBound, w.TrueTime, now, bound, passed)
	if w.hasLapsed { // The limit counts from receipts, and some responder may have yet to receive the write.
		return left
	}
	return min(left, w.clearedAt+longestWait-now.Mono)
}

func pop[T any](s *[]*T) *T {
	first := (*s)[0]
	(*s)[0] = nil
	*s = (*s)[1:]
	return first
}
