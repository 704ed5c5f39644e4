package planner

import "time"

const (
	// lately is the period in which new readers are looked for.
	lately = 2 * time.Second

	// fewestSamples is how many forwarded reads, or writes, make a pattern.
	fewestSamples = 4

	// strictMargin is the room that a new responder must leave in a strict budget,
	// so that jitter does not drop it again.
	strictMargin = 5 * time.Millisecond
)

// widen revises each range as a whole: it adds the regions that have come to read
// it, enforces a strict budget, and ends a narrowing that no write gains by.
func (pl *plan) widen() {
	for i := range pl.ranges {
		switch k := &pl.ranges[i]; {
		case k.pinned:
		case k.responders == 0: // its regions have left the cluster
			pl.change(k, pl.everyone())
		case k.strict != 0:
			added := pl.newReaders(k) & pl.admissible(k)
			pl.change(k, pl.withinBudget(k, k.responders|added))
		case pl.unwritten(k):
			pl.change(k, pl.everyone())
		default:
			pl.change(k, k.responders|pl.newReaders(k))
		}
	}
}

// newReaders returns the regions that should respond for a range and do not.
func (pl *plan) newReaders(k *keyRange) set {
	// A needy region forwards too many of its reads, and is added whatever that costs.
	// A hopeful one is added only if the cost model says that it pays.
	var needy, hopeful set
	for r := range (pl.everyone() &^ k.responders).all {
		region, reads := &pl.regions[r], k.reads[r]
		count, recent := reads.since(pl.now.Add(-lately))
		share, limit := pl.share(r, reads), 2*pl.policy.Trivial
		switch {
		case count >= fewestSamples && recent > 2*limit*region.recent:
			needy = needy.with(r)
		case len(reads) < fewestSamples:
		case share > limit || region.forwarded > limit && share*float64(len(pl.ranges)) >= region.forwarded:
			needy = needy.with(r) // alone too much, or one of the larger parts of too much
		default:
			hopeful = hopeful.with(r)
		}
	}
	return pl.present().cheapest(k.load, k.responders|needy, hopeful, pl.policy.ReadWeight) &^ k.responders
}

// admissible returns the regions that may be added under a range's strict budget. It
// asks more than withinBudget does of those that respond already, so that none flaps.
func (pl *plan) admissible(k *keyRange) set {
	return pl.model.fitting(k.load.writers(rareWriter/4), k.strict-strictMargin)
}

// withinBudget takes out the responders that break a range's strict budget.
func (pl *plan) withinBudget(k *keyRange, responders set) set {
	if k.strict == 0 || len(k.writes) < fewestSamples {
		return responders
	}
	fit := pl.model.fitting(k.load.writers(rareWriter), k.strict)
	if responders&fit != 0 {
		return responders & fit
	}
	// The leader's region always fits, but for noise in the distances.
	if fit == 0 {
		return responders
	}
	return pl.model.cheapest(k.load, 0, fit, pl.policy.ReadWeight)
}

// unwritten reports whether writes have gone on for a whole window in which every
// region was watched, and hardly any were to this range.
func (pl *plan) unwritten(k *keyRange) bool {
	for _, r := range pl.regions {
		if !pl.whole(r.watched) {
			return false
		}
	}
	return k.load.written < minWrites*pl.policy.Evidence/8 && len(pl.all.writes) >= pl.fewestWrites()
}

// whole reports whether a time is the whole window, but for a late message or two.
func (pl *plan) whole(watched time.Duration) bool { return watched >= pl.policy.Window*9/10 }
