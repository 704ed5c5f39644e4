package route

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A stream of fewer bytes a second than this fits in a quiet connection's window.
const minStandbyRate = 2 * firstWindow

// A Standby is a link that is quiet, but would have to carry a stream of writes at once if a node failed.
// TCP is slow to start, so where that is in use the transport keeps the link ready until it is no longer named.
type Standby struct {
	To   wire.NodeID
	Rate float64 // bytes a second

	FirstRate float64 // the same for the first round trip, which may have a backlog to carry too
}

// Roles says who leads, who would next, and how many bytes a second are at stake.
type Roles struct {
	Leader  *Node
	Backups []wire.NodeID // best first

	LogRate, WriteRate float64 // the second is of this node's own writes
}

// Standbys names the links that the next failure would need: between any two voters, since
// the first backup may fail with the leader; from each reader to the first backup; and to the
// readers of a lost voter, which turn to the nearest voter first and to the leader later.
func (r *Router) Standbys(roles Roles) (standbys []Standby) {
	if roles.LogRate < minStandbyRate {
		return nil
	}
	leader, backup := roles.Leader, r.firstHeard(roles.Backups)
	for _, n := range r.Peers {
		var rate, backlog float64
		switch {
		case n.Silent || n == leader || n.isNeighbourOf(r.Self):
		case r.Self.Voter && n.Voter:
			rate = roles.LogRate
		case n == backup:
			rate = roles.WriteRate
		case !r.isFirstReader(n):
		case r.isNearestVoterTo(n):
			rate, backlog = roles.LogRate, roles.LogRate // A reader that turns in haste lacks about a round trip of the log.
		case r.Self == leader, r.Self == backup && n.Region == leader.Region:
			rate = roles.LogRate
		}
		if rate >= minStandbyRate {
			standbys = append(standbys, Standby{n.Name, rate, rate + backlog})
		}
	}
	return standbys
}

// firstHeard returns the first of some nodes that is not silent, or nil.
func (r *Router) firstHeard(names []wire.NodeID) *Node {
	for _, name := range names {
		if name == r.Self.Name {
			return r.Self
		}
		if n := r.peer(name); n != nil && !n.Silent {
			return n
		}
	}
	return nil
}

// isFirstReader reports whether a peer would take the log from afar for its region's readers.
func (r *Router) isFirstReader(n *Node) bool {
	for _, other := range r.Peers {
		if !other.Silent && !other.Voter && other.isNeighbourOf(n) {
			return other == n
		}
	}
	return false
}

// isNearestVoterTo reports whether this node is the voter that is nearest to n, of those outside its region.
func (r *Router) isNearestVoterTo(n *Node) bool {
	isNearer := func(other *Node) bool {
		return other.Voter && !other.Silent && !other.isNeighbourOf(n) && r.RoundTrip(other.Name, n.Name) < r.RoundTrip(r.Self.Name, n.Name)
	}
	return r.Self.Voter && !slices.ContainsFunc(r.Peers, isNearer)
}
