package cluster

import (
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/sys/config"
)

func TestAnEdgeStartsWithOneSeedLeft(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, Options{Voters: []string{"a"}, Readers: []string{"a", "a"}})
		seeds, left := c.File.ClientAddresses(), c.Nodes[0]
		for _, n := range c.Nodes[1:] {
			c.check(c.Operator.Remove(t.Context(), n.Name))
			n.Crash()
		}
		file := *c.File
		file.Nodes = slices.DeleteFunc(slices.Clone(file.Nodes), func(n config.Node) bool { return n.Name != left.Name })
		c.File = &file
		left.Stop()
		left.Start()
		c.Await("the last seed is ready", func() bool { return c.statusOf(left).Ready })
		app := c.Redis(c.StartEdge("a", edge.Options{Nodes: seeds, Cluster: file.Name}).Address)
		if err := app.Set(t.Context(), "k", "v", 0).Err(); err != nil {
			t.Errorf("the edge does not serve: %v", err)
		}
	})
}
