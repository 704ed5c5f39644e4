package replica

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/lease"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The incarnation that a Join replaces may still be running, if somebody took it for dead and
// started another under its name. A holder that lacks the Join still counts its grants, and the
// new incarnation knows nothing of those debts. So two rules end all such leases (R4):
//
//   - Once a voter has held a Join for joinNotice, its grants have a floor at or past that slot.
//   - A voter that replaced another is no witness until joinSettles after it saw its Join chosen.
//
// A majority accepted the Join, so every lease has a grant from one of them. By then that grant
// has run out, or has a floor that its holder can reach only by applying the Join.
//
// A process that finds its name removed cannot join, yet may be a witness (see mayWitness). For it,
// the change of members stands in for the Join in both rules.
const (
	// joinNotice lets a healthy holder see a Join chosen before its grants depend on that.
	joinNotice = 500 * time.Millisecond

	// joinSettles allows for the notice on the slowest clock while this one runs at its fastest,
	// and then for the longest debt (R1).
	joinSettles = joinNotice*12/10 + lease.Longest + lease.Drift
)

// twins is what a node keeps for those two rules. Times are on the monotonic clock.
type twins struct {
	recent    []heldJoin // received within joinNotice, oldest first
	floor     wire.Slot  // the highest of the earlier ones
	witnessAt time.Duration
}

type heldJoin struct {
	slot wire.Slot
	at   time.Duration
}

// hold notes an entry that this node is about to accept.
func (t *twins) hold(e *wire.Entry, now time.Duration) {
	replaces := e.Join != nil && e.Join.Replaces != 0
	if replaces || e.Members != nil {
		t.leastFloor(now) // A reader never asks, and would keep them all.
		t.recent = append(t.recent, heldJoin{e.Slot, now})
	}
}

// leastFloor returns the floor below which no grant may be given.
func (t *twins) leastFloor(now time.Duration) wire.Slot {
	for len(t.recent) > 0 && now >= t.recent[0].at+joinNotice {
		t.floor = max(t.floor, t.recent[0].slot)
		t.recent = t.recent[1:]
	}
	return t.floor
}

// watchRemoval starts the wait of a process that has not joined, when it first sees that it is no member.
func (t *twins) watchRemoval(isMember bool, now time.Duration) {
	if isMember {
		t.witnessAt = 0
	} else if t.witnessAt == 0 {
		t.witnessAt = now + joinSettles
	}
}

// knowsItsDebts reports whether no lease can rest on another incarnation of this node.
func (r *Replica) knowsItsDebts() bool {
	return r.grantor.Sure(r.now.Mono) && r.now.Mono >= r.life.twins.witnessAt
}
