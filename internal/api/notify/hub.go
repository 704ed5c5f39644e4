package notify

import (
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/sys/access"
)

// A Log is a kv.Machine.
type Log interface {
	Notices() *notice.Queue

	// Position returns a position through which all notices have been added, and all changes are visible.
	Position() uint64
}

// A Hub hands a node's notices to its listeners, in log order.
//
// A listener gets every message of its subscriptions, or else a Cut. So a subscriber that is still connected has
// missed nothing. A listener that only tracks keys is never cut: where it may have missed an invalidation, all its
// keys are invalidated.
//
// Whoever dispatches holds turn, and shares index with those who only count subscribers. Whoever changes
// a listener holds both, and dispatches first. So each such change has a position in the log.
type Hub struct {
	// OnMemo may be set before the hub is first used. It must not block.
	OnMemo func(text []byte)

	log Log

	turn     sync.Mutex
	position uint64 // all notices through it have been dispatched
	history  history
	taken    []notice.Notice
	unmarked []*Listener // they are resumable, and have had a message of the present notice
	overlaps overlaps

	listeners     map[*Listener]struct{}
	listenersOf   map[string]int // by user name, with no zero
	trackers      int
	interestBytes map[*access.User]int
	allInterests  int // bytes
	interestLimit int // on those
	namingLimit   int // for the pushes of one invalidateAll

	index  sync.RWMutex
	topics topics

	tracked       tracked
	subscriptions atomic.Int64
}

// NewHub returns a hub that keeps about so much memory at most, and half as much again for subscriptions. The log calls wake, which must not
// block, when Dispatch has work. The log must not be running commands meanwhile.
func NewHub(log Log, memory int, wake func(*Hub)) *Hub {
	h := &Hub{
		log:           log,
		position:      log.Position(),
		history:       history{limit: memory / 4, after: log.Position()},
		listeners:     map[*Listener]struct{}{},
		listenersOf:   map[string]int{},
		interestBytes: map[*access.User]int{},
		interestLimit: memory * 3 / 2,
		namingLimit:   memory / 4,
		overlaps:      overlaps{byUser: map[*access.User]int{}, unsure: map[*access.User]int{}, excess: audience{}},
	}
	h.tracked.init(memory * 3 / 8)
	log.Notices().Attach(memory/2, func() { wake(h) }) // Half of that is a reserve, for while the courier sheds clients.
	return h
}

// Dispatch hands out the notices that have been added so far. Any goroutine may call it.
func (h *Hub) Dispatch() {
	h.turn.Lock()
	defer h.turn.Unlock()
	h.catchUp()
}

func (h *Hub) catchUp() {
	through := h.log.Position() // It comes first, so that it covers no notice that is left in the queue.
	h.taken = h.log.Notices().Take(h.taken)
	for i := range h.taken {
		h.dispatch(&h.taken[i])
		h.taken[i] = notice.Notice{}
	}
	h.position = max(h.position, through)
	h.overlaps.reset()
}

func (h *Hub) dispatch(n *notice.Notice) {
	h.position = n.Position
	if n.Memo != nil && h.OnMemo != nil {
		h.OnMemo(n.Memo)
	}
	if n.Gap {
		h.history.skipThrough(n.Position)
		h.cutSubscribers("this node has skipped a part of the log")
	}
	if n.Gap || n.Flushed {
		h.invalidateAll(!n.Flushed)
	}
	for key := range n.Changed.All() { // A message may tell a client to read one of these again.
		h.invalidate(key, n)
	}
	if len(n.Messages) == 0 {
		return
	}
	h.publish(&h.topics, n)
	if h.history.add(n) {
		h.markAll()
	}
}

// publish pushes a notice's messages to the listeners in an index.
func (h *Hub) publish(index *topics, n *notice.Notice) {
	for message := range n.Messages.All() {
		var body *Body
		h.overlaps.message++
		index.route(message, func(l *Listener, push Push) {
			h.overlaps.count(l)
			if push.unsure {
				h.countUnsure(l)
			}
			if n.Position <= l.after || !mayHear(l.user, message) {
				return
			}
			if body == nil {
				body = NewBody(message.Channel, message.Payload)
			}
			push.Body = body
			push.Position = n.Position
			l.sink.Push(push)
			if l.resumable && !l.unmarked {
				l.unmarked = true
				h.unmarked = append(h.unmarked, l)
			}
		})
		h.cutExcess(index)
	}
	for _, l := range h.unmarked {
		l.unmarked = false
		l.sink.Push(Push{Type: Mark, Position: n.Position})
	}
	clear(h.unmarked)
	h.unmarked = h.unmarked[:0]
}

func (h *Hub) invalidate(key []byte, n *notice.Notice) {
	var body *Body
	tell := func(l *Listener) {
		if body == nil {
			body = NewBody(key, nil)
		}
		l.sink.Push(Push{Type: Invalidation, Body: body})
	}
	h.tracked.invalidate(key, key, n, tell)
	if group := roster.GroupOf(key); group != nil { // A script may have read any key of its groups.
		h.tracked.invalidate(group, key, n, func(l *Listener) { l.sink.Push(Push{Type: Invalidation, Body: NewBody(group, nil)}) })
	}
	h.topics.prefixes.visit(key, func(_ string, listeners audience) {
		for l := range listeners {
			if l.writer != n.Writer && mayRead(l.user, key) {
				tell(l)
			}
		}
	})
}

// invalidateAll can name the keys, as far as they are known and fit in the queues. Redis invalidates all
// keys with one push only at a flush, and some libraries are not ready for that to be routine: rueidisaside deadlocks.
func (h *Hub) invalidateAll(byName bool) {
	sent, total := map[*Listener]int{}, 0
	overfull := map[*Listener]bool{}
	h.tracked.takeAll(func(key string, l *Listener) { // It comes first, so that a key that it forgets is one that the last push covers.
		if !byName || sent[l] > MaxQueued/4 || total > h.namingLimit {
			overfull[l] = true
			return
		}
		push := Push{Type: Invalidation, Body: &Body{Name: []byte(key)}}
		sent[l] += push.Memory()
		total += push.Memory()
		l.sink.Push(push)
	})
	for l := range h.listeners {
		if l.tracks && (!byName || overfull[l] || len(l.interests[Prefix]) > 0) {
			l.sink.Push(Push{Type: Invalidation})
		}
	}
}

func (h *Hub) cutSubscribers(reason string) {
	for l := range h.listeners {
		if l.interests.Subscribed() {
			l.sink.Push(CutFor(reason))
		}
	}
}

func (h *Hub) markAll() {
	for l := range h.listeners {
		if l.resumable {
			l.mark(Mark)
		}
	}
}

// lock takes the turn, and catches up.
func (h *Hub) lock() (unlock func()) {
	h.turn.Lock()
	h.catchUp()
	return h.turn.Unlock
}

// Beat tells edges how far the log has come, and that this node is alive.
func (h *Hub) Beat() {
	defer h.lock()()
	h.markAll()
}

// InvalidateAll is for a node that may be missing writes.
func (h *Hub) InvalidateAll() {
	defer h.lock()()
	h.invalidateAll(true)
}

// CutSubscribers is for a node that has been out of touch for long.
func (h *Hub) CutSubscribers(reason string) {
	defer h.lock()()
	h.cutSubscribers(reason)
}

// Subscriptions returns how many there are, of all listeners together.
func (h *Hub) Subscriptions() int { return int(h.subscriptions.Load()) }

// TrackedKeys returns how many keys the hub remembers for clients that cache.
func (h *Hub) TrackedKeys() int { return h.tracked.count() }

// Receivers returns how many subscriptions a message would reach now.
func (h *Hub) Receivers(message notice.Message) int {
	h.index.RLock()
	defer h.index.RUnlock()
	return h.topics.count(message)
}
