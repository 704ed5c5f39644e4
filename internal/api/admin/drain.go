package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// drainPatience outlasts a master's move whose clients never come to the end of their pipelines.
const drainPatience = patience + leaveTimeout

// membersIn returns the member of a name, or those of a region.
func (s *Survey) membersIn(target string) (members []Member, _ error) {
	for _, m := range s.Members {
		if (&wire.Drain{Target: target}).Covers(m.wire()) {
			members = append(members, m)
		}
	}
	if members == nil {
		return nil, fmt.Errorf("%q is neither a member of the cluster nor a member's region: see perch status", target)
	}
	return members, nil
}

// Drain takes a node or a region out of service (R40). It returns once writes no longer wait for those
// nodes, none of them leads or is a master, and their clients have had time to leave.
func (c *Client) Drain(ctx context.Context, target string) error {
	var since time.Time
	return c.setDrain(ctx, verbDrain, target, func(s *Survey, members []Member) error {
		for _, m := range members {
			if duty := s.dutyOf(m.Name); duty != "" {
				since = time.Time{}
				return pending("%s is drained, but %s", m.Name, duty)
			}
		}
		if since.IsZero() {
			since = c.link.Now()
		}
		if c.link.Now().Sub(since) < readersNotice {
			return pending("clients are leaving %s", target)
		}
		return nil
	})
}

// dutyOf says what the cluster still relies on a node for, if anything.
func (s *Survey) dutyOf(name string) string {
	isOwed := func(p Peer) bool { return p.Name == name && p.Owed }
	switch n := s.node(name); {
	case s.Leader == name:
		return "it still leads, as no other voter is fit to"
	case n.Lease, slices.ContainsFunc(s.node(s.Leader).Peers, isOwed):
		return "it still holds a lease"
	case len(n.MasterOf) > 0:
		return "Sentinel's clients still write to it"
	}
	return ""
}

// Undrain puts a node or a region back into service. It returns once those of the nodes that run are ready.
func (c *Client) Undrain(ctx context.Context, target string) error {
	return c.setDrain(ctx, verbUndrain, target, func(s *Survey, members []Member) error {
		for _, m := range members {
			switch n := s.node(m.Name); {
			case n.Drained:
				return pending("%s is no longer drained, but has yet to hear of that", m.Name)
			case n.Error == "" && !n.Ready:
				return pending("%s is no longer drained, but is not ready: %s", m.Name, n.Waiting)
			}
		}
		return nil
	})
}

// setDrain has the log take the order, and then pursues its effect.
func (c *Client) setDrain(ctx context.Context, v verb, target string, effect func(*Survey, []Member) error) error {
	isLogged := false
	return c.change(ctx, drainPatience, func(s *Survey) error {
		members, err := s.membersIn(target)
		if err != nil {
			return err
		}
		if !isLogged {
			if leader := s.node(s.Leader); leader.Error != "" {
				return pending("%s leads, and is %s", leader.Name, leader.trouble())
			}
			if err := c.send(ctx, s.Leader, v, order{Target: target, Seen: s.node(s.Leader).Moment}); err != nil {
				return err
			}
			isLogged = true
			return pending("the log has the order")
		}
		if slices.ContainsFunc(members, func(m Member) bool { return m.Drained != (v == verbDrain) }) {
			return pending("the log took the order, but %s is not so now: another order may have followed", target)
		}
		return effect(s, members)
	})
}
