package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/perchdb/perch/internal/wire"
)

// Recover lets a bare majority of voters go on from their disks (R14). It first
// calls confirm with the voters that will take part, and those that will not, and again if it finds a further voter,
// or one that may have been replaced.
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
	confirmed := s
	return c.pursue(ctx, patience, func(s *Survey) error {
		if s.Leader == "" {
			if doubt := s.checkNamesakes(confirmed, present); doubt != nil {
				if c.Unattended {
					return doubt
				}
				c.note("%v", doubt)
				if confirm(present, absent) != nil {
					return doubt
				}
				confirmed = s
			}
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

// checkNamesakes fails if a voter has learned of another process under its name, which may have started since the operator
// confirmed. It may be a replacement, which has made the voter's disk an old one. Only the operator can know.
func (s *Survey) checkNamesakes(confirmed *Survey, voters []string) error {
	var known, doubtful []string
	for _, n := range confirmed.Nodes {
		known = append(known, slices.Concat(processNames(n.Moment.Incarnation), n.Namesakes, n.Joiners)...)
	}
	isNew := func(process string) bool { return !slices.Contains(known, process) }
	for _, voter := range voters {
		if slices.ContainsFunc(s.node(voter).Namesakes, isNew) {
			doubtful = append(doubtful, voter)
		}
	}
	if len(doubtful) == 0 {
		return nil
	}
	return fmt.Errorf("another process has run under the name of %s. If that was only a restart on the same data folder, it is safe to recover again. "+
		"If it had another folder, the present one is an old copy: stop this node, and go on with the other", strings.Join(doubtful, ", "))
}

func processNames(incarnations ...wire.Incarnation) (names []string) {
	for _, incarnation := range incarnations {
		names = append(names, strconv.FormatUint(uint64(incarnation), 10))
	}
	return names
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
