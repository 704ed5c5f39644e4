package apply

import "sync"

// A line passes values from one goroutine to another, in order. It wakes nobody.
type line[T any] struct {
	mu     sync.Mutex
	values []T
}

func (l *line[T]) push(value T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.values = append(l.values, value)
}

func (l *line[T]) pop() (value T, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.values) == 0 {
		return value, false
	}
	value = l.values[0]
	clear(l.values[:1])
	l.values = l.values[1:]
	return value, true
}

// popAll appends all values to dst.
func (l *line[T]) popAll(dst []T) []T {
	l.mu.Lock()
	defer l.mu.Unlock()
	dst = append(dst, l.values...)
	clear(l.values)
	l.values = l.values[:0]
	return dst
}

func (l *line[T]) clear() { l.popAll(nil) }

func (l *line[T]) isEmpty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.values) == 0
}

func runAll(l *line[func()]) {
	for do, found := l.pop(); found; do, found = l.pop() {
		do()
	}
}
