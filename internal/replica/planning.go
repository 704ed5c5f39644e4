package replica

import (
	"github.com/perchdb/perch/internal/policy/planner"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// planning is the leader's part in fitting the roster to the traffic. It ends with the leader's turn.
type planning struct {
	planner *planner.Planner
	plans   awake.Timer
	pending int            // changes that are not yet answered
	advice  planner.Advice // the last
}

func (r *Replica) onTraffic(from *peers.Peer, t *wire.Traffic) {
	if r.leader != nil && from.IsMember() {
		r.leader.planning.planner.Observe(r.awake, from.Member(), t)
	}
}

// plan proposes the changes to the roster that the traffic calls for.
func (r *Replica) plan() {
	if r.leader == nil {
		return
	}
	p := &r.leader.planning
	if p.pending > 0 || !p.plans.Due(r.awake, planner.Interval) {
		return
	}
	p.advice = p.planner.Plan(r.awake, r.leader.stamping.Cluster(r.stampView()))
	r.leader.stamping.Handicap = p.advice.Leaders.Handicap
	for _, c := range p.advice.Changes {
		r.cfg.Log.Info("changing the roster", "from", c.Start, "to", c.End, "responders", c.Responders)
		r.counters.Planned++
		p.pending++
		r.ChangeRoster(c, func([]byte, error) { p.pending-- }) // the next plan sees what came of it
	}
}
