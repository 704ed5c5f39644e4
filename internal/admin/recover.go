package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

// Recover lets a bare majority of voters go on from their disks (R14). It first
// calls confirm with the voters that will take part, and those that will not, and again if it finds a further voter.
// It is safe to interrupt, to repeat, and to run twice at once.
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
		return fmt.Errorf("recovery needs a majority of the voters running with their data, and these are not: %s; start some of them, or restore a backup", s.explainAbsence(absent))
	}
	if err := confirm(present, absent); err != nil {
		return err
	}
	return c.pursue(ctx, patience, func(s *Survey) error {
		if s.Leader == "" {
			// The recovery may have found a promotion in the log, and then needs the new voter too.
			isNew := func(voter string) bool { return !slices.Contains(present, voter) && !slices.Contains(absent, voter) }
			if running, rest := s.disks(); slices.ContainsFunc(running, isNew) {
				present, absent = running, rest
				if err := confirm(present, absent); err != nil {
					return err
				}
			}
			return c.consent(ctx, s, present)
		}
		if n := s.node(s.Leader); !n.Ready {
			return pending("%s is not ready: %s", n.Name, n.trouble())
		}
		return nil
	})
}

// consent tells each of the named voters that its disk may count, and says what the
// recovery still waits for. The order lapses within seconds and changes nothing by
// itself, so it is sent again with each survey.
func (c *Client) consent(ctx context.Context, s *Survey, voters []string) error {
	refusals := make([]error, len(voters))
	c.link.Together(len(voters), func(i int) {
		if n := s.node(voters[i]); n.Error == "" {
			refusals[i] = c.send(ctx, n.Name, verbRecover, order{Seen: n.Moment})
		}
	})
	var reasons []string
	for i, voter := range voters {
		if refusals[i] != nil {
			reasons = append(reasons, refusals[i].Error())
		} else {
			reasons = append(reasons, voter+": "+cmp.Or(s.node(voter).trouble(), "ready"))
		}
	}
	return pending("the voters have not recovered yet; it is safe to run the command again\n  %s", strings.Join(reasons, "\n  "))
}

// explainAbsence lists some voters, each with the reason why it gave no status, if it gave none.
func (s *Survey) explainAbsence(voters []string) string {
	described := slices.Clone(voters)
	for i, voter := range voters {
		if reason := s.node(voter).Error; reason != "" {
			described[i] += " (" + reason + ")"
		}
	}
	return strings.Join(described, ", ")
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
