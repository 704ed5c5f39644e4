package cluster

import (
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
)

// pipelineAtAnEdge has three callers send a pipeline again and again, each at its own pace, to a new edge in region a.
func (c *Cluster) pipelineAtAnEdge(fill func(redis.Pipeliner)) (stop func()) {
	app := c.appOf(c.StartEdge("a", edge.Options{}))
	var stops []func()
	for _, gap := range []time.Duration{70 * time.Millisecond, 200 * time.Millisecond, 380 * time.Millisecond} {
		stops = append(stops, c.repeat(gap, func(int64) error {
			p := app.Pipeline()
			fill(p)
			_, err := p.Exec(c.t.Context())
			return err
		}))
	}
	return func() {
		for _, stop := range slices.Backward(stops) {
			stop()
		}
	}
}

// Each hiccup sends the pipelines to another region, and is over before their lines have opened.
func TestAnEdgeFailsNoPipelineWhileItsOnlyNodeHasHiccups(t *testing.T) {
	tool.SkipIfShort(t)
	const ms = time.Millisecond
	bubble.Test(t, func(t *testing.T) {
		c, ctx := Start(t, Options{RoundTrip: 200 * ms}), t.Context()
		defer c.pipelineAtAnEdge(func(p redis.Pipeliner) {
			for range 9 {
				p.Incr(ctx, "count")
			}
		})()
		time.Sleep(4 * time.Second)
		for range 8 {
			c.Nodes[0].Host.Freeze()
			time.Sleep(60 * ms)
			c.Nodes[0].Host.Thaw()
			time.Sleep(1100 * ms)
		}
	})
}
