package custody

import (
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// In this file, the words must be of running nodes that have joined.

func (words Words) isRunning(m wire.Member) bool { return words(m) > 0 }

// Promoted returns the members after a reader's promotion. If it has a share, spares of its region become its keepers.
func Promoted(view *roster.View, node wire.NodeID, words Words) ([]wire.Member, error) {
	members := slices.Clone(view.Members)
	m := &members[slices.IndexFunc(members, func(m wire.Member) bool { return m.Node == node })]
	if m.Completes != "" {
		return nil, fmt.Errorf("%s is a keeper in the replica of %s: promote a spare reader, or remove that voter first", node, m.Completes)
	}
	m.Voter = true
	members = roster.Completed(members, node, words.isRunning)
	return members, roster.CheckComplete(members, node)
}

// Without returns the members after a node's removal. A voter's keepers become spares.
//
// If spares must take a keeper's place, they are only named, and it stays. They have vouched for nothing that was trimmed so far.
func Without(view *roster.View, node wire.NodeID, words Words) ([]wire.Member, error) {
	removed, _ := view.Member(node)
	rest := slices.DeleteFunc(slices.Clone(view.Members), func(m wire.Member) bool { return m.Node == node })
	if roster.ReplicaOf(removed) == "" {
		return rest, view.CheckSpare(removed, words.isRunning)
	}
	members := roster.Completed(rest, roster.ReplicaOf(removed), words.isRunning)
	if err := roster.CheckComplete(members, removed.Completes); err != nil {
		return nil, err
	}
	if !removed.Voter && !slices.Equal(members, rest) {
		members = append(members, removed)
	}
	return members, nil
}

// CheckChange returns an error unless the members may change from one view to the next. changedAt is the slot of the
// change before.
//
// What was trimmed since changedAt is on a majority of the present replicas, of which one change leaves more than a
// minority of the next. Two could leave too few. So whatever is older must be on a majority of the next replicas.
func CheckChange(view, next *roster.View, changedAt wire.Slot, words Words) error {
	takesAway := slices.ContainsFunc(view.Members, func(m wire.Member) bool {
		after, _ := next.Member(m.Node)
		return roster.ReplicaOf(m) != "" && roster.ReplicaOf(after) != roster.ReplicaOf(m)
	})
	if !view.IsSplit() && !next.IsSplit() || !takesAway && len(next.Voters) == len(view.Voters) {
		return nil
	}
	if awaited := Awaited(next, max(changedAt, 1), words); awaited != nil {
		return fmt.Errorf("some keys would be on too few replicas, unless more of %v are running and have caught up", awaited)
	}
	return nil
}
