package outbox

import (
	"slices"
	"sync"
)

// perSender is how many outboxes may wait for each goroutine of a Sender.
const perSender = 16

// A Sender flushes outboxes for callers that have more to read. One packet from a node has the replies to many
// clients, and a goroutine for each would cost a third as much as their system calls. The zero value is ready.
type Sender struct {
	mu      sync.Mutex
	waiting []*Outbox
	running int
}

// Flush is the outbox's FlushAside.
func (s *Sender) Flush(o *Outbox) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting = append(s.waiting, o); len(s.waiting) > s.running*perSender {
		s.running++
		go s.run()
	}
}

func (s *Sender) run() {
	var room [perSender]*Outbox
	for some := s.take(room[:]); len(some) > 0; some = s.take(room[:]) {
		for _, o := range some {
			o.FlushAtOnce()
		}
	}
}

func (s *Sender) take(room []*Outbox) []*Outbox {
	s.mu.Lock()
	defer s.mu.Unlock()
	count := copy(room, s.waiting)
	if s.waiting = slices.Delete(s.waiting, 0, count); count == 0 {
		s.running--
	}
	return room[:count]
}
