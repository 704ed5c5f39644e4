package schedule

import (
	"slices"
	"time"
)

// With horizons (R32), all voters promise one time for each slot. That is a margin after the last responder has heard
// from one voter more than a majority, so that any one voter may stop. A slot whose stop time is no earlier
// is then released on time whoever has stopped, and no read waits for that node.
//
// The margin is how long a responder can hear nothing before it holds all of its reads. Each millisecond of it is
// one more for every write, once the stop time is later than the receipts would be.
const (
	// A voter reports its horizon at least every HorizonGap, which comes out of the margin.
	HorizonGap = 10 * time.Millisecond

	minMargin   = 20 * time.Millisecond // with less, jitter would hold reads while a voter is missing
	usualMargin = 30 * time.Millisecond
	maxMargin   = 50 * time.Millisecond

	// The margin exceeds the usual one only as far as the slowest write stays within this of its floor.
	smallCost = 4 * time.Millisecond

	// Horizons begin only with this much more than minMargin, so that they do not come and go.
	startHeadroom = 4 * time.Millisecond

	// Horizons must add no more than one part in this many to the slowest write's floor. So nodes that are near each other go without.
	maxCostShare = 3

	// MaxHorizonBound is the widest clock bound with which horizons are worth their cost.
	MaxHorizonBound = 20 * time.Millisecond
)

// Votes takes when a site has the vote of each voter that is heard, and returns its Chosen and its Spared. While a
// voter is missing, no other is spared. Without a majority, both are late. It sorts its argument.
func Votes(votes []time.Duration, voters int, late time.Duration) (chosen, spared time.Duration) {
	slices.Sort(votes)
	switch majority := voters/2 + 1; {
	case len(votes) < majority:
		return late, late
	case len(votes) < voters || majority == voters:
		return votes[majority-1], votes[majority-1]
	default:
		return votes[majority-1], votes[majority]
	}
}

// ChooseHorizon returns how long after a write is ordered the horizons should fall, for sites that respond for every key.
// c.Horizon is the present one. If they are not worth their cost, it returns the least that would serve.
func ChooseHorizon(sites []Site, c Conditions) (horizon time.Duration, isWorthwhile bool) {
	floor, _ := Plan{}.worst(sites)
	var base time.Duration
	for _, s := range sites {
		if s.Reads {
			base = max(base, max(s.Spared, s.Received)+s.Ahead)
		}
	}
	// Lateness is left out, so that horizons do not come and go with the load.
	c.Lateness, c.CommonLateness, c.Contended = maxOverhead, 0, false
	latest := min(affordable(sites, c, floor), latestRelease(sites, floor+floor/maxCostShare)) - c.Bound
	cheap := latestRelease(sites, floor+smallCost) - c.Bound
	horizon = min(max(cheap, base+usualMargin), base+maxMargin, latest)
	needed := base + minMargin
	if c.Horizon == 0 {
		needed += startHeadroom
	}
	return max(horizon, base+minMargin), horizon >= needed && c.Bound > 0 && c.Bound <= MaxHorizonBound
}
