package lending

import (
	"container/heap"
	"time"

	"github.com/perchdb/perch/internal/protocol/sublease"
)

// expirySize is about the memory for one key that is lent until a time.
const expirySize = 48

// expiries has the loans of one ring that end by themselves, since their keys have deadlines.
//
// A child knows nothing of those. Its parent takes such a key back with the last grant that might otherwise outlast it.
type expiries struct {
	byTag map[sublease.Tag]time.Duration // the earliest in the queue
	queue expiryQueue
}

type expiry struct {
	at  time.Duration
	tag sublease.Tag
}

// An expiryQueue implements heap.Interface.
type expiryQueue []expiry

func (q *expiryQueue) Len() int           { return len(*q) }
func (q *expiryQueue) Less(i, j int) bool { return (*q)[i].at < (*q)[j].at }
func (q *expiryQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *expiryQueue) Push(e any)         { *q = append(*q, e.(expiry)) }

func (q *expiryQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// EndLoan follows a Lend whose keys may not be served from some time on. If it fails, the loan must
// not be sent: a child may hold a sub-lease beyond that time already.
func (a *Account) EndLoan(keys [][]byte, at time.Duration) (ok bool) {
	a.lender.mu.Lock()
	defer a.lender.mu.Unlock()
	r := a.ring.Load()
	if r == nil || at <= a.debt {
		return false
	}
	e := &r.expiries
	if e.byTag == nil {
		e.byTag = map[sublease.Tag]time.Duration{}
	}
	for _, key := range keys {
		tag := sublease.TagOf(key)
		if queued, found := e.byTag[tag]; !found || at < queued-clockError { // Each reading of one deadline is rounded differently.
			e.byTag[tag] = at
			heap.Push(&e.queue, expiry{at, tag})
		}
	}
	return true
}

// recallExpiring takes back the keys that a grant might outlast. It reports false if there are more than one grant can list.
func (a *Account) recallExpiring(r *ring, now time.Duration) (done bool) {
	e := &r.expiries
	for range maxGrantTags {
		if len(e.queue) == 0 || e.queue[0].at > now+FullTerm {
			return true
		}
		first := heap.Pop(&e.queue).(expiry)
		if e.byTag[first.tag] != first.at {
			continue // An earlier time has taken its place.
		}
		delete(e.byTag, first.tag)
		a.recall(r, now, first.tag)
	}
	return false
}
