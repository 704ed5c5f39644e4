package gate

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A multi-key read may have to start afresh after its wait: see many.go. After
	// this many waits it goes through the log instead.
	mostWaits = 3

	// mostResumed bounds the reads resumed in one round of the protocol's loop to a
	// millisecond or two. After a stall, one write may free a hundred thousand.
	mostResumed = 2048

	// A read of large values takes a thousand times as long, so they are timed as well.
	longestResume = 3 * time.Millisecond
)

// hold is a read that waits for the marks that its ticket names.
type hold struct {
	*Read
	done func(answered bool)

	number uint64
	since  time.Duration
	waits  int // how many tickets it has had
}

// Hold is Try for a read that may wait. It keeps its arguments, and calls look
// and then done either at once or from the protocol's loop, so they must not
// block. A read that is not answered must go elsewhere.
func (g *Gate) Hold(keys [][]byte, hashes []uint64, look func(), done func(answered bool)) {
	g.HoldInTurn(&Read{Keys: keys, Hashes: hashes, Look: look}, done)
}

// HoldInTurn is Hold for a read that may have a ticket and a cursor. The caller must
// leave the read alone until done is called.
func (g *Gate) HoldInTurn(r *Read, done func(answered bool)) {
	h := &hold{Read: r, done: done, number: g.holds.Add(1), since: g.clock().Mono}
	if r.Ticket.Valid() {
		h.waits = 1
	}
	g.decide(h)
}

func (g *Gate) decide(h *hold) {
	for {
		if verdict := g.TryInTurn(h.Read); verdict != Held {
			h.done(verdict == Answered)
			return
		}
		if !h.Ticket.Valid() {
			if h.waits == mostWaits {
				h.done(false)
				return
			}
			h.waits++
			h.Ticket = g.Ticket(h.Keys, h.Hashes)
		}
		if g.park(h) {
			return
		}
	}
}

// park leaves h with one of its keys, unless it has nothing to wait for. The key with
// the newest mark comes first, since that one usually goes last.
func (g *Gate) park(h *hold) bool {
	parksAt := func(id uint64) bool { return g.shard(id).park(id, h) }
	return parksAt(h.Ticket.key) || slices.ContainsFunc(h.Keys, func(key []byte) bool { return parksAt(g.id(key)) })
}

// park leaves h with a key, if that has a mark which h must wait for.
func (s *shard) park(id uint64, h *hold) bool {
	s.Lock()
	defer s.Unlock()
	k := s.keys.Get(id)
	if k == nil || k.marks[0].slot > h.Ticket.slot {
		return false
	}
	i := len(k.holds)
	for i > 0 && k.holds[i-1].Ticket.slot > h.Ticket.slot {
		i--
	}
	k.holds = slices.Insert(k.holds, i, h)
	s.holds, s.oldest = s.holds+1, min(s.oldest, h.since)
	return true
}

// Resume ends a round of the protocol's loop, and reports whether reads are left
// for the next round to resume.
func (g *Gate) Resume() (more bool) {
	g.resumeFreed()
	g.resumed, g.resuming = 0, 0
	return len(g.freed) > 0
}

// resumeFreed goes on with reads whose wait is over. One of a single key needs no
// second look at the lease: every write revealed before it took its ticket is now
// carried out. That is enough, unless its connection has shown a write since then.
func (g *Gate) resumeFreed() {
	for ; len(g.freed) > 0 && g.resumed < mostResumed && g.resuming < longestResume; g.resumed++ {
		h, start := g.freed[0], g.clock().Mono
		g.freed[0], g.freed = nil, g.freed[1:]
		if len(h.Keys) > 1 || h.Cursor.shownSince(h.Ticket) {
			g.decide(h)
		} else {
			h.Look()
			g.noteShown(h.Read)
			h.done(true)
		}
		g.resuming += g.clock().Mono - start
	}
}

// Expire gives up on the reads that have been held since the given time on the
// monotonic clock, or longer.
func (g *Gate) Expire(since time.Duration) {
	var expired []*hold
	for i := range g.shards {
		expired = g.shards[i].expire(since, expired)
	}
	// The order of a map must not show, or a simulation would not replay.
	slices.SortFunc(expired, func(a, b *hold) int { return cmp.Compare(a.number, b.number) })
	for _, h := range expired {
		h.done(false)
	}
}

func (s *shard) expire(since time.Duration, expired []*hold) []*hold {
	s.Lock()
	defer s.Unlock()
	if s.holds == 0 || s.oldest > since {
		return expired
	}
	s.oldest = math.MaxInt64
	for k := range s.keys.Values() {
		k.holds = slices.DeleteFunc(k.holds, func(h *hold) bool {
			if h.since > since {
				s.oldest = min(s.oldest, h.since)
				return false
			}
			expired = append(expired, h)
			s.holds--
			return true
		})
	}
	return expired
}
