package kv

import (
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// The origin estimates the commands before another node's write has made their key large.
func TestOneUsersUnderestimatedCommandsDelayOthersLittle(t *testing.T) {
	knownbug.Shows(t, "underestimated-commands-hold-up-all-writes", "ran one after another", func(t *testing.T) {
		const window = 4 // of the costliest commands, at the largest node
		if ran := costlyPipeline(newMendedNode(t)); ran > 2*window {
			t.Errorf("%d of the costliest commands ran one after another", ran)
		}
	})
}

func TestALargeSetComesInByteOrder(t *testing.T) {
	knownbug.Shows(t, "large-sets-are-not-in-byte-order", "the members are out of order", func(t *testing.T) {
		n := newNode(t)
		n.fill(fillers["set"], 2000)
		members := slices.DeleteFunc(strings.Fields(n.send("SMEMBERS k")), func(word string) bool { return !strings.HasPrefix(word, "member:") })
		if len(members) != 2000 {
			t.Fatalf("got %d members", len(members))
		}
		if !slices.IsSorted(members) {
			t.Errorf("the members are out of order: %v", members[:5])
		}
	})
}
