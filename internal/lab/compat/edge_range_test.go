package compat

import (
	"strconv"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/harness"
)

// Writes no longer wait for a node that has lost their range. If it hears of them late, a key that it lent before would be stale.
func TestACacheLosesAKeyWithItsNodesRange(t *testing.T) {
	skipIfShort(t)
	cluster, nodes, address := startCachingEdge(t, 0)
	operate := func(args ...string) { run(t, harness.Perch(), append(args, "--config", cluster.ConfigPath())...) }
	reader, writer := connect(t, "tcp", address), connect(t, "tcp", nodes[1])
	operate("roster", "pin", "hot", "*")
	operate("roster", "pin", "other", "*")

	// Hits on another key keep the sub-lease alive.
	busy := connect(t, "tcp", address)
	go func() {
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
			_, err = busy.pipeline(patience, []string{"GET", "other"})
		}
	}()
	await(t, "the edge caches", func() bool { return reader.infoNumber("perch_cache_hits") > 100 })
	for range 50 {
		reader.do("GET", "hot")
	}
	operate("roster", "pin", "hot", "usw")
	operate("leader", "move", "usw-1")
	check(t, cluster.Deafen("use-1"))
	var written reply
	await(t, "a write is acknowledged", func() bool {
		written = writer.do("INCR", "hot")
		return !written.failed()
	})
	want, err := strconv.Atoi(written.head[1:])
	check(t, err)
	read := reader.do("GET", "hot")
	if got, _ := strconv.Atoi(read.text); !read.failed() && got < want {
		t.Errorf("after an INCR that gave %d, the edge read %q", want, read)
	}
	check(t, cluster.Heal())
}
