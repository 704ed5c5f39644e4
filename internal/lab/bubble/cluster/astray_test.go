package cluster

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
)

// Each hiccup sends the pipelines to another region, and is over before their lines have opened.
func TestAnEdgeFailsNoPipelineWhileItsOnlyNodeHasHiccups(t *testing.T) {
	tool.SkipIfShort(t)
	const ms = time.Millisecond
	bubble.Test(t, func(t *testing.T) {
		c, ctx := Start(t, Options{RoundTrip: 200 * ms}), t.Context()
		app := c.appOf(c.StartEdge("a", edge.Options{}))
		for _, gap := range []time.Duration{70 * ms, 200 * ms, 380 * ms} {
			defer c.repeat(gap, func(int64) error {
				p := app.Pipeline()
				for range 9 {
					p.Incr(ctx, "count")
				}
				_, err := p.Exec(ctx)
				return err
			})()
		}
		time.Sleep(4 * time.Second)
		for range 8 {
			c.Nodes[0].Host.Freeze()
			time.Sleep(60 * ms)
			c.Nodes[0].Host.Thaw()
			time.Sleep(1100 * ms)
		}
	})
}
