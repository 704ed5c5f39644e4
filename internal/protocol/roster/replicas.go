package roster

import (
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file says which nodes make up each replica (R37).
//
// A replica is a voter and its keepers: readers of its region that the log names, and that store the bins which it
// does not. A voter with every key has none. Any other reader is a spare, on whose disk no write rests.
//
// Invariant: in every view, each replica has every bin.

// ReplicaOf returns the voter of a member's replica, or "" for a spare.
func ReplicaOf(m wire.Member) wire.NodeID {
	if m.Voter {
		return m.Node
	}
	return m.Completes
}

// IsSplit reports whether some voter has a share, so that writes rest on keepers' disks.
func (v *View) IsSplit() bool { return slices.ContainsFunc(v.Members, isPartialVoter) }

// UsesShares reports whether any member has a share.
func (v *View) UsesShares() bool {
	return slices.ContainsFunc(v.Members, func(m wire.Member) bool { return !m.Share.IsWhole() })
}

func isPartialVoter(m wire.Member) bool { return m.Voter && !m.Share.IsWhole() }

// Replica returns a voter and its keepers, sorted by name.
func (v *View) Replica(voter wire.NodeID) []wire.Member {
	return where(v.Members, func(m wire.Member) bool { return ReplicaOf(m) == voter })
}

// Storing returns all members that store a bin, spares too, sorted by name. It leaves out those that have never joined.
func (v *View) Storing(bin share.Bin) []wire.Member {
	return where(v.Members, func(m wire.Member) bool { return m.Incarnation != 0 && m.Share.Has(bin) })
}

// Lacks returns the shares of which a voter's replica has no copy among the nodes that count.
func (v *View) Lacks(voter wire.NodeID, counts func(wire.Member) bool) []share.Share {
	nodes := v.Replica(voter)
	return share.Lacking(SharesOf(where(nodes, counts)), SharesOf(nodes), 1)
}

// Copies returns how many replicas have a bin, counting those whose nodes with that bin are all running.
func (v *View) Copies(bin share.Bin, isRunning func(wire.Member) bool) (n int) {
	for _, voter := range v.Voters {
		if !slices.ContainsFunc(v.Replica(voter.Node), func(m wire.Member) bool { return m.Share.Has(bin) && !isRunning(m) }) {
			n++
		}
	}
	return n
}

// IsShort reports whether most replicas lack some bin of a share on their running nodes.
func (v *View) IsShort(part share.Share, isRunning func(wire.Member) bool) bool {
	return v.IsSplit() && slices.ContainsFunc(share.Edges(SharesOf(v.Members)), func(bin share.Bin) bool {
		return part.Has(bin) && v.Copies(bin, isRunning) < v.Majority()
	})
}

// CheckSpare returns an error if a member is a running spare that the cluster should not lose just now.
// The keepers that are down may be gone for good, and it can take their place.
func (v *View) CheckSpare(m wire.Member, isRunning func(wire.Member) bool) error {
	if ReplicaOf(m) == "" && isRunning(m) && v.IsShort(m.Share, isRunning) {
		return fmt.Errorf("%s has one of the last copies of some keys: first start or replace the nodes that perch status names", m.Node)
	}
	return nil
}

// Anyone is the condition that every member meets.
func Anyone(wire.Member) bool { return true }

// SharesOf returns the share of each member.
func SharesOf(members []wire.Member) (shares []share.Share) {
	for _, m := range members {
		shares = append(shares, m.Share)
	}
	return shares
}

func where(members []wire.Member, meets func(wire.Member) bool) []wire.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m wire.Member) bool { return !meets(m) })
}

// HasWholeReplicas reports whether the invariant holds, and each keeper is a reader beside a voter with a share.
func (v *View) HasWholeReplicas() bool {
	for _, m := range v.Members {
		if isPartialVoter(m) && v.Lacks(m.Node, Anyone) != nil {
			return false
		}
		if m.Completes == "" {
			continue
		}
		if voter, _ := v.Member(m.Completes); m.Voter || !isPartialVoter(voter) || voter.Region != m.Region {
			return false
		}
	}
	return true
}

// CheckComplete returns an error that says what to add, unless a voter's replica among some members has every bin.
func CheckComplete(members []wire.Member, voter wire.NodeID) error {
	view := New(0, members, Default())
	m, _ := view.Member(voter)
	if lacking := view.Lacks(voter, Anyone); m.Voter && lacking != nil {
		return fmt.Errorf("the replica of %s would lack some keys: it needs a running reader in %s, of no other replica, for each of the shares %q", voter, m.Region, lacking)
	}
	return nil
}

// Completed returns the members, with fit spares of a voter's region named as its keepers wherever its replica lacks bins.
// A bin that no such spare stores is left out. If the voter has every key, or is no voter, its keepers become spares.
//
// A join's effect depends on the choice, so that cannot change within a feature level.
func Completed(members []wire.Member, voter wire.NodeID, isFit func(wire.Member) bool) []wire.Member {
	members = slices.Clone(members)
	i := slices.IndexFunc(members, func(m wire.Member) bool { return m.Node == voter && isPartialVoter(m) })
	if i < 0 {
		for j := range members {
			if members[j].Completes == voter {
				members[j].Completes = ""
			}
		}
		return members
	}
	for _, bin := range share.Edges(SharesOf(members)) {
		if slices.ContainsFunc(members, func(m wire.Member) bool { return ReplicaOf(m) == voter && m.Share.Has(bin) }) {
			continue
		}
		isCandidate := func(m wire.Member) bool {
			return ReplicaOf(m) == "" && m.Region == members[i].Region && m.Share.Has(bin) && isFit(m)
		}
		if best := reachingFarthest(members, isCandidate); best != nil {
			best.Completes = voter
		}
	}
	return members
}

// reachingFarthest returns the candidate whose share ends last, so that a replica has few nodes. It is nil if there is none.
func reachingFarthest(members []wire.Member, isCandidate func(wire.Member) bool) (best *wire.Member) {
	farthest := 0
	for i, m := range members {
		if _, end := m.Share.Bounds(); isCandidate(m) && (end > farthest || end == farthest && m.Node < best.Node) {
			best, farthest = &members[i], end
		}
	}
	return best
}
