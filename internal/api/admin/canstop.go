package admin

import (
	"context"
	"fmt"
	"slices"
)

// CanStop returns nil if a majority of the voters would go on without a node, or without a region's nodes. Otherwise it says why not.
//
// The answer does not depend on whether the target answers, since it may run where this command cannot reach it.
// It needs only what every release reports, so it holds during an upgrade.
func (c *Client) CanStop(ctx context.Context, target string) error {
	s := c.Survey(ctx)
	if err := s.Formed(); err != nil {
		return err
	}
	if _, err := s.membersIn(target); err != nil {
		return err
	}
	if err := c.proveMajority(ctx, s, func(s *Survey) (prospect, error) { return s.ifStopped(target) }); err != nil {
		return fmt.Errorf("%s must not stop: %w", target, err)
	}
	return nil
}

func (s *Survey) ifStopped(target string) (prospect, error) {
	p := prospect{members: s.Members}
	stopping, err := s.membersIn(target)
	if err != nil {
		return p, err
	}
	for _, m := range stopping {
		if err := s.checkSpare(m); err != nil {
			return p, err
		}
		p.gone = append(p.gone, m.Name)
	}
	if s.Leader != "" && !s.aVoterSawMembersSaved() {
		return p, pending("the voters are not yet known to have saved the last change of members")
	}
	p.mustVouch = slices.ContainsFunc(stopping, func(m Member) bool { return m.Voter || m.Completes != "" })
	return p, nil
}
