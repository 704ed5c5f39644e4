package cluster

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/node"
)

func TestAStartEndsWhenTheNodeVotesOrWaitsForAnOperator(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		ctx := t.Context()
		var started sync.Map
		c := New(t, Options{Readers: []string{"a"}, Node: func(o *node.Options) {
			o.Cluster = new(*o.Cluster) // The test goes on editing the file.
			started.Delete(o.Name)
			o.Report = func(hasStarted bool, _ string) {
				if hasStarted {
					started.Store(o.Name, true)
				}
			}
		}})
		hasStarted := func(n *Node) bool {
			_, has := started.Load(n.Name)
			return has
		}
		start := func(n *Node) {
			t.Helper()
			n.Start()
			c.Await(n.Name+" has started", func() bool { return hasStarted(n) })
		}
		all, voter, other, newcomer := c.File.Nodes, c.Nodes[0], c.Nodes[1], c.Nodes[3]
		c.File.Nodes = slices.Clone(all[:3])
		for _, n := range c.Nodes[:3] {
			start(n)
		}
		c.check(c.Operator.Init(ctx))
		_, err := c.Operator.Upgrade(ctx)
		c.check(err)
		c.File.Nodes = all
		start(newcomer)
		c.check(c.Operator.Add(ctx, newcomer.Name))

		for _, prepare := range []func(){func() {}, voter.Wipe, func() { c.check(c.Operator.Drain(ctx, voter.Name)) }} {
			voter.Stop()
			prepare()
			start(voter)
			c.check(c.Operator.CanStop(ctx, other.Name))
		}

		other.Stop()
		for _, prepare := range []func(){func() {}, voter.Wipe} {
			voter.Stop()
			prepare()
			voter.Start()
			if time.Sleep(20 * time.Second); hasStarted(voter) {
				t.Fatal("a start has ended without a majority")
			}
		}
	})
}
