package peers

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Each node reports where the voters' horizons stand by the log that it has (R32). Those times are all on one
// clock, so they show whose log is late, however old the report is.

// Neighbours whose log is on time differ by less than this.
const coveredSlack = 20 * time.Millisecond

// BestCovered returns the latest such time of any neighbour that answers reads, or zero.
func (t *Table) BestCovered() (best time.Duration) {
	for _, p := range t.others {
		if p.Report().Covered > best && t.IsNeighbour(p) && !p.silent && p.Is(wire.Leased) {
			best = p.Report().Covered
		}
	}
	return best
}

// IsOutrun is given this node's own time, and the present. It reports whether some neighbour's is clearly later, and has not passed.
func (t *Table) IsOutrun(own, now time.Duration) bool {
	return own != 0 && t.BestCovered() > max(own+coveredSlack, now-Beat)
}

// IsBehind reports whether the node's time is clearly before another. Its report may be a beat older.
func (p *Peer) IsBehind(other time.Duration) bool {
	covered := p.Report().Covered
	return covered != 0 && covered+Beat+coveredSlack < other
}
