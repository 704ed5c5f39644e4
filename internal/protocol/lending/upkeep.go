package lending

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/sublease"
)

const (
	// A user's ring is dropped once none of its children has asked for this long.
	idleTime = 10 * time.Minute

	// Its keys count as being read for this long.
	activeTime = 5 * time.Second

	// MinMemory is enough for one user to borrow every key there is.
	MinMemory = 40 << 20

	// ringOverhead is about the size of an empty ring.
	ringOverhead = 40 * shards
)

// Counts are a lender's figures. All but the last three count from the node's start.
type Counts struct {
	Requests uint64 // for sub-leases
	Withheld uint64 // slots whose receipts waited for children
	Rings    uint64 // each but a user's first has emptied that user's caches

	Users  int // who have a ring
	Memory int64

	// Refusal says why a child that asked now would get nothing, if that is so for any user.
	Refusal string
}

// Counts may be called by any goroutine.
func (l *Lender) Counts(now time.Duration) Counts {
	l.mu.Lock()
	defer l.mu.Unlock()
	counts := l.counts
	if term, refusal := l.terms.term(now, &toll{}); term == 0 || l.until <= now {
		counts.Refusal = refusal
	}
	for _, a := range l.accounts {
		if a.ring.Load() == nil {
			continue
		}
		counts.Users++
		counts.Memory += a.memory()
		if term, refusal := l.terms.term(now, &a.toll); term == 0 {
			counts.Refusal = refusal
		}
	}
	return counts
}

func (a *Account) memory() int64 {
	r := a.ring.Load()
	if r == nil {
		return 0
	}
	return ringOverhead + r.lent.bytes.Load() + 4*int64(cap(r.tags)) + expirySize*int64(len(r.expiries.queue))
}

// Tend is called a few times a second. It drops the rings that nobody uses, and the largest if together they take more than so many bytes.
func (l *Lender) Tend(now time.Duration, memory int64) {
	l.reviewAvoided(now)
	l.mu.Lock()
	defer l.mu.Unlock()
	var largest *Account
	var total int64
	for _, a := range l.accounts {
		if now > a.askedAt+idleTime {
			a.dropRing()
		}
		total += a.memory()
		if largest == nil || a.memory() > largest.memory() {
			largest = a
		}
	}
	if total > max(memory, MinMemory) {
		largest.dropRing()
	}
}

// examples are some keys that were lent or have hit of late. A node never sees its children's reads, so these stand for them
// when the leader decides who responds for which keys, and which writes get stop times.
type examples [64]atomic.Pointer[[]byte]

// offer replaces an example for only one key in sixteen, to spare the others an allocation.
func (e *examples) offer(tag sublease.Tag, key []byte) {
	if int(tag)/len(e)%16 == 0 || e[int(tag)%len(e)].Load() == nil {
		e.put(tag, key)
	}
}

func (e *examples) put(tag sublease.Tag, key []byte) {
	e[int(tag)%len(e)].Store(new(bytes.Clone(key[:min(len(key), sublease.MaxExample)])))
}

func (e *examples) appendTo(keys [][]byte) [][]byte {
	for i := range e {
		if key := e[i].Load(); key != nil {
			keys = append(keys, *key)
		}
	}
	return keys
}

// NoteHit takes a child's word that it has answered a read of a key, and reports whether that can be so.
// The key may have been lent long ago, and its range still needs stop times.
func (a *Account) NoteHit(key []byte) bool {
	if a.isNeverLent(key) {
		return false
	}
	a.hits.put(sublease.TagOf(key), key)
	return true
}

// Example returns the start of some key that was lent to the user, chosen by a random number, or nil.
func (a *Account) Example(random uint32) []byte {
	const count = uint32(len(a.examples))
	for i := range count {
		if key := a.examples[(random+i)%count].Load(); key != nil {
			return *key
		}
	}
	return nil
}

// Examples returns those of all users whose children are asking.
func (l *Lender) Examples(now time.Duration) (keys [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.accounts {
		if now > a.askedAt+activeTime {
			continue
		}
		keys = a.hits.appendTo(a.examples.appendTo(keys))
	}
	return keys
}
