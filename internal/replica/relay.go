package replica

import (
	"time"

	"github.com/perchdb/perch/internal/wire"
)

const (
	// When a region is lost, each of its nodes is looked for through this many peers.
	mostRelays = 12
)

// relays lists the peers that may be asked to pass messages on, voters first.
func (r *Replica) relays(relays []*peer) []*peer {
	for _, voters := range [...]bool{true, false} {
		for _, p := range r.peers {
			if len(relays) == mostRelays {
				return relays
			}
			if p.member.Voter == voters && !p.silent && p.report.Hears(r.self.Node) {
				relays = append(relays, p)
			}
		}
	}
	return relays
}

// route finds a peer to pass messages on to p, if the direct way is dead or may
// be (R11). Each side learns from the other's reports whether it is heard.
func (r *Replica) route(p *peer, relays []*peer) {
	hears := func(a, b *peer) bool { return a.report.Hears(b.Node) }
	usable := func(via *peer) bool {
		return via != nil && via != p && !via.silent && hears(via, r.self) &&
			(p.silent && hears(via, p) || !p.silent && hears(p, via))
	}
	var best *peer
	if p.silent || p.trickles || !hears(p, r.self) {
		old := r.byName[p.via]
		if usable(old) && !old.tricklesTo(p) {
			return
		}
		for _, via := range relays {
			if usable(via) && (best == nil || r.detourLength(p, via) < r.detourLength(p, best)) {
				best = via
			}
		}
		if usable(old) && (best == nil || best.tricklesTo(p)) {
			return
		}
	}
	var via wire.NodeID
	if best != nil {
		via = best.Node
	}
	if via == p.via {
		return
	}
	// What was on the old way may be lost, or be overtaken.
	p.via, p.feed.active = via, false
	if p.Node == r.lead.Leader.Node {
		r.origin.rewind(r.awake)
	}
}

// detourLength ranks the ways to p. If the link between two regions trickles, a neighbour
// of either end is a last resort: its own link may well be as bad, and nothing would show it.
func (r *Replica) detourLength(p, via *peer) time.Duration {
	length := r.roundTrip(r.self, via) + r.roundTrip(via, p)
	if (p.trickles || p.is(wire.GoingRound)) && r.sharesWay(p, via) {
		length += time.Minute
	}
	if via.tricklesTo(p) {
		length += time.Hour
	}
	return length
}

// tricklesTo reports whether a detour through p would use a link that was found to trickle.
// Only the end that suffers says so, and it is still heard at the other.
func (p *peer) tricklesTo(to *peer) bool {
	return p.trickles || (p.is(wire.GoingRound) && !p.report.Hears(to.Node))
}
