package admin

import (
	"context"
	"fmt"
	"slices"
)

// Keep ends a fork that has stopped both of its sides, in favour of the side that a node is on (R21). Its voters then
// restart from their disks. If some are absent, the command goes on as Recover does. It is safe to interrupt and to repeat.
func (c *Client) Keep(ctx context.Context, name string, confirm func(present, absent []string) error) error {
	s := c.Survey(ctx)
	kept, err := s.sideOf(name)
	if err != nil {
		return err
	}
	c.note("Keeping the side of %s. Stop the nodes of the other side, and keep their folders: they hold the only copy of its writes.", name)
	if err := c.pursue(ctx, patience, func(s *Survey) error { return c.resume(ctx, s, kept) }); err != nil {
		return err
	}
	needsRecovery := false
	err = c.pursue(ctx, patience, func(s *Survey) error {
		if s.Leader != "" {
			return s.awaitService()
		}
		if _, absent := s.disks(); len(absent) == 0 && s.mayRestart() {
			return pending("the voters are restarting from their disks")
		}
		needsRecovery = true
		return nil
	})
	if !needsRecovery {
		return err
	}
	return c.Recover(ctx, confirm)
}

// sideOf lists the nodes that are on one side of an undecided fork with a node.
func (s *Survey) sideOf(name string) (names []string, err error) {
	chosen := s.node(name)
	if chosen.Side == 0 && chosen.Error != "" {
		return nil, fmt.Errorf("the side of %s cannot be kept: %s", name, chosen.trouble())
	}
	if chosen.Side == 0 {
		return nil, fmt.Errorf("%s waits for no choice between the sides of a fork", name)
	}
	for _, n := range s.Nodes {
		if n.Side == chosen.Side {
			names = append(names, n.Name)
		} else if n.Side != 0 && !n.Stopped {
			return nil, fmt.Errorf("the other side has been kept already, at %s: to change that, stop its nodes first", n.Name)
		}
	}
	return names, nil
}

// resume returns nil once some nodes have all started again.
func (c *Client) resume(ctx context.Context, s *Survey, names []string) error {
	waiting := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return s.node(name).Error == "" })
	if len(waiting) == 0 {
		return nil
	}
	failures := make([]error, len(waiting))
	c.link.Together(len(waiting), func(i int) {
		if n := s.node(waiting[i]); n.Stopped {
			failures[i] = c.send(ctx, n.Name, verbKeep, order{Seen: n.Moment})
		}
	})
	if failures[0] != nil {
		return notYet{failures[0]}
	}
	return pending("%s has not started again", waiting[0])
}
