package stamping

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/schedule"
	"github.com/perchdb/perch/internal/protocol/release"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// sites describes some nodes as they would be under a leader, if all of them wrote.
func (s *Stamper) sites(v View, leader *peers.Peer, nodes, responders []wire.NodeID) []schedule.Site {
	receivedAt := func(p *peers.Peer) time.Duration {
		return s.peers.LogDelay(leader, p) - s.peers.Distance(leader.Node, p.Node) + s.oneWay(v, leader.Node, p.Node)
	}
	received := make([]time.Duration, len(responders))
	isPlain := make([]bool, len(responders))
	for i, node := range responders {
		isPlain[i] = s.needsReceipt(s.peers.Get(node))
		received[i] = receivedAt(s.peers.Get(node))
	}
	sites := make([]schedule.Site, len(nodes))
	for i, node := range nodes {
		p := s.peers.Get(node)
		chosen, spared := s.votesHeard(v, leader, p)
		heard, heardPlain := chosen, chosen
		for j, responder := range responders {
			receipt := received[j] + s.oneWay(v, responder, node)
			if heard = max(heard, receipt); isPlain[j] {
				heardPlain = max(heardPlain, receipt)
			}
		}
		heeds := !p.Is(wire.BadClock)
		sites[i] = schedule.Site{
			ToLeader: s.oneWay(v, node, leader.Node),
			Received: receivedAt(p),
			Chosen:   chosen,
			Heard:    heard,
			Ahead:    s.ahead(node) - s.ahead(leader.Node),
			Writes:   heeds,
			Reads:    heeds && slices.Contains(responders, node),

			Spared:     spared + max(s.peers.ReportGap()-schedule.HorizonGap, 0),
			HeardPlain: heardPlain,
		}
	}
	return sites
}

// votesHeard returns how long after a leader orders a write p sees it chosen, and when it has one
// more vote. While a voter is silent, no other is spared.
func (s *Stamper) votesHeard(v View, leader, p *peers.Peer) (chosen, spared time.Duration) {
	view := s.peers.View()
	var votes []time.Duration
	for _, voter := range view.Voters {
		if !s.peers.Get(voter.Node).IsSilent() {
			votes = append(votes, s.oneWay(v, leader.Node, voter.Node)+s.oneWay(v, voter.Node, p.Node))
		}
	}
	return schedule.Votes(votes, len(view.Voters), release.LongestStop)
}

// ahead returns how far a node's wall clock seems to be ahead of this voter's. With a time daemon
// it is zero: plans are for the typical clock, and a poorer one costs only its own node.
func (s *Stamper) ahead(node wire.NodeID) time.Duration {
	return clamp(s.peers.Self().OffsetOf(s.peers.Get(node)), s.clocks.MaxOffset)
}

// oneWay returns how long a message takes from one node to another. Measurements show a detour only
// after a second, so a link that is said to be cut counts as the shortest way round it.
func (s *Stamper) oneWay(v View, from, to wire.NodeID) time.Duration {
	measured := s.measuredWay(from, to)
	if s.peers.Get(from).IsSilent() || !misses(s.peers.Get(to), from) {
		return measured
	}
	var detours []time.Duration
	for _, voter := range s.peers.View().Voters {
		relay := s.peers.Get(voter.Node)
		if relay.IsSilent() || relay.Node == v.Leader { // Routers avoid the leader.
			continue
		}
		if misses(relay, from) || misses(s.peers.Get(to), relay.Node) {
			continue
		}
		detours = append(detours, s.measuredWay(from, relay.Node)+s.measuredWay(relay.Node, to))
	}
	if len(detours) == 0 {
		return measured
	}
	return max(measured, slices.Min(detours))
}

// misses reports whether p says that it does not hear a node directly.
func misses(p *peers.Peer, node wire.NodeID) bool { return slices.Contains(p.Report().Silent, node) }

// isAbsent reports whether writes need not wait for a responder. One that is on its way back is planned for
// already, since the writes that are in flight at its first grant wait for it too.
func (s *Stamper) isAbsent(p *peers.Peer) bool {
	return p.IsSilent() || (!p.Is(wire.Leased) && !s.isReturning(p))
}

func (s *Stamper) isReturning(p *peers.Peer) bool {
	isMeasured := p.IsVoter() || len(p.Survey().Links) == len(s.peers.View().Voters) // Nobody measures a reader.
	isFit := !p.Is(wire.Leaving) && !p.Survey().SittingOut && !s.peers.SlowsTakeovers(p)
	return p.Is(wire.Current) && isMeasured && isFit
}

// A census changes whenever a link is cut or mended, a responder comes or goes, its grants change in kind, or the horizon moves.
type census struct {
	missed, absent, plain int
	horizon               time.Duration
}

func (s *Stamper) takeCensus() census {
	c := census{missed: len(s.peers.Self().Report().Silent), plain: len(s.peers.Self().Report().Owes), horizon: s.Offered()}
	for _, p := range s.peers.Others() {
		c.missed += len(p.Report().Silent)
		if s.isAbsent(p) {
			c.absent++
		}
	}
	return c
}

// measuredWay is oneWay by the surveys alone. The offset that a node
// measures is the difference of two clocks, plus half the difference of the link's two ways. So
// as far as the clocks' bound cannot explain it, it shows how the round trip divides.
func (s *Stamper) measuredWay(from, to wire.NodeID) time.Duration {
	half := s.peers.Distance(from, to)
	a, b, self := s.peers.Get(from), s.peers.Get(to), s.peers.Self()
	if s.clocks.Doubt() == 0 || a.Is(wire.BadClock) || b.Is(wire.BadClock) {
		return half
	}
	bound := cmp.Or(s.clocks.MaxOffset, math.MaxInt64) // A daemon promises nothing of the wall clock.
	skew := clamp(a.OffsetOf(self), bound) - clamp(b.OffsetOf(self), bound)
	return half + clamp(a.OffsetOf(b)-skew, half)
}

func clamp(d, limit time.Duration) time.Duration { return min(max(d, -limit), limit) }
