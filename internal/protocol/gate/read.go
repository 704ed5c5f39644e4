package gate

import (
	"math"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Every local read follows one rule, whatever the number of its keys (R20):
//
//  1. At any time after it arrives, it checks the permit and takes a ticket. That names the newest
//     slot with a mark in effect on one of its keys. Under timed grants it may have to wait first: see horizon.go.
//  2. It waits until that slot is applied.
//  3. It looks at the data, and then checks that no slot wrote its keys meanwhile. If one did, it looks
//     again, and in the end the applier looks for it between two slots.
//  4. If it has shown a key that is due, it waits for the slot that ends the key, and goes back to step 3: see closing.go.
//
// Why that suffices. Say that a write happens when the first node releases it. Writes happen in log
// order (R5). By step 3, the read shows its keys as of one applied prefix of the log. Those are their
// values at the instant
//
//	T = the read's arrival or, if that is later, when the last slot of that prefix happened
//
// unless a write to one of them beyond the prefix happened before T. None happened before the prefix
// did. Nor did one before the read arrived: by the permit it would have had a mark in effect, and
// the ticket would have named it or a later slot. So the read needs no lease after step 1.
//
// The untagged reads of a connection look in the order of their arrival, and prefixes only grow. So their
// instants are in that order too, although they all take their tickets at once and wait together.

// Verdict is the gate's answer to a read.
type Verdict uint8

// The verdicts.
const (
	Answered Verdict = iota // this node's value is the right one
	Held                    // a write to a key is in flight; see Hold
	Refused                 // this node cannot prove that it is current
	Lapsed                  // a key is due, and no closing is to be expected: the read must end it by way of the log
)

// maxLooks is how often one call looks at keys that keep changing.
const maxLooks = 3

// A Ticket says what a read must wait for. The zero Ticket is not valid.
type Ticket struct {
	valid bool
	slot  wire.Slot  // zero if there is nothing to wait for
	early *earlyList // it waits for their slots too (R30)

	// These decide which keys are due for it (R33).
	arrival  wire.Time
	closings *closingList
}

// Valid is false if the permit did not allow the read.
func (t Ticket) Valid() bool { return t.valid }

// Arrival returns the time at which the ticket was taken.
func (t Ticket) Arrival() wire.Time { return t.arrival }

// Ticket starts the wait of a read. now must have been read after the read arrived. For an untagged read,
// it must also be after the end of each earlier command of its connection that this gate did not answer.
func (g *Gate) Ticket(now wire.Time, keys [][]byte) Ticket {
	p := g.permit.Load()
	if !p.allowsAll(now, keys) {
		return Ticket{}
	}
	if !p.isSure(now) {
		return Ticket{valid: true, slot: inDoubt, arrival: now}
	}
	early := g.earlyInEffect(now, keys) // first, since a slot gets its mark before the early one ends
	slot := g.newest(now, keys, g.appliedPrefix())
	return Ticket{valid: true, early: early, slot: slot, arrival: now, closings: g.closings.list.Load()}
}

// Try decides a read without waiting, and calls look to read the values of its keys. now is as for Ticket.
// It may call look several times. What the last call saw counts only if the verdict is Answered.
func (g *Gate) Try(now wire.Time, keys [][]byte, look Look) Verdict {
	return g.Redeem(g.Ticket(now, keys), keys, look)
}

// Redeem is Try for a read that has taken its ticket.
func (g *Gate) Redeem(t Ticket, keys [][]byte, look Look) Verdict {
	verdict, _ := g.redeem(&t, keys, look)
	return verdict
}

// redeem also returns the key whose closing a held read waits for, if any.
func (g *Gate) redeem(t *Ticket, keys [][]byte, look Look) (Verdict, dueKey) {
	if t.slot == inDoubt {
		*t = g.retake(*t, keys)
	}
	if !t.valid {
		return Refused, dueKey{}
	}
	awaited, due := t.awaited(), dueKey{}
	for range maxLooks {
		p := g.permit.Load()
		if len(p.keys) == 0 { // The data may be changing without marks: see Close.
			return Refused, dueKey{}
		}
		shown := g.appliedPrefix()
		if shown.last < awaited {
			break
		}
		sight := look(t.arrival)
		awaited, due = g.overlapped(keys, shown), dueKey{}
		if awaited != 0 || g.permit.Load().epoch != p.epoch {
			continue
		}
		due = dueKey{sight.Deadline, shown.last}
		if sight.Deadline == 0 || sight.Deadline > sight.Now && !g.isClosing(t, due) {
			return Answered, dueKey{}
		}
		if awaited = g.closingOf(due); awaited == unclosed && sight.IsLapsed() {
			return Lapsed, dueKey{}
		}
	}
	return Held, due
}

// longAgo is a time at which no stamp is reached. The only marks in effect then are those of slots that have started.
var longAgo = wire.Time{Mono: math.MinInt64, Wall: math.MinInt64}

// overlapped returns the last slot beyond a prefix that may have begun to write one of some keys, or zero.
func (g *Gate) overlapped(keys [][]byte, shown prefix) wire.Slot {
	started := g.started.load()
	if started <= shown.last {
		return 0
	}
	newest := g.newest(longAgo, keys, shown)
	if g.index.hasSwept(shown.live) { // This comes last, since a sweep may overtake the search.
		return started
	}
	return newest
}

// Start is for the applier. It comes before a slot changes any data.
func (g *Gate) Start(slot wire.Slot) { g.started.store(slot) }

// Finish is for the applier. It says that the data has all of the log through a slot, and nothing
// beyond. It resumes the reads that waited for that, or leaves them to Resume.
func (g *Gate) Finish(slot wire.Slot) {
	g.applied.store(slot)
	g.resumeFreed()
}

// Progress returns the slots that Start and Finish were last given.
func (g *Gate) Progress() (started, applied wire.Slot) { return g.started.load(), g.applied.load() }
