package paxos

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Vote is one node's word that it has accepted a ballot's slots through Slot.
type Vote struct {
	From  wire.Peer
	Whole bool // see wire.Vote.Whole
	Slot  wire.Slot
}

// Decided returns the highest slot that a quorum of the view's voters has
// reached, or zero. Each node may have one vote at most. Disks count here only
// under a forced ballot. Under any other restart's, the owner's Roll counts them.
//
// The answer holds only as far as the view does: the caller must ask again
// after each slot that changes it.
func Decided(view *roster.View, quorum wire.Quorum, votes []Vote) wire.Slot {
	var joinedRoom, diskRoom [8]wire.Slot
	joined, disks := joinedRoom[:0], diskRoom[:0]
	for _, v := range votes {
		m, _ := view.Member(v.From.Node)
		if m.Voter && m.Incarnation == v.From.Incarnation { // R13
			joined = append(joined, v.Slot)
		}
		if m.Voter && v.Whole {
			disks = append(disks, v.Slot)
		}
	}
	decided := Reached(joined, view.Majority())
	if quorum == wire.Forced {
		decided = max(decided, Reached(disks, DisksNeeded(view, quorum)))
	}
	return decided
}

// DisksNeeded returns the fewest whole disks from which a cluster restarts, however
// many voters say that they are empty.
//
// One more than a majority shares two voters with every majority, so what was
// chosen is found even if one of those disks is an old copy as well (R14).
func DisksNeeded(view *roster.View, quorum wire.Quorum) int {
	if quorum == wire.Forced {
		return view.Majority()
	}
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
