package lending

import (
	"container/heap"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// expirySize is about the memory for one key that is lent until a time.
const expirySize = 56

// expiries has the loans of one ring that end by themselves, since their keys have deadlines.
//
// A child knows nothing of those. Its parent takes such a key back with the last grant that might otherwise outlast
// it, by its own clock. It also does so when it receives a closing, which is a write to the key (R33).
type expiries struct {
	byTag map[sublease.Tag]int64 // the earliest deadline in the queue
	queue expiryQueue

	// lingering are the loans that have left the queue, and that a child may still serve, since it has not
	// renewed yet. A closing must wait for those too: this node's clock may be slow, or an earlier closing overwritten.
	lingering []lingering
}

type expiry struct {
	deadline int64         // as in the log
	at       time.Duration // on the monotonic clock
	tag      sublease.Tag
}

type lingering struct {
	deadline int64 // the earliest of some loans
	until    time.Duration
}

// An expiryQueue implements heap.Interface.
type expiryQueue []expiry

func (q *expiryQueue) Len() int           { return len(*q) }
func (q *expiryQueue) Less(i, j int) bool { return (*q)[i].deadline < (*q)[j].deadline }
func (q *expiryQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *expiryQueue) Push(e any)         { *q = append(*q, e.(expiry)) }

func (q *expiryQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// EndLoan follows a Lend whose keys may not be served from a deadline on, which comes at some time on the monotonic
// clock. If it fails, the loan must not be sent: a child may hold a sub-lease beyond that time already, or its closing has come.
//
// The loop marks a closing, and then takes the lock to look for loans. So one of the two sees the other.
func (a *Account) EndLoan(keys [][]byte, deadline int64, at time.Duration) (ok bool) {
	a.lender.mu.Lock()
	defer a.lender.mu.Unlock()
	r := a.ring.Load()
	if r == nil || at <= a.debt || a.lender.gate.WillClose(deadline) {
		return false
	}
	e := &r.expiries
	if e.byTag == nil {
		e.byTag = map[sublease.Tag]int64{}
	}
	for _, key := range keys {
		tag := sublease.TagOf(key)
		if queued, found := e.byTag[tag]; !found || deadline < queued {
			e.byTag[tag] = deadline
			heap.Push(&e.queue, expiry{deadline, at, tag})
		}
	}
	return true
}

// recallExpiring takes back the keys that a grant might outlast. It reports false if there are more than one grant can list.
func (a *Account) recallExpiring(r *ring, now time.Duration) (done bool) {
	return a.recallDue(r, now, maxGrantTags, func(e *expiry) bool { return e.at <= now+FullTerm })
}

// recallDue takes back up to so many keys from the front of the queue, and reports whether that was all that are due.
func (a *Account) recallDue(r *ring, now time.Duration, limit int, isDue func(*expiry) bool) (done bool) {
	e := &r.expiries
	e.lingering = slices.DeleteFunc(e.lingering, func(l lingering) bool { return l.until <= now })
	for count := 0; len(e.queue) > 0 && isDue(&e.queue[0]); count++ {
		if count == limit {
			return false
		}
		first := heap.Pop(&e.queue).(expiry)
		if count == 0 {
			e.lingering = append(e.lingering, lingering{first.deadline, a.debt})
		}
		if e.byTag[first.tag] == first.deadline { // Otherwise an earlier deadline has taken its place.
			delete(e.byTag, first.tag)
			a.recall(r, now, first.tag)
		}
	}
	return true
}

// ReceiveClosing is Receive for a slot that closes a time.
func (l *Lender) ReceiveClosing(now time.Duration, slot wire.Slot, closes int64, stamp gate.Stamp) {
	l.withhold(now, slot, l.TakeBackClosed(now, closes, stamp))
}

// TakeBackClosed is TakeBack for the keys that are due by a time.
func (l *Lender) TakeBackClosed(now time.Duration, closes int64, stamp gate.Stamp) (due time.Duration) {
	takesEffect := l.gate.TakesEffect(stamp)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.accounts {
		servedUntil := a.takeBackDue(now, closes)
		if servedUntil <= max(now, takesEffect) {
			continue
		}
		due = max(due, servedUntil)
		if !l.terms.TakingOver {
			a.toll.note(now, takesEffect, servedUntil)
		}
	}
	return due
}

// takeBackDue returns until when the user's children may serve a key that is due by a time.
func (a *Account) takeBackDue(now time.Duration, closes int64) (servedUntil time.Duration) {
	if r := a.ring.Load(); r != nil && !a.recallDue(r, now, maxClosedTags, func(e *expiry) bool { return e.deadline <= closes }) {
		a.dropRing()
	}
	servedUntil = a.forgotten
	if r := a.ring.Load(); r != nil {
		for _, l := range r.expiries.lingering {
			if l.deadline <= closes {
				servedUntil = max(servedUntil, l.until)
			}
		}
	}
	return servedUntil
}

// maxClosedTags bounds the loop's work for one closing to a few milliseconds. If more lent keys fall due together, the user's caches start afresh.
const maxClosedTags = 4 * maxGrantTags
