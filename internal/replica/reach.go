package replica

import (
	"github.com/perchdb/perch/internal/policy/schedule"
	"github.com/perchdb/perch/internal/policy/terms"
	"github.com/perchdb/perch/internal/protocol/horizon"
)

// planHorizons says how far this voter promises, and which grants this holder asks for (R32). Any answer is safe.
func planHorizons(r *Replica) horizon.Plan {
	h := r.horizons
	if fixed := r.cfg.Tuning.Horizons; fixed != nil {
		plan := *fixed
		if !h.Clock.IsTrusted() {
			plan.Timed, plan.NotPlain = false, false
		}
		return plan
	}
	v := terms.View{Now: r.awake, CanBeTimed: r.stamper.IsOffered() && h.Clock.IsTrusted(), IsLeased: r.permit.held}
	v.Lead, v.HasLead = h.Lead()
	v.LogIsLate = !h.IsAhead(r.lead.Leader)
	timed, plain := r.terms.Choose(v)
	reach := r.stamper.Reach()
	return horizon.Plan{Reach: reach, StatedReach: reach, Gap: schedule.HorizonGap, Timed: timed, NotPlain: !plain}
}
