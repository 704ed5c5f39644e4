package notify

import (
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
)

const (
	// MaxQueued bounds what waits for one client. It is Redis's limit for a subscriber.
	MaxQueued = 32 << 20

	// pushOverhead is about what a push takes in a queue that has doubled.
	pushOverhead = 96

	// A Drain stops after about so many bytes, so that the connection can send them.
	drainSize = 32 << 10

	// A queue keeps room for so many pushes while it is empty.
	keptPushes = 64
)

// A Client is a connection, as its Session sees it.
type Client interface {
	// Deliver takes the connection's lock, and calls Drain and flushes until nothing is left. It may wait for the socket.
	Deliver()

	// Drop closes the connection at once. It must not wait.
	Drop(reason string)

	// The rest is called under the connection's lock.

	Version() resp.Version

	// Send puts bytes behind the replies so far. It does not keep the slice.
	Send([]byte)

	// OpenSource is called when the session first wants something.
	OpenSource(Sink) Source
}

// A Session is one connection's subscriptions and tracking.
//
// Its source pushes to a bounded queue, and does not wait for this client. The courier then has the connection
// drain that queue under its own lock. So a push never lands inside a reply, and is spelled in the version of
// the protocol that holds when it is sent. A client that lets the queue fill is dropped.
//
// Except for Push, its methods must be called under the connection's lock.
type Session struct {
	courier *Courier
	id      int64

	source   Source // nil until it is needed
	changing bool   // a command has yet to confirm its subscriptions, so no message may be sent
	framed   bool   // the client is an edge: see frames.go
	tracking tracking
	reads    reads
	refused  refusedKeys
	scratch  []byte

	mu       sync.Mutex
	client   Client // nil after Close, since the hub may point here for long
	user     string
	queue    []Push
	next     int       // the first in queue that is yet to be sent
	queued   int       // bytes
	idleFrom time.Time // of the first push that found others waiting, since the client last took one
	summoned bool
	ended    bool
}

var noInterests Interests

func (s *Session) interests() *Interests {
	if s.source == nil {
		return &noInterests
	}
	return s.source.Interests()
}

func (s *Session) openSource() Source {
	if s.source == nil {
		s.source = s.client.OpenSource(s)
	}
	return s.source
}

func (s *Session) closeSource() {
	if s.source != nil {
		s.source.Close()
		s.source = nil
	}
}

// LogIn follows a login. It reports false if the connection must end, because it still listens with another user's rights.
func (s *Session) LogIn(user string) (ok bool) {
	if user == s.user {
		return true
	}
	if s.interests().Subscribed() || s.tracking.on || s.framed {
		return false
	}
	s.closeSource()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.user = user
	return true
}

// Close ends the session. Any later Drain does nothing.
func (s *Session) Close() {
	s.closeSource()
	if s.tracking.redirect != 0 { // The client may keep its cache for as long as the other connection lasts.
		s.redirect(Push{Type: Invalidation})
	}
	s.courier.forget(s)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end()
	s.client = nil
}

// Push implements Sink. Any goroutine may call it.
func (s *Session) Push(p Push) {
	s.enqueue(p)
	if c := s.courier; c.queued.Load() > c.limit && (c.notices != nil || s.backlog() > p.Memory()+drainSize) { // At an edge, only its own feed waits.
		c.keepWithinLimit()
	}
}

func (s *Session) enqueue(p Push) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.ended:
	case p.Type == Cut:
		s.drop(string(p.Name))
	case s.queued > MaxQueued:
		s.drop(tooSlow)
	default:
		if s.next > len(s.queue)/2 && len(s.queue) == cap(s.queue) {
			s.queue = append([]Push(nil), s.queue[s.next:]...)
			s.next = 0
		}
		if s.queued > 0 && s.idleFrom.IsZero() {
			s.idleFrom = time.Now()
		}
		s.queue = append(s.queue, p)
		s.queued += p.Memory()
		s.courier.charge(p.Body, 1)
		s.summon()
	}
}

// summon sees that a Deliver is on its way. It needs mu, as do the next three.
func (s *Session) summon() {
	if !s.summoned && s.queued > 0 {
		s.summoned = true
		s.courier.summon(s.client)
	}
}

func (s *Session) drop(reason string) {
	s.end()
	s.client.Drop(reason)
}

func (s *Session) end() {
	s.ended = true
	for s.queued > 0 {
		s.dequeue()
	}
}

func (s *Session) dequeue() Push {
	p := s.queue[s.next]
	s.queue[s.next] = Push{}
	s.next++
	s.queued -= p.Memory()
	s.courier.charge(p.Body, -1)
	if s.next == len(s.queue) {
		s.next = 0
		s.queue = s.queue[:0]
		if cap(s.queue) > keptPushes {
			s.queue = nil
		}
	}
	return p
}

func (s *Session) take() (_ Push, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queued == 0 || s.changing {
		s.summoned = false
		return Push{}, false
	}
	s.idleFrom = time.Time{}
	return s.dequeue(), true
}

// Drain sends some of what is queued, and reports whether to call it again.
func (s *Session) Drain() (more bool) { return s.drain(drainSize) }

func (s *Session) drain(bytes int) (more bool) {
	for bytes > 0 {
		p, found := s.take()
		if !found {
			return false
		}
		s.send(p)
		bytes -= p.Memory()
	}
	return true
}

func (s *Session) backlog() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queued
}

// backlogIfIdle is zero unless the client has taken nothing for so long.
func (s *Session) backlogIfIdle(idle time.Duration) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if idle > 0 && (s.idleFrom.IsZero() || time.Since(s.idleFrom) < idle) {
		return 0
	}
	return s.queued
}

// bytesBeforeFirst measures the queue up to the first push that matches, or all of it.
func (s *Session) bytesBeforeFirst(matches func(Push) bool) (bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.queue[s.next:] {
		if matches(p) {
			break
		}
		bytes += p.Memory()
	}
	return bytes
}

// bytesThroughLast measures the queue through the last push that matches, or none of it.
func (s *Session) bytesThroughLast(matches func(Push) bool) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes := s.queued
	for _, p := range slices.Backward(s.queue[s.next:]) {
		if matches(p) {
			break
		}
		bytes -= p.Memory()
	}
	return bytes
}

// change calls a source, which may let go of the connection's lock meanwhile.
func (s *Session) change(call func() error) error {
	s.changing = true
	err := call()
	s.changing = false
	s.mu.Lock()
	defer s.mu.Unlock()
	s.summon()
	return err
}

func (s *Session) send(p Push) {
	switch {
	case p.unsure && !kv.Matches([]byte(p.Pattern), p.Name):
	case s.framed:
		s.sendFrame(p)
	case p.Type == Message:
		s.sendMessage(p)
	case p.redirected:
		s.sendInvalidation(p)
	default:
		s.invalidate(p)
	}
}

// sendScratch sends what has been appended to the empty scratch.
func (s *Session) sendScratch(out []byte) {
	s.client.Send(out)
	s.scratch = out[:0]
}

// sendWithPayload is sendScratch with one more string at the end, which is not copied if it is large.
func (s *Session) sendWithPayload(out, payload []byte) {
	const large = 1 << 10
	if len(payload) < large {
		s.sendScratch(resp.AppendBulk(out, payload))
		return
	}
	header := len(out)
	out = resp.AppendArray(out, len(payload))
	out[header] = '$'
	s.sendScratch(out)
	s.client.Send(payload)
	s.sendScratch(append(s.scratch, "\r\n"...))
}
