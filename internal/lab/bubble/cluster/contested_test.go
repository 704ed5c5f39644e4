package cluster

import (
	"errors"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
)

// An earlier connection from the same address still watches the transaction's key, which has changed.
func TestReadsBehindAnExecThatWaitsForAnothersWatchAreAnswered(t *testing.T) {
	tool.SkipIfShort(t)
	bubble.Test(t, func(t *testing.T) {
		c, ctx := Start(t, Options{RoundTrip: 400 * time.Millisecond}), t.Context()
		e := c.StartEdge("a", edge.Options{})
		watcher := c.appOf(e).Conn()
		defer func() { _ = watcher.Close() }()
		if err := errors.Join(watcher.Do(ctx, "watch", "k").Err(), c.appOf(e).Set(ctx, "k", 1, 0).Err()); err != nil {
			t.Fatal("the set-up failed")
		}
		time.Sleep(time.Second)

		p := c.appOf(e).Pipeline()
		p.Incr(ctx, "count")
		p.Do(ctx, "multi")
		p.Set(ctx, "k", 2, 0)
		p.Do(ctx, "exec")
		p.Keys(ctx, "other*")
		read := p.Get(ctx, "count")
		_, _ = p.Exec(ctx) // The EXEC is rightly stopped.
		if count, err := read.Result(); count != "1" {
			t.Errorf("the read got %q, %v", count, err)
		}
	})
}
