package edge

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

// A node without a lease answers all the same, but too slowly for a shared connection. It then gets its lease back.
func TestReadsSoonLeaveANodeThatHasLostItsLease(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		var reads [2]atomic.Int64
		for i, n := range h.cluster.Nodes {
			n.SetHook(func(args []string, run func() string) string {
				if args[0] == "GET" {
					if reads[i].Add(1); n.Unleased.Load() {
						time.Sleep(10 * time.Millisecond)
					}
				}
				return run()
			})
		}
		readers := []*application{h.dial(), h.dial(), h.dial(), h.dial()}
		read := func(rounds int) (slowest time.Duration) {
			const pipeline = 20
			for range rounds {
				began := time.Now()
				for _, a := range readers {
					a.send(pipeline, "GET", "k")
				}
				for _, a := range readers {
					for range pipeline {
						a.expect(fakeserver.Null)
					}
				}
				slowest = max(slowest, time.Since(began))
				time.Sleep(10 * time.Millisecond)
			}
			return slowest
		}
		read(120)
		if reads[0].Load() < 100 {
			t.Fatal("the first node has no line")
		}
		h.cluster.Nodes[0].Unleased.Store(true)
		if slowest := read(100); slowest > 100*time.Millisecond {
			t.Errorf("a read took %v", slowest)
		}
		h.cluster.Nodes[0].Unleased.Store(false)
		reads[0].Store(0)
		if read(500); reads[0].Load() > 0 {
			t.Error("lines went back at once")
		}
		if read(600); reads[0].Load() == 0 {
			t.Error("no line has gone back")
		}
	})
}
