// Package reuse keeps the objects that a write needs on its way through the protocol's
// loop for the next write.
//
// New memory has left every cache by the time that the collector hands it out again,
// whereas an object that has just been finished with is still there. A sync.Pool would
// be slower, and would let the collector's timing into the simulator.
package reuse

// most bounds what a list keeps after a burst.
const most = 4096

// A List hands objects out in the order in which it got them, so that consecutive writes
// stay side by side in memory. It is for one goroutine. The zero List is empty.
type List[T any] struct{ free []*T }

// New returns a zero T.
func (l *List[T]) New() *T {
	if len(l.free) == 0 {
		return new(T)
	}
	t := l.free[0]
	l.free[0], l.free = nil, l.free[1:]
	return t
}

// Free takes a T that nothing will use again. It is always cleared, so that a mistake
// shows at once.
func (l *List[T]) Free(t *T) {
	var zero T
	if *t = zero; len(l.free) < most {
		l.free = append(l.free, t)
	}
}
