package feeding

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// A region's readers form a tree, so that no node sends more than a few copies of the log. Each works out
// its own parent from its place among them, by name. A parent always has an earlier place, so there is no cycle.
//
//	voter ─┬─ 0 ── 2, 3        leader ── 0 ─┬─ 1 ── 3, 4
//	       └─ 1 ── 4, 5                     └─ 2 ── 5, 6
//
// The second shape is for a region whose voter leads or is missing. A reader whose parent is unfit takes the next one along.

const (
	// Each hop is one more machine that may have a hiccup, so a light log takes a flat tree.
	lightFanOut = 5
	heavyFanOut = 2

	// A log is heavy from this many bytes a second, until it falls to half of that.
	defaultHeavyRate = 8 << 20
)

// weighLog decides whether the log is heavy. Neighbours that disagree for a moment still form no cycle.
func (f *Feeder) weighLog(v *View) {
	heavy := float64(f.cfg.HeavyRate)
	f.isHeavy = v.ByteRate >= heavy || (f.isHeavy && v.ByteRate >= heavy/2)
}

// parentPlace returns the place of this reader's parent. It is negative if that is no reader.
func (f *Feeder) parentPlace() int {
	fanOut, place := lightFanOut, f.self.Place()
	if f.isHeavy {
		fanOut = heavyFanOut
	}
	isRoot := func(p *peers.Peer) bool {
		return p.IsVoter() && f.peers.IsNeighbour(p) && !p.IsSilent() && !p.Is(wire.Leading)
	}
	if place == 0 || slices.ContainsFunc(f.peers.Others(), isRoot) {
		return place/fanOut - 1
	}
	return (place - 1) / fanOut
}

// hasEnoughChildren reports whether a peer leads, and sends a heavy log to as many earlier readers as it should.
// When the first of them is slow, the log is late at all below it, and each would turn to the leader.
func (f *Feeder) hasEnoughChildren(p *peers.Peer) bool {
	if !f.isHeavy || !p.Is(wire.Leading) {
		return false
	}
	children := 0
	for _, q := range f.peers.Others() {
		if !q.IsVoter() && q.Report().Feed == p.Node && f.isFitNeighbour(q) && !f.isDeserted(q) {
			children++
		}
	}
	return children >= heavyFanOut
}

// rankInTree is lowest for the neighbour that this reader should take the log from. Readers must sort before it.
func (f *Feeder) rankInTree(parent int, p *peers.Peer) int {
	// These are in order of preference.
	const (
		ownVoter = iota * peers.Max
		parentOrLater
		anyVoter
		beforeParent
		leader
		unfit
	)
	switch {
	case p.Is(wire.Leading):
		return leader
	case p.IsVoter() && parent < 0:
		return ownVoter
	case p.IsVoter():
		return anyVoter
	case !p.Is(wire.Leased) || !p.Standing.Admitted(): // Its children would be as late as it is.
		return unfit + p.Place()
	case p.Place() < parent:
		return beforeParent + parent - p.Place()
	}
	return parentOrLater + p.Place()
}
