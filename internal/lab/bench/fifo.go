package bench

// A fifo is a queue that allocates only when it is longer than ever before.
type fifo[T any] struct {
	ring  []T // its length is zero or a power of two
	head  int
	count int
}

// at returns the i-th oldest item.
func (q *fifo[T]) at(i int) *T { return &q.ring[(q.head+i)&(len(q.ring)-1)] }

func (q *fifo[T]) push(item T) {
	if q.count == len(q.ring) {
		larger := make([]T, max(2*q.count, 1))
		for i := range q.count {
			larger[i] = *q.at(i)
		}
		q.ring = larger
		q.head = 0
	}
	*q.at(q.count) = item
	q.count++
}

// pop removes the oldest item, which must exist.
func (q *fifo[T]) pop() T {
	item := *q.at(0)
	q.head++
	q.count--
	return item
}
