// Package custody keeps acknowledged writes safe while voters store only shares of the keys (R37).
//
// A write is chosen in the logs of a majority of voters. A voter with a share cannot turn its log into a state, so it
// must keep each slot until that is safe: until, for every bin, a majority of the replicas have it on their own disks.
//
//	          safe                      chosen
//	-----------|---------------------------|
//	 on the keepers of    in the logs of a
//	 a majority           majority of voters
//
// Disks may be lost, emptied or rolled back, and nothing tells when. So all that can be said of a node's word is that it
// is true or the node is bad. A bad node's replica is bad, and only a minority may be. So one good replica has each safe
// slot, provided that no node passes for good again before its old word is true again, or no longer needed.
//
//	safe.go     which slots are safe
//	members.go  which changes of members keep them so
//	node.go     what one node says, keeps and waits for
//
// journal/shares-for-voters.md has the argument, and model_test.go checks it.
package custody

import (
	"math"
	"slices"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Words returns the slot through which a member counts as having its share: see wire.Report.Kept.
type Words func(wire.Member) wire.Slot

// Reports returns a node's latest report, and the process that made it. Both may be blank.
type Reports func(wire.NodeID) (wire.Incarnation, *wire.Report)

// OfJoined takes the word of the processes that the log names. Any other may have another disk, or another share.
func (reports Reports) OfJoined(m wire.Member) wire.Slot {
	if process, report := reports(m.Node); process == m.Incarnation {
		return report.Kept
	}
	return 0
}

// Safe returns the last slot that a majority of the replicas have, for every bin.
func Safe(view *roster.View, words Words) wire.Slot {
	safe := wire.Slot(math.MaxUint64)
	for _, bin := range share.Edges(roster.SharesOf(view.Members)) {
		safe = min(safe, safeIn(view, bin, words))
	}
	return safe
}

// safeIn is Safe for one bin. A replica has a slot only if all its nodes with that bin do. So a keeper that is to take
// another's place has whatever was trimmed since it was named, and the other can simply be removed.
func safeIn(view *roster.View, bin share.Bin, words Words) wire.Slot {
	has := map[wire.NodeID]wire.Slot{}
	for _, m := range view.Members {
		if voter := roster.ReplicaOf(m); voter != "" && m.Share.Has(bin) {
			if least, hasOther := has[voter]; !hasOther || words(m) < least {
				has[voter] = words(m)
			}
		}
	}
	slots := make([]wire.Slot, 0, len(view.Voters))
	for _, voter := range view.Voters {
		slots = append(slots, has[voter.Node])
	}
	slices.Sort(slots)
	return slots[len(slots)-view.Majority()]
}

// Awaited returns the nodes for want of whose word a slot is not safe.
func Awaited(view *roster.View, slot wire.Slot, words Words) (nodes []wire.NodeID) {
	for _, bin := range share.Edges(roster.SharesOf(view.Members)) {
		if safeIn(view, bin, words) >= slot {
			continue
		}
		for _, m := range view.Members {
			if roster.ReplicaOf(m) != "" && m.Share.Has(bin) && words(m) < slot {
				nodes = append(nodes, m.Node)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
