package admin

import (
	"io"
	"testing"

	"github.com/perchdb/perch/internal/config"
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
