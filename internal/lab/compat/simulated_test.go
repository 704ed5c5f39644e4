package compat

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble/cluster"
	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/sys/config"
)

// A simulation is a cluster in a bubble, for the tests that need no other program. It has devcluster's names and faults.
type simulation struct {
	*cluster.Cluster
	struck map[string][]*cluster.Node // by the target of the last fault, so that "leader" means the same node when that ends
}

// simulate is startWithClocks in a bubble.
func simulate(t *testing.T, bound time.Duration, readers, roundTripMS int, regions ...string) (_ simulation, addresses []string) {
	c := cluster.Start(t, cluster.Options{
		Voters: regions, Readers: slices.Repeat(regions, readers), RoundTrip: max(time.Duration(roundTripMS)*time.Millisecond, 1),
		File:           func(file *config.Cluster) { file.MaxClockOffset = bound },
		NumberByRegion: true,
		Node:           func(o *node.Options) { o.Memory, o.LogRetention = 1<<30, 0 },
	})
	return simulation{c, map[string][]*cluster.Node{}}, c.File.ClientAddresses()
}

// startEdge starts one with its cache, as `perch edge` does.
func (s simulation) startEdge(region string) (address string) {
	e := s.StartEdge(region, edge.Options{Region: region, Cache: client.NewCache(client.DefaultCacheSize)})
	return e.Address
}

// resolve takes a node, a region, "leader" or "all".
func (s simulation) resolve(target string) []*cluster.Node {
	if target == "leader" {
		return []*cluster.Node{s.Leader()}
	}
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n *cluster.Node) bool { return target != "all" && target != n.Name && target != n.Region })
}

func (s simulation) begin(target string, fault func(*cluster.Node)) error {
	s.struck[target] = s.resolve(target)
	return s.end(target, fault)
}

func (s simulation) end(target string, mend func(*cluster.Node)) error {
	if len(s.struck[target]) == 0 {
		return fmt.Errorf("no fault has struck %q", target)
	}
	for _, n := range s.struck[target] {
		mend(n)
	}
	return nil
}

func (s simulation) Kill(target string) error      { return s.begin(target, (*cluster.Node).Crash) }
func (s simulation) Terminate(target string) error { return s.begin(target, (*cluster.Node).Stop) }
func (s simulation) Restart(target string) error   { return s.end(target, (*cluster.Node).Start) }

func (s simulation) Pause(target string) error {
	return s.begin(target, func(n *cluster.Node) { n.Host.Freeze() })
}

func (s simulation) Resume(target string) error {
	return s.end(target, func(n *cluster.Node) { n.Host.Thaw() })
}

// Cut parts a node from its peers, and not from its clients.
func (s simulation) Cut(target string) error {
	return s.begin(target, func(n *cluster.Node) {
		for _, peer := range s.Nodes {
			s.Network.Cut(n.Host, peer.Host)
		}
	})
}

func (s simulation) Heal() error {
	s.Network.Heal()
	return nil
}
