package forward

import (
	"slices"

	"github.com/perchdb/perch/internal/roster"
	"github.com/perchdb/perch/internal/wire"
)

// Routes is what the protocol's loop knew of the peers at its last beat. Nobody changes it.
type Routes struct {
	Cluster uint64       // zero while this node is empty
	View    *roster.View // nil likewise

	// Holders are the peers that are heard, and say that they hold a lease. The nearest is first.
	Holders []wire.Member

	// Guarded says that this node's lease has a short leg (R18). If it has lapsed, it may be back in a moment.
	Guarded bool

	// Detours names the peer that passes messages on to a node, if the direct way is silent (R11).
	Detours map[wire.NodeID]wire.NodeID
}

// choose returns the nearest node that should be able to answer a read, or "". The nodes
// of one region are equally near, so they take turns.
func (r *Routes) choose(keys [][]byte, turn uint64, avoid []wire.NodeID) wire.NodeID {
	suits := func(m wire.Member) bool {
		return !slices.Contains(avoid, m.Node) && r.responds(m.Node, keys)
	}
	first := slices.IndexFunc(r.Holders, suits)
	if first < 0 {
		return ""
	}
	nearest := r.Holders[first:]
	count := 1
	for count < len(nearest) && nearest[count].Region == nearest[0].Region {
		count++
	}
	if other := turn % uint64(count); other > 0 && suits(nearest[other]) {
		return nearest[other].Node
	}
	return nearest[0].Node
}

func (r *Routes) holds(node wire.NodeID) bool {
	return slices.ContainsFunc(r.Holders, func(m wire.Member) bool { return m.Node == node })
}

func (r *Routes) responds(node wire.NodeID, keys [][]byte) bool {
	for _, key := range keys {
		if !r.View.Audience(key).Includes(node) {
			return false
		}
	}
	return true
}
