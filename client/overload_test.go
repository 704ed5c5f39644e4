package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestABusyNodesWritesAreNotHedgedAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const writes = 1000
		cluster := fakeserver.Start(t, "a", "b")
		c, other := connect(t, cluster, Options{}), cluster.Nodes[1]
		cluster.Nodes[0].Pause()
		defer cluster.Nodes[0].Resume()
		began := time.Now()
		var writers sync.WaitGroup
		for range writes {
			writers.Go(func() {
				if _, err := c.IncrBy(t.Context(), "n", 1); err != nil {
					t.Error(err)
				}
			})
		}
		if _, _, err := c.Get(t.Context(), "k"); err != nil || time.Since(began) > 50*time.Millisecond {
			t.Errorf("a read took %v: %v", time.Since(began), err)
		}
		if time.Sleep(100 * time.Millisecond); other.Commands.Load() > 10 {
			t.Errorf("the other node has got %d commands", other.Commands.Load())
		}
		if writers.Wait(); time.Since(began) > 250*time.Millisecond {
			t.Errorf("the writes took %v", time.Since(began))
		}
	})
}

// A rationedNode takes a write every few milliseconds, and has no room for the others.
type rationedNode struct {
	gap      atomic.Int64
	attempts atomic.Int64

	mu     sync.Mutex
	lastAt time.Time
}

func (n *rationedNode) serve(args []string, run func() string) string {
	if args[0] != "INCRBY" {
		return run()
	}
	n.attempts.Add(1)
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.lastAt) < time.Duration(n.gap.Load()) {
		return "-TRYAGAIN the command had no effect: this node has too many writes waiting\r\n"
	}
	n.lastAt = time.Now()
	return run()
}

func TestRetriesMultiplyNoOverload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a", "a", "b")
		c := connect(t, cluster, Options{})
		var nodes [3]rationedNode
		for i := range nodes {
			nodes[i].gap.Store(int64(20 * time.Millisecond))
			cluster.Nodes[i].SetHook(nodes[i].serve)
		}
		var writers sync.WaitGroup
		defer writers.Wait()
		offer := func(writes int) *atomic.Int64 {
			failures := new(atomic.Int64)
			for i := range writes {
				writers.Go(func() {
					if _, err := c.IncrBy(context.Background(), string(rune('a'+i%26)), 1); err != nil {
						failures.Add(1)
					}
				})
				time.Sleep(2 * time.Millisecond)
			}
			return failures
		}
		offer(2000)
		local, remote := nodes[0].attempts.Load()+nodes[1].attempts.Load(), nodes[2].attempts.Load()
		offer(1000)
		local, remote = nodes[0].attempts.Load()+nodes[1].attempts.Load()-local, nodes[2].attempts.Load()-remote
		if local > 1010 || remote > 0 {
			t.Errorf("1,000 writes took %d attempts in their region, and %d outside it", local, remote)
		}

		nodes[1].gap.Store(0) // Its neighbour stays full.
		offer(1500)
		failures := offer(1000)
		if writers.Wait(); failures.Load() > 0 {
			t.Errorf("%d writes failed beside a node with room", failures.Load())
		}
	})
}
