// Package route judges the links between nodes, and finds a way round those that are bad (R11).
//
// A link may be dead, degraded or full. A dead link is silent, and a degraded one passes small
// messages but hardly any of the log. Messages then go by way of a third node. A full link is
// sound, and has more to carry than it can. Nothing would be gained by leaving it, or by blaming
// the nodes at its ends.
//
// A mistake here costs time, never a right answer. The package has no goroutines, sockets or
// clocks, so the simulator runs it as it is.
package route

import (
	"log/slog"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// When a region is lost, each of its nodes is looked for through this many peers.
const maxRelays = 12

// A Node is a member of the cluster, as a router sees it. The owner keeps the exported fields up to date.
type Node struct {
	Name   wire.NodeID
	Region string
	Voter  bool
	Silent bool         // it has not been heard of late, by any way
	Report *wire.Report // says whom it hears directly

	via      *Node
	degraded bool
	probe    probe
}

// Via returns the node that passes messages on to n, or "" if they go directly.
func (n *Node) Via() wire.NodeID {
	if n.via == nil {
		return ""
	}
	return n.via.Name
}

// Degraded reports whether the direct way to n is heard, but carries too little.
func (n *Node) Degraded() bool { return n.degraded }

func (n *Node) hears(other *Node) bool { return n.Report.Hears(other.Name) }

func (n *Node) isNeighbourOf(other *Node) bool { return n.Region != "" && n.Region == other.Region }

// A Router chooses the way from one node to each of the others.
type Router struct {
	Self      *Node
	Peers     []*Node
	RoundTrip func(a, b wire.NodeID) time.Duration
	Send      func(to wire.NodeID, probe *wire.LinkProbe) // directly
	Log       *slog.Logger
}

// Review finds a relay for each peer whose direct way is bad, or may be. It calls moved for each
// whose way has changed: what was on the old way may be lost, or be overtaken.
func (r *Router) Review(moved func(wire.NodeID)) {
	relays := r.relays(make([]*Node, 0, maxRelays))
	for _, to := range r.Peers {
		if via := r.pickRelay(to, relays); via != to.via {
			to.via = via
			moved(to.Name)
		}
	}
}

// relays lists the peers that may be asked to pass messages on, voters first.
func (r *Router) relays(relays []*Node) []*Node {
	for _, voters := range [...]bool{true, false} {
		for _, n := range r.Peers {
			if len(relays) == maxRelays {
				return relays
			}
			if n.Voter == voters && !n.Silent && n.hears(r.Self) {
				relays = append(relays, n)
			}
		}
	}
	return relays
}

// pickRelay returns nil for the direct way. It keeps a relay for as long as that will do.
func (r *Router) pickRelay(to *Node, relays []*Node) (best *Node) {
	if !to.Silent && !to.degraded && to.hears(r.Self) {
		return nil
	}
	old := to.via
	oldReaches := old != nil && r.reaches(old, to)
	if oldReaches && !isDegraded(old, to) {
		return old
	}
	for _, via := range relays {
		if r.reaches(via, to) && (best == nil || r.detourLength(via, to) < r.detourLength(best, to)) {
			best = via
		}
	}
	if oldReaches && (best == nil || isDegraded(best, to)) {
		return old
	}
	return best
}

// reaches reports whether a message would get through. Each node's reports say whom it hears.
func (r *Router) reaches(via, to *Node) bool {
	if via == to || via.Silent || !via.hears(r.Self) {
		return false
	}
	if to.Silent {
		return via.hears(to) // Its own word is stale.
	}
	return to.hears(via)
}

// detourLength ranks the relays. If the link between two regions is degraded, a neighbour of
// either end is a last resort: its own link may well be as bad, and nothing would show it.
func (r *Router) detourLength(via, to *Node) time.Duration {
	length := r.RoundTrip(r.Self.Name, via.Name) + r.RoundTrip(via.Name, to.Name)
	if (to.degraded || to.Report.Flags.Has(wire.GoingRound)) && r.sharesWay(via, to) {
		length += time.Minute
	}
	if isDegraded(via, to) {
		length += time.Hour
	}
	return length
}

// sharesWay reports whether a detour would cross between the same two regions as the direct way.
func (r *Router) sharesWay(via, to *Node) bool {
	return !r.Self.isNeighbourOf(to) && (r.Self.isNeighbourOf(via) || via.Region == to.Region)
}

// isDegraded reports whether a detour would use a link that was found to be. Only the end that
// suffers says so, and it is still heard at the other.
func isDegraded(via, to *Node) bool {
	return via.degraded || (via.Report.Flags.Has(wire.GoingRound) && !via.hears(to))
}
