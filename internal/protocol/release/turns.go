package release

import "slices"

// turns is a queue for each user, which are served so that all get the same work done.
//
// Released slots share no key, so they may run in any order. Were it first come, first
// served, one user's costly commands would hold up everyone's cheap ones. This is
// start-time fair queueing: each user has a total of work, and the lowest goes next. A user
// who had nothing queued starts from the total of the last turn, and so gains nothing by idling.
type turns[T any] struct {
	users   []*userQueue[T]
	current *userQueue[T] // whose turn it was last
	started int           // its total when that turn began
}

type userQueue[T any] struct {
	user  uint32
	items []T
	total int

	resting bool
}

func (t *turns[T]) push(user uint32, item T) {
	i := slices.IndexFunc(t.users, func(q *userQueue[T]) bool { return q.user == user })
	if i < 0 {
		i = len(t.users)
		t.users = append(t.users, &userQueue[T]{user: user})
	}
	q := t.users[i]
	q.total = max(q.total, t.started)
	q.items = append(q.items, item)
}

// peek returns the item whose turn it is.
func (t *turns[T]) peek() (item T, ok bool) {
	var next *userQueue[T]
	for _, q := range t.users {
		if len(q.items) == 0 || q.resting {
			continue
		}
		if next == nil || q.total < next.total {
			next = q
		}
	}
	if next == nil {
		t.users = slices.DeleteFunc(t.users, func(q *userQueue[T]) bool { return !q.resting })
		return item, false
	}
	t.current = next
	t.started = next.total
	return next.items[0], true
}

func (t *turns[T]) pop() (item T, ok bool) {
	if item, ok = t.peek(); ok {
		clear(t.current.items[:1])
		t.current.items = t.current.items[1:]
	}
	return item, ok
}

func (t *turns[T]) charge(work int) { t.current.total += work }

func (t *turns[T]) rest() { t.current.resting = true }

func (t *turns[T]) endRest() {
	for _, q := range t.users {
		q.resting = false
	}
}
