package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A freeze this short leaves writes within their target.
	harmlessFreeze = 20 * time.Millisecond

	// With fewer writes a second, a healthy cluster may be silent for a whole beat.
	fewWrites = 300

	// A node stands out once it has lost this many times what most nodes have, and a bad
	// record besides: freezes are few and uneven, so among equals one is always unlucky. It
	// goes on doing so while it has lost twice what most have.
	outlierFactor = 4
)

// noteHearing keeps this node's record. It goes by the gaps in which no message at all
// came, since a host can stop a node's network as well as its processor.
func (r *Replica) noteHearing() {
	l := &r.life
	gap := r.now.Mono - l.heardAt
	began := l.heardAwake
	l.heardAt = r.now.Mono
	l.heardAwake = r.awake
	if gap <= harmlessFreeze || !r.phase.HasJoined() || r.overloaded() {
		return
	}
	if gap <= beat && r.pressure.received.writes < fewWrites {
		return // a write sets all peers' beats in step, and only more writes fill the gaps
	}
	if wasCutOff(r.peers.Others(), began) {
		return // The few messages that get through a cut leave gaps too, but those are no freezes.
	}
	if lost := gap - harmlessFreeze - r.usualLull(); lost > 0 {
		l.record.Froze(r.now.Mono, lost)
	}
}

// wasCutOff reports whether, at a time, this node had not lately heard a peer that speaks on
// each beat, although another peer had. A peer that nobody hears is down, and shows nothing.
func wasCutOff(others []*peers.Peer, at awake.Time) bool {
	wasHeard := func(p *peers.Peer) bool { return !p.IsSilent() || p.HeardAt().Add(silence) >= at }
	for _, missing := range others {
		if missing.Circle() == peers.Remote || wasHeard(missing) {
			continue
		}
		hearsIt := func(p *peers.Peer) bool { return wasHeard(p) && p.Report().Hears(missing.Node) }
		if slices.ContainsFunc(others, hearsIt) {
			return true
		}
	}
	return false
}

// usualLull is how long a quiet cluster may say nothing to this node. Each peer speaks once a
// beat, but not in turns: a few of them can stay in step for minutes.
func (r *Replica) usualLull() time.Duration {
	speakers := 0
	for _, p := range r.peers.Others() {
		if !p.IsSilent() && p.Circle() != peers.Remote {
			speakers++
		}
	}
	return max(2*beat/time.Duration(max(speakers, 2)), tick)
}

// compareRecords notes a peer's new freezes, which excuse this node's earlier ones but no later.
func (r *Replica) compareRecords(p *peers.Peer, lost time.Duration) {
	r.holders.Of(p).excuses = min(r.holders.Of(p).excuses+outlierFactor*max(lost-p.Survey().Lost, 0), r.life.record.Lost(r.now.Mono))
}

// shouldSitOut reports whether this node keeps freezing, and its region would do better
// without it. That costs no local reads, so it takes far less than barring does (R10).
func (r *Replica) shouldSitOut() bool {
	if !r.life.record.Unsteady(r.now.Mono) {
		return false
	}
	own := r.life.record.Lost(r.now.Mono)
	usual := (own - health.BadRecord) / outlierFactor
	if r.life.sittingOut {
		usual = own / 2
	}
	isSteadier := func(p *peers.Peer) bool {
		// An outage that all have shared would otherwise excuse four times its length, for minutes.
		ofLate := own > r.holders.Of(p).excuses+2*health.BadRecord && p.Survey().Lost < own/2
		return p.Survey().Lost < usual || ofLate
	}
	var heard, steadier int
	for _, p := range r.peers.Others() {
		if !p.IsSilent() && p.Circle() != peers.Remote { // those send no surveys
			if heard++; isSteadier(p) {
				steadier++
			}
		}
	}
	// If most nodes are as bad, there is no better one to wait for.
	return 2*steadier > heard && r.hasStandIns(isSteadier)
}

// shouldWarmUpFirst reports whether this node should sit out until its snapshot is in memory.
// Until then it is short of disk and processor, and as a holder it would make every write wait.
func (r *Replica) shouldWarmUpFirst() bool {
	return r.life.rebuilt && r.cfg.Warming != nil && r.cfg.Warming() && r.hasStandIns(func(*peers.Peer) bool { return true })
}

// hasStandIns reports whether most neighbours are fit and can stand in, so that most of
// a region, this node counted, is never out at once.
func (r *Replica) hasStandIns(fit func(*peers.Peer) bool) bool {
	var neighbours, standIns int
	for _, p := range r.peers.Others() {
		if r.peers.IsNeighbour(p) {
			if neighbours++; fit(p) && r.canStandIn(p) {
				standIns++
			}
		}
	}
	return 2*standIns > neighbours
}

// canStandIn reports whether a neighbour answers all the reads that this node would.
func (r *Replica) canStandIn(p *peers.Peer) bool {
	lacks := func(keys wire.Range) bool {
		return roster.Names(keys.Responders, r.self.Member()) && !roster.Names(keys.Responders, p.Member())
	}
	return !p.IsSilent() && p.Is(wire.Leased) && !slices.ContainsFunc(r.chosen.view.Ranges, lacks)
}
