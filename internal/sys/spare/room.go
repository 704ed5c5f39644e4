package spare

// maxRoom bounds the elements that an empty queue keeps memory for.
const maxRoom = 128

// A Room lets a queue that is a slice use its memory again, each time that it runs empty. The zero value is ready.
type Room[T any] struct {
	array []T // all of the queue's memory, with what has been popped off it
}

// Pop returns the queue without its first element.
func (r *Room[T]) Pop(queue []T) []T {
	if all := queue[:cap(queue)]; len(r.array) == 0 || &r.array[len(r.array)-1] != &all[len(all)-1] { // It has moved.
		r.array = all
	}
	clear(queue[:1])
	if len(queue) > 1 {
		return queue[1:]
	}
	if len(r.array) > maxRoom {
		r.array = nil
	}
	return r.array[:0]
}
