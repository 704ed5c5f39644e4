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

func TestAFewLargeReadsDoNotSlowTheOthers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{RoundTrip: 250 * time.Millisecond, Node: func(o *node.Options) { o.Memory = node.MinMemory }}), t.Context()
		app := c.Redis(c.Nodes[0].Client)
		c.check(app.MSet(ctx, "large", strings.Repeat("x", 500_000), "small", strings.Repeat("x", 2000)).Err())
		pipe := app.Pipeline()
		for i := range 2000 {
			pipe.Incr(ctx, "count")
			pipe.Get(ctx, map[bool]string{true: "large", false: "small"}[i%200 == 0])
		}
		began := time.Now()
		if _, err := pipe.Exec(ctx); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("it took %v: %v", time.Since(began), err)
		}
	})
}
