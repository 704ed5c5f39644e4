package health

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Distances gives the one-way delay between two nodes.
type Distances func(a, b wire.NodeID) time.Duration

// Heard returns how long after the leader orders a write the given node has
// heard of it from all the responders.
func (d Distances) Heard(leader, node wire.NodeID, responders []wire.NodeID) time.Duration {
	longest := d(leader, node)
	for _, responder := range responders {
		longest = max(longest, d(leader, responder)+d(responder, node))
	}
	return longest
}

// LeaderCost rates a leader for writes that come from, and wait for, all the
// given nodes. Lower is better.
//
// It is mostly the latency of the worst origin. The mean counts too, because one
// remote node sets the worst latency wherever the leader is, and should still not
// be the leader itself.
func (d Distances) LeaderCost(leader wire.NodeID, nodes []wire.NodeID) time.Duration {
	var worst, total time.Duration
	for _, origin := range nodes {
		latency := d(origin, leader) + d.Heard(leader, origin, nodes)
		worst, total = max(worst, latency), total+latency
	}
	return worst + total/time.Duration(2*max(len(nodes), 1))
}
