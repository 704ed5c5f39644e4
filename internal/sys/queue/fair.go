package queue

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/sys/cpucache"
)

// Fair is like Queue, for producers that may crowd each other out. It has a line for each
// key, and the lines take turns. Only the values of one key keep their order.
//
// A key may hold as much as is left free of twice the limit. So one key can have the limit,
// a second then has room for half of it, and a key that holds little is refused last.
type Fair[K comparable, T any] struct {
	// Warm, if set, gets a value shortly before Serve offers it, to fetch the memory that it points to.
	Warm func(*T)

	limit int
	bell  Bell

	mu     sync.Mutex
	lines  map[K]*line[K, T] // none is empty
	turns  []*line[K, T]     // the same, the next to be served first
	size   atomic.Int64      // of all lines
	spare  []item[T]         // from the last line that emptied
	closed bool
}

type line[K comparable, T any] struct {
	key   K
	items []item[T]
	head  int // how many of those have left
	size  int
}

// NewFair returns a queue that rings bell when a line begins, and after each Serve that runs out of budget.
func NewFair[K comparable, T any](limit int, bell Bell) *Fair[K, T] {
	return &Fair[K, T]{limit: limit, bell: bell, lines: map[K]*line[K, T]{}}
}

// Offer adds a value, unless its key has its share or the queue is closed.
func (q *Fair[K, T]) Offer(key K, value T, size int) bool {
	return q.OfferAll([]T{value}, func(T) (K, int) { return key, size }) == 1
}

// OfferAll offers values under one lock until one is refused, and returns how many it has added.
func (q *Fair[K, T]) OfferAll(values []T, describe func(T) (key K, size int)) (count int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	total := q.Size()
	for _, value := range values {
		key, size := describe(value)
		if !q.add(key, value, size, 2*q.limit-total) {
			break
		}
		total += size
		count++
	}
	q.size.Store(int64(total))
	return count
}

func (q *Fair[K, T]) add(key K, value T, size, free int) bool {
	if q.closed || free <= 0 {
		return false
	}
	l := q.lines[key]
	if l != nil && l.size >= free {
		return false
	}
	if l == nil {
		q.bell.Ring()
		l = &line[K, T]{key: key, items: q.spare}
		q.spare = nil
		q.lines[key] = l
		q.turns = append(q.turns, l)
	}
	l.items = append(l.items, item[T]{value, size})
	if next := len(l.items) + warmAhead; next < cap(l.items) { // Serve has cleared that on another core.
		cpucache.FetchToWrite(l.items[next : next+1])
	}
	l.size += size
	return true
}

// Size returns the sum of the sizes of all values. It takes no lock.
func (q *Fair[K, T]) Size() int { return int(q.size.Load()) }

// Serve offers values to take, until the sizes of those taken reach budget or none is left, and returns
// their sum. In each turn, a line gives up an equal part of the budget, and at least one value. A value
// that is not taken stays, with all behind it, and its line is the first to be served next time.
//
// Serve never waits, and producers do not wait for take.
func (q *Fair[K, T]) Serve(budget int, take func(*T) (taken bool)) (size int) {
	q.mu.Lock()
	part := max(budget/max(len(q.turns), 1), 1)
	stopped := 0 // how many lines at the front have been refused
	for size < budget && stopped < len(q.turns) {
		l := q.turns[stopped]
		items := l.items[l.head:] // Producers only append.
		q.mu.Unlock()
		count, taken := serve(items, min(part, budget-size), q.Warm, take)
		q.mu.Lock()
		if count == 0 {
			stopped++
			continue
		}
		size += taken
		q.turns = slices.Delete(q.turns, stopped, stopped+1)
		q.endTurn(l, count, taken)
	}
	if stopped < len(q.turns) {
		q.bell.Ring()
	}
	q.mu.Unlock() // If it were deferred, it would hide a panic in take.
	return size
}

const warmAhead = 2

func serve[T any](items []item[T], budget int, warm func(*T), take func(*T) bool) (count, size int) {
	for count < len(items) && size < budget {
		if next := count + warmAhead; warm != nil && next < len(items) {
			cpucache.Fetch(items[next+1 : min(next+2, len(items))])
			warm(&items[next].value)
		}
		if !take(&items[count].value) {
			break
		}
		size += items[count].size
		count++
	}
	return count, size
}

// endTurn removes a line's first values, and puts it last unless it is empty.
func (q *Fair[K, T]) endTurn(l *line[K, T], count, size int) {
	clear(l.items[l.head:][:count])
	l.head += count
	l.size -= size
	q.size.Add(-int64(size))
	if l.head == len(l.items) {
		delete(q.lines, l.key)
		q.spare = l.items[:0]
		return
	}
	if l.head > len(l.items)/2 {
		l.items = slices.Delete(l.items, 0, l.head)
		l.head = 0
	}
	q.turns = append(q.turns, l)
}

// Close refuses further values. Those in the queue can still be taken.
func (q *Fair[K, T]) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
}
