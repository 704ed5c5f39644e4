package queue

import "sync"

// Fair is like Queue, for producers that may crowd each other out. It has a line for each
// key, and the lines take turns. Only the values of one key keep their order.
//
// A key may hold as much as is left free of twice the limit. So one key can have the limit,
// a second then has room for half of it, and a key that holds little is refused last.
type Fair[K comparable, T any] struct {
	limit int
	bell  Bell

	mu     sync.Mutex
	lines  map[K]*line[K, T] // none is empty
	turns  []*line[K, T]     // the same, the next to be served first
	size   int               // of all lines
	closed bool
}

type line[K comparable, T any] struct {
	key   K
	items []item[T]
	size  int
}

// NewFair returns a queue that rings bell as New's does.
func NewFair[K comparable, T any](limit int, bell Bell) *Fair[K, T] {
	return &Fair[K, T]{limit: limit, bell: bell, lines: map[K]*line[K, T]{}}
}

// Offer adds a value, unless its key has its share or the queue is closed.
func (q *Fair[K, T]) Offer(key K, value T, size int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	free := 2*q.limit - q.size
	if q.closed || free <= 0 {
		return false
	}
	l := q.lines[key]
	if l != nil && l.size >= free {
		return false
	}
	if len(q.turns) == 0 {
		q.bell.Ring()
	}
	if l == nil {
		l = &line[K, T]{key: key}
		q.lines[key] = l
		q.turns = append(q.turns, l)
	}
	l.items = append(l.items, item[T]{value, size})
	l.size += size
	q.size += size
	return true
}

// Take moves values to dst until their sizes reach budget or none is left. In each turn, a line
// gives up an equal part of the budget, and at least one value. It never waits.
func (q *Fair[K, T]) Take(dst []T, budget int) []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	part := max(budget/max(len(q.turns), 1), 1)
	for budget > 0 && len(q.turns) > 0 {
		l := q.turns[0]
		before := l.size
		dst = l.take(dst, min(part, budget))
		budget -= before - l.size
		q.size -= before - l.size
		copy(q.turns, q.turns[1:])
		last := len(q.turns) - 1
		if len(l.items) > 0 {
			q.turns[last] = l
		} else {
			q.turns[last] = nil
			q.turns = q.turns[:last]
			delete(q.lines, l.key)
		}
	}
	if len(q.turns) > 0 {
		q.bell.Ring()
	}
	return dst
}

func (l *line[K, T]) take(dst []T, budget int) []T {
	n, taken := 0, 0
	for ; n < len(l.items) && taken < budget; n++ {
		dst = append(dst, l.items[n].value)
		taken += l.items[n].size
	}
	clear(l.items[:n])
	l.items = l.items[n:]
	l.size -= taken
	return dst
}

// Close refuses further values. Those in the queue can still be taken.
func (q *Fair[K, T]) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
}
