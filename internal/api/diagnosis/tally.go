// Package diagnosis keeps what an operator asks of a node that seems slow: which commands came, from
// whom, and what they waited for. No answer to a client rests on any of it.
package diagnosis

import (
	"sync/atomic"
	"time"
)

// A Use is one user's use of one command.
type Use struct{ User, Command string }

// Totals count some uses.
type Totals struct {
	Calls, Errors uint64

	// Time is from arrival to reply. A read that is answered at once from memory counts as none.
	Time time.Duration
}

// Plus returns the sum.
func (t Totals) Plus(other Totals) Totals {
	return Totals{Calls: t.Calls + other.Calls, Errors: t.Errors + other.Errors, Time: t.Time + other.Time}
}

// Usage has the totals of each use.
type Usage map[Use]Totals

// ByCommand adds up all users.
func (u Usage) ByCommand() map[string]Totals {
	return u.by(func(use Use) string { return use.Command })
}

// ByUser adds up all commands.
func (u Usage) ByUser() map[string]Totals { return u.by(func(use Use) string { return use.User }) }

func (u Usage) by(key func(Use) string) map[string]Totals {
	sums := map[string]Totals{}
	for use, totals := range u {
		sums[key(use)] = sums[key(use)].Plus(totals)
	}
	return sums
}

// A Tally counts one use on one connection.
type Tally struct {
	Use
	Calls, Errors atomic.Uint64
	Time          atomic.Int64

	next *Tally
}

// Tallies are those of one connection.
//
// Counters that all connections shared would pass a cache line from core to core with each read. So each
// connection has its own, and a scrape adds them up. Most use only a few commands, so a list will do. It grows
// only at its head, and so can be read without the connection's lock.
type Tallies struct {
	head, last atomic.Pointer[Tally]
}

// Find returns the tally of a use. Calls must not overlap.
func (all *Tallies) Find(use Use) *Tally {
	t := all.head.Load()
	for t != nil && t.Use != use {
		t = t.next
	}
	if t == nil {
		t = &Tally{Use: use, next: all.head.Load()}
		all.head.Store(t)
	}
	all.last.Store(t)
	return t
}

// Last returns what Find last did, or nil.
func (all *Tallies) Last() *Tally { return all.last.Load() }

// AddTo may be called from any goroutine.
func (all *Tallies) AddTo(usage Usage) {
	for t := all.head.Load(); t != nil; t = t.next {
		usage[t.Use] = usage[t.Use].Plus(Totals{Calls: t.Calls.Load(), Errors: t.Errors.Load(), Time: time.Duration(t.Time.Load())})
	}
}
