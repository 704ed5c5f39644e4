package kv

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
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

// A leader has a round of chores every 250 ms, and goes on with it for as long as the machine has more.
func TestFreeingKeepsUpWithCollectionsThatAreReplaced(t *testing.T) {
	knownbug.Shows(t, "replaced-collections-outrun-their-freeing", "generations are left", func(t *testing.T) {
		const perRound = 3000
		n := newNodeAt(t, version.Repaired)
		n.send("RPUSH template" + strings.Repeat(" "+strings.Repeat("e", 100), 45))
		for round := range 2 {
			for i := range perRound {
				n.send(fmt.Sprintf("COPY template copy:%d REPLACE", i%100))
			}
			at := time.Second + time.Duration(round)*250*time.Millisecond
			now := wire.Time{Mono: at, Wall: at}
			for chores := n.Chores(now); len(chores) > 0; chores = n.MoreChores(now) {
				n.applyAll(chores)
			}
		}
		if left := n.records(recordGeneration); left > perRound/3 {
			t.Errorf("%d generations are left of 101 keys", left)
		}
	})
}
