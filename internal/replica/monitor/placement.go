package monitor

import (
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/policy/leadership"
	"github.com/perchdb/perch/internal/policy/planner"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// For this long after any voter is put on probation, a move must gain three times as much, so
	// that a pause does not move the leader there and back.
	afterProbation = 10 * time.Second

	// A better leader must be better by this much, for this long.
	worthwhileGain = 12 * time.Millisecond
	steadyGain     = 1500 * time.Millisecond
	steadyInNoise  = 20 * time.Second

	// A leader that was handed its turn keeps it at least this long, unless it fails.
	minTurn = 10 * time.Second
)

// Placement says why the leader is where it is.
type Placement struct {
	Costs     map[wire.NodeID]time.Duration // planner.LeaderCost, for each voter that could lead
	Margin    time.Duration                 // by how much another must be better
	ByTraffic bool                          // the costs are of the writes that were seen, and not of writes from all voters alike
}

// A Search is a leader's watch for a better place to lead from. It lasts for one turn, and begins as zero.
type Search struct {
	foundAt awake.Time // from when there has been one without a break, or zero
	last    Placement
}

// Last returns what the search found last.
func (s *Search) Last() Placement { return s.last }

// A Turn is what only the leader knows.
type Turn struct {
	Since         awake.Time
	UnchosenBytes int
	Traffic       planner.Leaders // the costs of each leader for the writes that were seen

	Present []wire.NodeID             // see PresentVoters
	Places  map[wire.NodeID]Candidate // for those, and for this node
}

// A Candidate is one voter as a leader.
type Candidate struct {
	EvenCost  time.Duration // planner.LeaderCost, if all the voters present wrote and read alike
	KeepsTime bool          // its clock is fit to stamp by
}

// PresentVoters returns the voters whose regions' writes count. One that drains still stands for its region, whose readers take writes.
func (m *Monitor) PresentVoters(v View) []wire.NodeID {
	return m.peers.Voters(func(p *peers.Peer) bool { return m.IsFitToLead(v, p) || (p.Survey().SittingOut && !p.IsSilent()) })
}

// Place returns the voter to which this leader should hand over now, because writes would be clearly quicker from there, or nil.
func (m *Monitor) Place(v View, search *Search, turn Turn) *peers.Peer {
	search.last = m.rateLeaders(v.Now, turn)
	better := m.betterLeader(v.Now, turn, search.last)
	switch {
	case better == nil || m.hasBacklog(v, turn):
		search.foundAt = 0
	case search.foundAt == 0:
		search.foundAt = v.Now
	case v.Now > search.foundAt.Add(m.steadyFor()) && (v.Lead.Turn == 0 || v.Now > turn.Since.Add(minTurn)):
		return better
	}
	return nil
}

// steadyFor returns how long a gain must have lasted. Among noisy machines, a short one may be only another's hiccup.
func (m *Monitor) steadyFor() time.Duration {
	if m.IsNoisy() {
		return steadyInNoise
	}
	return steadyGain
}

// hasBacklog reports whether much of the log is overdue to be chosen. The queues then lengthen the leader's
// own round trips, so that other places only seem better, and a successor would have to wait behind them.
func (m *Monitor) hasBacklog(v View, turn Turn) bool {
	waited := m.timeline.Lag(v.Now, v.Chosen)
	return turn.UnchosenBytes > route.MinCarried && waited > m.peers.Farthest()+leadership.BasePatience
}

func (m *Monitor) betterLeader(now awake.Time, turn Turn, rating Placement) (best *peers.Peer) {
	own := m.peers.Self().Node
	toBeat := rating.Costs[own] - rating.Margin
	if !turn.Places[own].KeepsTime {
		toBeat = math.MaxInt64
	}
	for _, node := range turn.Present {
		if p := m.peers.Get(node); turn.Places[node].KeepsTime && m.hasProvedItself(now, p) && rating.Costs[node] < toBeat {
			best = p
			toBeat = rating.Costs[node]
		}
	}
	return best
}

// hasProvedItself reports whether a voter has been well for long enough to be handed a
// turn that nothing forces. A handover delays some writes by the way between the two.
func (m *Monitor) hasProvedItself(now awake.Time, p *peers.Peer) bool {
	if p.Is(wire.Narrow) {
		return false
	}
	well := steadyGain
	if m.holders.Of(p).probationAt != 0 {
		well = afterProbation
	}
	return !m.adviser.HasFailedLately(now, p.Node) && p.Is(wire.Leased) && p.Standing.AdmittedFor() > well
}

// rateLeaders goes by the traffic if enough of it has been seen, and otherwise as if all the
// voters present wrote alike. The planner counts on every voter, so it has no say while one is missing.
func (m *Monitor) rateLeaders(now awake.Time, turn Turn) Placement {
	own, traffic := m.peers.Self().Node, turn.Traffic
	isKnown := len(turn.Present) == len(m.peers.View().Voters) && len(traffic.Costs) == len(turn.Present)
	rating := Placement{Costs: traffic.Costs, ByTraffic: isKnown && traffic.Sure}
	if !rating.ByTraffic {
		here := turn.Places[own]
		rating.Costs = map[wire.NodeID]time.Duration{own: here.EvenCost}
		for _, node := range turn.Present {
			cost := turn.Places[node].EvenCost
			if isKnown && traffic.Costs[node] > traffic.Costs[own] && here.KeepsTime {
				cost = max(cost, here.EvenCost) // It is no better than the leader, whatever the distances say.
			}
			rating.Costs[node] = cost
		}
	}
	rating.Margin = rating.Costs[own]/50 + worthwhileGain
	hadProbation := func(p *peers.Peer) bool { return p.IsVoter() && now < m.holders.Of(p).probationAt.Add(afterProbation) }
	if slices.ContainsFunc(m.peers.Others(), hadProbation) {
		rating.Margin += 2 * worthwhileGain
	}
	return rating
}
