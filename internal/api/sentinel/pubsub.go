package sentinel

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/sys/queue"
)

const (
	// keptEvents is how far a subscriber may fall behind before it loses its connection.
	keptEvents = 1024

	// These bound what one connection can make the node remember. Stock clients need six short names.
	maxSubscriptions = 32
	maxChannelSize   = 64

	// At an event, rueidis unsubscribes, waits for the reply, and subscribes again. Meanwhile it has room for 16 events.
	// One more stops its reading, and it never follows a master again. A closed connection only makes it ask anew.
	maxEventsPerSubscription = 16
)

var errTooManySubscriptions = errors.New("ERR a connection may have 32 subscriptions, with names of up to 64 bytes")

// A channel is one on which events are published. Clients may subscribe to others, in vain.
type channel string

const (
	switchMaster channel = "+switch-master"
	wentDown     channel = "+sdown"
	cameUp       channel = "-sdown"
	newReplica   channel = "+slave"
)

var channels = []channel{switchMaster, wentDown, cameUp, newReplica}

type event struct {
	channel channel
	text    string

	// unheard is set for a new master, and is a time at which no client had heard of it. A client that has subscribed since may
	// be writing there already. ioredis would hang up at the news all the same, and send those writes again.
	unheard time.Duration
}

type publishedEvent struct {
	event
	at time.Time
}

// events keeps the latest events, once for all subscribers. Each has only a position in
// them, so one that does not read costs no memory and delays nobody.
type events struct {
	mu        sync.Mutex
	recent    []publishedEvent
	count     int // ever published
	listeners map[queue.Bell]struct{}
}

func (e *events) publish(news []event) {
	if len(news) == 0 {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.count += len(news)
	for _, item := range news {
		e.recent = append(e.recent, publishedEvent{item, time.Now()})
	}
	e.recent = e.recent[max(len(e.recent)-keptEvents, 0):]
	for bell := range e.listeners {
		bell.Ring()
	}
}

// dropSubscribers makes every subscriber lose its connection.
func (e *events) dropSubscribers() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.count++
	e.recent = nil // Each has now missed an event.
	for bell := range e.listeners {
		bell.Ring()
	}
}

// listen has a bell rung for each event after the position that it returns.
func (e *events) listen(bell queue.Bell) (position int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.listeners == nil {
		e.listeners = map[queue.Bell]struct{}{}
	}
	e.listeners[bell] = struct{}{}
	return e.count
}

func (e *events) stopListening(bell queue.Bell) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.listeners, bell)
}

// after returns the events after a position, unless some of them are gone.
func (e *events) after(position int) (news []publishedEvent, complete bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	behind := e.count - position
	if behind > len(e.recent) {
		return nil, false
	}
	return e.recent[len(e.recent)-behind:], true
}

type subscription struct {
	name    string
	pattern bool
	matches []channel
}

func newSubscription(name []byte, pattern bool) subscription {
	s := subscription{name: string(name), pattern: pattern}
	for _, c := range channels {
		if pattern && kv.Matches(name, []byte(c)) || !pattern && s.name == string(c) {
			s.matches = append(s.matches, c)
		}
	}
	return s
}

func (s *session) find(name string, pattern bool) int {
	return slices.IndexFunc(s.subscriptions, func(sub subscription) bool { return sub.name == name && sub.pattern == pattern })
}

func (s *session) subscribe(r *reply, verb string, names [][]byte, pattern bool) {
	tooLong := slices.ContainsFunc(names, func(name []byte) bool { return len(name) > maxChannelSize })
	if tooLong || len(names) > maxSubscriptions {
		r.fail(errTooManySubscriptions)
		return
	}
	s.sentinel.asked.Store(true)
	s.eventsSent = 0
	if !s.listening {
		s.listening = true
		s.listeningSince = s.sentinel.record.Now()
		s.position = s.sentinel.events.listen(s.bell)
	}
	for _, name := range names {
		if s.find(string(name), pattern) < 0 {
			if len(s.subscriptions) == maxSubscriptions {
				r.fail(errTooManySubscriptions)
				return
			}
			s.subscriptions = append(s.subscriptions, newSubscription(name, pattern))
		}
		r.push(3, verb, string(name))
		r.number(len(s.subscriptions))
	}
}

// unsubscribe ends all subscriptions of the kind, if it is given no names.
func (s *session) unsubscribe(r *reply, verb string, names [][]byte, pattern bool) {
	s.resubscribes = true
	if len(names) > maxSubscriptions {
		r.fail(errTooManySubscriptions)
		return
	}
	if len(names) == 0 {
		for _, sub := range s.subscriptions {
			if sub.pattern == pattern {
				names = append(names, []byte(sub.name))
			}
		}
	}
	if len(names) == 0 {
		r.push(3, verb)
		r.out = r.version.AppendNull(r.out)
		r.number(len(s.subscriptions))
	}
	for _, name := range names {
		if i := s.find(string(name), pattern); i >= 0 {
			s.subscriptions = slices.Delete(s.subscriptions, i, i+1)
		}
		r.push(3, verb, string(name))
		r.number(len(s.subscriptions))
	}
}

// Published implements server.SentinelSession.
func (s *session) Published() queue.Bell { return s.bell }

// AppendMessages implements server.SentinelSession. It takes one event at a time, and rings
// for the next, so that no more than that waits in the connection's buffer.
func (s *session) AppendMessages(out []byte, version resp.Version) (_ []byte, complete bool) {
	news, complete := s.sentinel.events.after(s.position)
	if len(news) == 0 {
		return out, complete
	}
	s.position++
	if len(news) > 1 {
		s.bell.Ring()
	}
	e := news[0]
	if e.channel == switchMaster && s.listeningSince > e.unheard {
		return out, true
	}
	if e.channel == switchMaster && time.Since(e.at) > master.Validity {
		return out, false // The node was frozen, or the client does not read. There may be yet another master by now.
	}
	r := reply{out, version}
	for _, sub := range s.subscriptions {
		if !slices.Contains(sub.matches, e.channel) {
			continue
		}
		switch s.eventsSent++; {
		case s.resubscribes && s.eventsSent > maxEventsPerSubscription:
			return r.out, false
		case sub.pattern:
			r.push(4, "pmessage", sub.name, string(e.channel), e.text)
		default:
			r.push(3, "message", string(e.channel), e.text)
		}
	}
	return r.out, true
}

// Close implements server.SentinelSession.
func (s *session) Close() { s.sentinel.events.stopListening(s.bell) }
