package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// CanStop returns nil if a majority of the voters would go on without a node, or without a region's nodes. Otherwise it says why not.
//
// A voter that starts must be vouched for by a majority that kept running (R13), or the cluster waits for every
// voter (R14). So a voter that has restarted counts only once it is ready, and one that is stopping no longer does.
// A voter with a share counts only together with all its keepers (R37).
//
// The answer does not depend on whether the target answers, since it may run where this command cannot reach it.
// It uses only what every release reports, so it holds during an upgrade.
func (s *Survey) CanStop(target string) error {
	if err := s.Formed(); err != nil {
		return err
	}
	members, err := s.membersIn(target)
	if err != nil {
		return err
	}
	var stopping []string
	for _, m := range members {
		if err := s.checkSpare(m); err != nil {
			return fmt.Errorf("%s must not stop: %w", target, err)
		}
		stopping = append(stopping, m.Name)
	}
	if err := s.checkMajorityWithout(stopping); err != nil {
		return fmt.Errorf("%s must not stop: %w", target, err)
	}
	return nil
}

func (s *Survey) checkMajorityWithout(stopping []string) error {
	switch {
	case s.Leader == "":
		return errors.New("no leader has a majority behind it: see perch status")
	case !s.aVoterSawMembersSaved():
		return errors.New("the voters are not yet known to have saved the last change of members")
	}
	stays := func(name string) bool { return !slices.Contains(stopping, name) }
	if !slices.ContainsFunc(s.voters(), func(voter string) bool { return !s.ReplicaIsUp(voter, stays) }) {
		return nil // No write rests on those nodes.
	}
	var left, reasons []string
	isReliable := func(name string) bool {
		why := s.whyUnreliable(s.node(name))
		if why != "" {
			reasons = append(reasons, fmt.Sprintf("; %s does not count: %s", name, why))
		}
		return why == ""
	}
	for _, voter := range s.voters() {
		if s.ReplicaIsUp(voter, stays) && s.ReplicaIsUp(voter, isReliable) {
			left = append(left, voter)
		}
	}
	needed := len(s.voters())/2 + 1
	if len(left) < needed {
		return fmt.Errorf("that would leave %d of %d voters, and %d are needed%s", len(left), len(s.voters()), needed, strings.Join(reasons, ""))
	}
	couldLead := func(voter string) bool {
		isApart := func(other string) bool {
			return other != voter && (!s.node(voter).hearsWithout(other, stopping) || !s.node(other).hearsWithout(voter, stopping))
		}
		return len(slices.DeleteFunc(slices.Clone(left), isApart)) >= needed
	}
	if !slices.ContainsFunc(left, couldLead) {
		return fmt.Errorf("without it, too few of %s would reach each other: mend the links that perch status names", strings.Join(left, ", "))
	}
	return nil
}

// whyUnreliable says why a majority should not depend on a node, or is empty.
func (s *Survey) whyUnreliable(n NodeStatus) string {
	switch {
	case n.trouble() != "":
		return n.trouble()
	case !n.Joined || n.Leader != s.Leader:
		return "it does not follow the leader"
	case n.DiskFull:
		return "its disk is nearly full"
	}
	return ""
}

// hearsWithout reports whether a node hears a peer, other than by way of certain relays.
func (n NodeStatus) hearsWithout(peer string, relays []string) bool {
	return slices.ContainsFunc(n.Peers, func(p Peer) bool {
		return p.Name == peer && !p.Silent && !slices.Contains(relays, p.Via) && !slices.Contains(relays, p.Then)
	})
}
