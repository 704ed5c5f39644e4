package sentinel

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// A node gets no readers once it has been silent or without a lease for this long.
	replicaPatience = 400 * time.Millisecond

	// A silent node keeps its writers for this long, unless its process is known to be gone.
	// It may only be frozen, with writes in flight that their clients would send again.
	masterPatience = 5 * time.Second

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
	gone      bool // it is silent, and nothing listens on its client port

	linkedFor time.Duration // for which it and this node have heard each other
	rejoined  bool          // they lately did not, so its sentinel may be about to correct a guess
}

func (c *candidate) claims(region string) bool { return slices.Contains(c.Masters, region) }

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
//
// A region's master is the node that claims it in its listing. Only that node can tell when
// its writes in flight have been answered, so only it can choose a safe moment for its clients
// to leave. Sentinels go on naming it until it drops the claim, dies or stays silent.
type view struct {
	all  []*candidate
	pool []*candidate // those that may get new clients; empty only if all is

	// blind is set if no node that is heard can serve. This node is then probably cut off,
	// and goes by what the others last said.
	blind bool
}

func newView(all []*candidate) *view {
	v := &view{all: all}
	v.pool = filter(all, func(c *candidate) bool { return c.Serving && !c.absent && !c.gone })
	if len(v.pool) > 0 {
		return v
	}
	v.blind = true
	v.pool = lastHeard(filter(all, func(c *candidate) bool { return c.Serving && !c.gone }))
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

func (v *view) inPool(c *candidate) bool { return slices.Contains(v.pool, c) }

func (v *view) hears(node wire.NodeID) bool {
	return slices.ContainsFunc(v.all, func(c *candidate) bool { return c.node == node && !c.absent && !c.gone })
}

func (v *view) diameter() (longest time.Duration) {
	for _, c := range v.all {
		for _, d := range c.Distances {
			longest = max(longest, d.RoundTrip)
		}
	}
	return longest
}

func (v *view) claimants(region string) []*candidate {
	return filter(v.all, func(c *candidate) bool {
		return c.claims(region) && !c.gone && (c.silentFor < masterPatience || v.blind && v.inPool(c))
	})
}

// master returns the node to name for a region's writers, given the one named so far.
func (v *view) master(region string, named wire.NodeID) *candidate {
	claimants := v.claimants(region)
	if len(claimants) == 0 {
		return slices.MinFunc(v.pool, rank(region)) // it is about to claim the region
	}
	for _, c := range claimants {
		if c.node == named {
			return c
		}
	}
	// Of two claimants, the worse has the clients and has yet to let them go.
	return slices.MaxFunc(claimants, rank(region))
}

// unwarned returns a node that may still be running the writes of clients that were sent there on a guess, or nil.
func (v *view) unwarned(guess wire.NodeID) *candidate {
	for _, c := range v.all {
		if c.node == guess && c.Serving && !c.gone && c.silentFor < masterPatience && c.linkedFor < guessTime {
			return c
		}
	}
	return nil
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

// shouldClaim is true for the best node for a region that has no master, or only one
// elsewhere. Within a region the master stays where it is, since every move delays writes.
func (v *view) shouldClaim(self *candidate, region string) bool {
	if self.Stopping || self != slices.MinFunc(v.pool, rank(region)) {
		return false
	}
	claimants := v.claimants(region)
	if self.Region != region {
		return len(claimants) == 0
	}
	return !slices.ContainsFunc(claimants, func(c *candidate) bool { return c.Region == region })
}

// isOutranked reports whether a better node, which can serve, claims a region too.
func (v *view) isOutranked(self *candidate, region string) bool {
	return slices.ContainsFunc(v.claimants(region), func(c *candidate) bool {
		return c.Serving && !c.absent && rank(region)(c, self) < 0
	})
}

func filter(candidates []*candidate, keep func(*candidate) bool) (kept []*candidate) {
	for _, c := range candidates {
		if keep(c) {
			kept = append(kept, c)
		}
	}
	return kept
}
