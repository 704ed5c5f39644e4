package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/policy/majority"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// This file gathers the evidence by which package majority judges a stop, a removal or a promotion.

// A prospect is the cluster as such a step would leave it.
type prospect struct {
	members []Member
	gone    []string // They neither vote nor pass messages on.

	// mustVouch says that a node of a replica stops. A majority that kept running must vouch for it when it starts (R13),
	// or the cluster waits for every voter (R14). So a voter then counts only if it is ready, and its keepers too (R37).
	mustVouch bool
}

// A trial is what the nodes must have done since the question was asked. The zero trial demands nothing.
type trial struct {
	slot    wire.Slot // A disk counts once it has synced this. A node whose disk hangs still applies the log, and seems well.
	untried []string  // These voters could not be asked to try their links.
}

// trialAnswer tells a node that has also proposed a write from one of 0.11, which has only tried its links.
const trialAnswer = "proposed"

// proveMajority returns nil once a majority of a prospect's voters have passed a trial. The survey must be recent.
func (c *Client) proveMajority(ctx context.Context, s *Survey, foresee func(*Survey) (prospect, error)) error {
	p, err := foresee(s)
	if err = cmp.Or(err, s.judge(p, trial{})); err != nil {
		return notYet{err}
	}
	t := c.beginTrial(ctx, s, p)
	for end := c.link.Now().Add(route.Patience); ; {
		s = c.Survey(ctx)
		p, err = foresee(s)
		if err = cmp.Or(s.Formed(), err, s.judge(p, t)); err == nil {
			return nil
		}
		if !c.link.Now().Before(end) || !c.link.Sleep(ctx, pollInterval) {
			return notYet{err}
		}
	}
}

// beginTrial has each voter send large packets to its peers, and propose a write that does nothing.
// Voters of earlier releases propose none. If all are such, the trial is of the last slot so far.
func (c *Client) beginTrial(ctx context.Context, s *Survey, p prospect) (t trial) {
	voters := votersOf(p.members)
	proposed, failures := make([]bool, len(voters)), make([]error, len(voters))
	c.link.Together(len(voters), func(i int) {
		n, err := c.cluster.Node(voters[i])
		if why := s.node(voters[i]).Error; why != "" {
			err = errors.New(why)
		}
		if failures[i] = err; err == nil {
			proposed[i], failures[i] = c.link.Try(ctx, n)
		}
	})
	for i, voter := range voters {
		t.slot = max(t.slot, s.node(voter).Received)
		if failures[i] != nil {
			t.untried = append(t.untried, voter)
		}
	}
	if slices.Contains(proposed, true) {
		t.slot++
	}
	return t
}

// Try is the node's part of a trial.
func Try(r *replica.Replica, done machine.Done) {
	replica.TryLinksAndDisks(r)
	done(nil, nil)
}

func (h handlers) try(w http.ResponseWriter, r *http.Request) {
	if err := h.node.Operate(r.Context(), Try); err != nil {
		answer(w, statusCodeOf(err), err.Error())
		return
	}
	answer(w, http.StatusOK, trialAnswer)
}

func (s *Survey) judge(p prospect, t trial) error {
	if s.Leader == "" {
		return errors.New("no leader has a majority behind it: see perch status")
	}
	// Where full disks already stop writes, changing the members is the way out.
	needsRoom := p.mustVouch || majority.Check(s.voters(), majority.Evidence{WhyNot: s.whyNoRoom}) == nil
	whyNot := func(name string) string {
		switch n := s.node(name); {
		case slices.Contains(p.gone, name):
			return "it would be stopped"
		case n.Error != "", p.mustVouch && n.trouble() != "":
			return n.trouble()
		case n.Stopping:
			return "it is shutting down"
		case !n.Joined || n.Leader != s.Leader:
			return cmp.Or(n.trouble(), "it does not follow the leader")
		case needsRoom && n.DiskFull:
			return s.whyNoRoom(name)
		case n.Accepted < t.slot:
			return fmt.Sprintf("its disk has synced the log only through slot %d, and the others have reached %d", n.Accepted, t.slot)
		}
		return ""
	}
	view := viewOf(p.members)
	return majority.Check(votersOf(p.members), majority.Evidence{
		WhyNot: func(voter string) string {
			why := whyNot(voter)
			for _, m := range view.Replica(wire.NodeID(voter)) {
				if keeper := string(m.Node); why == "" && p.mustVouch && whyNot(keeper) != "" {
					why = fmt.Sprintf("its keeper %s does not count: %s", keeper, whyNot(keeper))
				}
			}
			return why
		},
		WhyApart: func(from, to string) string { return s.node(from).whyApart(to, p, t) },
	})
}

func (s *Survey) whyNoRoom(name string) string {
	if s.node(name).DiskFull {
		return "its disk is nearly full"
	}
	return ""
}

func (n NodeStatus) whyApart(to string, p prospect, t trial) string {
	peer := n.peer(to)
	hop := n.peer(cmp.Or(peer.Via, to))
	switch {
	case peer.Name == "" || peer.Silent:
		return fmt.Sprintf("%s does not hear %s", n.Name, to)
	case slices.Contains(p.gone, peer.Via):
		return fmt.Sprintf("%s reaches %s only through %s", n.Name, to, peer.Via)
	case slices.Contains(p.gone, peer.Then):
		return fmt.Sprintf("%s reaches %s only through %s", n.Name, to, peer.Then)
	case t.slot != 0 && hop.OnTrial || slices.Contains(t.untried, n.Name):
		return fmt.Sprintf("large packets have not passed from %s to %s, so check the MTU there", n.Name, hop.Name)
	}
	return ""
}

func (n NodeStatus) peer(name string) Peer {
	if i := slices.IndexFunc(n.Peers, func(p Peer) bool { return p.Name == name }); i >= 0 {
		return n.Peers[i]
	}
	return Peer{}
}
