package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestAllNodesGoBackWhileTheRaiseIsInFlight(t *testing.T) {
	knownbug.Shows(t, "rollback-during-an-upgrade-stops-all-nodes", "3 of 3 nodes have stopped", func(t *testing.T) {
		scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
			w.roll(newBuild, w.nodes...)
			w.AwaitLeader().raiseLevel()
			hasRaise := func(n *Node) bool {
				return slices.ContainsFunc(n.disk.entries, func(e wire.Entry) bool { return e.Raise != 0 })
			}
			w.Await("every log has the raise", time.Second, func() bool { return all(w.nodes, hasRaise) })
			for _, n := range w.nodes {
				n.restartAs(oldBuild)
			}
			w.Run(recoverWithin)
			if stopped := where(w.nodes, func(n *Node) bool { return n.TooOld != nil }); len(stopped) > 0 {
				w.Failf("no progress: %d of 3 nodes have stopped", len(stopped))
			}
		})
	})
}
