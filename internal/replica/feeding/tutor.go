package feeding

import (
	"cmp"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// A node that is far behind takes the log as fast as its source can read and send it. Every write needs the leader's
// network and loop, so the node turns to a tutor: the peer that the others will miss least.

const (
	// A node is far behind if it lacks this many bytes, and this many seconds of the log.
	farBehindBytes   = 8 << 20
	farBehindSeconds = 0.5

	// A process that has just started has no slots to go by. Under load, they have about this size.
	usualSlotBytes = 2 << 10

	// It keeps its tutor until it lacks only this share of that.
	caughtUpShare = 0.25
)

// tutoring is a node's state while it is far behind.
type tutoring struct {
	tutor     wire.NodeID
	hasFailed bool // a tutor no longer had what it lacks
}

// shortfall estimates how far a log that ends at one slot is from another. It is over one for a node that is far behind.
func (f *Feeder) shortfall(v *View, has, chosen wire.Slot) float64 {
	return float64(chosen-min(has, chosen)) * float64(cmp.Or(f.log.MeanBytes(), usualSlotBytes)) / max(farBehindBytes, farBehindSeconds*v.ByteRate)
}

// tutor returns the peer from which this node is catching up, or nil if it is not far behind.
func (f *Feeder) tutor(v *View) *peers.Peer {
	t, shortfall := &f.tutoring, f.shortfall(v, f.log.Received(), v.KnownChosen)
	if shortfall < caughtUpShare {
		*t = tutoring{}
	}
	if t.hasFailed || (t.tutor == "" && shortfall < 1) {
		t.tutor = ""
		return nil
	}
	mayTutor := func(p *peers.Peer) bool {
		isWell := !p.IsSilent() && p.Is(wire.Current) && !p.Is(wire.Leaving) && p.Route.IsDirect() && !f.peers.IsTooFar(p)
		isAhead := f.mayBeFed(p) && p.Report().Chosen > f.log.Received() && p.Report().Feed != f.self.Node
		// If a whole region is behind, it catches up as one.
		return isWell && isAhead && (f.self.IsVoter() || f.peers.IsNeighbour(p))
	}
	tutor := f.peers.Get(t.tutor)
	if tutor == nil || !mayTutor(tutor) || tutor.Is(wire.Leading) { // Each turn would queue another copy of the log.
		tutor = f.leastMissed(mayTutor)
	}
	if t.tutor = ""; tutor != nil {
		t.tutor = tutor.Node
	}
	return tutor
}

// noteTrimmedAtTutor reports whether a peer that lacks the log is only the tutor. That may itself have started
// from a snapshot, so the usual upstream is asked before this node takes one.
func (f *Feeder) noteTrimmedAtTutor(p *peers.Peer) bool {
	t := &f.tutoring
	if p.Is(wire.Leading) {
		return false
	}
	if p.Node == t.tutor {
		t.hasFailed = true
	}
	return p.Node == t.tutor || (t.hasFailed && p.Node != f.upstream)
}

// isFarBehind reports whether a peer is. The leader feeds such a voter only if that names it.
func (f *Feeder) isFarBehind(v *View, p *peers.Peer) bool {
	return f.shortfall(v, p.Report().Received, f.log.Chosen()) > 1
}

// leastMissed returns the best source of those that meet a condition, or nil. Among equals it takes the last reader, which feeds nobody.
func (f *Feeder) leastMissed(meets func(*peers.Peer) bool) (best *peers.Peer) {
	for _, p := range f.peers.Others() {
		if !p.IsSilent() && meets(p) && (best == nil || cmp.Or(f.compareSources(p, best), prefer(!p.IsVoter(), !best.IsVoter())) <= 0) {
			best = p
		}
	}
	return best
}

// compareSources prefers a peer of this region, then one that does not lead, then one that is clearly nearer.
func (f *Feeder) compareSources(a, b *peers.Peer) int {
	isNear := func(p *peers.Peer) bool { return f.peers.RoundTripTo(p) <= coarse } // An empty node knows no regions.
	gap := (f.peers.RoundTripTo(a) - f.peers.RoundTripTo(b)) / coarse
	return cmp.Or(prefer(isNear(a), isNear(b)), prefer(!a.Is(wire.Leading), !b.Is(wire.Leading)), cmp.Compare(gap, 0))
}
