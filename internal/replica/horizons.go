package replica

import (
	"github.com/perchdb/perch/internal/protocol/horizon"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file joins package horizon to the replica (R32). The policy is in reach.go.

// hasHorizons reports whether this node has seen chosen the level from which every node heeds timed debts (R29).
func hasHorizons(r *Replica) bool { return r.chosen.levels.Active >= version.Horizons }

// giveHorizon comes once a round, before the permit is updated. This node hears its own horizon like any other voter's.
func giveHorizon(r *Replica) {
	if !hasHorizons(r) {
		return
	}
	r.horizons.Plan = planHorizons(r)
	if r.self.IsVoter() {
		r.horizons.Advance()
	}
	var own wire.Report
	stateHorizons(r, &own)
	r.self.Evidence.Horizons.Hear(&own, r.now.Mono, r.tracker.Proved())
}

// stateHorizons fills in a report's fields for R32.
func stateHorizons(r *Replica, report *wire.Report) {
	report.OwesTimed = r.horizons.Grantor.Owes(r.now.Mono)
	if hasHorizons(r) {
		report.Horizon, report.Clock, report.Proved = r.horizons.Horizon(), r.horizons.Clock.Statement(), r.tracker.Proved()
	}
}

// recordOf is a horizon.Records. Nothing that one process said holds for another (R3).
func recordOf(r *Replica, process wire.Peer) *horizon.Record {
	if p := r.peers.Get(process.Node); p != nil && p.Evidence.From() == process.Incarnation {
		return &p.Evidence.Horizons
	}
	return new(horizon.Record)
}

// handBack disowns this node's grants of both kinds. The caller must then update the permit.
func handBack(r *Replica) {
	r.holder.HandBack(r.now.Mono)
	r.horizons.Holder.HandBack(r.now.Mono)
}
