package route

import (
	"iter"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// StandbyInterval is how often the standby rates should be worked out.
const StandbyInterval = 250 * time.Millisecond

// A log below this many bytes a second fits in a quiet connection's window.
const minStandbyRate = 28 << 10

// StandbyRates yields each member, and how many bytes a second a failure could suddenly call for on
// the link to it. That matters only where UDP is blocked, since TCP is slow to start.
func StandbyRates(self wire.NodeID, members []wire.Member, logRate int64) iter.Seq2[wire.NodeID, int64] {
	var me wire.Member
	if i := slices.IndexFunc(members, func(m wire.Member) bool { return m.Node == self }); i >= 0 {
		me = members[i]
	}
	return func(yield func(wire.NodeID, int64) bool) {
		hasReader := map[string]bool{}
		for _, m := range members {
			var rate int64
			switch {
			case m.Region == me.Region:
			case m.Voter && me.Voter: // This node may come to lead.
				rate = logRate
			case m.Voter: // That one may, and would get this node's share of the writes.
				rate = logRate / int64(len(members))
			case me.Voter && !hasReader[m.Region]: // That one may have to take the log for its region.
				rate = logRate
				hasReader[m.Region] = true
			}
			if rate < minStandbyRate {
				rate = 0
			}
			if !yield(m.Node, rate) {
				return
			}
		}
	}
}
