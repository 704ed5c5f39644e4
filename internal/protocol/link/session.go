package link

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// A request that has waited so long for the replies before it is declined. Its own would hardly come in time.
	// So a link that is asked for more than it carries still carries what is awaited, and is idle soon after its callers are.
	maxWait = Timeout / 2

	// A session ends with so many bytes of requests waiting, as it does if its caller reads no replies.
	maxUnread = 64 << 20

	// With so many replies, a frame is sent before more requests are begun.
	maxReplies = 256
)

var errUnread = errors.New("too many requests are waiting for the replies before them")

// A Session is the answering end of one connection. One goroutine serves it, and the others reach that by Later.
type Session struct {
	// Handlers must see to one Reply for each request, at once or by way of Later. They must not block.
	Handlers [Kinds]func(Request)

	host Host
	from wire.NodeID
	wake func()

	last     header // of the caller's frames that it has begun
	owesAck  bool
	replies  []reply
	backlog  int       // bytes in replies
	runnable []func()  // taken from later
	taken    []arrival // from arrived

	mu      sync.Mutex
	later   []func()
	arrived []arrival
	unread  atomic.Int64 // bytes in arrived and taken
}

// An arrival is a frame that has requests left.
type arrival struct {
	header
	requests Cursor
	size     int
	at       time.Duration
	isBegun  bool
}

// NewSession is for a connection from a peer. The host must call Take soon after each call of wake, which must not block.
func NewSession(host Host, from wire.NodeID, wake func()) *Session {
	return &Session{host: host, from: from, wake: wake}
}

// Receive takes a frame of requests, and keeps it. It may run beside the session's goroutine, so that
// the time of each arrival is known even while that one waits to send.
func (s *Session) Receive(frame []byte) error {
	in := Cursor{Rest: frame}
	a := arrival{header: in.header(), size: len(frame), at: s.host.Clock().Mono}
	for a.requests = in; len(in.Rest) > 0; {
		in.request()
	}
	if in.IsGarbled {
		return ErrGarbled
	}
	if s.unread.Add(int64(a.size)) > maxUnread {
		return errUnread
	}
	s.mu.Lock()
	s.arrived = append(s.arrived, a)
	s.mu.Unlock()
	s.wake()
	return nil
}

// serveNext goes on with the oldest frame. Its requests wait for the replies before them, unless they are only to be declined.
func (s *Session) serveNext() (found bool) {
	if len(s.taken) == 0 {
		s.mu.Lock()
		s.taken, s.arrived = s.arrived, nil
		s.mu.Unlock()
	}
	if len(s.taken) == 0 {
		return false
	}
	a := &s.taken[0]
	if !a.isBegun {
		a.isBegun, s.last, s.owesAck = true, a.header, true
	}
	applied := s.host.Applied()
	view := s.host.Views.Load()
	isWelcome := view.Agrees(s.last.Stamp, applied) && !view.shutsOut(s.from)
	isLate := s.host.Clock().Mono-a.at >= maxWait
	for len(a.requests.Rest) > 0 {
		if s.IsBacklogged() && !isLate {
			return false
		}
		switch r := a.requests.request(); {
		case isLate:
			s.Reply(r.ID, Declined, nil)
		case !isWelcome || r.Kind >= Kinds || s.Handlers[r.Kind] == nil:
			s.Reply(r.ID, Unfit, nil)
		default:
			s.Handlers[r.Kind](r)
		}
	}
	s.unread.Add(-int64(a.size))
	*a = arrival{}
	s.taken = s.taken[1:]
	return true
}

// Reply keeps the body.
func (s *Session) Reply(id uint64, status Status, body []byte) {
	s.replies = append(s.replies, reply{id, status, body})
	s.backlog += len(body)
}

// IsBacklogged reports whether further replies should be made Later. No request is begun meanwhile.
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
	for !s.IsBacklogged() && s.runNext() || s.serveNext() && len(s.replies) < maxReplies {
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
