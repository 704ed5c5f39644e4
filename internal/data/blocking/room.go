package blocking

import (
	"cmp"
	"container/list"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// turnTime is more than a write takes. A waiter that has not been heard from for this long may have gone.
const turnTime = time.Second

// A Room is where a node's clients wait for lists and sorted sets to get elements. The zero value is empty.
//
// If one element woke a thousand waiters, all would send an attempt round the world. So the room calls one
// waiter for each element, the longest waiting first. That waiter has a turn, which keeps the element for it. The turn ends when
// it leaves, or asks for its next call, or after turnTime. If its attempt found nothing, it gets its old place back.
type Room struct {
	// TurnTime, if set before the first use, takes the place of turnTime. It frees tests from the wall clock.
	TurnTime time.Duration

	present atomic.Int64

	mu     sync.Mutex
	lines  map[lineName]*line
	serial uint64

	named     map[string]*Waiter // see named.go
	awayBytes int
}

type lineName struct {
	key  string
	kind Kind
}

// A line has the waiters for one kind of collection at one key.
type line struct {
	name    lineName
	queue   list.List // of the *Waiter that are yet to be called, oldest first
	members int       // called or not
	size    int       // of the collection, when last noted
	turns   int
}

// A Waiter is one blocking command, through all its attempts.
type Waiter struct {
	serial  uint64
	lines   []*line
	places  []*list.Element // one in each line; nil once it is called
	called  chan struct{}
	onlooks bool // it takes nothing, and so gets no turn
	hasLeft bool

	turn      *line // that keeps an element for it, or nil
	turnTimer *time.Timer

	remote
}

// IsEmpty takes no lock.
func (r *Room) IsEmpty() bool { return r.Len() == 0 }

// Len returns the number of waiters.
func (r *Room) Len() int { return int(r.present.Load()) }

// HasLine reports whether anybody waits for one of a pop's keys.
func (r *Room) HasLine(p Pop) bool {
	if r.IsEmpty() {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(p.Keys, func(key []byte) bool { return r.lines[lineName{string(key), p.Kind}] != nil })
}

// Join adds a waiter, which must Leave in the end.
func (r *Room) Join(keys [][]byte, kind Kind) *Waiter {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.add(keys, kind)
}

// Watch adds a waiter that is called for an element of either kind, and keeps it from nobody.
func (r *Room) Watch(keys [][]byte) *Waiter {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := r.add(keys, List, SortedSet)
	w.onlooks = true
	return w
}

func (r *Room) add(keys [][]byte, kinds ...Kind) *Waiter {
	if r.lines == nil {
		r.lines = map[lineName]*line{}
		r.named = map[string]*Waiter{}
	}
	r.serial++
	w := &Waiter{serial: r.serial, called: make(chan struct{})}
	for _, key := range keys {
		for _, kind := range kinds {
			l := r.lineFor(lineName{string(key), kind})
			l.members++
			w.lines = append(w.lines, l)
			w.places = append(w.places, l.queue.PushBack(w))
		}
	}
	r.present.Add(1)
	return w
}

func (r *Room) lineFor(name lineName) *line {
	if r.lines[name] == nil {
		r.lines[name] = &line{name: name}
	}
	return r.lines[name]
}

// Called returns a channel that is closed when an attempt is worth making.
// The caller must Note the sizes of the keys, and do so again now and then.
func (r *Room) Called(w *Waiter) <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return w.called
}

// Return puts a waiter whose attempt has found nothing back in its place.
func (r *Room) Return(w *Waiter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.putBack(w)
}

// putBack calls nobody, since the attempt has shown the sizes to be stale.
func (r *Room) putBack(w *Waiter) {
	if w.places != nil || w.hasLeft {
		return
	}
	w.endTurn()
	w.called = make(chan struct{})
	for _, l := range w.lines {
		w.places = append(w.places, l.insert(w))
	}
}

func (l *line) insert(w *Waiter) *list.Element {
	for next := l.queue.Front(); next != nil; next = next.Next() {
		if next.Value.(*Waiter).serial >= w.serial {
			return l.queue.InsertBefore(w, next)
		}
	}
	return l.queue.PushBack(w)
}

// Leave ends a waiter, unless it has left. An element that it has not taken goes to the next.
func (r *Room) Leave(w *Waiter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.remove(w)
}

func (r *Room) remove(w *Waiter) {
	if w.hasLeft {
		return
	}
	w.hasLeft = true
	r.forgetName(w)
	w.leaveQueues()
	r.passTurn(w)
	for _, l := range w.lines {
		l.members--
		if l.members == 0 {
			delete(r.lines, l.name)
		}
	}
	r.present.Add(-1)
}

func (w *Waiter) leaveQueues() {
	for i, place := range w.places {
		w.lines[i].queue.Remove(place)
	}
	w.places = nil
}

func (w *Waiter) endTurn() {
	if w.turn != nil {
		w.turn.turns--
		w.turn = nil
		w.turnTimer.Stop()
	}
}

func (r *Room) passTurn(w *Waiter) {
	if l := w.turn; l != nil {
		w.endTurn()
		r.serve(l)
	}
}

// Note says what a key holds, and how many elements that has.
func (r *Room) Note(key []byte, held Kind, size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, kind := range [...]Kind{List, SortedSet} {
		switch l := r.lines[lineName{string(key), kind}]; {
		case l == nil:
		case kind == held:
			l.size = size
			r.serve(l)
		default:
			l.size = 0
		}
	}
}

// serve calls a waiter for each element that is kept for nobody.
func (r *Room) serve(l *line) {
	for l.turns < l.size && l.queue.Len() > 0 {
		w := l.queue.Front().Value.(*Waiter)
		w.leaveQueues()
		close(w.called)
		if !w.onlooks {
			r.giveTurn(w, l)
		}
	}
}

func (r *Room) giveTurn(w *Waiter, l *line) {
	l.turns++
	w.turn = l
	call := w.called
	w.turnTimer = time.AfterFunc(cmp.Or(r.TurnTime, turnTime), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if w.called == call {
			r.passTurn(w)
		}
	})
}
