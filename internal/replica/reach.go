package replica

import (
	"time"

	"github.com/perchdb/perch/internal/policy/schedule"
	"github.com/perchdb/perch/internal/policy/terms"
	"github.com/perchdb/perch/internal/protocol/horizon"
)

// planHorizons says how far this voter promises, and which grants this holder asks for (R32). Any answer is safe.
func planHorizons(r *Replica) horizon.Plan {
	h := r.horizons
	if fixed := r.cfg.Tuning.Horizons; fixed != nil {
		plan := *fixed
		if !h.Clock.IsSteady() {
			plan.Timed, plan.NotPlain = false, false
		}
		return plan
	}
	v := terms.View{Now: r.awake, CanBeTimed: r.stamper.IsOffered() && h.Clock.IsSteady(), IsLeased: r.permit.held}
	v.Lead, v.HasLead = h.Lead()
	v.IsOutrun, v.HasNeighbours = isOutrun(r), r.peers.BestCovered() != 0
	v.Meetings, v.Waited = r.stamper.Meetings.Count, r.counters.Doubts.Waited
	if leader := r.peers.Get(r.lead.Leader.Node); leader != nil {
		isQuiet := leader != r.self && r.awake > leader.HeardAt().Add(2*max(schedule.HorizonGap, r.peers.ReportGap()))
		canTell := 2*r.clocks.OwnError() <= schedule.MaxHorizonBound // By a poor clock, every horizon may seem behind.
		v.LogIsLate = canTell && leader.Report().Horizon.Reach > 0 && (isQuiet || !h.IsAhead(r.lead.Leader))
	}
	timed, plain := r.terms.Choose(v)
	reach := r.stamper.Reach()
	return horizon.Plan{Reach: reach, StatedReach: reach, Gap: schedule.HorizonGap, Timed: timed, NotPlain: !plain}
}

// isOutrun reports whether a neighbour could answer the reads that this node's horizons would hold.
func isOutrun(r *Replica) bool {
	return r.peers.IsOutrun(r.horizons.Covered(), r.horizons.Clock.Now())
}

// HorizonStatus is a node's part in R32, for operators.
type HorizonStatus struct {
	Offered time.Duration // how long after a write is ordered the leader has the horizons fall; zero if there are none
	Lead    time.Duration // how far they are ahead here; reads under timed grants wait while it is negative

	IsTimed   bool   // its lease rests on timed grants alone, so no write waits for it if it stops
	Fallbacks uint64 // how often horizons that were behind have made it ask for plain grants
}

func horizonStatus(r *Replica) HorizonStatus {
	s := HorizonStatus{Offered: r.stamper.Offered(), IsTimed: r.permit.isTimed, Fallbacks: r.terms.Fallbacks}
	if lead, ok := r.horizons.Lead(); ok && s.Offered != 0 {
		s.Lead = lead
	}
	return s
}
