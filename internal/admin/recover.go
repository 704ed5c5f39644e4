package admin

import (
	"context"
	"fmt"
	"strings"
)

// Recover lets a bare majority of voters go on from their disks (R14). It first
// calls confirm with the voters that will take part, and those that will not.
func (c *Client) Recover(ctx context.Context, confirm func(present, absent []string) error) error {
	s := c.Survey(ctx)
	if err := s.Formed(); err != nil {
		return err
	}
	if s.Leader != "" {
		return fmt.Errorf("there is nothing to recover: %s leads a majority", s.Leader)
	}
	present, absent := s.disks()
	if len(present) <= len(absent) {
		return fmt.Errorf("recovery needs a majority of the voters running with their data, and these are not: %s; start some of them, or restore a backup", strings.Join(absent, ", "))
	}
	if err := confirm(present, absent); err != nil {
		return err
	}
	asked := false
	return c.pursue(ctx, patience, func(s *Survey) error {
		if !asked && s.Leader == "" {
			if err := c.send(ctx, present[0], verbRecover, order{}); err != nil {
				return notYet{err} // it may not have heard from the others yet
			}
			asked = true
		}
		if n := s.node(present[0]); s.Leader == "" || !n.Ready {
			return pending("%s is not ready: %s", n.Name, n.trouble())
		}
		return nil
	})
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
