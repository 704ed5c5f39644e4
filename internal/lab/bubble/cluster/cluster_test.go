package cluster

import (
	"testing"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble"
)

// Promise 5, as go-redis sees it through an edge. Each write runs once.
func TestWritesResumeWithinASecond(t *testing.T) {
	for name, fault := range map[string]func(*Cluster, *Node){
		"crash":     func(_ *Cluster, n *Node) { n.Crash() },
		"power cut": func(_ *Cluster, n *Node) { n.CutPower() },
		"freeze":    func(_ *Cluster, n *Node) { n.Host.Freeze() },
		"cut":       func(c *Cluster, n *Node) { c.Network.Isolate(n.Host) },
		"stop":      func(_ *Cluster, n *Node) { go n.Stop() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c := Start(t, Options{})
				leader := c.Leader()
				app := c.Redis(c.StartEdge(leader.Region, edge.Options{Cache: client.NewCache(1 << 20)}).Address)
				for want := int64(1); want <= 20; want++ {
					if want == 10 {
						fault(c, leader)
					}
					began := time.Now()
					if got, err := app.Incr(t.Context(), "count").Result(); got != want || err != nil || time.Since(began) > time.Second {
						t.Fatalf("write %d gave %d, %v, after %v", want, got, err, time.Since(began))
					}
				}
			})
		})
	}
}

// Promise 1, and more: every machine loses its power at once.
func TestAnAcknowledgedWriteOutlivesAPowerCut(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := Start(t, Options{})
		app := c.Client(client.Options{Region: "a"})
		c.check(app.Set(t.Context(), "ban", []byte("cheating")))
		for _, n := range c.Nodes {
			n.CutPower()
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		c.AwaitHealth()
		if value, _, err := app.Get(t.Context(), "ban"); string(value) != "cheating" {
			t.Fatalf("got %q, %v", value, err)
		}
	})
}
