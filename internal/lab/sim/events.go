package sim

import "time"

type event struct {
	at  time.Duration
	seq uint64 // breaks ties, so that the order never depends on the heap's shape
	do  func()
}

func (e event) before(o event) bool { return e.at < o.at || e.at == o.at && e.seq < o.seq }

// eventQueue is a binary heap. It is written out because container/heap would
// allocate for each event, and this is the simulator's inner loop.
type eventQueue struct {
	heap []event
	seq  uint64
}

func (q *eventQueue) due(by time.Duration) bool { return len(q.heap) > 0 && q.heap[0].at <= by }

func (q *eventQueue) push(at time.Duration, do func()) {
	q.seq++
	e := event{at, q.seq, do}
	i := len(q.heap)
	q.heap = append(q.heap, e)
	for ; i > 0 && e.before(q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = e
}

func (q *eventQueue) pop() event {
	size := len(q.heap) - 1
	first, last := q.heap[0], q.heap[size]
	i := 0
	for child := 1; child < size; child = 2*i + 1 {
		if child+1 < size && q.heap[child+1].before(q.heap[child]) {
			child++
		}
		if !q.heap[child].before(last) {
			break
		}
		q.heap[i], i = q.heap[child], child
	}
	q.heap[i] = last
	q.heap[size] = event{}
	q.heap = q.heap[:size]
	return first
}
