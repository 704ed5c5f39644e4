// Package lending is the parent's end of rule R25: it lets caches outside the cluster answer linearizable
// reads. Package sublease is the other end, and explains the words.
//
//	lender.go   what the protocol's loop must tell it, and which receipts wait
//	account.go  one user's grants and loans
//	ring.go     the keys that are lent, and those that were taken back
//	expiry.go   loans that end with their keys' deadlines
//	set.go      a set of tags
//	extent.go   which ranges those are from
//	terms.go    how long grants should be, and which keys pay; only speed rests on it
//	upkeep.go   bounds on memory, and figures
package lending

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Lender extends a node's read lease to any number of children, and keeps nothing for each.
//
// A sub-lease ends no later than the permit under which it was granted. So while it lives, no write to a lent
// key is released without this node's receipt (R5). Take any write that a child's entry lacks:
//
//   - This node had not received it when it lent the key, since it lends no key that has a mark.
//   - If it came before the child's latest grant, its tag came with that grant or earlier, and the entry is gone.
//   - So it came after that grant. Then either its stop time is beyond the end of the sub-lease (R9), or
//     the node withholds its receipt until then.
//
// So the write is not released while the entry answers. And an entry is never too new, since the gate shows only
// released values. To the rest of the cluster, a child is like a copy of its parent that froze at the latest grant.
//
// The methods of Lender are for the protocol's loop, unless they say otherwise.
type Lender struct {
	gate *gate.Gate
	self wire.Incarnation

	unpaid atomic.Pointer[[]roster.Span] // see Avoid; may be nil

	// mu makes each grant come wholly before or wholly after each receipt. Loans do not take it.
	mu       sync.Mutex
	until    time.Duration // no grant ends later
	unsure   bool          // the permit may be narrower than it was told
	debt     time.Duration // no grant has ended later
	terms    Terms
	accounts []*Account
	counts   Counts

	// These belong to the loop.
	keys     roster.Keys // of the permit
	withheld []withheld
	avoided  map[roster.Span]time.Duration // until when
}

// withheld says that no receipt may reach a slot before a time.
type withheld struct {
	slot  wire.Slot
	until time.Duration
}

// New returns a lender that grants nothing yet.
func New(g *gate.Gate, self wire.Incarnation) *Lender {
	return &Lender{gate: g, self: self, avoided: map[roster.Span]time.Duration{}}
}

// Permit follows each call of the gate's Open, with the same arguments. After its Close they are zero.
func (l *Lender) Permit(until time.Duration, keys roster.Keys) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !keys.Covers(l.keys) { // Some lent keys may be written without marks, or without this node's receipt.
		l.narrow(keys)
	}
	l.keys = keys
	l.until = until
	l.unsure = false
}

// narrow drops the rings that may have lent a key beyond a new permit. If that has no keys, all go.
//
// The gate has that permit already. A loan enters the extent and then asks the gate, so one of the two sees the other.
func (l *Lender) narrow(keys roster.Keys) {
	lost := l.keys
	for _, kept := range keys {
		lost = lost.Without(kept)
	}
	for _, a := range l.accounts {
		r := a.ring.Load()
		if r == nil {
			continue
		}
		if len(keys) == 0 || r.extent.overlaps(lost) {
			a.dropRing()
		}
	}
}

// Debt returns when the last sub-lease ends. Until then, the node must not disown the grants that it rests on.
func (l *Lender) Debt() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.debt
}

// Receive takes a slot that writes some keys, after the gate has marked them and before any report has it.
func (l *Lender) Receive(now time.Duration, slot wire.Slot, keys [][]byte, stamp gate.Stamp) {
	l.withhold(now, slot, l.TakeBack(now, keys, stamp))
}

// TakeBack ends the loans of some keys that the gate has just marked. It returns the time before
// which the node must tell nobody that it has the write. That is usually in the past.
func (l *Lender) TakeBack(now time.Duration, keys [][]byte, stamp gate.Stamp) (due time.Duration) {
	takesEffect := l.gate.TakesEffect(stamp)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.accounts {
		servedUntil, isLent := a.takeBack(now, keys)
		if servedUntil <= takesEffect {
			servedUntil = 0
		}
		due = max(due, servedUntil)
		if isLent && !l.terms.TakingOver {
			a.toll.note(now, takesEffect, servedUntil)
		}
	}
	return due
}

// Restrict takes a slot that may narrow the permit, before any report has it. Nothing is granted until the next Permit.
func (l *Lender) Restrict(now time.Duration, slot wire.Slot) {
	l.mu.Lock()
	l.unsure = true
	l.mu.Unlock()
	l.withhold(now, slot, l.Debt())
}

func (l *Lender) withhold(now time.Duration, slot wire.Slot, until time.Duration) {
	if until <= now {
		return
	}
	l.withheld = append(l.withheld, withheld{slot, until})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts.Withheld++
}

// Withheld returns the first slot whose receipt still waits, and when that wait ends. The slot is zero if there is none.
func (l *Lender) Withheld(now time.Duration) (first wire.Slot, until time.Duration) {
	l.withheld = slices.DeleteFunc(l.withheld, func(w withheld) bool { return w.until <= now })
	for _, w := range l.withheld { // A new ballot goes over old slots again, so they are not in order.
		if first == 0 || w.slot < first {
			first, until = w.slot, w.until
		}
	}
	return first, until
}
