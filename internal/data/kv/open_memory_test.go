package kv

import (
	"runtime"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/version"
)

func TestAFollowersReplyTakesLittleMoreMemoryThanItsSize(t *testing.T) {
	knownbug.Shows(t, "follower-exhausts-its-nodes-memory", "allocates .* for effects of", func(t *testing.T) {
		n := newNodeAt(t, version.Repaired)
		for range 200 {
			n.send("RPUSH list" + strings.Repeat(" 7", 1000))
		}
		n.send("RENAME list p:list")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		size := len(prefixEntries(t, n.state, "p:", n.Position())[n.Position()]["effects"])
		runtime.ReadMemStats(&after)
		if allocated := int(after.TotalAlloc - before.TotalAlloc); allocated > 30*size+(1<<20) {
			t.Errorf("it allocates %d KiB for effects of %d KiB", allocated>>10, size>>10)
		}
	})
}
