package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/replica"
)

// CanStop is Survey.CanStop, after the nodes have tried their links with large packets.
func (c *Client) CanStop(ctx context.Context, target string) error {
	untried := c.tryLinks(ctx)
	return c.pursue(ctx, route.Patience, func(s *Survey) error {
		for i, isUntried := range untried {
			peers := s.node(c.cluster.Nodes[i].Name).Peers
			for j := range peers {
				peers[j].OnTrial = peers[j].OnTrial || isUntried
			}
		}
		return s.CanStop(target)
	})
}

// tryLinks reports for each node whether it could not be asked. One of 0.10 or earlier cannot try its links, and is trusted.
func (c *Client) tryLinks(ctx context.Context) (untried []bool) {
	failures := c.learnRemovals(ctx)
	untried = make([]bool, len(failures))
	c.link.Together(len(untried), func(i int) {
		if n := c.cluster.Nodes[i]; n.Voter && failures[i] == nil {
			c.lookUp(ctx, n)
			ctx, cancel := context.WithTimeout(ctx, provedSurveyTimeout)
			defer cancel()
			_, failures[i] = c.call(ctx, http.MethodPost, n, "/links/try", nil)
		}
		untried[i] = failures[i] != nil && !isUnknownPath(failures[i])
	})
	return untried
}

func (h handlers) tryLinks(w http.ResponseWriter, r *http.Request) {
	err := h.node.Operate(r.Context(), func(r *replica.Replica, done machine.Done) {
		r.TryLinks()
		done(nil, nil)
	})
	if err != nil {
		answer(w, statusCodeOf(err), err.Error())
	}
}

// CanStop returns nil if a majority of the voters would go on without a node, or without a region's nodes. Otherwise it says why not.
//
// A voter that starts must be vouched for by a majority that kept running (R13), or the cluster waits for every
// voter (R14). So a voter that has restarted counts only once it is ready, and one that is stopping no longer does.
// A voter with a share counts only together with all its keepers (R37).
//
// The answer does not depend on whether the target answers, since it may run where this command cannot reach it.
// It needs only what every release reports, so it holds during an upgrade.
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
	if !couldHaveLeader(left, needed, func(voter, other string) bool { return s.node(voter).hearsWithout(other, stopping) }) {
		return fmt.Errorf("without it, too few of %s would reach each other: mend the links that perch status names", strings.Join(left, ", "))
	}
	var narrow []string
	passesLog := func(voter, other string) bool {
		if hop := s.node(voter).unprovedHop(other); hop != "" {
			narrow = append(narrow, voter+" to "+hop)
			return false
		}
		return s.node(voter).hearsWithout(other, stopping)
	}
	if !couldHaveLeader(left, needed, passesLog) {
		slices.Sort(narrow)
		return pending("large packets have not passed from %s, so the log might not pass without it: check the MTU there", strings.Join(slices.Compact(narrow), ", or "))
	}
	return nil
}

// couldHaveLeader reports whether one of some voters is in touch with so many of them, itself included.
func couldHaveLeader(voters []string, needed int, reaches func(voter, other string) bool) bool {
	return slices.ContainsFunc(voters, func(voter string) bool {
		isApart := func(other string) bool { return other != voter && (!reaches(voter, other) || !reaches(other, voter)) }
		return len(slices.DeleteFunc(slices.Clone(voters), isApart)) >= needed
	})
}

// unprovedHop names the first node on the way to a peer, if the link with it has yet to pass its trial.
func (n NodeStatus) unprovedHop(peer string) string {
	named := func(name string) Peer {
		if i := slices.IndexFunc(n.Peers, func(p Peer) bool { return p.Name == name }); i >= 0 {
			return n.Peers[i]
		}
		return Peer{}
	}
	if hop := named(cmp.Or(named(peer).Via, peer)); hop.OnTrial {
		return hop.Name
	}
	return ""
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
