package blocking

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// turnTime is more than a write takes. A waiter that has not been heard from for this long may have gone.
	turnTime = time.Second

	// stride is the most places that anyone handles for one hold of the room's lock.
	stride = 16

	// These are about what a place takes, and a line beside its key.
	placeSize = 48
	lineSize  = 208
)

// A Payer is charged for the memory that its waiters take, and gets negative charges as that is freed. It may be nil.
// A line is charged to the one that began it, until its last member has left.
type Payer func(bytes int)

func (pay Payer) charge(bytes int) {
	if pay != nil {
		pay(bytes)
	}
}

// A Room is where a node's clients wait for lists and sorted sets to get elements. The zero value is empty.
//
// If one element woke a thousand waiters, all would send an attempt round the world. So the room calls one
// waiter for each element, the longest waiting first. That waiter has a turn, which keeps the element for it. The turn ends when
// it leaves, or asks for its next call, or after turnTime. If its attempt found nothing, it gets its old place back.
//
// The applier tells the room of each change, and no account pays for that. So however many waiters and keys there are, it
// waits for one stride at most, and does one itself. A waiter's own goroutine takes and gives up its places, a stride at a time.
type Room struct {
	// TurnTime, if set before the first use, takes the place of turnTime. It frees tests from the wall clock.
	TurnTime time.Duration

	present atomic.Int64

	door sync.Mutex // All but the applier queue here first, so that it is never behind a crowd.

	mu      sync.Mutex
	lines   map[lineName]*line
	serial  uint64
	overdue []*line // have more waiters to call than a stride: see catchUp
	handled int     // places, ever: see pace

	named     map[string]*Waiter // see named.go
	awayBytes int
}

// A Waiter is one blocking command, through all its attempts.
type Waiter struct {
	serial   uint64
	payer    Payer
	called   chan struct{}
	isCalled bool
	onlooks  bool // it takes nothing, and so gets no turn
	hasLeft  bool

	places []*place
	passed []*place // that their lines have dropped while it was called

	turn      *line // that keeps an element for it, or nil
	turnTimer *time.Timer

	remote
}

// Distinct returns each key once.
func Distinct(keys [][]byte) [][]byte {
	if len(keys) < 2 {
		return keys
	}
	return slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal)
}

// Memory is the most that a waiter can be charged. An onlooker, whose kind is Missing, has two places for each key.
func Memory(keys [][]byte, kind Kind) (size int) {
	for _, key := range keys {
		size += placeSize + lineSize + len(key)
	}
	if kind == Missing {
		return 2 * size
	}
	return size
}

func (r *Room) lock() {
	r.door.Lock()
	r.mu.Lock()
}

func (r *Room) unlock() {
	r.mu.Unlock()
	r.door.Unlock()
}

// pace comes before the work on each place, and lets others in after a stride. They may change anything.
func (r *Room) pace() {
	if r.handled++; r.handled%stride == 0 {
		r.unlock()
		r.lock()
	}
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
	r.lock()
	defer r.unlock()
	return slices.ContainsFunc(p.Keys, func(key []byte) bool {
		r.pace()
		return r.lines[lineName{string(key), p.Kind}] != nil
	})
}

// Join adds a waiter, which must Leave in the end.
func (r *Room) Join(keys [][]byte, kind Kind, payer Payer) *Waiter {
	r.lock()
	defer r.unlock()
	w := r.add(payer)
	r.enqueue(w, keys, kind)
	return w
}

// Watch adds a waiter that is called for an element of either kind, and keeps it from nobody.
func (r *Room) Watch(keys [][]byte, payer Payer) *Waiter {
	r.lock()
	defer r.unlock()
	w := r.add(payer)
	w.onlooks = true
	r.enqueue(w, keys, List)
	r.enqueue(w, keys, SortedSet)
	return w
}

func (r *Room) add(payer Payer) *Waiter {
	if r.lines == nil {
		r.lines = map[lineName]*line{}
		r.named = map[string]*Waiter{}
	}
	r.serial++
	r.present.Add(1)
	return &Waiter{serial: r.serial, payer: payer, called: make(chan struct{})}
}

func (r *Room) enqueue(w *Waiter, keys [][]byte, kind Kind) {
	for _, key := range keys {
		if r.pace(); w.hasLeft {
			return
		}
		p := &place{waiter: w, line: r.lineFor(lineName{string(key), kind}, w.payer)}
		w.payer.charge(placeSize)
		p.line.members++
		heap.Push(&p.line.queue, p)
		w.places = append(w.places, p)
	}
}

func (r *Room) lineFor(name lineName, payer Payer) *line {
	if r.lines[name] == nil {
		r.lines[name] = &line{name: name, payer: payer}
		payer.charge(lineSize + len(name.key))
	}
	return r.lines[name]
}

// Called returns a channel that is closed when an attempt is worth making.
// The caller must Recheck the sizes of the keys, and do so again now and then.
func (r *Room) Called(w *Waiter) <-chan struct{} {
	r.lock()
	defer r.unlock()
	return w.called
}

// Return puts a waiter whose attempt has found nothing back in its place.
func (r *Room) Return(w *Waiter) {
	r.lock()
	defer r.unlock()
	r.putBack(w)
}

// putBack calls nobody, since the attempt has shown the sizes to be stale.
func (r *Room) putBack(w *Waiter) {
	if !w.isCalled || w.hasLeft {
		return
	}
	w.endTurn()
	w.called, w.isCalled = make(chan struct{}), false
	passed := w.passed
	w.passed = nil
	for _, p := range passed {
		if r.pace(); w.hasLeft {
			return
		}
		heap.Push(&p.line.queue, p)
	}
}

// Leave ends a waiter, unless it has left. An element that it has not taken goes to the next.
func (r *Room) Leave(w *Waiter) {
	r.lock()
	defer r.unlock()
	r.remove(w)
}

func (r *Room) remove(w *Waiter) {
	if w.hasLeft {
		return
	}
	w.hasLeft = true
	r.forgetName(w)
	r.passTurn(w)
	for _, p := range w.places {
		r.pace()
		l := p.line
		if p.index != dropped {
			heap.Remove(&l.queue, p.index)
		}
		w.payer.charge(-placeSize)
		if l.members--; l.members == 0 {
			l.payer.charge(-lineSize - len(l.name.key))
			delete(r.lines, l.name)
		}
	}
	r.present.Add(-1)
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

// Note says what a key holds, and how many elements that has. It is for the applier.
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

// Recheck is Note for a waiter.
func (r *Room) Recheck(key []byte, held Kind, size int) {
	r.door.Lock()
	defer r.door.Unlock()
	r.Note(key, held, size)
}

// serve calls a waiter for each element that is kept for nobody. It leaves all after the first stride to catchUp.
func (r *Room) serve(l *line) {
	for steps := 0; l.turns < l.size && len(l.queue) > 0; steps++ {
		if steps == stride {
			r.postpone(l)
			return
		}
		p := heap.Pop(&l.queue).(*place)
		w := p.waiter
		w.passed = append(w.passed, p)
		if w.isCalled || w.hasLeft {
			continue
		}
		w.isCalled = true
		close(w.called)
		if !w.onlooks {
			r.giveTurn(w, l)
		}
	}
}

func (r *Room) postpone(l *line) {
	if l.isOverdue {
		return
	}
	l.isOverdue = true
	if r.overdue = append(r.overdue, l); len(r.overdue) == 1 {
		go r.catchUp()
	}
}

// catchUp serves the overdue lines in turn, until there is none. Each stays first in the list while it is served, so only one of these runs.
func (r *Room) catchUp() {
	for isBehind := true; isBehind; {
		r.lock()
		l := r.overdue[0]
		l.isOverdue = false
		r.serve(l)
		r.overdue[0], r.overdue = nil, r.overdue[1:]
		isBehind = len(r.overdue) > 0
		r.unlock()
	}
}

func (r *Room) giveTurn(w *Waiter, l *line) {
	l.turns++
	w.turn = l
	call := w.called
	w.turnTimer = time.AfterFunc(cmp.Or(r.TurnTime, turnTime), func() {
		r.lock()
		defer r.unlock()
		if w.called == call {
			r.passTurn(w)
		}
	})
}
