package feeding

import (
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// A region's readers form a tree, so that no node sends more than a few copies of the log. Each works out
// its own parent from its place among them, by name. A parent always has an earlier place, so there is no cycle.
//
//	voter ─┬─ 0
//	       ├─ 1 ── 5 to 9
//	       ├─ 2 ── 10 to 14
//	       ├─ 3 ── 15 to 19
//	       └─ 4 ── 20 to 24
//
// A reader whose parent is unfit takes the next one along. Reader 0 has no children of its own. It stands in for the
// voter while that leads, or is missing, so the leader sends its own region one copy as it does the others.

// fanOut is how many children a node has while all are well.
const fanOut = 5

// rankInTree is lowest for the neighbour that this reader should take the log from. Readers must sort before it.
func (f *Feeder) rankInTree(p *peers.Peer) int {
	// These are in order of preference.
	const (
		ownVoter = iota * peers.Max
		parentOrLater
		anyVoter
		beforeParent
		leader
		unfit
	)
	parent := f.self.Place() / fanOut
	switch {
	case p.Is(wire.Leading):
		return leader
	case p.IsVoter() && parent == 0:
		return ownVoter
	case p.IsVoter():
		return anyVoter
	case !p.Is(wire.Leased) || !p.Standing.Admitted(): // Its children would be as late as it is.
		return unfit + p.Place()
	}
	if p.Place() < parent {
		return beforeParent + parent - p.Place()
	}
	return parentOrLater + p.Place()
}
