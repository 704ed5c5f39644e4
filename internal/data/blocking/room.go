package blocking

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// turnTime is more than a write takes. A waiter that was called and has taken nothing by then may have gone.
const turnTime = time.Second

// A Room is where a node's clients wait for lists and sorted sets to get elements. The zero value is empty.
//
// If one element woke a thousand waiters, all would send an attempt round the world. So the room calls one
// waiter for each element, the longest waiting first, and keeps that element for it for a while.
type Room struct {
	waiting atomic.Int64

	mu    sync.Mutex
	lines map[string]*line
}

// A line has the waiters for one key.
type line struct {
	key     string
	waiters list.List   // of *Waiter
	size    int         // of the key's collection, when last noted
	turns   []time.Time // when waiters were called whose elements are still there, oldest first
}

// A Waiter is one wait.
type Waiter struct {
	// Called is closed when an attempt is worth making. The waiter has then left.
	Called chan struct{}

	places map[*line]*list.Element
}

// IsEmpty takes no lock.
func (r *Room) IsEmpty() bool { return r.Len() == 0 }

// Len returns the number of waiters.
func (r *Room) Len() int { return int(r.waiting.Load()) }

// Join adds a waiter for some keys. The caller must then Note their sizes, and do so again now and then.
func (r *Room) Join(keys [][]byte) *Waiter {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lines == nil {
		r.lines = map[string]*line{}
	}
	w := &Waiter{Called: make(chan struct{}), places: map[*line]*list.Element{}}
	for _, key := range keys {
		l := r.lines[string(key)]
		if l == nil {
			l = &line{key: string(key)}
			r.lines[l.key] = l
		}
		if w.places[l] == nil {
			w.places[l] = l.waiters.PushBack(w)
		}
	}
	r.waiting.Add(1)
	return w
}

// Leave ends a wait, unless it has ended.
func (r *Room) Leave(w *Waiter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.remove(w)
}

func (r *Room) remove(w *Waiter) {
	if w.places == nil {
		return
	}
	for l, place := range w.places {
		if l.waiters.Remove(place); l.waiters.Len() == 0 {
			delete(r.lines, l.key)
		}
	}
	w.places = nil
	r.waiting.Add(-1)
}

// Note says how many elements a key has.
func (r *Room) Note(key []byte, size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.lines[string(key)]
	if l == nil {
		return
	}
	taken := min(max(l.size-size, 0), len(l.turns))
	l.turns = l.turns[taken:]
	l.size = size
	now := time.Now()
	for len(l.turns) > 0 && now.Sub(l.turns[0]) >= turnTime {
		l.turns = l.turns[1:]
	}
	for len(l.turns) < size && l.waiters.Len() > 0 {
		first := l.waiters.Front().Value.(*Waiter)
		r.remove(first)
		close(first.Called)
		l.turns = append(l.turns, now)
	}
}
