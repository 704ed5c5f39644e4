package notify

import (
	"errors"
	"math"
	"sync/atomic"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/sys/access"
)

// interestOverhead is about what a subscription or a prefix takes besides its name.
const interestOverhead = 256

// paused is the position after which a paused listener gets messages.
const paused = math.MaxUint64

var (
	errTooManyInterests = errors.New("OOM this user's subscriptions and prefixes take all the memory that this node has for them: raise its --memory")
	errForgotten        = errors.New("NOLEASE this node no longer has the messages after that position")
)

// A Listener is one connection's place in a Hub. It implements Source.
type Listener struct {
	hub    *Hub
	sink   Sink
	user   *access.User // nil may hear everything
	writer uint64       // see notice.Notice

	// epoch grows when the listener forgets its keys. The table drops the older ones as it meets them.
	epoch atomic.Uint64

	// These change only in the hub's turn.
	interests Interests
	tracks    bool
	after     uint64 // it gets no message through this position
	resumable bool   // it gets a Mark after each command's messages
	unmarked  bool

	lastMessage uint64 // see overlaps
	overlaps    int    // how many of its subscriptions that message has met
}

// Listen returns a listener that wants nothing yet. It is not told of the changes of a writer, which is not zero.
func (h *Hub) Listen(sink Sink, user *access.User, writer uint64) *Listener {
	defer h.lock()()
	l := &Listener{hub: h, sink: sink, user: user, writer: writer}
	h.listeners[l] = struct{}{}
	h.countListener(user, 1)
	return l
}

func (h *Hub) countListener(user *access.User, change int) {
	if user == nil {
		return
	}
	if h.listenersOf[user.Name] += change; h.listenersOf[user.Name] == 0 {
		delete(h.listenersOf, user.Name)
	}
}

// Interests implements Source.
func (l *Listener) Interests() *Interests { return &l.interests }

// Add implements Source.
func (l *Listener) Add(kind Kind, names [][]byte) error {
	if kind == Key {
		l.track(names)
		return nil
	}
	bytes := 0
	for _, name := range names {
		if err := checkInterest(l.user, kind, name); err != nil {
			return err
		}
		bytes += interestOverhead + len(name)
	}
	h := l.hub
	defer h.lock()()
	if own := h.interestBytes[l.user]; 2*(own+bytes) > h.interestLimit-(h.allInterests-own) { // A user gets half of what the others leave.
		return errTooManyInterests
	}
	for _, name := range names {
		if !l.interests.Has(kind, name) {
			l.add(kind, string(name))
		}
	}
	if kind == Prefix {
		l.setTracks(true)
	}
	return nil
}

// track takes only the locks of its keys, except for the first time.
func (l *Listener) track(keys [][]byte) {
	h := l.hub
	if !l.tracks {
		unlock := h.lock()
		l.setTracks(true)
		unlock()
	}
	reader := reader{listener: l, epoch: l.epoch.Load(), seen: h.log.Position()}
	for _, key := range keys {
		if roster.IsWholeGroup(key) || mayRead(l.user, key) {
			h.tracked.add(key, reader)
		} else if l.resumable { // An edge would take the key for tracked, and another node may allow its read.
			l.sink.Push(Push{Type: Invalidation, Body: NewBody(key, nil)})
		}
	}
}

func (l *Listener) setTracks(tracks bool) {
	h := l.hub
	switch {
	case tracks == l.tracks:
		return
	case tracks:
		h.trackers++
	default:
		h.trackers--
		l.epoch.Add(1)
	}
	l.tracks = tracks
	h.log.Notices().WantChanges(h.trackers > 0)
	if h.trackers == 0 {
		h.tracked.clear()
	}
}

// Remove implements Source.
func (l *Listener) Remove(kind Kind, names [][]byte) {
	defer l.hub.lock()()
	if kind == Key {
		l.setTracks(false)
		return
	}
	for _, name := range names {
		if l.interests.Has(kind, name) {
			l.remove(kind, string(name))
		}
	}
}

// CatchUp implements Source, for the messages that this node has applied.
func (l *Listener) CatchUp() error {
	l.hub.Dispatch()
	return nil
}

// Close implements Source.
func (l *Listener) Close() {
	defer l.hub.tracked.noteClosed()
	defer l.hub.lock()()
	for kind, names := range l.interests {
		for name := range names {
			l.remove(Kind(kind), name)
		}
	}
	l.setTracks(false)
	if _, isOpen := l.hub.listeners[l]; isOpen {
		l.hub.countListener(l.user, -1)
	}
	delete(l.hub.listeners, l)
}

func (l *Listener) add(kind Kind, name string) {
	l.interests.Add(kind, name)
	l.count(kind, name, 1)
	l.hub.index.Lock()
	defer l.hub.index.Unlock()
	l.hub.topics.add(kind, name, l)
}

func (l *Listener) remove(kind Kind, name string) {
	delete(l.interests[kind], name)
	l.count(kind, name, -1)
	l.hub.index.Lock()
	defer l.hub.index.Unlock()
	l.hub.topics.remove(kind, name, l)
}

func (l *Listener) count(kind Kind, name string, change int) {
	bytes := change * (interestOverhead + len(name))
	l.hub.interestBytes[l.user] += bytes
	l.hub.allInterests += bytes
	if kind.IsSubscription() {
		l.hub.subscriptions.Add(int64(change))
	}
}

// SetWriter replaces the writer that Listen was given.
func (l *Listener) SetWriter(writer uint64) {
	defer l.hub.lock()()
	l.writer = writer
}

// Pause keeps messages from a new listener until Resume or Start. So it can add all its subscriptions first.
func (l *Listener) Pause() {
	defer l.hub.lock()()
	l.after = paused
}

// Start ends a pause, with the messages from now on.
func (l *Listener) Start() {
	defer l.hub.lock()()
	l.after = l.hub.position
	l.resumable = true
}

// Resume ends a pause, with exactly the messages after a position. This node need not have reached that yet.
func (l *Listener) Resume(after uint64) error {
	h := l.hub
	defer h.lock()()
	missed, complete := h.history.since(after)
	if !complete || l.resumable {
		return errForgotten
	}
	l.after = after
	l.resumable = true
	var own topics
	for kind, names := range l.interests {
		for name := range names {
			own.add(Kind(kind), name, l)
		}
	}
	for i := range missed {
		h.publish(&own, &missed[i])
	}
	h.overlaps.reset()
	return nil
}

// Acknowledge pushes an Ack, behind all that the earlier calls have caused.
func (l *Listener) Acknowledge() {
	defer l.hub.lock()()
	l.mark(Ack)
}

// mark gives the position zero to a listener that is paused.
func (l *Listener) mark(as PushType) {
	push := Push{Type: as}
	if l.resumable {
		push.Position = max(l.hub.position, l.after)
	}
	l.sink.Push(push)
}
