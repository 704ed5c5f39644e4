package monitor

import (
	"time"

	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// DetourSlack is how much later a peer may be while it finds a way round a dead link.
const DetourSlack = 300 * time.Millisecond

const (
	// While the log is heavy, this much of a holder's lateness is put down to queues.
	queueExcuse = 300 * time.Millisecond

	// Uneven links excuse this much at most, since a clock that has just stepped looks like them.
	maxLopsidedness = 200 * time.Millisecond

	// A peer this far behind is late even if everyone else is too.
	hopelessLag = time.Second
)

// holder is this node's judgement of another, as a holder of leases (R10).
type holder struct {
	lag         time.Duration // how long ago this node got the first slot that the peer lacks
	lateness    health.Weight // as of the last review
	grace       health.Grace
	isExcused   bool       // its hiccups were, at the last review
	probationAt awake.Time // when it was last put on probation, or zero
}

// LagOf returns how long before the last review this node got the first slot that a peer lacked.
func (m *Monitor) LagOf(p *peers.Peer) time.Duration { return m.holders.Of(p).lag }

// WatchHolders keeps each peer's Standing. Every write waits for every holder, so one that stays late is put on probation (R10).
func (m *Monitor) WatchHolders(v View, elapsed time.Duration) {
	late, frozen := 0, 0
	for _, p := range m.peers.Others() {
		h := m.holders.Of(p)
		h.lag = m.timeline.Lag(v.Now, p.Report().Received)
		h.lateness = m.lateness(v, p, h.lag)
		if p.IsVoter() && h.lateness > health.Punctual {
			if late++; h.lateness == health.Frozen {
				frozen++
			}
		}
	}
	// If most voters show the same symptom, the trouble is here or in the whole network.
	// If the leader is slow, so is everyone's log. Probation would mend neither.
	excused := health.Punctual
	if majority := m.peers.View().Majority(); frozen >= majority || v.IsOverloaded {
		excused = health.Frozen
	} else if late >= majority || m.adviser.FindsLeaderSlow() {
		excused = health.Late
	}
	for _, p := range m.peers.Others() {
		h, wasAdmitted := m.holders.Of(p), p.Standing.Admitted()
		if wasAdmitted && h.lateness > health.Punctual && h.lateness <= excused && h.lag < hopelessLag {
			continue
		}
		wasExcused := h.isExcused
		if h.isExcused = m.excusesHiccups(p); h.isExcused && !wasExcused {
			p.Standing.Pardon() // The first to freeze was judged as if it were alone.
		}
		if h.grace.Covers(elapsed, h.lateness) && h.isExcused {
			continue
		}
		if p.Is(wire.Leased) && !p.IsSilent() {
			p.Standing.Outvoted()
		}
		p.Standing.Observe(elapsed, h.lateness)
		if wasAdmitted == p.Standing.Admitted() {
			continue
		}
		if wasAdmitted {
			h.probationAt = v.Now
		}
		if m.peers.Self().IsVoter() {
			m.log.Info("a holder's standing changed", "peer", p.Node, "renewed", !wasAdmitted, "lag", h.lag, "silent", p.IsSilent())
		}
	}
}

// PardonHolders forgets the peers' records, after a trouble that made all of them seem late.
func (m *Monitor) PardonHolders() {
	for _, p := range m.peers.Others() {
		p.Standing.Pardon()
	}
}

// lateness judges a peer at this moment. One that is behind but goes on reporting may
// only be waiting for the log. One that has gone quiet too is itself to blame.
func (m *Monitor) lateness(v View, p *peers.Peer, lag time.Duration) health.Weight {
	isBehind := !m.peers.IsInCluster(p) || m.peers.IsTooFar(p) || m.peers.SlowsTakeovers(p) || m.lags(v, p, lag)
	switch {
	case p.IsSilent() || (isBehind && v.Now > p.HeardAt().Add(2*peers.LateSlack)):
		return health.Frozen
	case isBehind:
		return health.Late
	}
	return health.Punctual
}

// lags reports whether a peer's receipts are later than distance and queues explain.
func (m *Monitor) lags(v View, p *peers.Peer, lag time.Duration) bool {
	excuse := m.router.RepairDelay(&p.Route)
	if v.IsQueuing {
		excuse = max(excuse, queueExcuse)
	}
	if p.Standing.Admitted() {
		excuse = max(excuse, m.router.SlowStart(v.Now)) // A slow start may keep a holder its lease, but wins none back.
	} else if p.Report().Received < m.adviser.ChosenBefore() {
		return true // A new ballot starts the timeline afresh, and this lag is older.
	}
	return lag > min(m.ExpectedLag(v, p), hopelessLag)+excuse
}

// ExpectedLag returns how long after this node receives a slot a healthy peer's receipt may come.
func (m *Monitor) ExpectedLag(v View, p *peers.Peer) time.Duration {
	t := m.peers
	leader := t.Get(v.Lead.Leader.Node)
	if leader == nil {
		return DetourSlack
	}
	lag := max(0, t.LogDelay(leader, p)+t.RoundTrip(p, t.Self())/2-t.LogDelay(leader, t.Self())+m.lopsidedness(leader, p))
	// If this node has just missed the peer too, the trouble is not that of one link.
	onlyLeaderMissesIt := !leader.Report().Hears(p.Node) && v.Now > p.SilentAt().Add(DetourSlack)
	if !p.Route.IsDirect() || !p.Report().Hears(leader.Node) || onlyLeaderMissesIt {
		lag += DetourSlack
	}
	if t.IsSecondHand(p) {
		return lag + peers.LateSlack + peers.Beat // A slow neighbour may hold back its gathered receipt.
	}
	return lag + peers.LateSlack + t.ReportGap()
}

// lopsidedness returns how much longer the way from the leader through p and this node, and
// back, takes than its half round trips. Each link's offset is the difference of two clocks
// plus half the difference of its two ways, and round a circle the clocks cancel out.
func (m *Monitor) lopsidedness(leader, p *peers.Peer) (extra time.Duration) {
	upstream := m.peers.UpstreamOf(p)
	if upstream == nil || p.IsVoter() || !upstream.IsVoter() {
		upstream = leader
	}
	from := leader
	for _, to := range [...]*peers.Peer{upstream, p, m.peers.Self(), leader} {
		if link, ok := from.LinkTo(to.Node); ok {
			extra += link.Offset
		} else if link, ok := to.LinkTo(from.Node); ok {
			extra -= link.Offset
		} else if from != to {
			return 0
		}
		from = to
	}
	return min(max(extra, 0), maxLopsidedness)
}
