package sim

import (
	"context"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/admin"
	"github.com/perchdb/perch/internal/replica"
)

// The operator throws the removed voter away as soon as the command returns, and the other crashes just then.
func TestARemovalIsOnDiskWhenItsCommandReturns(t *testing.T) {
	scenario(t, even(2, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		leader.set("k", "acknowledged")
		leader.SyncTime = 300 * ms
		load := w.StartLoad("k:", 50*ms, w.Nodes())
		w.Run(time.Second)
		w.Perch(w.File(), "member remove", func(ctx context.Context, c *admin.Client) error {
			return c.Remove(ctx, string(others[0].Name))
		}).Must()
		load.stopped = true
		others[0].Crash()
		leader.restart()
		w.awaitServing(leader)
		w.mustKeepWhatWasAcknowledged([]*Node{leader})
	})
}
