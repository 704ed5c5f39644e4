package node_test

import (
	"fmt"
	"testing"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
)

// Founders with shares begin at the level that shares need, and not at 0.
func TestInitRaisesAClusterWithSharesToTheNewestLevel(t *testing.T) {
	c := newCluster(t, "a", "keeper")
	for i, part := range []string{"1/2", "2/2"} {
		n := &c.file.Nodes[i]
		n.Region, n.Voter = "one", i == 0
		var err error
		n.Share, err = share.Parse(part)
		c.check(err)
	}
	c.writeFile()
	c.form()
	c.contains(c.must("status", "--json"), fmt.Sprintf("\n  \"level\": %d,", version.Build.Newest))
}
