package lineage

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// maxAncestors bounds what each checkpoint carries. A node that has missed more forced
// recoveries than this can be compared only by the lineage.
const maxAncestors = 16

// Ancestors lets a node that missed a forced recovery be compared after the lineage has dropped its
// last slot. That slot is either one that the recovery kept, or one of the few that it then found:
//
//	     kept: the Branch vouches        found: the digests do     the next era's own
//	-----------------------------------|-------------------------|-------------------
//	                                 Kept                       Last
//
// It is never changed in place, so checkpoints may share it.
type Ancestors []wire.Ancestor

// Extend returns the ancestors of the log with one more entry, given its lineage without that entry.
func (a Ancestors) Extend(before Lineage, e *wire.Entry) Ancestors {
	last := e.Slot - 1
	if e.Branch == nil || before.Author(last).Era() == e.Author.Era() {
		return a
	}
	kept := a[max(0, len(a)+1-maxAncestors):]
	return append(slices.Clip(kept), wire.Ancestor{Branch: *e.Branch, Last: last, Lineage: before})
}

// Digest is like [Lineage.Digest], for the last runs of the eras that the log has left.
func (a Ancestors) Digest(through wire.Slot) uint64 {
	for _, ancestor := range a {
		if through <= ancestor.Last {
			return Lineage(ancestor.Lineage).Digest(through)
		}
	}
	return 0
}

// Branches returns where the log left each era.
func (a Ancestors) Branches() (branches []wire.Branch) {
	for _, ancestor := range a {
		branches = append(branches, ancestor.Branch)
	}
	return branches
}
