package kv

import (
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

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
