package sentinel

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// A node gets no readers once it has been silent or without a lease for this long.
	replicaPatience = 400 * time.Millisecond

	// Peers that fall silent within this time of each other were cut off together.
	sameCut = 2 * time.Second

	// unknownDistance ranks a node that has not measured its way to a region.
	unknownDistance = time.Second
)

// A candidate is a node that has a listing, as this node sees it.
type candidate struct {
	*wire.Listing
	node wire.NodeID

	silentFor time.Duration
	absent    bool // it has been silent for replicaPatience, and is not yet steadily heard again

	servingFor time.Duration // of a peer
}

func (c *candidate) distance(region string) time.Duration {
	if c.Region == region {
		return -1
	}
	for _, d := range c.Distances {
		if d.Region == region {
			return d.RoundTrip
		}
	}
	return unknownDistance
}

// rank orders candidates for a region, best first. It uses only what they say of
// themselves, so all nodes agree on it.
func rank(region string) func(a, b *candidate) int {
	return func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(a.distance(region), b.distance(region)), cmp.Compare(a.node, b.node))
	}
}

// A view is the cluster at one moment, as this node sees it. Its methods are the rules for
// where clients go. They have no clock and no side effects.
type view struct {
	all  []*candidate
	pool []*candidate // those that may get new readers; empty only if all is
}

func newView(all []*candidate) *view {
	v := &view{all: all}
	v.pool = filter(all, func(c *candidate) bool { return c.Serving && !c.absent })
	if len(v.pool) == 0 { // This node is probably cut off, and goes by what the others last said.
		v.pool = lastHeard(filter(all, func(c *candidate) bool { return c.Serving }))
	}
	if len(v.pool) == 0 {
		v.pool = filter(all, func(c *candidate) bool { return !c.Stopping && !c.absent })
	}
	if len(v.pool) == 0 {
		v.pool = all
	}
	return v
}

// lastHeard leaves out the nodes that had fallen silent well before the others.
func lastHeard(silent []*candidate) []*candidate {
	if len(silent) == 0 {
		return nil
	}
	latest := slices.MinFunc(silent, func(a, b *candidate) int { return cmp.Compare(a.silentFor, b.silentFor) })
	return filter(silent, func(c *candidate) bool { return c.silentFor <= latest.silentFor+sameCut })
}

func (v *view) hears(node wire.NodeID) bool {
	return slices.ContainsFunc(v.all, func(c *candidate) bool { return c.node == node && !c.absent })
}

func (v *view) diameter() (longest time.Duration) {
	for _, c := range v.all {
		for _, d := range c.Distances {
			longest = max(longest, d.RoundTrip)
		}
	}
	return longest
}

// successor returns the best node for a seat apart from the one that has it, or nil.
//
// A region's first master is one of its own nodes even if that is not serving yet. The
// cluster may have only just started, and a stand-in could not always hand the region back.
func (v *view) successor(seat master.Seat) *candidate {
	willing := filter(v.all, func(c *candidate) bool { return c.node != seat.Node && !c.Stopping && !c.absent })
	able := filter(willing, func(c *candidate) bool { return c.Serving })
	isHome := func(c *candidate) bool { return c.Region == seat.Region }
	if seat.Node == "" && !slices.ContainsFunc(able, isHome) {
		able = append(able, filter(willing, isHome)...)
	}
	if len(able) == 0 {
		return nil
	}
	return slices.MinFunc(able, rank(seat.Region))
}

// replicas returns the nodes for a region's readers: its own, or else those of the nearest region.
func (v *view) replicas(region string) []*candidate {
	readable := filter(v.pool, func(c *candidate) bool { return c.Replica != "" })
	if len(readable) == 0 {
		return nil
	}
	nearest := slices.MinFunc(readable, rank(region))
	return filter(readable, func(c *candidate) bool { return c.Region == nearest.Region })
}

func filter(candidates []*candidate, keep func(*candidate) bool) (kept []*candidate) {
	for _, c := range candidates {
		if keep(c) {
			kept = append(kept, c)
		}
	}
	return kept
}
