package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
)

// The only node of the edge's region freezes, at several points of the pipelines' progress.
func TestAnEdgeFailsNoPipelineWhenItMustTurnToAFarRegion(t *testing.T) {
	tool.SkipIfShort(t)
	const ms = time.Millisecond
	for after := 150 * ms; after < 6*time.Second; after += 90 * ms {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			t.Parallel()
			freezeUnderPipelines(t, 4*time.Second+after)
		})
	}
}

func freezeUnderPipelines(t *testing.T, after time.Duration) {
	const ms = time.Millisecond
	bubble.Test(t, func(t *testing.T) {
		c, ctx := Start(t, Options{RoundTrip: 300 * ms}), t.Context()
		defer c.pipelineAtAnEdge(func(p redis.Pipeliner) {
			for range 3 {
				p.Incr(ctx, "count")
				p.Get(ctx, "count")
			}
		})()
		time.Sleep(after)
		c.Nodes[0].Host.Freeze()
		time.Sleep(5 * time.Second)
		c.Nodes[0].Host.Thaw()
	})
}
