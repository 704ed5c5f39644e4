package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/config"
)

const (
	// listenPatience is how long a command waits for nodes that were just started.
	listenPatience = 10 * time.Second

	// patience is how long any other step may take, unless it moves data.
	patience = 30 * time.Second
)

// Init forms a new cluster out of all the nodes in the file, and returns when it
// takes writes. It finishes an earlier Init that was interrupted.
func (c *Client) Init(ctx context.Context) error {
	found, err := c.founding(ctx, NodeStatus.hasLog)
	if err != nil {
		return err
	}
	if err := c.foundAll(ctx, found); err != nil {
		return err
	}
	return c.awaitVoters(ctx, patience)
}

func (n NodeStatus) hasLog() bool { return n.Highest > 0 || n.Released > 0 }

// founding returns the order that forms the cluster, unless some node is taken.
func (c *Client) founding(ctx context.Context, taken func(NodeStatus) bool) (found order, err error) {
	err = c.pursue(ctx, listenPatience, func(s *Survey) (err error) {
		found.ID, err = s.foundingID(taken)
		return err
	})
	if err != nil {
		return found, err
	}
	if found.ID == 0 {
		found.ID = c.link.Random() | 1
	}
	warning, err := c.cluster.CheckPlacement()
	if warning != "" {
		c.note("Warning: %s.", warning)
	}
	for _, n := range c.cluster.Nodes {
		found.Members = append(found.Members, memberOf(n))
	}
	return found, err
}

func (c *Client) voters() []config.Node {
	return slices.DeleteFunc(slices.Clone(c.cluster.Nodes), func(n config.Node) bool { return !n.Voter })
}

func (c *Client) awaitVoters(ctx context.Context, patience time.Duration) error {
	return c.pursue(ctx, patience, func(s *Survey) error {
		for _, n := range c.voters() {
			if status := s.node(n.Name); !status.Ready {
				return pending("%s is not ready: %s", n.Name, status.trouble())
			}
		}
		return nil
	})
}

// foundAll founds one node before the others. Of two Inits that race, only one
// gets past that node, so they cannot divide the rest between them.
func (c *Client) foundAll(ctx context.Context, found order) error {
	errs := make([]error, len(found.Members))
	if errs[0] = c.send(ctx, found.Members[0].Name, verbFound, found); errs[0] == nil {
		c.link.Together(len(errs)-1, func(i int) { errs[i+1] = c.send(ctx, found.Members[i+1].Name, verbFound, found) })
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("%w\nrun perch init again to finish", err)
	}
	return nil
}

// foundingID returns the id to form the cluster with. It needs to hear from
// every node: one that is silent may hold the only copy of an earlier cluster's
// writes.
func (s *Survey) foundingID(taken func(NodeStatus) bool) (uint64, error) {
	var id uint64
	var missing []string
	for _, n := range s.Nodes {
		switch {
		case n.Error != "":
			missing = append(missing, fmt.Sprintf("%s (%s)", n.Name, n.Error))
		case taken(n):
			return 0, fmt.Errorf("cluster %s already exists: %s has its log. An empty node rejoins by itself, and a new one needs perch member add", s.Cluster, n.Name)
		case n.ClusterID != 0 && id != 0 && n.ClusterID != id:
			return 0, errors.New("two attempts to form the cluster have divided its nodes: stop them all, empty their data folders and start again")
		case n.ClusterID != 0:
			id = n.ClusterID
		}
	}
	if len(missing) > 0 {
		return 0, pending("every node must be running (perch serve), and these are not: %s", strings.Join(missing, ", "))
	}
	return id, nil
}
