package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file chooses who takes part in a recovery, before any node is sealed. A mistake
// here costs an attempt, since the plan is made again from what the sealed nodes say.

// draftPlan returns the plan that a recovery would have if it began now. Its errors may all pass with time.
func (s *Survey) draftPlan() (*recovery.Plan, error) {
	groups := s.groups()
	if slices.ContainsFunc(groups, s.hasJoinedMajority) {
		return nil, pending("a majority of the voters is running, and has yet to agree on a leader")
	}
	_, absent := s.disks()
	var failure error = &recovery.ShortError{Absent: nodeIDs(absent)}
	for i, group := range groups {
		plan, err := s.planGroup(group)
		if err == nil {
			return plan, cmp.Or(s.checkLeftOut(plan), s.checkShares(plan))
		}
		if i == 0 {
			failure = err
		}
	}
	return nil, s.explain(failure)
}

// groups divides the nodes with whole disks into those that are in touch, the largest first. To seal
// voters that cannot talk would bring no service, and would keep them from going on with any other.
func (s *Survey) groups() (groups [][]NodeStatus) {
	rest := slices.DeleteFunc(slices.Clone(s.Nodes), func(n NodeStatus) bool { return !s.node(n.Name).WholeDisk })
	for len(rest) > 0 {
		group := []NodeStatus{rest[0]}
		rest = rest[1:]
		for i := 0; i < len(group); i++ {
			rest = slices.DeleteFunc(rest, func(n NodeStatus) bool {
				isNeighbour := areInTouch(group[i], n)
				if isNeighbour {
					group = append(group, n)
				}
				return isNeighbour
			})
		}
		groups = append(groups, group)
	}
	slices.SortStableFunc(groups, func(a, b []NodeStatus) int { return len(b) - len(a) })
	return groups
}

func areInTouch(a, b NodeStatus) bool { return a.Name == b.Name || (a.hears(b) && b.hears(a)) }

func (n NodeStatus) hears(other NodeStatus) bool {
	return slices.ContainsFunc(n.Peers, func(p Peer) bool { return p.Name == other.Name && !p.Silent })
}

// hasJoinedMajority reports whether a group can go on by itself, in the latest era that it has.
func (s *Survey) hasJoinedMajority(group []NodeStatus) bool {
	latest := slices.MaxFunc(group, func(a, b NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Era, b.Era), cmp.Compare(a.Chosen, b.Chosen))
	})
	voters, joined := 0, 0
	for _, m := range latest.Members {
		if !m.Voter {
			continue
		}
		voters++
		if slices.ContainsFunc(group, func(n NodeStatus) bool { return n.Name == m.Name && n.Joined && n.Era == latest.Era }) {
			joined++
		}
	}
	return joined > voters/2
}

// planGroup makes a plan from the nodes of a group that it needs.
func (s *Survey) planGroup(group []NodeStatus) (*recovery.Plan, error) {
	var tails []*recovery.Tail
	for _, n := range group {
		if n.Recovery.Tail != nil {
			tails = append(tails, n.Recovery.Tail)
		}
	}
	if len(tails) == 0 {
		return nil, fmt.Errorf("%s hears a majority of the voters running", group[0].Name)
	}
	return s.planFrom(tails)
}

// planFrom leaves out a voter that could not catch up while there is no majority, if the rest will do.
func (s *Survey) planFrom(tails []*recovery.Tail) (*recovery.Plan, error) {
	for {
		plan, err := recovery.PlanOneSide(tails)
		if err != nil {
			return nil, err
		}
		if plan.Stranded != nil {
			if without, err := s.planFrom(slices.DeleteFunc(slices.Clone(tails), func(t *recovery.Tail) bool { return t == plan.Stranded })); err == nil {
				return without, nil
			}
		}
		count := len(tails)
		tails = slices.DeleteFunc(tails, func(t *recovery.Tail) bool { return !s.isWanted(t.Of.Node, plan) })
		if len(tails) == count {
			return plan, nil
		}
	}
}

// isWanted reports whether a node should be a founder. Any other than a voter must be able to give what it has.
func (s *Survey) isWanted(node wire.NodeID, plan *recovery.Plan) bool {
	if slices.Contains(plan.Voters, node) {
		return true
	}
	isOutOfTouch := func(f recovery.Founder) bool {
		return slices.Contains(plan.Voters, f.Node) && !areInTouch(s.node(string(f.Node)), s.node(string(node)))
	}
	return plan.Needs(node) && !slices.ContainsFunc(plan.Founders, isOutOfTouch)
}

// checkLeftOut returns an error if a node that takes no part shows that a founder's disk is old.
func (s *Survey) checkLeftOut(plan *recovery.Plan) error {
	latest := s.latestEra(peerNames(plan.Peers()))
	kept := s.node(string(plan.Keeper)).Recovery.Tail.Log
	for _, n := range s.Nodes {
		tail := s.node(n.Name).Recovery.Tail
		if tail == nil {
			continue
		}
		if tail.Log.Era == latest && recovery.Compare(tail.Log, kept) == recovery.Differ && !outvotes(plan, tail) {
			return s.explain(&recovery.DifferError{A: tail.Of.Node, B: plan.Keeper})
		}
		isLonger := tail.Log.Through > plan.Last && recovery.Compare(tail.Log, kept) != recovery.Differ
		isLater := tail.Log.Era > latest && recovery.WentOnFrom(tail.Log, kept)
		if isLater || (isLonger && tail.Log.Era == latest) {
			return pending("%s has writes that the others lack, and they cannot take them from it: mend the network or, to go on without those writes, stop it", n.Name)
		}
	}
	return nil
}

// checkShares returns an error unless the running nodes have every key that the plan's log needs (R37).
func (s *Survey) checkShares(plan *recovery.Plan) error {
	var tails []*recovery.Tail
	for _, n := range s.Nodes {
		if tail := s.node(n.Name).Recovery.Tail; tail != nil {
			tails = append(tails, tail)
		}
	}
	if err := plan.CheckShares(tails, s.node(string(plan.Keeper)).Recovery.Tail); err != nil {
		return notYet{err}
	}
	return nil
}

// outvotes reports whether the founders are a majority of the voters that a node knows. Otherwise they may be old disks
// that went on without it (R21).
func outvotes(plan *recovery.Plan, tail *recovery.Tail) bool {
	voters := roster.VotersOf(tail.Members)
	shared := slices.DeleteFunc(plan.Peers(), func(founder wire.Peer) bool { return !slices.Contains(voters, founder.Node) })
	return len(shared) > len(voters)/2
}

func (s *Survey) latestEra(nodes []string) (latest wire.Era) {
	for _, name := range nodes {
		latest = max(latest, s.node(name).Era)
	}
	return latest
}

// explain says what an operator can do about a failure to make a plan.
func (s *Survey) explain(err error) error {
	if short, ok := errors.AsType[*recovery.ShortError](err); ok {
		return notYet{s.errShort(nodeNames(short.Absent))}
	}
	if _, ok := errors.AsType[*recovery.DifferError](err); ok {
		return pending("%v, so an old disk has been used: stop the nodes of the side that is not wanted, or see perch backup folder", err)
	}
	return notYet{err}
}

func (s *Survey) errShort(absent []string) error {
	described := slices.Clone(absent)
	advice := "start some of them or, if their data is gone for good, save what the other folders have with perch backup folder, and restore that"
	for i, voter := range absent {
		switch n := s.node(voter); {
		case n.Error != "":
			described[i] += " (" + n.Error + ")"
		case n.WholeDisk:
			described[i] += " (it is out of touch with the others, or has another log: " + n.Waiting + ")"
			advice = "data is there, so do not restore a backup: mend the network, and check the addresses in each node's cluster file"
		}
	}
	return fmt.Errorf("recovery needs a majority of the voters running with their data, and these are not: %s; %s", strings.Join(described, ", "), advice)
}

// disks divides the voters into those that run with a whole disk and the rest.
func (s *Survey) disks() (present, absent []string) {
	for _, voter := range s.voters() {
		if s.node(voter).WholeDisk {
			present = append(present, voter)
		} else {
			absent = append(absent, voter)
		}
	}
	return present, absent
}

func nodeIDs(names []string) (nodes []wire.NodeID) {
	for _, name := range names {
		nodes = append(nodes, wire.NodeID(name))
	}
	return nodes
}

func nodeNames(nodes []wire.NodeID) (names []string) {
	for _, node := range nodes {
		names = append(names, string(node))
	}
	return names
}

func peerNames(peers []wire.Peer) (names []string) {
	for _, p := range peers {
		names = append(names, string(p.Node))
	}
	return names
}
