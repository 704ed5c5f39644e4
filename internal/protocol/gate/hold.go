package gate

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// maxResumed bounds the reads resumed in one round of the applier to a
	// millisecond or two. After a stall, one write may free a hundred thousand.
	maxResumed = 2048

	// A read of large values takes a thousand times as long, so they are timed as well.
	longestResume = 3 * time.Millisecond
)

// holds are the reads that wait for the applier.
type holds struct {
	mu     sync.Mutex
	waits  []wait        // by slot
	oldest time.Duration // no hold in waits began earlier; this spares Expire a look at each

	// The rest belongs to the applier.
	freed    []*hold       // their waits are over, and they are yet to be resumed
	resumed  int           // since the last call of Resume
	resuming time.Duration // how long those took
}

// A wait is the reads that wait for one slot, in the order in which they came.
type wait struct {
	slot  wire.Slot
	holds []*hold
}

type hold struct {
	ticket Ticket
	due    dueKey // by its last look
	keys   [][]byte
	look   Look
	done   func(answered bool)
	since  time.Duration
}

// Hold is Redeem for a read that may wait. It keeps its arguments, and calls look and then done. It does so
// at once, or else the applier or the loop does, so they must not block. A read that is not answered must go elsewhere.
func (g *Gate) Hold(t Ticket, keys [][]byte, look Look, done func(answered bool)) {
	verdict, due := g.redeem(&t, keys, look)
	if verdict == Held {
		h := &hold{ticket: t, due: due, keys: keys, look: look, done: done, since: g.clock().Mono}
		if g.park(h, false) {
			return
		}
		// The slot has just finished, and the applier may have gone idle.
		if verdict = g.lookAgain(h); verdict == Held {
			g.park(h, true) // The keys have changed again, so it is not idle for long.
			return
		}
	}
	done(verdict == Answered)
}

func (g *Gate) lookAgain(h *hold) (verdict Verdict) {
	verdict, h.due = g.redeem(&h.ticket, h.keys, h.look)
	return verdict
}

// park leaves a read for the applier. Unless it is forced to, it does so only if a call of Finish is sure to come.
func (g *Gate) park(h *hold, force bool) (parked bool) {
	s := &g.holds
	s.mu.Lock()
	defer s.mu.Unlock()
	slot := max(h.ticket.awaited(), g.started.load()) // under the lock, or Place might miss the read
	if h.due.deadline != 0 {
		slot = max(slot, g.closingOf(h.due)) // likewise for MarkClosing
	}
	if slot <= g.applied.load() && !force {
		return false
	}
	s.add(slot, h)
	return true
}

func (s *holds) add(slot wire.Slot, h *hold) {
	i, found := s.find(slot)
	if !found {
		s.waits = slices.Insert(s.waits, i, wait{slot: slot})
	}
	s.waits[i].holds = append(s.waits[i].holds, h)
	s.oldest = min(s.oldest, h.since)
}

func (s *holds) find(slot wire.Slot) (i int, found bool) {
	return slices.BinarySearchFunc(s.waits, slot, func(w wait, slot wire.Slot) int { return cmp.Compare(w.slot, slot) })
}

// take removes the reads that wait for a slot.
func (s *holds) take(slot wire.Slot) (taken []*hold) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, found := s.find(slot); found {
		taken = s.waits[i].holds
		s.waits = slices.Delete(s.waits, i, i+1)
	}
	return taken
}

// Resume ends a round of the applier, and reports whether reads are left for the next round
// to resume. The applier calls it every few milliseconds, even if it has no slot to run.
func (g *Gate) Resume() (more bool) {
	g.resumeFreed()
	g.holds.resumed = 0
	g.holds.resuming = 0
	return len(g.holds.freed) > 0
}

// resumeFreed answers reads whose wait is over. Between two slots none can be held again. But a round
// may end in the middle of a slot, and a read of its keys then waits for the rest.
func (g *Gate) resumeFreed() {
	s := &g.holds
	s.free(g.applied.load())
	if len(s.freed) == 0 {
		return
	}
	start := g.clock().Mono - s.resuming
	for len(s.freed) > 0 && s.resumed < maxResumed && s.resuming < longestResume {
		h := s.freed[0]
		s.freed[0] = nil
		s.freed = s.freed[1:]
		if verdict := g.lookAgain(h); verdict == Held {
			g.park(h, true)
		} else {
			h.done(verdict == Answered)
		}
		s.resumed++
		s.resuming = g.clock().Mono - start
	}
}

func (s *holds) free(applied wire.Slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.waits) > 0 && s.waits[0].slot <= applied {
		s.freed = append(s.freed, s.waits[0].holds...)
		s.waits[0] = wait{}
		s.waits = s.waits[1:]
	}
}

// Expire gives up on the reads that have been held since the given time on the monotonic
// clock, or longer. It also frees old marks. The loop calls it a few times a second.
func (g *Gate) Expire(since time.Duration) {
	g.index.sweep(g.applied.load())
	for _, h := range g.holds.expire(since) {
		h.done(false)
	}
}

func (s *holds) expire(since time.Duration) (expired []*hold) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.oldest > since {
		return nil
	}
	s.oldest = math.MaxInt64
	for i := range s.waits {
		s.waits[i].holds = slices.DeleteFunc(s.waits[i].holds, func(h *hold) bool {
			if h.since > since {
				s.oldest = min(s.oldest, h.since)
				return false
			}
			expired = append(expired, h)
			return true
		})
	}
	return expired
}
