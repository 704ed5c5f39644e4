package sublease

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Child decides which of a cache's entries may answer a read. It serves one user, and has any number of parents.
//
// The cache's storage is the caller's. Each entry carries the Epoch in which it was filled. An epoch is one unbroken
// run along one parent's ring. When a child loses its place there, it starts a new epoch, and so all the
// entries of the old one are void at once, whenever the storage gets round to freeing them.
//
// A Child is safe for concurrent use. Reads take no lock and write nothing that is shared.
type Child struct {
	leases atomic.Pointer[[]lease] // by parent; replaced, never changed

	mu      sync.RWMutex // keeps a grant from coming between a fill's check and its entry
	cursors []Position   // by parent
	epochs  uint64       // how many have begun
}

// An Epoch names a parent in its low bits, and is never used twice by one Child. No entry is valid in epoch zero.
type Epoch uint64

// MaxParents bounds the numbers of parents, which count from zero.
const MaxParents = 1 << 16

// Parent returns the number of the parent that filled the epoch's entries.
func (e Epoch) Parent() int { return int(e % MaxParents) }

type lease struct {
	epoch Epoch
	until time.Duration
}

// NewChild returns a child with no sub-lease.
func NewChild() *Child {
	c := &Child{}
	c.leases.Store(new([]lease))
	return c
}

// Ask returns a request to a parent, to be sent no earlier than now. A number
// may pass to another node at any time, at the cost of the entries that it had filled.
func (c *Child) Ask(parent int, now time.Duration) Request {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.cursors) <= parent {
		c.cursors = append(c.cursors, Position{})
		c.leases.Store(new(append(slices.Clone(*c.leases.Load()), lease{until: math.MinInt64})))
	}
	return Request{Cursor: c.cursors[parent], parent: parent, sent: now}
}

// Granted takes the answer to a request. Answers may be lost, late or out of order.
//
// It calls drop for some tags. By the time drop returns, no read that begins may find an entry that has
// that tag and that epoch. It reports whether the parent's earlier entries have all become void.
func (c *Child) Granted(asked Request, g *Grant, drop func(Tag, Epoch)) (afresh bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if asked.Cursor != c.cursors[asked.parent] {
		return false // Another answer has come first.
	}
	leases := slices.Clone(*c.leases.Load())
	l := &leases[asked.parent]
	afresh = g.Next.Ring != asked.Cursor.Ring || g.Next.Count != asked.Cursor.Count+uint64(len(g.Tags))
	if afresh {
		c.epochs++
		*l = lease{epoch: Epoch(c.epochs*MaxParents + uint64(asked.parent)), until: math.MinInt64}
	}
	for _, tag := range g.Tags {
		drop(tag, l.epoch)
	}
	if g.Length > 0 {
		l.until = max(l.until, asked.sent+g.Length)
	}
	c.cursors[asked.parent] = g.Next
	c.leases.Store(&leases) // last, so that a read with the longer sub-lease finds no dropped entry
	return afresh
}

// Keep takes the loan that came with a parent's reply. If the reply may be cached, it calls put,
// which must store the entries under the given epoch before it returns.
func (c *Child) Keep(parent int, loan Position, put func(Epoch)) (kept bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if parent >= len(c.cursors) || loan.Ring == 0 {
		return false
	}
	cursor := c.cursors[parent]
	if loan.Ring != cursor.Ring {
		return false
	}
	if cursor.Count > loan.Count { // The key's tag may have come and gone.
		return false
	}
	put((*c.leases.Load())[parent].epoch)
	return true
}

// Holds reports whether a parent's sub-lease is live. No answer may rest on it: see Read.
func (c *Child) Holds(parent int, now time.Duration) bool {
	leases := *c.leases.Load()
	return parent < len(leases) && now < leases[parent].until
}

// IsVoid reports whether an epoch has ended, so that its entries can be freed.
func (c *Child) IsVoid(e Epoch) bool {
	read := c.Begin()
	return !read.Uses(e)
}

// A Read is one attempt to answer from the cache. It has three steps, and the thread may pause between any two:
//
//  1. Begin, once the read's turn has come: all earlier commands of its connection have their answers.
//  2. Load each entry from the storage, and pass its epoch to Uses.
//  3. Read the clock, and pass that to IsCurrent.
//
// If all agree, every entry had its key's latest value at that reading of the clock, even if different parents
// filled them. Otherwise one node must answer for all the keys, since its values and the cache's are not of one instant.
type Read struct {
	leases []lease
	until  time.Duration
}

// Begin loads the sub-leases. One that was loaded after an entry might have come with that entry's tag.
func (c *Child) Begin() Read { return Read{leases: *c.leases.Load(), until: math.MaxInt64} }

// Uses notes that the answer has an entry of an epoch. It returns false if that entry is void.
func (r *Read) Uses(e Epoch) bool {
	if e == 0 || e.Parent() >= len(r.leases) || r.leases[e.Parent()].epoch != e {
		r.until = math.MinInt64
		return false
	}
	r.until = min(r.until, r.leases[e.Parent()].until)
	return true
}

// IsCurrent reports whether the entries may answer. now must have been read after they were loaded.
func (r *Read) IsCurrent(now time.Duration) bool { return now < r.until }
