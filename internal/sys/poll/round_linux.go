package poll

import (
	"sync"
	"time"
)

// A round is the sockets whose turns one worker has taken.
type round struct {
	// The worker holds mu, except while a guest receives. Whoever gets it then may end the
	// round in the worker's place.
	mu        sync.Mutex
	receiving bool
	rescued   bool

	start          time.Time
	left, received []*socket
	room           [mostInRounds]*socket // for both
}

// serve returns false if the round was rescued, and so another worker has replaced this one.
func (r *round) serve(sockets []*socket, limit time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.start, r.left, r.received = time.Now(), sockets, sockets[:0]
	for len(r.left) > 0 && time.Since(r.start) < limit {
		s := r.left[0]
		if r.left = r.left[1:]; r.receive(s) {
			r.received = append(r.received, s)
		} else {
			s.endTurn(false)
		}
	}
	r.end()
	return !r.rescued
}

func (r *round) receive(s *socket) bool {
	r.receiving = true
	r.mu.Unlock()
	s.meter.setTurn(true)
	quick := s.guest.Receive()
	s.meter.setTurn(false)
	r.mu.Lock()
	r.receiving = false
	return quick
}

func (r *round) end() {
	for _, s := range r.left {
		s.endTurn(false)
	}
	for _, s := range r.received {
		s.guest.Send()
		s.endTurn(true)
	}
	r.left, r.received = nil, nil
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
