package sim

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
)

// addAndPromote runs perch member add, again and again, until it succeeds.
func addAndPromote(w *World) {
	added := w.NewNode(w.regions[0])
	file := FileOf(append(w.Voters(), added), nil)
	add := func(ctx context.Context, c *admin.Client) error { return c.Add(ctx, added.String()) }
	for range 3 {
		_ = w.Perch(file, "member add", add).Unsteady().Wait(5 * time.Second) // It may fail in any way.
	}
	w.Perch(file, "member add", add).Must()
	w.Await("the new voter is in a checkpoint", 5*time.Second, func() bool { return len(w.Voters()) == 4 })
}

func TestAnOperatorsCommandReplaysExactly(t *testing.T) {
	readsDigests(t)
	playAll(t, 1, 8, func(seed uint64, trace io.Writer) Result {
		first := Play(Options{Seed: seed, Voters: 3, Trace: trace}, addAndPromote)
		if again := Play(Options{Seed: seed, Voters: 3}, addAndPromote); again.Digest != first.Digest {
			t.Errorf("seed %d ran in two different ways", seed)
		}
		return first
	})
}
