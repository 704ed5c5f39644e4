package notice

import (
	"sync"
	"sync/atomic"
)

// A Queue holds notices, in log order, until its one consumer takes them.
//
// The loop never waits for the consumer. If that falls too far behind, what it has not
// taken is replaced by a gap. Without a consumer the queue keeps nothing.
type Queue struct {
	wantsChanges atomic.Bool

	mu      sync.Mutex
	wake    func() // nil without a consumer
	limit   int
	notices []Notice
	bytes   int
}

// Attach names the consumer. The queue calls wake, which must not block, whenever it stops being empty.
func (q *Queue) Attach(limit int, wake func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.limit = limit
	q.wake = wake
}

// WantChanges says whether notices should list the keys that have changed.
func (q *Queue) WantChanges(wanted bool) { q.wantsChanges.Store(wanted) }

// WantsChanges must be asked after a command's changes have become visible.
func (q *Queue) WantsChanges() bool { return q.wantsChanges.Load() }

// Add takes the next notice.
func (q *Queue) Add(n Notice) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.wake == nil {
		return
	}
	if len(q.notices) == 0 {
		q.wake()
	}
	if q.bytes > q.limit {
		q.notices = nil
		q.bytes = 0
		n = Notice{Position: n.Position, Gap: true}
	}
	q.notices = append(q.notices, n)
	q.bytes += n.Size()
}

// IsHalfFull reports whether the consumer must hurry to avoid a gap.
func (q *Queue) IsHalfFull() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes > q.limit/2
}

// Take empties the queue, in exchange for its last result.
func (q *Queue) Take(spent []Notice) (notices []Notice) {
	q.mu.Lock()
	defer q.mu.Unlock()
	notices = q.notices
	q.notices = spent[:0]
	q.bytes = 0
	return notices
}
