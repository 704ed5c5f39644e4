package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestHitsReturnWhileMissesFillTheConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := startLenders(t, "a")
		c, ctx := connect(t, cluster, Options{Timeout: time.Minute}), t.Context()
		awaitHit(t, c, "GET", "k")

		// The line of misses always takes the node ten sub-leases.
		var answered atomic.Int64
		cluster.Nodes[0].SetHook(func([]string, func() string) string {
			time.Sleep(time.Millisecond)
			answered.Add(1)
			return fakeserver.Null
		})
		for range 2 * crowd {
			go func() {
				for ctx.Err() == nil {
					_, _, _ = c.Get(ctx, "never lent")
				}
			}()
		}
		repeatUntil(t, "the cache answered again", func() bool {
			time.Sleep(time.Millisecond)
			_, isHit := c.Recall(nil, [][]byte{[]byte("GET"), []byte("k")})
			return isHit && answered.Load() > 4*crowd
		})
	})
}
