package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// catchUpPatience has no bound, since catching up takes as long as the data needs.
const catchUpPatience = time.Duration(math.MaxInt64)

// change pursues a step that needs a cluster with a leader.
func (c *Client) change(ctx context.Context, patience time.Duration, step func(*Survey) error) error {
	return c.pursue(ctx, patience, func(s *Survey) error {
		if err := s.Formed(); err != nil {
			return err
		}
		if s.Leader == "" {
			return pending("the cluster has no leader: see perch status")
		}
		return step(s)
	})
}

// MoveLeader returns when a majority follows the given voter.
func (c *Client) MoveLeader(ctx context.Context, to string) error {
	asked := "" // the leader that has taken the order
	return c.change(ctx, patience, func(s *Survey) error {
		if !slices.Contains(s.voters(), to) {
			return fmt.Errorf("%s is not a voter: choose one of %v", to, s.voters())
		}
		if s.Leader == to {
			return nil
		}
		if s.Leader != asked {
			if err := c.send(ctx, s.Leader, verbLead, order{Member: Member{Name: to}}); err != nil {
				return notYet{err} // the voter may be catching up, or the leader have changed
			}
			asked = s.Leader
		}
		return pending("%s still leads", s.Leader)
	})
}

// Pin sets the responders, nodes or regions, for the keys with a prefix.
func (c *Client) Pin(ctx context.Context, prefix string, responders []string) error {
	responders = slices.Compact(slices.Sorted(slices.Values(responders)))
	if slices.Contains(responders, wire.Everyone) {
		responders = []string{wire.Everyone}
	}
	return c.change(ctx, patience, func(s *Survey) error {
		for _, name := range responders {
			if name != wire.Everyone && !slices.ContainsFunc(s.Members, func(m Member) bool { return m.Name == name || m.Region == name }) {
				return fmt.Errorf("%q is neither a member of the cluster nor a member's region: see perch status", name)
			}
		}
		return c.send(ctx, s.Leader, verbPin, order{Prefix: []byte(prefix), Responders: responders})
	})
}

// Strict has the planner keep a prefix's responders within a write budget, whatever that
// costs its reads.
func (c *Client) Strict(ctx context.Context, prefix string, budget time.Duration) error {
	return c.change(ctx, patience, func(s *Survey) error {
		return c.send(ctx, s.Leader, verbStrict, order{Prefix: []byte(prefix), Budget: budget})
	})
}

// Unpin ends a prefix's own pin or strict budget. Those of shorter and longer prefixes hold, unless all is set.
// Where none does, every node responds until the planner knows better.
func (c *Client) Unpin(ctx context.Context, prefix string, all bool) error {
	return c.change(ctx, patience, func(s *Survey) error {
		return c.send(ctx, s.Leader, verbUnpin, order{Prefix: []byte(prefix), All: all})
	})
}

// orderAbout returns an order that holds only for the membership that was surveyed.
func (s *Survey) orderAbout(m Member) order {
	return order{ID: s.foremost.ClusterID, Base: s.foremost.MembersVersion, Member: m}
}

// Add makes a node of the file a reader and, if the file calls it a voter,
// promotes it once it has caught up.
func (c *Client) Add(ctx context.Context, name string) error {
	n, err := c.cluster.Node(name)
	if err != nil {
		return fmt.Errorf("%w; give it a [[node]] table in the cluster file first", err)
	}
	err = c.change(ctx, patience, func(s *Survey) error {
		if err := s.checkShare(n); err != nil {
			return err
		}
		m, isMember := s.member(name)
		if !isMember {
			if err := c.checkSpread(s.Members, s.withVoter(memberOf(n))); n.Voter && err != nil {
				return err
			}
			return c.send(ctx, s.Leader, verbAdd, s.orderAbout(memberOf(n)))
		}
		if m.Region != n.Region {
			return fmt.Errorf("%s is already a member, in region %s and not %s: correct the cluster file, or remove the node first", name, m.Region, n.Region)
		}
		return nil
	})
	if err != nil || !n.Voter {
		return err
	}
	c.note("%s is a member. It will vote once it is running and has caught up.", name)
	return c.Promote(ctx, name)
}

// membersAreSaved reports whether a majority of the voters has the last change of members on disk.
func (s *Survey) membersAreSaved() bool {
	leader := s.node(s.Leader)
	return !leader.MembersUnsaved && leader.MembersVersion >= s.foremost.MembersVersion
}

// aVoterSawMembersSaved is like membersAreSaved, but takes any voter's word. A follower may not yet
// know of the last change, so this speaks only of the members that the survey shows.
func (s *Survey) aVoterSawMembersSaved() bool {
	return slices.ContainsFunc(s.voters(), func(name string) bool {
		n := s.node(name)
		return n.Error == "" && !n.MembersUnsaved && n.MembersVersion == s.foremost.MembersVersion
	})
}

// awaitSave returns the reason to wait while the members are not known to be saved.
func (s *Survey) awaitSave(reason string) error {
	if leader := s.node(s.Leader); leader.Error != "" {
		return pending("%s; %s leads, and is %s", reason, leader.Name, leader.trouble())
	}
	return pending("%s", reason)
}

// Promote makes a reader a voter. It waits until that has caught up, and then until the voters have saved the change.
// It does not wait long for another voter, which may be gone for good.
func (c *Client) Promote(ctx context.Context, name string) error {
	promoted := false
	var heldSince time.Time
	return c.change(ctx, catchUpPatience, func(s *Survey) error {
		unsaved := s.awaitSave(name + " votes, but the voters are not yet known to have saved that")
		m, isMember := s.member(name)
		if m.Voter && s.node(s.Leader).Error != "" && s.aVoterSawMembersSaved() {
			return nil
		}
		if promoted || m.Voter {
			if !s.membersAreSaved() {
				return unsaved
			}
			return nil
		}
		if err := c.checkSpread(s.Members, s.withVoter(m)); isMember && err != nil {
			return err
		}
		if m.Drained {
			return fmt.Errorf("%s is drained: run perch undrain first", name)
		}
		afterwards := func(s *Survey) (prospect, error) { return prospect{members: s.withVoter(m)}, nil }
		if isMember {
			if err := c.proveMajority(ctx, s, afterwards); err != nil {
				heldSince = time.Time{}
				return fmt.Errorf("%s cannot vote yet: %w", name, err)
			}
		}
		err := c.send(ctx, s.Leader, verbPromote, s.orderAbout(Member{Name: name}))
		promoted = err == nil
		switch {
		case promoted || !strings.Contains(err.Error(), replica.ErrUninformed.Error()):
			heldSince = time.Time{}
		case heldSince.IsZero():
			heldSince = c.link.Now()
		case c.link.Now().Sub(heldSince) >= patience:
			return fmt.Errorf("gave up after %v, and %s stays a reader: %s; then run this command again", patience, name, err.Error())
		}
		return cmp.Or(err, unsaved)
	})
}

// Remove takes a node out of the cluster, and returns once the voters could restart without it.
// Its process then stops by itself.
func (c *Client) Remove(ctx context.Context, name string) error {
	asked, removed := false, false
	var leaving departure
	return c.change(ctx, patience, func(s *Survey) error {
		unsaved := s.awaitSave(name + " is not among the members, but keep its data until the voters have saved that")
		if _, isMember := s.member(name); removed || !isMember {
			if !s.membersAreSaved() { // even if an earlier command removed it
				return unsaved
			}
			if !asked && !slices.Contains(s.foremost.Retired, wire.NodeID(name)) {
				return fmt.Errorf("%s is not a member: see perch status", name)
			}
			return nil
		}
		if err := c.checkSpread(s.Members, s.without(name)); err != nil {
			return err
		}
		asked = true
		if s.Leader != name {
			if leaving.goesOn(ctx, c, s.node(name)) {
				return pending("%s is sending Sentinel's clients to other nodes", name)
			}
			afterwards := func(s *Survey) (prospect, error) {
				return prospect{members: s.without(name), gone: []string{name}}, nil
			}
			if err := c.proveMajority(ctx, s, afterwards); err != nil {
				return fmt.Errorf("%s must not be removed: %w", name, err)
			}
			err := c.send(ctx, s.Leader, verbRemove, s.orderAbout(Member{Name: name}))
			removed = err == nil
			return cmp.Or(err, unsaved)
		}
		if len(s.voters()) == 1 {
			return fmt.Errorf("%s leads and no voter can take its place: add one first", name)
		}
		// A leader that removed itself would leave the others to notice that it had gone.
		return c.handOver(ctx, s.node(name))
	})
}

// handOver asks a leader to give way to any of its backups. If one takes over, the
// answer is still a notYet, since the caller must go on from a new survey.
func (c *Client) handOver(ctx context.Context, leader NodeStatus) (err error) {
	if leader.Error != "" { // if it has gone, the others are about to replace it
		return pending("%s leads, and is %s", leader.Name, leader.trouble())
	}
	if len(leader.Backups) == 0 {
		return pending("%s leads, and knows of no voter that can take its place yet: see perch status", leader.Name)
	}
	for _, backup := range leader.Backups { // they are ranked by distance, and some may be down
		if err = c.send(ctx, leader.Name, verbLead, order{Member: Member{Name: string(backup)}}); err == nil {
			return pending("%s has only just handed over", leader.Name)
		}
	}
	return notYet{err}
}

// UnawareOfRemoval returns the members that are not known to have seen a removal, after a moment for those that run.
func (c *Client) UnawareOfRemoval(ctx context.Context, name string) (unaware []string) {
	const moment = 2 * time.Second
	_ = c.pursue(ctx, moment, func(s *Survey) (err error) { // The list says what has failed.
		unaware = nil
		for _, m := range s.Members {
			if n := s.node(m.Name); !slices.Contains(n.Retired, wire.NodeID(name)) {
				unaware = append(unaware, m.Name)
				if n.Error == "" {
					err = pending("%s has yet to see it", m.Name)
				}
			}
		}
		return err
	})
	return unaware
}
