package monitor

import (
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/policy/leadership"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// While the log is heavy, this much of the leader's lateness is put down to the writes of all origins, which queue there.
	leaderQueueExcuse = 1500 * time.Millisecond

	// In an overload, the leader may be silent for up to this much longer than usual.
	maxOverloadExcuse = 300 * time.Millisecond
)

// Electorate returns what package leadership may know. It is valid until the next call of a method that takes a View.
func (m *Monitor) Electorate(v View) *leadership.View {
	e := &m.electorate
	e.Now = v.Now
	e.Lead = v.Lead
	e.Farthest = m.peers.Farthest()
	e.Chosen = max(v.KnownChosen, v.Chosen)
	e.ChoiceWait = m.timeline.Lag(v.Now, v.Chosen)
	e.MajorityAt = m.majorityAt
	e.DeafAt = m.deafAt
	e.Leader = m.describeLeader(v.Mono, v.Lead.Leader.Node)
	e.Voters = e.Voters[:0]
	for _, voter := range m.peers.View().Voters {
		e.Voters = append(e.Voters, m.describe(v.Mono, m.peers.Get(voter.Node)))
	}
	return e
}

func (m *Monitor) describe(mono time.Duration, p *peers.Peer) leadership.Node {
	n := leadership.Node{Peer: p.Peer, Report: p.Report(), Heard: p.Route.LastSignOfLife(), Silent: p.IsSilent(), Admitted: p.Standing.Admitted()}
	if p == m.peers.Self() {
		return n
	}
	n.RoundTrip = m.peers.RoundTripTo(p)
	n.AnswerAge = mono - p.AnsweredAt()
	asked := max(p.AnsweredAt(), m.self.wokeAt) // No answer is overdue to a request that a pause kept back.
	n.AnswerDelay = min(max(mono-asked-peers.Beat-n.RoundTrip, 0), leadership.MaxSilence)
	return n
}

// describeLeader gives the leader the round trip that distance makes a probe take.
//
// When all ways grow longer, each peer's survey says so at another time. The general delay may then
// end before the leader's survey has come, so this voter's own measure counts if it is clearly longer.
func (m *Monitor) describeLeader(mono time.Duration, name wire.NodeID) leadership.Node {
	leader := m.peers.Get(name)
	if leader == nil {
		return leadership.Node{Peer: wire.Peer{Node: name}, Report: &wire.Report{}, Silent: true, RoundTrip: peers.UnknownRoundTrip}
	}
	n := m.describe(mono, leader)
	if own, ok := m.peers.Measured(m.peers.Self(), leader); ok && own > n.RoundTrip+peers.LateSlack {
		n.RoundTrip = own
	}
	n.RoundTrip = min(n.RoundTrip, m.peers.Reach())
	return n
}

// ExcuseLeader adds to the delays that the path to the leader explains those of the leader's own loop under load, and its hiccups.
func (m *Monitor) ExcuseLeader(v View, path route.Path) route.Path {
	if v.IsQueuing {
		path.Queue = max(path.Queue, leaderQueueExcuse)
	}
	if v.IsOverloaded {
		path.Stall = max(path.Stall, m.OverloadExcuse(v.Now, true))
	}
	if leader := m.peers.Get(v.Lead.Leader.Node); leader != nil && m.excusesHiccups(leader) {
		path.Stall = max(path.Stall, m.HiccupAllowance(leader.Node))
	}
	return path
}

// OverloadExcuse returns for how much longer than usual a node may be silent in an overload, and keep its lease and its turn.
//
// If the leader stops, no write is applied until it is replaced and its lease has run out. New writes then wait while all that was
// in flight is applied, which takes a round trip besides the takeover's. So a leader gets only the time that those two leave.
// That grows if voters have been silent for longer and have come back, since each such hiccup would cost a takeover.
func (m *Monitor) OverloadExcuse(now awake.Time, leads bool) time.Duration {
	if !leads {
		return maxOverloadExcuse
	}
	spare := maxOverloadExcuse - 2*m.peers.Farthest()
	return min(max(spare, m.freezes.hiccups.Longest(now)-peers.Beat, 0), maxOverloadExcuse)
}

// WantedLeader returns the standby whose turn it is, and how many rounds higher its ballot is.
// It returns nil unless a majority of the voters that say fit wants a change.
func (m *Monitor) WantedLeader(v View, fit wire.Flags) (_ *peers.Peer, rounds uint64) {
	doubts := func(p *peers.Peer) bool { return p.Is(wire.Suspects) || p.Is(wire.Misses) }
	if !m.adviser.Suspects() && m.peers.CountVoters(doubts) == 0 {
		return nil, 0 // Every flush asks, so the usual answer must not need the electorate.
	}
	node, rounds := m.adviser.Wanted(m.Electorate(v), fit)
	if node == "" {
		return nil, 0
	}
	return m.peers.Get(node), rounds
}

// IsFitToLead reports whether a voter is healthy enough to be offered a turn.
func (m *Monitor) IsFitToLead(v View, p *peers.Peer) bool {
	switch {
	case !m.Electorate(v).HearsMajority(p.Node), !p.IsVoter(), p.IsSilent():
		return false
	case !p.Is(wire.HasJoined), p.Is(wire.Leaving), p.Survey().SittingOut, p.Member().Drained:
		return false
	case p != m.peers.Self() && !p.Standing.Admitted():
		return false
	}
	return p.Is(wire.Leased) || !p.Is(wire.Strained)
}

// Successor returns the best voter that is fit to follow a leader, or nil.
func (m *Monitor) Successor(v View, leader wire.NodeID) (best *peers.Peer) {
	for _, node := range m.adviser.Rank(m.Electorate(v), leader) {
		if p := m.peers.Get(node); m.IsFitToLead(v, p) && (best == nil || (best.Is(wire.Narrow) && !p.Is(wire.Narrow))) {
			best = p
		}
	}
	return best
}
