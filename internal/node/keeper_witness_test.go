package node_test

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/admin"
)

func TestASoleVoterOnAnOldDiskIsStoppedByItsBackups(t *testing.T) {
	c := newCluster(t, "a")
	c.formWithBackups(t.TempDir())
	c.expect("a", "OK", "SET", "day", "monday")
	c.kill("a")
	rollBack := c.rollBack("a")
	c.start("a")
	c.expect("a", "OK", "SET", "day", "tuesday")
	c.awaitBackups()
	c.kill("a")
	rollBack()

	c.start("a")
	c.await(func(n admin.NodeStatus) bool {
		if n.Ready {
			t.Fatal("it serves old data")
		}
		return strings.Contains(n.Waiting, "the scheduled backups have more of the log")
	}, "a")
	c.recoverDespite("the scheduled backups have writes that none of these voters has")
	c.expect("a", "monday", "GET", "day")
	c.kill("a")
	c.start("a")
	c.await(ready, "a")
}
