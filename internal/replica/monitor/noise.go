package monitor

import (
	"time"

	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/policy/leadership"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// Ordinary machines freeze now and then, each at its own moments. Where they do, it mends nothing to bar a holder
// or to replace a leader for one freeze, since the next is no better. So a node is judged against its peers:
// its hiccups are excused if enough others have had theirs in the last few minutes, and it has not had far more.

const (
	// A node has hiccups if its record has this much. One freeze of 70 ms adds that.
	leastHiccups = 25 * time.Millisecond

	// A longer freeze is an outage or a drill. More patience would not have outlasted it, and would only slow the next takeover.
	longestExcused = 300*time.Millisecond + peers.Beat

	// They are shared once one in so many of the other nodes has them.
	sharedAmong = 4

	// With this much more time, a leader or a lease outlasts a freeze of 300 ms.
	maxHiccupAllowance = 200 * time.Millisecond
)

// noise is what the nodes' records of their freezes showed at the last review.
type noise struct {
	heard, afflicted int           // nodes, this one among them
	lost             time.Duration // by all of them
	isHeavy          bool          // the log is
}

// watchNoise reads the surveys.
func (m *Monitor) watchNoise(v View) {
	n := noise{isHeavy: v.IsQueuing}
	count := func(s *wire.Survey) {
		n.heard++
		if n.lost += s.Lost; s.Hiccups >= leastHiccups {
			n.afflicted++
		}
	}
	count(m.peers.Self().Survey())
	for _, p := range m.peers.Others() {
		if p.IsMember() && p.Circle() != peers.Remote { // A silent one may be having a hiccup.
			count(p.Survey())
		}
	}
	wasNoisy := m.IsNoisy()
	if m.noise = n; m.IsNoisy() != wasNoisy {
		m.log.Info("whether hiccups are usual among the nodes changed", "usual", !wasNoisy, "nodes", n.afflicted, "of", n.heard)
	}
}

// isShared reports whether so many afflicted nodes, of so many, show that hiccups are usual. One may have a bad
// host. That is enough only under a heavy log, where a takeover or a lapse costs the most.
func (n *noise) isShared(afflicted, of int) bool {
	return sharedAmong*afflicted >= of && (afflicted >= 2 || (afflicted == 1 && n.isHeavy))
}

// IsNoisy reports whether hiccups are usual in this cluster.
func (m *Monitor) IsNoisy() bool { return m.noise.isShared(m.noise.afflicted, m.noise.heard-1) }

// excusesHiccups reports whether a node's hiccups are like those of the others.
func (m *Monitor) excusesHiccups(p *peers.Peer) bool {
	n, lost := &m.noise, p.Survey().Lost
	others := n.afflicted
	if p.Survey().Hiccups >= leastHiccups {
		others--
	}
	return n.isShared(others, n.heard-1) && lost <= outlierFactor*(n.lost-lost)/time.Duration(max(n.heard-1, 1))+health.BadRecord
}

// HiccupAllowance returns how much longer than usual a lease should last, and a leader may be silent, where hiccups are usual.
// A node that has really stopped holds up writes for as much longer, so it is only time that promise 5 can spare.
func (m *Monitor) HiccupAllowance(leaderName wire.NodeID) time.Duration {
	leader := m.peers.Get(leaderName)
	if leader == nil || !m.IsNoisy() {
		return 0
	}
	backup := m.peers.Self()
	for _, node := range m.adviser.Backups() {
		if p := m.peers.Get(node); p != nil && p != leader {
			backup = p
			break
		}
	}
	var farthest time.Duration
	majority := m.peers.NearestMajority(func(voter *peers.Peer) time.Duration {
		if voter == leader {
			return time.Hour
		}
		farthest = max(farthest, min(m.peers.RoundTrip(backup, voter), m.peers.Reach()))
		return m.peers.RoundTrip(backup, voter)
	})
	return min(maxHiccupAllowance, leadership.TimeToSpare(farthest, majority))
}
