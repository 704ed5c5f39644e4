package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/config"
)

var errSharesAreOff = errors.New("the cluster does not use shares yet: run perch shares enable")

// EnableShares spreads the keys for good (R34), and returns once a node has.
func (c *Client) EnableShares(ctx context.Context) error {
	return c.change(ctx, patience, func(s *Survey) error {
		switch {
		case s.UsesShares:
			return nil
		case s.Level < version.Shares:
			return fmt.Errorf("shares need feature level %d, and the cluster is at %d: start 0.11 or later on every node, and run perch upgrade", version.Shares, s.Level)
		}
		if err := c.send(ctx, s.Leader, verbSpread, order{}); err != nil {
			return err
		}
		return pending("%s has yet to spread the keys", s.Leader)
	})
}

// AddShares follows Init or Restore. A node with a share cannot be a founder, since it can begin only from a snapshot of
// keys that are spread (R35). So this switches shares on, and adds those nodes. It does nothing if the file has none.
// It can be run again.
func (c *Client) AddShares(ctx context.Context) (err error) {
	if len(c.keepersToAdd(new(Survey))) == 0 {
		return nil
	}
	s := c.Survey(ctx)
	keepers := c.keepersToAdd(s)
	if s.Level < version.Shares { // A higher level is the operator's to raise, who may yet go back to an earlier release.
		_, err = c.Upgrade(ctx)
	}
	if err == nil {
		err = c.EnableShares(ctx)
	}
	for i := 0; i < len(keepers) && err == nil; i++ {
		err = c.Add(ctx, keepers[i].Name)
	}
	if err != nil {
		return fmt.Errorf("the cluster takes writes, but lacks nodes with shares: %w\nto finish, run this command again", err)
	}
	return nil
}

// keepersToAdd returns the file's nodes with shares that are no founders, and have never been members.
func (c *Client) keepersToAdd(s *Survey) []config.Node {
	if slices.ContainsFunc(c.cluster.Nodes, func(n config.Node) bool { return n.Voter && !n.Share.IsWhole() }) { // See charter.isSplit.
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.cluster.Nodes), func(n config.Node) bool {
		_, isMember := s.member(n.Name)
		return n.Share.IsWhole() || isMember || s.foremost != nil && slices.Contains(s.foremost.Retired, wire.NodeID(n.Name))
	})
}

// checkShare refuses the share that a file gives a node, if the cluster cannot have it.
func (s *Survey) checkShare(n config.Node) error {
	if !n.Share.IsWhole() && !s.UsesShares {
		return fmt.Errorf("this file gives %s a share, but %w", n.Name, errSharesAreOff)
	}
	return nil
}

// PrintShares writes who stores what, for a person.
func (s *Survey) PrintShares(w io.Writer) error {
	rows := [][]string{{"Shares are off: every node stores every key. See perch shares enable --help."}}
	if s.UsesShares {
		rows = [][]string{{"Shares are on. Voters store every key."}}
		if m := s.muster(); m.IsSplit() {
			rows = append([][]string{{"Shares are on. Each voter and its keepers store every key between them."}, nil}, m.rows()...)
		}
		rows = append(rows, nil, []string{"REGION", "SHARE", "RUNNING COPIES", "NODES"})
		var regions []string
		for _, m := range s.Members {
			regions = append(regions, m.Region)
		}
		for _, region := range slices.Compact(slices.Sorted(slices.Values(regions))) {
			rows = append(rows, s.coverageOf(region).rows()...)
		}
	}
	for _, warning := range s.ShareWarnings {
		rows = append(rows, nil, []string{"Warning: " + warning + "."})
	}
	return printTable(w, rows)
}

// rows has one for each share in the region. Its copies are those of its least stored key, in nodes with any share.
func (c coverage) rows() (rows [][]string) {
	shares := sharesOf(c.members)
	slices.SortFunc(shares, func(a, b share.Share) int { return slices.Compare([]uint16{a.Of, a.Part}, []uint16{b.Of, b.Part}) })
	for _, part := range slices.Compact(shares) {
		var names []string
		for _, m := range c.members {
			if m.Share == part && slices.Contains(c.down, m) {
				names = append(names, m.Name+" (not running)")
			} else if m.Share == part {
				names = append(names, m.Name)
			}
		}
		count := "-"
		if fewest, _ := share.Copies(c.running(), part); part != share.None {
			count = fmt.Sprint(fewest)
		}
		rows = append(rows, []string{c.region, part.String(), count, strings.Join(names, ", ")})
	}
	return rows
}
