package replica

import (
	"slices"

	"github.com/perchdb/perch/internal/roster"
	"github.com/perchdb/perch/internal/wire"
)

// hasStandIns reports whether most neighbours can stand in, so that most of
// a region, this node counted, is never out at once.
func (r *Replica) hasStandIns() bool {
	var neighbours, standIns int
	for _, p := range r.peers {
		if r.sameRegion(p) {
			if neighbours++; r.canStandIn(p) {
				standIns++
			}
		}
	}
	return 2*standIns > neighbours
}

// canStandIn reports whether a neighbour answers all the reads that this node would.
func (r *Replica) canStandIn(p *peer) bool {
	lacks := func(keys wire.Range) bool {
		return roster.Names(keys.Responders, r.self.member) && !roster.Names(keys.Responders, p.member)
	}
	return !p.silent && p.is(wire.Leased) && !slices.ContainsFunc(r.chosen.view.Ranges, lacks)
}
