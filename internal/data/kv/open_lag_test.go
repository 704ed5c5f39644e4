package kv

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/machine"
)

// The origin takes the read before it has applied the SET, which is earlier in the log.
func TestAReadBetweenWritesShowsNoOverdueKeyAtANodeThatLags(t *testing.T) {
	knownbug.Shows(t, "pipelined-read-shows-an-overdue-key", `after its deadline, GET got "\$1 5"`, func(t *testing.T) {
		n := newMendedNode(t)
		quote := n.Quote(n.dated(1200, 0, "GET k"))
		quote.Estimate(machine.Glance)
		read := quote.Commit(1)
		n.expectAt(1000, "SET k 5 PX 100", "+OK")
		n.expectAt(1200, "SET before 1", "+OK")
		if got, _ := n.applySlot(read); got != "_" {
			t.Errorf("100 ms after its deadline, GET got %q", got)
		}
	})
}
