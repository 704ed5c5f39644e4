package poll

import (
	"sync"
	"time"

	"github.com/perchdb/perch/internal/sys/prefetch"
)

// A group ends at groupSize cache misses, which is more than a processor can overlap. In a much
// larger one, what was fetched first has left the nearest caches again by the time it is used.
const groupSize = 32

// A round is the sockets whose turns one worker has taken. Each goes from left, by way of
// grouped if its guest is that, to answered.
type round struct {
	// The worker holds mu, except while a guest receives or answers. Whoever gets it then may end the
	// round in the worker's place.
	mu        sync.Mutex
	receiving bool
	rescued   bool
	replied   bool // a guest has sent something; the worker clears this

	start                   time.Time
	left, grouped, answered []*socket
	room                    [mostInRounds]*socket // for left and answered
	groupRoom               [groupSize]*socket
	guests                  [groupSize]Grouped
}

// serve may leave the round rescued. Another worker has then replaced this one.
func (r *round) serve(sockets []*socket, limit time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.start, r.left, r.answered = time.Now(), sockets, sockets[:0]
	for len(r.left) > 0 && time.Since(r.start) < limit {
		r.receiveGroup()
		for len(r.grouped) > 0 && time.Since(r.start) < limit {
			s := r.grouped[0]
			r.grouped = r.grouped[1:]
			if r.call(s, s.grouped.Answer) {
				r.answered = append(r.answered, s)
			}
		}
	}
	r.end()
}

// receiveGroup stops early at a guest that is not Grouped, since that may have taken long.
func (r *round) receiveGroup() {
	r.grouped = r.groupRoom[:0]
	for misses := 0; len(r.left) > 0 && misses < groupSize; {
		s := r.left[0]
		r.left = r.left[1:]
		expectFirst(r.left)
		if s.grouped == nil {
			if r.call(s, s.guest.Receive) {
				r.answered = append(r.answered, s)
			}
			break
		}
		if r.call(s, s.guest.Receive) {
			r.guests[len(r.grouped)] = s.grouped
			r.grouped = append(r.grouped, s)
			misses += max(s.grouped.Misses(), 1)
		}
	}
	if group := r.guests[:len(r.grouped)]; len(group) > 0 {
		group[0].Prefetch(group)
		clear(group)
	}
}

// call has a socket's guest take a step, and ends the socket's turn if it declines.
func (r *round) call(s *socket, step func() bool) bool {
	r.receiving = true
	r.mu.Unlock()
	quick := step()
	r.mu.Lock()
	r.receiving = false
	if !quick {
		s.endTurn(false)
	}
	return quick
}

func (r *round) end() {
	for _, s := range r.left {
		s.endTurn(false)
	}
	for _, s := range r.grouped {
		s.guest.Send()
		s.endTurn(false)
	}
	for i, s := range r.answered {
		expectFirst(r.answered[i+1:])
		before := s.writes.Load()
		s.guest.Send()
		if s.writes.Load() != before {
			r.replied = true
		}
		s.endTurn(true)
	}
	r.left, r.grouped, r.answered = nil, nil, nil
}

// expectFirst comes before a system call, which hides the next socket's cache misses.
func expectFirst(sockets []*socket) {
	if len(sockets) > 1 {
		prefetch.Value(sockets[1])
	}
	if len(sockets) > 0 && sockets[0].grouped != nil {
		sockets[0].grouped.Expect()
	}
}

// rescue ends the round if a guest is holding it up. That guest keeps the worker.
func (r *round) rescue() bool {
	if !r.mu.TryLock() {
		return false
	}
	defer r.mu.Unlock()
	if !r.receiving || r.rescued || time.Since(r.start) < stuckAfter {
		return false
	}
	r.end()
	r.rescued = true
	return true
}
