package roster

import (
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Old disks and old cluster files may be all that a restart has to go by:
//
//	a  b   are back on copies from when the voters were a, b and c
//	c      has a good disk, but has been down since then
//	d  e   were added and promoted meanwhile, and have the latest writes
//
// So the cluster is not allowed to grow that far while c is down (R15). It must be removed first.
//
// Without the limit, two old disks of five would be enough to go on alone.

// Tenure says since when a member has been one, and since when it has voted. Either slot may
// be later than the truth. Both are zero for a founder.
type Tenure struct {
	Added    wire.Slot
	Promoted wire.Slot
}

// Tenures has the tenure of each member of a view. It is replaced, and never changed.
type Tenures map[wire.NodeID]Tenure

// After returns the tenures after the change of members in a slot.
func (t Tenures) After(slot wire.Slot, before, after *View) Tenures {
	next := make(Tenures, len(after.Members))
	for _, m := range after.Members {
		tenure := t[m.Node]
		old, wasMember := before.Member(m.Node)
		if !wasMember {
			tenure.Added = slot
		}
		if m.Voter && !old.Voter {
			tenure.Promoted = slot
		}
		next[m.Node] = tenure
	}
	return next
}

// Uninformed returns the voters that hold up a promotion, since their disks lack both the addition of another voter
// and an earlier promotion. The function saved tells through which slot a voter's disk has the changes of members.
func (t Tenures) Uninformed(before, after []wire.NodeID, saved func(wire.NodeID) wire.Slot) (uninformed []wire.NodeID) {
	if len(after) <= len(before) {
		return nil
	}
	var last Tenure
	for _, node := range after {
		last.Added = max(last.Added, t[node].Added)
		last.Promoted = max(last.Promoted, t[node].Promoted)
	}
	for _, node := range before {
		if saved(node) < min(last.Added, last.Promoted) {
			uninformed = append(uninformed, node)
		}
	}
	return uninformed
}
