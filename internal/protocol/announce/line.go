package announce

import (
	"maps"
	"slices"
	"time"
)

// connectionMemory is how often a Line forgets the connections that have nothing in it.
const connectionMemory = 100 * time.Millisecond

// A Line holds an origin's writes until it is time to submit them. They get their sequence numbers only then, so
// one that is held briefly passes one that is held for longer. That is the point, unless the two are of one connection.
//
// Times are on the monotonic clock. The zero Line is empty.
type Line[T any] struct {
	held []held[T] // by time, and in the order of Add where times are equal

	latest      time.Duration            // of all that Book has returned
	connections map[uint64]time.Duration // the same for each connection
	forgotAt    time.Duration
}

type held[T any] struct {
	until time.Duration
	write T
}

// Earliest returns the time before which a connection's next command must not be submitted. Connection zero has no order.
func (l *Line[T]) Earliest(connection uint64) time.Duration { return l.connections[connection] }

// Latest is Earliest for a command that is to pass no other.
func (l *Line[T]) Latest() time.Duration { return l.latest }

// Book notes when a connection's command will be submitted.
func (l *Line[T]) Book(connection uint64, until time.Duration) {
	l.latest = max(l.latest, until)
	if connection == 0 {
		return
	}
	if l.connections == nil {
		l.connections = map[uint64]time.Duration{}
	}
	l.connections[connection] = until
}

// Add holds a write whose commands were booked for a time.
func (l *Line[T]) Add(write T, until time.Duration) {
	i := len(l.held)
	for i > 0 && l.held[i-1].until > until {
		i--
	}
	l.held = slices.Insert(l.held, i, held[T]{until, write})
}

// Next returns when the first write is due.
func (l *Line[T]) Next() (until time.Duration, ok bool) {
	if len(l.held) == 0 {
		return 0, false
	}
	return l.held[0].until, true
}

// Submit hands over the writes whose time has come, in order. Every command that was booked must be in the line.
func (l *Line[T]) Submit(now time.Duration, submit func(T)) {
	for len(l.held) > 0 && l.held[0].until <= now {
		submit(l.held[0].write)
		l.held[0] = held[T]{}
		l.held = l.held[1:]
	}
	if now > l.forgotAt+connectionMemory {
		l.forgotAt = now
		maps.DeleteFunc(l.connections, func(_ uint64, until time.Duration) bool { return until <= now })
	}
}

// Drain is Submit for all the writes, whatever their times.
func (l *Line[T]) Drain(submit func(T)) {
	for _, h := range l.held {
		submit(h.write)
	}
	*l = Line[T]{}
}
