package verify

import (
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/sys/config"
)

// Here an edge is a node under another name. If it is one of another cluster, it never shows this one's writes.
func TestWhatEdgesAnswerIsJudged(t *testing.T) {
	t.Parallel()
	f := startFake(t, "")
	for behind, isRight := range map[*fake]bool{f: true, startFake(t, ""): false} {
		report, err := Run(t.Context(), Options{
			Nodes: f.nodes, Edges: []config.Node{{Name: "edge", Client: behind.nodes[0].Client}},
			Duration: time.Second, Seed: 1, Rate: 1000, Dir: t.TempDir(), Progress: io.Discard,
		})
		if err != nil || report.Passed() != isRight || report.Caches.Reads == 0 {
			t.Fatal(report, err)
		}
	}
}
