package lending

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// clockError covers the suspended time that the two clocks may leave uncounted.
const clockError = 2 * time.Millisecond

// usable returns how much of a grant a child may count. That ends before the debt even if
// time daemons slew the child's clock to its slowest, and this node's to its fastest.
func usable(length time.Duration) time.Duration {
	return wire.CountedAtLeast(wire.TrueAtLeast(length)) - clockError
}

// An Account is all that a node knows of one user's children. Users share nothing, so none learns of writes
// to keys that it may not read. Any goroutine may call its exported methods.
type Account struct {
	lender   *Lender
	user     string
	readable []string // prefixes

	ring     atomic.Pointer[ring] // nil while no child asks; changed under the lender's lock
	examples examples             // of loans
	hits     examples

	// The rest is under the lender's lock.
	debt      time.Duration // when the last of its sub-leases ends
	askedAt   time.Duration
	forgotten time.Duration // until then, children may serve the keys of a ring that is gone
	toll      toll
}

// Account returns the account of a user who may read the keys with some prefixes. Any goroutine may call it.
func (l *Lender) Account(user string, readable []string) *Account {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.accounts {
		if a.user == user && slices.Equal(a.readable, readable) {
			return a
		}
	}
	a := &Account{lender: l, user: user, readable: readable}
	l.accounts = append(l.accounts, a)
	return a
}

func (a *Account) mayRead(key []byte) bool {
	for _, prefix := range a.readable {
		if hasPrefix(key, prefix) {
			return true
		}
	}
	return false
}

// Grant answers a child's request, which arrived no later than now. Nobody may change the grant's Tags.
func (a *Account) Grant(now time.Duration, cursor sublease.Position) (g sublease.Grant) {
	l := a.lender
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts.Requests++
	a.askedAt = max(a.askedAt, now)
	r := a.ring.Load()
	if r == nil {
		r = l.newRing()
		a.ring.Store(r)
	}
	hasRecalled := a.recallExpiring(r, now)
	g.Tags, g.Next = r.since(cursor)
	if g.Next != r.head() || l.unsure || !hasRecalled { // The child asks again at once.
		return g
	}
	term, refusal := l.terms.term(now, &a.toll)
	end := min(now+term, l.until)
	if usable(end-now) <= 0 {
		g.Refusal = refusal
		return g
	}
	g.Length = usable(end - now)
	a.debt = max(a.debt, end)
	l.debt = max(l.debt, end)
	return g
}

// Lend lends the keys of a read, present or absent. It must come before the look at their values, and
// counts only if this node's gate then answers the read.
//
// A key with a write in flight is not lent, so one that is written many times a second never is.
func (a *Account) Lend(keys [][]byte) (loan sublease.Position, lent bool) {
	r := a.ring.Load()
	if r == nil || slices.ContainsFunc(keys, a.isNeverLent) {
		return sublease.Position{}, false
	}
	if key := a.lender.firstUnpaid(keys); key >= 0 {
		a.examples.offer(sublease.TagOf(keys[key]), keys[key]) // so that its range gets stop times
		return sublease.Position{}, false
	}
	// The head comes first, so that a receipt which finds a key lent puts its tag beyond the loan.
	loan = r.head()
	if !a.lender.gate.IsQuiet(keys) { // This one only keeps busy keys out of the ring.
		return sublease.Position{}, false
	}
	for _, key := range keys {
		r.extent.add(key)
		tag := sublease.TagOf(key)
		if r.lent.add(tag) {
			a.examples.offer(tag, key)
		}
	}
	// The loop marks a key, and then looks for it in the set. This goes the other way, so one of the two sees the other.
	return loan, a.lender.gate.IsQuiet(keys)
}

// isNeverLent is true of a group's keys, since a script may write them without naming them (R23).
func (a *Account) isNeverLent(key []byte) bool {
	return roster.GroupOf(key) != nil || !a.mayRead(key)
}

// takeBack returns until when the user's children may serve one of some keys, and whether any was lent of late.
func (a *Account) takeBack(now time.Duration, keys [][]byte) (servedUntil time.Duration, isLent bool) {
	if a.forgotten > now && slices.ContainsFunc(keys, a.mayRead) {
		servedUntil = a.forgotten
	}
	r := a.ring.Load()
	if r == nil {
		return servedUntil, false
	}
	for _, key := range keys {
		if !a.mayRead(key) {
			continue
		}
		tag := sublease.TagOf(key)
		if a.recall(r, now, tag) {
			a.examples.offer(tag, key)
		}
		if until, found := r.recalled.find(tag); found {
			servedUntil = max(servedUntil, until)
			isLent = true
		}
	}
	return servedUntil, isLent
}

// recall lists a tag for the children to drop, if it is lent.
func (a *Account) recall(r *ring, now time.Duration, tag sublease.Tag) (wasLent bool) {
	if !r.lent.remove(tag) {
		return false
	}
	r.add(tag)
	r.recalled.add(now, tag, a.debt)
	return true
}

// dropRing makes each child start afresh at its next request.
func (a *Account) dropRing() {
	if a.ring.Swap(nil) != nil {
		a.forgotten = a.debt
	}
}

// Revoke empties a user's caches, as soon as their sub-leases end. Any goroutine may call it.
func (l *Lender) Revoke(user string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.accounts {
		if a.user == user {
			a.dropRing()
		}
	}
}
