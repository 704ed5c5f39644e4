package link

import (
	"sync"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Session is the answering end of one connection. One goroutine serves it, and the others reach that by Later.
type Session struct {
	// Handlers must see to one Reply for each request, at once or by way of Later. They must not block.
	Handlers [Kinds]func(Request)

	host Host
	from wire.NodeID
	wake func()

	last     header // of the caller's frames
	owesAck  bool
	replies  []reply
	backlog  int      // bytes in replies
	runnable []func() // taken from later

	mu    sync.Mutex
	later []func()
}

// NewSession is for a connection from a peer. The host must call Take soon after each call of wake, which must not block.
func NewSession(host Host, from wire.NodeID, wake func()) *Session {
	return &Session{host: host, from: from, wake: wake}
}

// Receive takes a frame of requests, and keeps it. Take must follow.
func (s *Session) Receive(frame []byte) error {
	in := Cursor{Rest: frame}
	s.last, s.owesAck = in.header(), true
	applied := s.host.Applied()
	view := s.host.Views.Load()
	isWelcome := view.Agrees(s.last.Stamp, applied) && !view.shutsOut(s.from)
	for len(in.Rest) > 0 {
		switch r := in.request(); {
		case in.IsGarbled:
		case !isWelcome || r.Kind >= Kinds || s.Handlers[r.Kind] == nil:
			s.Reply(r.ID, Unfit, nil)
		default:
			s.Handlers[r.Kind](r)
		}
	}
	if in.IsGarbled {
		return ErrGarbled
	}
	return nil
}

// Reply keeps the body.
func (s *Session) Reply(id uint64, status Status, body []byte) {
	s.replies = append(s.replies, reply{id, status, body})
	s.backlog += len(body)
}

// IsBacklogged reports whether a reply that may be large should be made Later.
func (s *Session) IsBacklogged() bool { return s.backlog >= maxFrame }

// Later has the session's goroutine call do, unless the connection has ended. Any goroutine may call it.
func (s *Session) Later(do func()) {
	s.mu.Lock()
	s.later = append(s.later, do)
	s.mu.Unlock()
	s.wake()
}

// Take appends the next frame, if there is one. The host calls it until there is none.
// Work that was put off waits for the replies before it, so a caller that does not read them pins few.
func (s *Session) Take(dst []byte) (_ []byte, found bool) {
	for !s.IsBacklogged() && s.runNext() {
	}
	if len(s.replies) == 0 && !s.owesAck {
		return dst, false
	}
	s.owesAck = false
	slot := min(s.host.Applied(), s.last.Slot)
	limit := len(dst) + maxFrame
	dst = appendHeader(dst, header{s.last.number, s.host.Views.Load().Stamp(slot)})
	for len(s.replies) > 0 && len(dst) < limit {
		dst = appendReply(dst, s.replies[0])
		s.backlog -= len(s.replies[0].body)
		s.replies[0] = reply{}
		s.replies = s.replies[1:]
	}
	return dst, true
}

func (s *Session) runNext() (found bool) {
	if len(s.runnable) == 0 {
		s.mu.Lock()
		s.runnable, s.later = s.later, nil
		s.mu.Unlock()
	}
	if len(s.runnable) == 0 {
		return false
	}
	do := s.runnable[0]
	s.runnable[0] = nil
	s.runnable = s.runnable[1:]
	do()
	return true
}
