package cluster

import (
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/node"
)

func TestLargeReadsBetweenAPipelinesWritesAreAnswered(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const pairs = 200
		c, ctx := Start(t, Options{Voters: []string{"a"}, Node: func(o *node.Options) { o.Memory = node.MinMemory }}), t.Context()
		c.Network.SetRoundTrip("a", "near", time.Millisecond) // The node then makes replies faster than they leave.
		app := c.Redis(c.StartEdge("near", edge.Options{}).Address)
		c.check(app.Set(ctx, "large", strings.Repeat("x", 1<<20), 0).Err())
		pipe := app.Pipeline()
		for range pairs {
			pipe.Incr(ctx, "count")
			pipe.Get(ctx, "large")
		}
		commands, err := pipe.Exec(ctx)
		for i := range pairs {
			if got := commands[2*i].(*redis.IntCmd); got.Val() != int64(i+1) {
				t.Fatalf("write %d: %v", i+1, got)
			}
		}
		if err != nil {
			t.Errorf("every write is right, but a read got %v", err)
		}
	})
}
