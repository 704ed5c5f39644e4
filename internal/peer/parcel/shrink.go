package parcel

import (
	"cmp"
	"crypto/sha256"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A command of fewer bytes than this is not worth its hash.
const defaultMinOmitted = 256

// A Tail is the slots in which one peer most likely holds the same commands as this node, from the last ballot.
// Each is left out only once. If that message was lost, perhaps because the guess was wrong, its repeat is whole.
type Tail struct {
	after, through wire.Slot
}

// LeaveBallot is called as this node leaves a ballot, at which it has received through a slot.
// What it shared with the peer before that ballot is most likely still shared.
func (t *Tail) LeaveBallot(ballot wire.Ballot, received wire.Slot, peer *wire.Report) {
	t.after = 0
	t.through = max(t.through, received)
	if peer.Lead.Ballot != ballot {
		t.through = 0
	}
}

// A Receiver is what a sender knows of one peer.
type Receiver struct {
	Incarnation wire.Incarnation
	Highest     wire.Slot // that it has reported holding
	Tail        *Tail     // nil to leave out only parcels
}

// Shrink leaves out of a message the bytes that its receiver has.
func (s *Store) Shrink(now awake.Time, m *wire.Message, to Receiver) {
	hasTail := to.Tail != nil && to.Tail.after < to.Tail.through
	if len(s.parcels) == 0 && !hasTail {
		return
	}
	for i := range countWrites(m.Body) {
		w, slot := writeAt(m.Body, i)
		isShared := hasTail && to.Tail.spend(slot) && slot <= to.Highest
		if p := s.heldEndOf(now, w.Command, to.Incarnation); p != nil {
			omit(m, i, len(p.body), p.digest)
		} else if isShared && len(w.Command) >= cmp.Or(s.MinOmitted, defaultMinOmitted) {
			omit(m, i, len(w.Command), sha256.Sum256(w.Command))
		}
	}
}

// spend reports whether a slot is in the tail, and is being sent for the first time.
func (t *Tail) spend(slot wire.Slot) bool {
	if slot <= t.after {
		return false
	}
	t.after = slot
	return slot <= t.through
}
