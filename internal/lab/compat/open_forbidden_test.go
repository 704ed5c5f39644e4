package compat

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// The round trips between the regions add up to more than the limit, however quick the machine.
func TestForbiddenCommandsDoNotSlowAnEdgesPipeline(t *testing.T) {
	skipIfShort(t)
	knownbug.Shows(t, "forbidden-commands-slow-an-edges-pipeline", "the pipeline took", func(t *testing.T) {
		cluster := startSecureCluster(t)
		s := cluster.connect(cluster.startEdge())
		await(t, "a write is acknowledged", func() bool {
			return !s.do("AUTH", "counter", securePassword).failed() && !s.do("INCR", "n").failed()
		})
		began := time.Now()
		r := s.all(slices.Repeat(commandsIn("INCR n; INCR forbidden"), 40)...)
		t.Logf("the first replies are %q and %q", r[0].head, r[1].head)
		if took := time.Since(began); took > time.Second {
			t.Errorf("the pipeline took %v", took)
		}
	})
}
