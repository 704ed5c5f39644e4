package release

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/flat"
)

// Stop times trust wall clocks, so both of their effects are also bounded on the
// monotonic clock: a leader whose clock is an hour fast blocks no key (R9).
const (
	// LongestStop is how long after its receipt a stamp takes effect at the latest.
	LongestStop = 450 * time.Millisecond

	// longestWait is how long after R5 holds a stamp's wait ends at the latest.
	// Every responder had the write by then, so all their stamps are in effect. It is over
	// six fifths of LongestStop, since this clock may be slewed fast and a responder's slow.
	longestWait = 550 * time.Millisecond
)

// Needs is what a chosen slot waits for, besides the release of every earlier slot.
type Needs struct {
	// Audiences must each be cleared (R5).
	Audiences []*roster.Audience

	// StopTime, if set, must then have passed on every clock that is within ClockBound (R9).
	StopTime   time.Duration
	ClockBound time.Duration

	// TrueTime says instead that true time must have passed StopTime (R17).
	TrueTime bool

	// Earlier slots with one of these hashes or ties must be carried out first.
	Hashes []uint64
	Ties   []uint64

	// So must those on this chain, unless it is zero. It is kept apart from the ties,
	// since some of those are hashes that a client can make equal to a chain's number.
	Chain uint32

	// AfterAll waits until every earlier slot is settled.
	AfterAll bool

	// Wall makes every later slot wait until this one is carried out.
	Wall bool

	// User says whose turn the slot takes, once it waits for nothing else.
	User uint32
}

// Tracker takes slots in log order as they are chosen, and releases them in log order (R5).
// It gives each back twice: once to be carried out, and again in log order when it is
// settled, that is, when all before it are carried out too.
//
// A slot is due once its own audiences are cleared and its stop time has passed. It is
// released once every earlier slot is due as well. The waits of different slots run at the
// same time, and need only reports and clocks, so they neither add up nor form a cycle.
//
// A write takes effect when the first node releases it. From then on every read of its keys,
// or of any earlier write's, waits for that write or shows it. So released slots that share
// no key can be carried out in turns by user, and no client can tell.
type Tracker[T any] struct {
	// OnCleared, if set, hears of each slot that has only its stop time left to wait for.
	OnCleared func(wire.Slot, *Needs)

	unsettled  []*waiter[T]      // in log order
	unreleased []*waiter[T]      // the last of those; the first of them is not due
	ready      turns[*waiter[T]] // waiting for nothing, but not yet handed out

	queues  []*queue[T]          // for R5; none is empty
	stopped []*waiter[T]         // cleared, and waiting for a stop time
	wall    *waiter[T]           // the newest wall, until it is handed out
	last    flat.Map[*waiter[T]] // the newest slot with each hash or tie, until it is handed out
	chains  flat.Map[*waiter[T]] // the same for each chain
}

type waiter[T any] struct {
	Needs
	slot  wire.Slot
	value T

	uncleared int           // audiences for which R5 does not hold yet
	clearedAt time.Duration // when the last of them was
	due       bool

	waits     int // its release counts as one, and each slot that it follows as another
	followers []*waiter[T]
	handedOut bool
}

type queue[T any] struct {
	audience *roster.Audience
	waiters  []*waiter[T] // in log order
}

// NewTracker returns an empty tracker.
func NewTracker[T any]() *Tracker[T] {
	return &Tracker[T]{}
}

// Add takes the next chosen slot.
func (t *Tracker[T]) Add(slot wire.Slot, needs Needs, value T) {
	w := &waiter[T]{Needs: needs, slot: slot, value: value, waits: 1, uncleared: len(needs.Audiences)}
	for _, audience := range w.Audiences {
		q := t.queue(audience)
		q.waiters = append(q.waiters, w)
	}
	for _, hashes := range [...][]uint64{w.Hashes, w.Ties} {
		for _, hash := range hashes {
			w.follow(t.last.Put(hash, w))
		}
	}
	if w.Chain != 0 {
		w.follow(t.chains.Put(uint64(w.Chain), w))
	}
	// Each wall waits for the one before it, so to follow the newest is to follow them all.
	w.follow(t.wall)
	if w.Wall {
		t.wall = w
	}
	if w.AfterAll && len(t.unsettled) > 0 {
		w.waits++
	}
	t.unsettled = append(t.unsettled, w)
	t.unreleased = append(t.unreleased, w)
	if w.uncleared == 0 {
		t.fallDue(w)
	}
}

// fallDue ends a slot's own wait, and releases the slots before which none is still waiting.
func (t *Tracker[T]) fallDue(w *waiter[T]) {
	w.due = true
	for len(t.unreleased) > 0 && t.unreleased[0].due {
		t.satisfy(pop(&t.unreleased))
	}
}

// Warm overlaps the cache misses of adding or releasing slots with these hashes.
func (t *Tracker[T]) Warm(hashes []uint64) {
	for _, hash := range hashes {
		t.last.Warm(hash)
	}
}

func (t *Tracker[T]) queue(audience *roster.Audience) *queue[T] {
	for _, q := range t.queues {
		if q.audience == audience {
			return q
		}
	}
	t.queues = append(t.queues, &queue[T]{audience: audience})
	return t.queues[len(t.queues)-1]
}

func (w *waiter[T]) follow(earlier *waiter[T]) {
	if earlier != nil && earlier != w {
		earlier.followers = append(earlier.followers, w)
		w.waits++
	}
}

// satisfy strikes off one of the things that w waits for.
func (t *Tracker[T]) satisfy(w *waiter[T]) {
	if w.waits--; w.waits == 0 {
		t.ready.push(w.User, w)
	}
}

// Advance applies the latest evidence. Some peer has found everything through
// known to be released. bound is this node's max_clock_offset, or zero if it
// does not trust its wall clock.
//
// It returns how soon a stop time's wait ends, or zero if none is waiting.
func (t *Tracker[T]) Advance(evidence *Evidence, known wire.Slot, now wire.Time, bound time.Duration) time.Duration {
	t.queues = slices.DeleteFunc(t.queues, func(q *queue[T]) bool {
		cleared := max(known, evidence.Cleared(q.audience, q.waiters[0].slot))
		for len(q.waiters) > 0 && q.waiters[0].slot <= cleared {
			t.clear(pop(&q.waiters), now)
		}
		return len(q.waiters) == 0
	})
	var soonest time.Duration
	t.stopped = slices.DeleteFunc(t.stopped, func(w *waiter[T]) bool {
		left := w.stopWait(now, bound, evidence.Passed)
		if left <= 0 || w.slot <= known {
			t.fallDue(w)
			return true
		}
		if soonest == 0 || left < soonest {
			soonest = left
		}
		return false
	})
	return soonest
}

func (t *Tracker[T]) clear(w *waiter[T], now wire.Time) {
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
func (w *waiter[T]) stopWait(now wire.Time, bound, passed time.Duration) time.Duration {
	left := w.clearedAt + longestWait - now.Mono
	if w.TrueTime {
		return min(w.StopTime-passed, left)
	}
	if bound > 0 {
		left = min(left, w.StopTime+max(w.ClockBound, bound)-now.Wall)
	}
	return left
}

// PeekReleased returns the slot that NextReleased would, and leaves it there.
func (t *Tracker[T]) PeekReleased() (value T, ok bool) {
	if w, ok := t.ready.peek(); ok {
		return w.value, true
	}
	return value, false
}

// Charge counts work against the user of the slot last returned. Of the slots that are
// released, those of the user who has been charged least come first.
func (t *Tracker[T]) Charge(work int) { t.ready.charge(work) }

// Rest withholds the slots of the user whose slot was last returned, until EndRest.
func (t *Tracker[T]) Rest() { t.ready.rest() }

// EndRest lets every user take turns again.
func (t *Tracker[T]) EndRest() { t.ready.endRest() }

// NextReleased returns a slot that is released and has not been returned yet.
// The caller must carry it out before it calls the tracker again.
func (t *Tracker[T]) NextReleased() (value T, ok bool) {
	w, ok := t.ready.pop()
	if !ok {
		return value, false
	}
	w.handedOut = true
	for _, hashes := range [...][]uint64{w.Hashes, w.Ties} {
		for _, hash := range hashes {
			t.last.Remove(hash, w)
		}
	}
	if w.Chain != 0 {
		t.chains.Remove(uint64(w.Chain), w)
	}
	if t.wall == w {
		t.wall = nil
	}
	for _, follower := range w.followers {
		t.satisfy(follower)
	}
	return w.value, true
}

// NextSettled returns the next slot in log order, if it is carried out. The caller
// must settle it before it calls the tracker again.
func (t *Tracker[T]) NextSettled() (value T, ok bool) {
	if len(t.unsettled) == 0 || !t.unsettled[0].handedOut {
		return value, false
	}
	w := pop(&t.unsettled)
	if len(t.unsettled) > 0 && t.unsettled[0].AfterAll {
		t.satisfy(t.unsettled[0])
	}
	return w.value, true
}

func pop[T any](s *[]*T) *T {
	first := (*s)[0]
	(*s)[0] = nil
	*s = (*s)[1:]
	return first
}
