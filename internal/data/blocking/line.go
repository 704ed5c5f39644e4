package blocking

type lineName struct {
	key  string
	kind Kind
}

// A line has the waiters for one kind of collection at one key.
type line struct {
	name      lineName
	payer     Payer
	queue     queue
	members   int // in the queue or not
	size      int // of the collection, when last noted
	turns     int
	isOverdue bool
}

// A place is a waiter's in one line. It stays in the queue while another line calls the waiter, and is dropped only if it comes up then.
type place struct {
	waiter *Waiter
	line   *line
	index  int // in the line's queue, or dropped
}

const dropped = -1

// A queue is a heap, with the oldest waiter on top.
type queue []*place

func (q *queue) Len() int           { return len(*q) }
func (q *queue) Less(i, j int) bool { return (*q)[i].waiter.serial < (*q)[j].waiter.serial }

func (q *queue) Swap(i, j int) {
	s := *q
	s[i], s[j] = s[j], s[i]
	s[i].index, s[j].index = i, j
}

func (q *queue) Push(added any) {
	p := added.(*place)
	p.index = len(*q)
	*q = append(*q, p)
}

func (q *queue) Pop() any {
	s, last := *q, len(*q)-1
	p := s[last]
	s[last], *q = nil, s[:last]
	p.index = dropped
	return p
}
