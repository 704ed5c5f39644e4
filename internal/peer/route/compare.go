package route

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A full link excuses a late leader only if the next leader would do no better. Nothing on the
// leader's own link shows that, so a voter sends padding to the next leader, and times its return.
// The result can only shorten a Path, and it still takes a majority to replace the leader.

const (
	// For each voter that it would feed, the other link must carry this many times what the leader's does,
	// or what the log has needed if that is more. A takeover sends the backlog again, so it needs room to spare.
	clearlyWider = 1.5

	// TCP's window may hold back the first tries.
	comparisonTries = 3

	// A comparison holds for this long, and no other is begun meanwhile.
	comparisonMemory = 10 * time.Second

	// The size of its padding tells a comparison from the test of a degraded link.
	maxComparisonBytes = MinCarried / 2
)

// comparison is the latest one of the leader's link with the link to its successor.
type comparison struct {
	rival *Node
	lead  wire.Lead // it says nothing of any other leader
	until awake.Time
	tries int
	wider bool

	gap    wire.Slot // how far behind the leader this node was when the comparison began
	losing bool      // that was farther than at the comparison just before
}

// holds reports whether the comparison was begun lately, and under the present leader.
func (c *comparison) holds(now awake.Time, lead wire.Lead) bool {
	return c.lead == lead && now < c.until
}

// foundWider reports whether another leader would have a clearly better link to this voter.
func (c *comparison) foundWider(now awake.Time, lead wire.Lead) bool {
	return c.holds(now, lead) && c.wider
}

// IsOutrun reports whether the leader's link has long carried less than the log, while a wider one
// is known. A voter that is catching up has a full link too, but it gains on the leader.
func (r *Router) IsOutrun(now awake.Time, lead wire.Lead) bool {
	c := &r.gauge.comparison
	return c.foundWider(now, lead) && c.losing
}

// Compare begins a comparison of a full link, if one is due. It takes the first of the successors that it reaches directly.
func (r *Router) Compare(now awake.Time, leader *Node, load Load, successors func() []wire.NodeID) {
	last := r.gauge.comparison
	if last.holds(now, load.Lead) {
		return
	}
	gap := leader.Report.Received - load.Received
	losing := last.holds(now.Add(-Patience), load.Lead) && gap > last.gap
	for _, name := range successors() {
		n := r.peer(name)
		if n == nil || !n.Voter || n.Silent || !n.way.IsDirect() {
			continue
		}
		r.gauge.comparison = comparison{rival: n, lead: load.Lead, until: now.Add(comparisonMemory), gap: gap, losing: losing}
		r.probeRival(now, load)
		return
	}
}

// probeRival sends as much as the leader's link carries in a quarter of a second, so that a link
// which is just as narrow is not taken up for long.
func (r *Router) probeRival(now awake.Time, load Load) {
	c := &r.gauge.comparison
	c.tries++
	r.sendPadding(now, c.rival, min(int(load.rateToBeat()/4), maxComparisonBytes))
}

func (l Load) rateToBeat() float64 { return max(l.Arriving, l.BestRate, minRate) }

func (r *Router) onComparison(now awake.Time, from *Node, m *wire.Sounding, load Load) {
	c := &r.gauge.comparison
	if !c.holds(now, load.Lead) || from != c.rival || m.Sent < c.until.Add(-comparisonMemory) {
		return
	}
	// All of the delay may have come on the way back, if the narrow part is this node's own.
	took := now.Sub(m.Sent) - r.roundTripTo(from)
	// The narrow part may be each node's own uplink. The padding has that to itself, but a leader shares it among all voters.
	copies := float64(load.Voters - 1)
	c.wider = float64(len(m.Ballast)) > copies*clearlyWider*load.rateToBeat()*took.Seconds()
	if c.wider {
		r.Log.Info("the leader's link is full, and another voter's is clearly wider", "peer", from.Name)
	} else if c.tries < comparisonTries && !from.reading.Datagrams && r.gauge.isFull(now, load) {
		r.probeRival(now, load)
	}
}
