package replica

import "github.com/perchdb/perch/internal/protocol/horizon"

// planHorizons says how far this voter promises, and which grants this holder asks for (R32). Any answer is safe.
func planHorizons(r *Replica) horizon.Plan {
	if r.cfg.Tuning.Horizons == nil {
		return horizon.Plan{}
	}
	plan := *r.cfg.Tuning.Horizons
	if !r.horizons.Clock.IsTrusted() {
		plan.Timed, plan.NotPlain = false, false
	}
	return plan
}
