package admin

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/config"
)

func TestSalvagePrefersACurrentReaderToAStaleVoter(t *testing.T) {
	members := []Member{{Name: "voter", Voter: true}, {Name: "reader"}}
	s := summarize("c", []NodeStatus{
		{Name: "voter", ClusterID: 7, Members: members, Chosen: 1, Saved: 1},
		{Name: "reader", ClusterID: 7, Members: members, Chosen: 801, Saved: 801},
	})
	s.Nodes = append(s.Nodes, NodeStatus{Name: "stranger", ClusterID: 8, Chosen: 900, Saved: 900})
	c := &Client{cluster: &config.Cluster{Nodes: []config.Node{{Name: "voter"}, {Name: "reader"}, {Name: "stranger"}}}, notes: io.Discard}
	if n, err := c.backupSource(s, BackupOptions{Salvage: true}); err != nil || n.Name != "reader" {
		t.Fatalf("got %q, %v", n.Name, err)
	}
}

func TestSalvagePassesOverTheSideThatARecoveryLeftOut(t *testing.T) {
	first := wire.Era(1<<48 | 12)
	failed := wire.Era(2<<48 | 22)
	for want, nodes := range map[string][]NodeStatus{
		"recovered": {
			{Name: "left-out", Chosen: 220, Saved: 220},
			{Name: "recovered", Era: first, Kept: 20, Chosen: 40, Saved: 40},
			{Name: "tried", Era: failed, Kept: 220, Chosen: 220, Saved: 220},
		},
		"ahead": {
			{Name: "tried", Era: failed, Kept: 20, Chosen: 20, Saved: 20},
			{Name: "ahead", Chosen: 220, Saved: 220},
		},
	} {
		var notes strings.Builder
		c := &Client{cluster: &config.Cluster{}, notes: &notes}
		for i, n := range nodes {
			nodes[i].ClusterID = 7
			c.cluster.Nodes = append(c.cluster.Nodes, config.Node{Name: n.Name})
		}
		if n, err := c.backupSource(summarize("c", nodes), BackupOptions{Salvage: true}); err != nil || n.Name != want {
			t.Errorf("got %q, %v; want %q", n.Name, err, want)
		}
		if !strings.Contains(notes.String(), "has separated tried from "+want) {
			t.Errorf("the operator was told only this: %s", &notes)
		}
	}
}

// In each case either node may hold the latest writes, and their statuses would be the same.
func TestSalvageDoesNotGuessWhichSideServedLast(t *testing.T) {
	first := wire.Era(1<<48 | 12)
	for name, era := range map[string]wire.Era{
		"two recoveries have written": wire.Era(2<<48 | 22),
		"the old era has risen":       2 << 48,
	} {
		s := summarize("c", []NodeStatus{
			{Name: "a", ClusterID: 7, Era: first, Kept: 20, Chosen: 40, Saved: 40},
			{Name: "b", ClusterID: 7, Era: era, Kept: 20, Chosen: 220, Saved: 220},
		})
		c := &Client{cluster: &config.Cluster{Nodes: []config.Node{{Name: "a"}, {Name: "b"}}}, notes: io.Discard}
		if n, err := c.backupSource(s, BackupOptions{Salvage: true}); err == nil || !strings.Contains(err.Error(), "--node") {
			t.Errorf("%s: got %q, %v", name, n.Name, err)
		}
		if n, err := c.backupSource(s, BackupOptions{Salvage: true, Node: "a"}); err != nil || n.Name != "a" {
			t.Errorf("%s: with a node named, got %q, %v", name, n.Name, err)
		}
	}
}

func TestAnInterruptedReadDoesNotBlameTheFile(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := readShowing(ctx, "backup.go", io.Discard, "", func(file io.ReadSeeker) (err error) {
		for end := time.Now().Add(time.Minute); err == nil && time.Now().Before(end); {
			_, err = file.Seek(0, io.SeekStart)
		}
		return err
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
