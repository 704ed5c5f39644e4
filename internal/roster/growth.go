package roster

import (
	"slices"

	"github.com/perchdb/perch/internal/wire"
)

// A cluster that restarts from its disks may find a silent voter in its cluster file that those disks
// know to have been removed. Mostly the file is just stale. But the disks look the same if that name
// has returned, and the cluster has grown behind their backs:
//
//	a  b   are back on copies from when the voters were a, b and c, and x had been removed
//	c      has a good disk, but has been down since then
//	x  e   were added and promoted meanwhile, and have the latest writes
//
// So the cluster is not allowed to grow that far while c is down (R15). Uninformed is the rule for
// changes, and CannotHaveGrown is what a restart may conclude from it (R14). The tests beside
// this file try both on every history of a small cluster.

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

// Uninformed returns the voters that hold up a change of voters, since their disks know too little
// of the others. The function saved tells through which slot a voter's disk has the changes of members.
//
// A voter is uninformed if its disk lacks the addition of another. That is allowed while it has missed
// only one promotion, and knows of more informed voters than could all have old disks.
func (t Tenures) Uninformed(before, after []wire.NodeID, saved func(wire.NodeID) wire.Slot) []wire.NodeID {
	if slices.Equal(before, after) {
		return nil
	}
	var last Tenure
	for _, node := range after {
		last.Added = max(last.Added, t[node].Added)
		last.Promoted = max(last.Promoted, t[node].Promoted)
	}
	promotes := len(after) > len(before)
	var uninformed, behind []wire.NodeID
	for _, node := range after {
		if !slices.Contains(before, node) || saved(node) >= last.Added {
			continue
		}
		uninformed = append(uninformed, node)
		if promotes && saved(node) < last.Promoted {
			behind = append(behind, node)
		}
	}
	// The voter that was promoted last does not count, since the uninformed may not know it.
	if informed := len(after) - len(uninformed) - 1; informed <= minority(len(after)) {
		return uninformed
	}
	return behind
}

// CannotHaveGrown reports whether a restart that hears all of the view's voters may pass over the
// rest of the cluster file's. That holds for one kind of file: it has all of those voters, and one
// more that wasRemoved. Any other file may show a change that the disks have missed:
//
//	a new name         may have become a voter
//	a missing voter    may have been removed while it was down, and so knows of nothing
//	two removed names  may both have returned, and outnumber the old disks that are left
func (v *View) CannotHaveGrown(file []wire.NodeID, wasRemoved func(wire.NodeID) bool) bool {
	others := slices.DeleteFunc(slices.Clone(file), func(node wire.NodeID) bool {
		m, _ := v.Member(node)
		return m.Voter
	})
	if known := len(file) - len(others); known < len(v.Voters) {
		return false
	}
	if minority(len(v.Voters)) == 0 {
		return false // All of so few disks can be a minority of today's.
	}
	return len(others) == 1 && wasRemoved(others[0])
}

func minority(voters int) int { return (voters - 1) / 2 }
