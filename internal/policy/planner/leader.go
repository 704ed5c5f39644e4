package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// tailShare is the part of the writes that counts as the slowest. A percentile would
	// jump as one region's share crossed it, while a mean of the tail moves smoothly.
	tailShare = 0.05

	// Sampled writes that are enough to object to a move, and to call for one. A leader
	// has a third of a window before it may move again, and so can defend a place that
	// its predecessor chose.
	writesToObject = 20
	writesToMove   = 300

	// A leader with a larger handicap than this is about to be moved, or cannot be. Either way,
	// reads should not pay for it.
	maxHandicap = 15 * time.Millisecond
)

// Leaders rates each voter as a leader, for the writes and the roster as they are.
type Leaders struct {
	Costs map[wire.NodeID]time.Duration // see LeaderCost; nil if too few writes were seen
	Sure  bool                          // the costs can be acted on by themselves

	// Handicap is how much quicker the slowest writes could be under another leader, if
	// there were no stop times.
	Handicap time.Duration
}

// Writes are a share of all writes that take equally long. If their stop times are early so that they
// stay within budget, the time that this costs reads is part of Latency.
type Writes struct {
	Latency time.Duration
	Share   float64
}

// LeaderCost is the one measure by which leaders are placed: the mean latency of the slowest
// writes, plus half the mean of all. The second part counts because one remote region may set
// the worst latency wherever the leader is, and should still not lead. It sorts its argument.
func LeaderCost(writes []Writes) time.Duration {
	var mean float64
	for _, w := range writes {
		mean += float64(w.Latency) * w.Share
	}
	return tailLatency(writes) + time.Duration(mean/2)
}

func tailLatency(writes []Writes) time.Duration {
	slices.SortFunc(writes, func(a, b Writes) int { return cmp.Compare(b.Latency, a.Latency) })
	var sum float64
	left := tailShare
	for _, w := range writes {
		share := min(w.Share, left)
		sum += float64(w.Latency) * share
		left -= share
	}
	return time.Duration(sum / tailShare)
}

func (pl *plan) rateLeaders(c Cluster, regions []string) (l Leaders) {
	samples := float64(len(pl.all.writes))
	if samples <= writesToObject*pl.policy.Evidence {
		return l
	}
	l.Sure = samples >= writesToMove*pl.policy.Evidence &&
		!slices.ContainsFunc(pl.regions, func(r region) bool { return r.watched < pl.policy.Shortest })
	l.Costs = map[wire.NodeID]time.Duration{}
	_, here := pl.predictWrites(pl.model)
	for _, voter := range c.View.Voters {
		c.Leader = voter.Node
		stamped, plain := pl.predictWrites(pl.modelUnder(c, regions))
		l.Costs[voter.Node] = LeaderCost(stamped)
		if !c.Silent(voter.Node) {
			l.Handicap = max(l.Handicap, tailLatency(here)-tailLatency(plain))
		}
	}
	return l
}

// predictWrites returns the writes in the window, with their stop times and without.
func (pl *plan) predictWrites(m *model) (stamped, plain []Writes) {
	for i := range pl.ranges {
		k := &pl.ranges[i]
		for w := range k.load.writers(0).all {
			share := k.load.writes[w] / pl.all.writes.weight()
			latency, excess := m.stampedLatency(k, w)
			stamped = append(stamped, Writes{latency + excess, share})
			plain = append(plain, Writes{m.latency(w, k.responders), share})
		}
	}
	return stamped, plain
}
