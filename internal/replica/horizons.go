package replica

import (
	"cmp"

	"github.com/perchdb/perch/internal/protocol/horizon"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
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
		report.Horizon, report.Proved, report.Covered = r.horizons.Horizon(), r.tracker.Proved(), r.horizons.Covered()
		report.Clock, report.SecondClock = r.horizons.Clock.Statement(), r.horizons.SecondClock()
	}
}

// askSecondClock comes with each renewal. A holder with no voter beside it asks a neighbour for the time instead.
func askSecondClock(r *Replica) {
	if !r.horizons.Plan.Timed || !r.permit.wanting {
		return
	}
	var second *peers.Peer
	for _, p := range r.peers.Others() {
		if !r.peers.IsNeighbour(p) || p.IsSilent() || p.Report().SecondClock == 0 {
			continue
		}
		if p.IsVoter() {
			return
		}
		second = cmp.Or(second, p)
	}
	if second != nil {
		r.send(second, r.holder.Request(r.now.Mono, 0))
	}
}

// recordOf is a horizon.Records. Nothing that one process said holds for another (R3).
func recordOf(r *Replica, process wire.Peer) *horizon.Record {
	if p := r.peers.Get(process.Node); p != nil && p.Evidence.From() == process.Incarnation {
		return &p.Evidence.Horizons
	}
	return &nothingHeard
}

// nothingHeard never changes: only a Peer's own Record hears reports.
var nothingHeard horizon.Record

// handBack disowns this node's grants of both kinds. The caller must then update the permit.
func handBack(r *Replica) {
	r.holder.HandBack(r.now.Mono)
	r.horizons.Holder.HandBack(r.now.Mono)
}
