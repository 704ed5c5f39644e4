package lending

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/sublease"
)

// A grant of any length is safe. One that is longer than writes take from receipt to stop time delays
// those writes, and all behind them in the log. This file sees to it that this seldom happens.

const (
	// FullTerm is the debt for a sub-lease of the full length.
	FullTerm = (sublease.Length + clockError) * 6 / 5

	// Under a shorter term than briefTerm, a child would do little but ask.
	briefTerm = 20 * time.Millisecond

	// One user's children may hold up receipts for one part of the time in tollShare, and for tollBurst at once.
	// So a late write or two do not send all of the caches' reads to the node.
	tollShare = 400
	tollBurst = 250 * time.Millisecond

	// A user who is over that gets full terms again once writes have left room for them for this long.
	calm = 500 * time.Millisecond
)

const (
	noLease = "the node holds no lease"
	noRoom  = "writes to the cached keys have no stop times, or arrive too close to them, and would have to wait for caches"
)

// Terms are the node's advice on how long grants should be.
type Terms struct {
	// Refusal, if set, says why writes would have to wait for any grant.
	Refusal string

	// Brief says that the leader may be changing. The next one's first writes have no stop times, and are late already.
	Brief bool

	// Always asks for full terms, whatever writes pay for them. It is for tests.
	Always bool
}

// Advise replaces the terms.
func (l *Lender) Advise(terms Terms) {
	if terms == l.terms { // Only the loop changes them.
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.terms = terms
}

// term returns how long a user's next grant should be, and what to say if nothing comes of it.
func (t *Terms) term(now time.Duration, user *toll) (_ time.Duration, refusal string) {
	term := user.term(now)
	switch {
	case t.Always:
		return FullTerm, noLease
	case t.Refusal != "":
		return 0, t.Refusal
	case term < briefTerm:
		return 0, noRoom
	case t.Brief:
		return briefTerm, noLease
	}
	return term, noLease
}

// A toll measures what one user's children cost the cluster's writes.
type toll struct {
	paidAt  time.Duration // when its share of the time will have covered all waits so far
	counted time.Duration // waits up to this time are charged

	// room is the least time from receipt to stop time that its lent keys' writes have had of late.
	room   time.Duration
	roomAt time.Duration
}

// note takes a write to a lent key, whose receipt waits until due.
func (t *toll) note(now, takesEffect, due time.Duration) {
	if wait := due - max(now, t.counted); wait > 0 {
		t.paidAt = min(max(t.paidAt, now)+tollShare*wait, now+tollShare*(tollBurst+FullTerm))
		t.counted = due
	}
	if room := max(takesEffect-now, 0); room <= t.room || now > t.roomAt+calm {
		t.room = room
		t.roomAt = now
	}
}

func (t *toll) term(now time.Duration) time.Duration {
	if t.paidAt <= now+tollShare*tollBurst {
		return FullTerm
	}
	return min(t.room-t.room/8, FullTerm) // The next write may be a little later still.
}
