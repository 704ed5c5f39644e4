// Package queue passes work between goroutines, within a bound on its bytes.
package queue

import "sync"

// Queue is a first-in, first-out queue with many producers and one consumer.
//
// A channel bounds the number of its items, which says little when one is 50
// bytes and the next is a megabyte. A Queue bounds their total size, and lets
// the consumer take a batch under one lock. It admits an item whenever it holds
// less than its limit, so it may go over by one item, and none is too large.
type Queue[T any] struct {
	limit int
	bell  Bell

	mu     sync.Mutex
	room   sync.Cond // signalled when size falls, and on Close
	items  []item[T]
	size   int // the sum of the items' sizes
	closed bool
}

type item[T any] struct {
	value T
	size  int
}

// Bell wakes a consumer, which may have several queues. Rings do not add up:
// one that is pending stands for all.
type Bell chan struct{}

// NewBell returns a silent bell.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// New returns a queue that rings bell when it stops being empty, and after each
// Take that leaves something behind.
func New[T any](limit int, bell Bell) *Queue[T] {
	q := &Queue[T]{limit: limit, bell: bell}
	q.room.L = &q.mu
	return q
}

// Offer adds a value, unless the queue is full or closed.
func (q *Queue[T]) Offer(value T, size int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.add(value, size)
}

// Put waits for room and adds a value, unless the queue is closed.
func (q *Queue[T]) Put(value T, size int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.size >= q.limit && !q.closed {
		q.room.Wait()
	}
	return q.add(value, size)
}

func (q *Queue[T]) add(value T, size int) bool {
	if q.size >= q.limit || q.closed {
		return false
	}
	q.items = append(q.items, item[T]{value, size})
	q.size += size
	if len(q.items) == 1 {
		q.bell.Ring()
	}
	return true
}

// Take moves the oldest values to dst, until their sizes reach budget or none
// is left. It never waits.
func (q *Queue[T]) Take(dst []T, budget int) []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	n, taken := 0, 0
	for ; n < len(q.items) && taken < budget; n++ {
		dst = append(dst, q.items[n].value)
		taken += q.items[n].size
	}
	clear(q.items[:n])
	if n == len(q.items) {
		q.items = q.items[:0]
	} else {
		q.items = q.items[n:]
		q.bell.Ring()
	}
	q.size -= taken
	q.room.Broadcast()
	return dst
}

// IsEmpty reports whether Take would return nothing.
func (q *Queue[T]) IsEmpty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.items) == 0
}

// Close refuses further values. Those in the queue can still be taken.
func (q *Queue[T]) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	q.room.Broadcast()
}
