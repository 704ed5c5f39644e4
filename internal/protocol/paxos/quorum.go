package paxos

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Vote is one node's word that it has accepted a ballot's slots through Slot.
type Vote struct {
	From wire.Peer
	Slot wire.Slot
}

// Decided returns the highest slot that a quorum of the view's voters has
// reached, or zero. Each node may have one vote at most. In a restart, the owner's Roll counts the disks.
//
// The answer holds only as far as the view does: the caller must ask again
// after each slot that changes it.
func Decided(view *roster.View, votes []Vote) wire.Slot {
	var room [8]wire.Slot
	joined := room[:0]
	for _, v := range votes {
		m, _ := view.Member(v.From.Node)
		if m.Voter && m.Incarnation == v.From.Incarnation { // R13
			joined = append(joined, v.Slot)
		}
	}
	return Reached(joined, view.Majority())
}

// DisksNeeded returns the fewest whole disks from which a cluster restarts, however
// many voters say that they are empty.
//
// One more than a majority shares two voters with every majority, so what was
// chosen is found even if one of those disks is an old copy as well (R14).
func DisksNeeded(view *roster.View) int {
	return min(view.Majority()+1, len(view.Voters))
}

// Reached returns the highest value that at least n of the values have reached,
// or zero if there are fewer. It reorders them.
func Reached[T ~uint64 | ~int64](values []T, n int) T {
	if len(values) < n {
		return 0
	}
	slices.Sort(values)
	return values[len(values)-n]
}
