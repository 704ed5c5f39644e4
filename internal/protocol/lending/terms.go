package lending

import (
	"maps"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/sublease"
)

// A grant of any length is safe. One that is longer than writes take from receipt to stop time delays
// those writes, and all behind them in the log. This file sees to it that this seldom happens.

const (
	// FullTerm is the debt for a sub-lease of the full length.
	FullTerm = (sublease.Length + clockError) * 6 / 5

	// Under a shorter term than briefTerm, a child would do little but ask.
	briefTerm = 20 * time.Millisecond

	// A write that has a millisecond too little room waits for a whole term. So terms shrink at once to the room that
	// writes have left in the last roomMemory, as long as that leaves cheapTerm. Children then ask at most twice as often.
	cheapTerm  = FullTerm / 2
	roomMemory = 5 * time.Second

	// One user's children may hold up receipts for one part of the time in tollShare, and for tollBurst at once.
	// So a late write or two do not send all of the caches' reads to the node.
	tollShare = 400
	tollBurst = 250 * time.Millisecond

	// A user who is over that gets full terms again once writes have left room for them for this long.
	calm = 500 * time.Millisecond

	// avoidTime is how long a range is not lent after a write to it that left no room for any grant.
	avoidTime = 500 * time.Millisecond
)

const (
	noLease = sublease.NoLease
	noRoom  = "writes to the cached keys have no stop times, or arrive too close to them, and would have to wait for caches"
)

// Terms are the node's advice on how long grants should be.
type Terms struct {
	// Refusal, if set, says why writes would have to wait for any grant.
	Refusal string

	// Brief says that the leader may be changing. The next one's first writes have no stop times, and are late already.
	Brief bool

	// TakingOver says that it has just changed. No user is blamed for those writes.
	TakingOver bool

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

// LeavesRoom reports whether a write that is received now would wait for no grant, if that were short enough.
func (l *Lender) LeavesRoom(now time.Duration, stamp gate.Stamp) bool {
	return l.terms.Always || l.terms.TakingOver || l.gate.TakesEffect(stamp) >= now+briefTerm
}

// Avoid stops new loans in the range of a write that left no room. Other ranges go on being cached.
func (l *Lender) Avoid(now time.Duration, keys roster.Span) {
	_, known := l.avoided[keys]
	l.avoided[keys] = now + avoidTime
	if !known {
		l.reviewAvoided(now)
	}
}

func (l *Lender) reviewAvoided(now time.Duration) {
	maps.DeleteFunc(l.avoided, func(_ roster.Span, until time.Duration) bool { return until <= now })
	l.unpaid.Store(new(slices.Collect(maps.Keys(l.avoided))))
}

// firstUnpaid returns the index of a key that is avoided, or -1.
func (l *Lender) firstUnpaid(keys [][]byte) int {
	spans := l.unpaid.Load()
	if spans == nil {
		return -1
	}
	return slices.IndexFunc(keys, func(key []byte) bool {
		return slices.ContainsFunc(*spans, func(s roster.Span) bool { return s.Contains(key) })
	})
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
	room := max(takesEffect-now, 0)
	latest := now + tollShare*(tollBurst+FullTerm)
	if wait := due - max(now, t.counted); wait > 0 {
		t.paidAt = min(max(t.paidAt, now)+tollShare*wait, latest)
		t.counted = due
	}
	if t.isOver(now) && room < FullTerm { // There is no need to try a full term again.
		t.paidAt = latest
	}
	if room <= t.room || now > t.roomAt+calm {
		t.room = room
		t.roomAt = now
	}
}

func (t *toll) isOver(now time.Duration) bool { return t.paidAt > now+tollShare*tollBurst }

func (t *toll) term(now time.Duration) time.Duration {
	fitting := min(t.room-t.room/8, FullTerm) // The next write may be a little later still.
	isCheap := fitting >= cheapTerm && now < t.roomAt+roomMemory
	if isCheap || t.isOver(now) {
		return fitting
	}
	return FullTerm
}
