package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/logid"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	// listenPatience is how long a command waits for nodes that were just started.
	listenPatience = 10 * time.Second

	// patience is how long any other step may take, unless it moves data.
	patience = 30 * time.Second
)

// ErrUnfinished marks a failure after which nodes may be taken for a cluster that has not started.
var ErrUnfinished = errors.New("run the unfinished command again, as it was")

// Init forms a new cluster out of all the nodes in the file, and returns when it
// takes writes. It finishes an earlier Init with the same nodes that was interrupted. AddShares must follow it.
func (c *Client) Init(ctx context.Context) error {
	found, _, err := c.founding(ctx, "")
	if err != nil {
		return err
	}
	return c.form(ctx, found)
}

// founding returns the order that forms the cluster, and the survey that allowed it.
func (c *Client) founding(ctx context.Context, backup string) (found order, survey *Survey, err error) {
	found.Backup = backup
	for _, n := range c.cluster.Nodes {
		found.Members = append(found.Members, memberOf(n))
	}
	if found.isSplit() {
		if err := nameKeepers(found.Members); err != nil {
			return found, nil, err
		}
	} else { // See AddShares.
		found.Members = slices.DeleteFunc(found.Members, func(m Member) bool { return !m.Share.IsWhole() })
	}
	err = c.pursue(ctx, listenPatience, func(s *Survey) (err error) {
		survey = s
		if found.ID = s.startedID(found.charter); found.ID != 0 && len(c.keepersToAdd(s)) > 0 {
			c.note("An earlier run of this same command formed the cluster, and any later writes are still there. This one adds the nodes with shares.%s", s.levelAdvice())
			return nil
		}
		found.ID, err = s.foundingID(found.charter)
		return err
	})
	if err != nil {
		return found, nil, err
	}
	if found.ID == 0 {
		isOwnBackup := strings.HasPrefix(backup, c.cluster.Name+"/") // see backupName
		found.ID = found.id(logid.Mark(c.link.Random(), isOwnBackup))
	}
	warning, err := c.cluster.CheckPlacement()
	if warning != "" {
		c.note("Warning: %s.", warning)
	}
	return found, survey, err
}

// nameKeepers names each voter's keepers among the founders (R37).
func nameKeepers(founders []Member) error {
	members := viewOf(founders).Members
	for _, voter := range roster.VotersOf(members) {
		members = roster.Completed(members, voter, roster.Anyone)
		if err := roster.CheckComplete(members, voter); err != nil {
			return fmt.Errorf("%w: add those to the cluster file, with voter = false", err)
		}
	}
	view := roster.New(0, members, roster.Default())
	for i := range founders {
		m, _ := view.Member(wire.NodeID(founders[i].Name))
		founders[i].Completes = string(m.Completes)
	}
	return nil
}

// startedID returns the id of a cluster with the same charter that has started, or zero.
func (s *Survey) startedID(want charter) uint64 {
	if i := slices.IndexFunc(s.Nodes, func(n NodeStatus) bool { return n.Started }); i >= 0 && want.isNamedBy(s.Nodes[i].ClusterID) {
		return s.Nodes[i].ClusterID
	}
	return 0
}

// foundingID returns the id of an unfinished attempt with the same charter, or zero if
// all nodes are empty. It needs to hear from every node: one that is silent may hold
// the only copy of an earlier cluster's writes.
func (s *Survey) foundingID(want charter) (uint64, error) {
	for _, n := range s.Nodes {
		if n.Started && want.isNamedBy(n.ClusterID) {
			return 0, fmt.Errorf("cluster %s already exists: an earlier run of this same command formed it, and needs no repeat. "+
				"This run changed nothing, so any later writes are still there. An empty node rejoins by itself: see perch status%s", s.Cluster, s.levelAdvice())
		}
		if n.Started {
			return 0, fmt.Errorf("cluster %s already exists: %s has its log. An empty node rejoins by itself, and a new one needs perch member add", s.Cluster, n.Name)
		}
	}
	if err := s.allAnswered(); err != nil {
		return 0, err
	}
	var id uint64
	for _, n := range s.Nodes {
		if n.ClusterID == 0 {
			continue
		}
		if !want.isNamedBy(n.ClusterID) {
			return 0, fmt.Errorf("an unfinished perch init or restore, with another cluster file or backup, has taken %s for a cluster of %s. "+
				"If that cluster is not wanted, stop its nodes, empty their data folders and start again. Otherwise, %w", n.Name, describeMembers(n.Members), ErrUnfinished)
		}
		if id != 0 && n.ClusterID != id {
			return 0, errors.New("two attempts to form the cluster have divided its nodes: stop them all, empty their data folders and start again")
		}
		id = n.ClusterID
	}
	return id, nil
}

// levelAdvice is for a repeat of a run that may have ended before it raised the level. The repeat must not do
// that itself, since the run may have been an earlier release's, to which the operator can still go back.
func (s *Survey) levelAdvice() string {
	if s.builds().newest <= s.Level {
		return ""
	}
	return fmt.Sprintf("\nOne step is left: the cluster is at feature level %d, and lacks later fixes. Unless you may go back to an earlier release, run perch upgrade", s.Level)
}

// silent lists the nodes that did not answer, each with the reason.
func (s *Survey) silent() string {
	var missing []string
	for _, n := range s.Nodes {
		if n.Error != "" {
			missing = append(missing, fmt.Sprintf("%s (%s)", n.Name, n.Error))
		}
	}
	return strings.Join(missing, ", ")
}

func (s *Survey) allAnswered() error {
	if silent := s.silent(); silent != "" {
		return pending("every node must be running (perch serve), and these are not: %s", silent)
	}
	return nil
}

func describeMembers(members []Member) string {
	var descriptions []string
	for _, m := range members {
		role := "reader"
		if m.Voter {
			role = "voter"
		}
		descriptions = append(descriptions, fmt.Sprintf("%s (%s in %s at %s)", m.Name, role, m.Region, m.Address))
	}
	return strings.Join(descriptions, ", ")
}

// form founds the nodes that are still empty, and waits until the voters and their keepers are ready.
//
// It can stop anywhere. The nodes do not start a cluster until all its founders have its
// id on their disks, so one that is half formed has taken no write.
func (c *Client) form(ctx context.Context, found order) error {
	err := c.pursue(ctx, patience, func(s *Survey) error {
		started := false
		for _, n := range s.Nodes {
			if n.ClusterID != 0 && n.ClusterID != found.ID {
				return fmt.Errorf("another perch init or restore has just taken %s, or it has rejoined its old cluster", n.Name)
			}
			started = started || n.Started
		}
		// Once the cluster has started, an empty node may have voted and lost its disk.
		if !started {
			if err := c.foundEmpty(ctx, s, found); err != nil {
				return err
			}
		}
		for _, n := range found.Members {
			if status := s.node(n.Name); (n.Voter || n.Completes != "") && !status.Ready {
				return pending("%s is not ready: %s", n.Name, status.trouble())
			}
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w\nsee perch status, and %w", err, ErrUnfinished)
	}
	return err
}

// foundEmpty founds the first empty node by name before the others. Of two commands that
// race for the same nodes, only one gets past it, so they do not divide the rest.
func (c *Client) foundEmpty(ctx context.Context, s *Survey, found order) error {
	if err := s.allAnswered(); err != nil {
		return err
	}
	var empty []string
	for _, n := range s.Nodes {
		if n.ClusterID == 0 && slices.ContainsFunc(found.Members, func(m Member) bool { return m.Name == n.Name }) {
			empty = append(empty, n.Name)
		}
	}
	if len(empty) == 0 {
		return nil
	}
	slices.Sort(empty)
	if err := c.found(ctx, empty[0], found); err != nil {
		return err
	}
	rest := empty[1:]
	errs := make([]error, len(rest))
	c.link.Together(len(rest), func(i int) { errs[i] = c.found(ctx, rest[i], found) })
	// A refusal must end the command even if another node says to try again: a node that refuses drops its backup.
	refusals := slices.DeleteFunc(slices.Clone(errs), func(err error) bool {
		_, again := errors.AsType[notYet](err)
		return again
	})
	return cmp.Or(errors.Join(refusals...), errors.Join(errs...))
}

func (c *Client) found(ctx context.Context, name string, found order) error {
	if found.needsBackup(name) {
		return c.send(ctx, name, verbRestore, order{ID: found.ID})
	}
	return c.send(ctx, name, verbFound, found)
}

func (c *Client) voters() []config.Node {
	return slices.DeleteFunc(slices.Clone(c.cluster.Nodes), func(n config.Node) bool { return !n.Voter })
}
