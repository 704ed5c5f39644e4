package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Recover lets a bare majority of voters go on from their disks (R14). It first
// calls confirm with the voters that will take part, and those that will not, and again if it finds a further voter,
// or one that may have been replaced. It names such a voter in a note before it calls confirm.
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
	confirmed := s
	var accepted []doubt // those that the operator has been told of
	ask := func(s *Survey, doubts []doubt) error {
		warning := describeDoubts(doubts)
		if warning != nil {
			if c.Unattended {
				return fmt.Errorf("%w. To answer, run the command without --yes", warning)
			}
			c.note("WARNING: %v.\n", warning)
		}
		if err := confirm(present, absent); err != nil {
			return cmp.Or(warning, err)
		}
		confirmed = s
		accepted = append(accepted, doubts...)
		return nil
	}
	if err := ask(s, s.doubts(s, present)); err != nil {
		return err
	}
	return c.pursue(ctx, patience, func(s *Survey) error {
		if s.Leader == "" {
			// The recovery may have found a promotion in the log, and then needs the new voter too.
			isNew := func(voter string) bool { return !slices.Contains(present, voter) && !slices.Contains(absent, voter) }
			running, rest := s.disks()
			hasGrown := slices.ContainsFunc(running, isNew)
			if hasGrown {
				present, absent = running, rest
			}
			doubts := slices.DeleteFunc(s.doubts(confirmed, present), func(d doubt) bool { return slices.Contains(accepted, d) })
			if hasGrown || len(doubts) > 0 {
				if err := ask(s, doubts); err != nil {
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

// A doubt is a process that ran under a voter's name, and that the voter's disk does not remember.
// It may have made that disk an old one. Only the operator can know whether it is gone, and what went with it.
// With no process, the voter itself has found that its log lost writes.
type doubt struct{ voter, process string }

// doubts finds the signs that the disks of some voters are old.
func (s *Survey) doubts(confirmed *Survey, voters []string) (doubts []doubt) {
	for _, voter := range voters {
		n := s.node(voter)
		if !n.WholeDisk {
			continue // It refuses to consent.
		}
		if n.LogIsCut {
			doubts = append(doubts, doubt{voter: voter})
		}
		suspects := s.successors(n)
		// This much holds even for a disk whose past is unknown.
		for _, namesake := range n.Namesakes {
			if !confirmed.knowsOf(namesake) {
				suspects = append(suspects, namesake)
			}
		}
		for _, process := range suspects {
			if !slices.Contains(n.Processes, process) {
				doubts = append(doubts, doubt{voter, process})
			}
		}
	}
	return doubts
}

// successors lists the processes that any node has seen under a voter's name, but for those that the voter has got past.
func (s *Survey) successors(voter NodeStatus) (processes []string) {
	if voter.ProcessesSince == 0 {
		return nil
	}
	from := max(voter.Chosen, voter.ProcessesSince)
	for _, n := range s.Nodes {
		for _, seen := range n.Sightings {
			if seen.Name == voter.Name && seen.Slot >= from && !s.isForeign(n) {
				processes = append(processes, seen.Process)
			}
		}
	}
	return processes
}

// knowsOf reports whether the survey shows that a process had started.
func (s *Survey) knowsOf(process string) bool {
	return slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool {
		sighted := slices.ContainsFunc(n.Sightings, func(seen Sighting) bool { return seen.Process == process })
		return sighted || processName(n.Moment.Incarnation) == process || slices.Contains(n.Namesakes, process)
	})
}

// describeDoubts returns nil if there are none.
func describeDoubts(doubts []doubt) error {
	var cut, replaced, warnings []string
	for _, d := range doubts {
		if d.process == "" {
			cut = append(cut, d.voter)
		} else {
			replaced = append(replaced, d.voter)
		}
	}
	if len(cut) > 0 {
		warnings = append(warnings, "the log of "+strings.Join(cut, ", ")+" has lost writes that were synced. "+
			"Start the other voters with their data if you can. Otherwise answer yes only if you accept that acknowledged writes may be lost")
	}
	if len(replaced) > 0 {
		warnings = append(warnings, "another process has run under the name of "+strings.Join(slices.Compact(replaced), ", ")+", and that node's data folder does not remember it. "+
			"If it had another folder, the present one is an old copy: stop this node, and go on with the other. "+
			"Otherwise answer yes only once that process has ended for good, and if you accept the loss of writes that it saved")
	}
	if len(warnings) == 0 {
		return nil
	}
	return errors.New(strings.Join(warnings, ". Also, "))
}

func processName(incarnation wire.Incarnation) string {
	return strconv.FormatUint(uint64(incarnation), 10)
}

func processNames(incarnations []wire.Incarnation) (names []string) {
	for _, incarnation := range incarnations {
		names = append(names, processName(incarnation))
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
