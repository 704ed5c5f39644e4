package node_test

import (
	"fmt"
	"strings"
	"testing"
)

// A round changes keys quickly enough to be gathered. On a very busy machine, they may reach the disk before the kill all the same.
func TestNodesThatAreKilledWhileGatheringLoseNoWrite(t *testing.T) {
	const keys = 10_000
	c := formed(t, "a", "b", "c")
	count := 0
	holdsAll := func(c *cluster, name string, round int) {
		c.expect(name, fmt.Sprint(count), "GET", "count")
		c.expect(name, fmt.Sprint([]int{round, round}), "MGET", 0, keys-1)
		c.expect(name, fmt.Sprint(keys+1), "DBSIZE")
		c.expect(name, fmt.Sprint(count+round), "XLEN", "perch:log")
	}
	for round := 1; !strings.Contains(c.log("a"), "redoing the last writes"); round++ {
		if round > 10 {
			t.Fatal("no start had anything to redo")
		}
		mset := []any{"MSET"}
		for key := range keys {
			mset = append(mset, key, round)
		}
		c.writeOnce("a", mset...)
		for range 20 * round {
			c.writeOnce("a", "INCR", "count")
			count++
		}
		c.kill(c.names()...)

		rescued := c.path(fmt.Sprint("rescued-", round))
		if out, err := c.offline("backup", "folder", c.path("a"), c.path("b"), rescued); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		restored := emptyCluster(t, "solo")
		restored.start("solo")
		restored.must("restore", rescued)
		holdsAll(restored, "solo", round)
		restored.kill("solo")

		c.start(c.names()...)
		c.await(ready, c.names()...)
		for _, name := range c.names() {
			holdsAll(c, name, round)
		}
	}
}
