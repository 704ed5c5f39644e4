package version

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// After returns the levels after a write that is in its origin's sequence. Every build works this out
// alike, whichever levels it has itself, so it must never change.
func After(levels wire.Levels, w *wire.Write, members []wire.Member) wire.Levels {
	if w.Offer > Offered(levels, w.Origin) {
		levels.Offers = without(levels.Offers, func(o wire.Offer) bool { return o.Origin == w.Origin })
		levels.Offers = append(levels.Offers, wire.Offer{Origin: w.Origin, Level: w.Offer})
	}
	if w.Raise > levels.Active && len(Lacking(levels, members, w.Raise)) == 0 {
		levels.Active = w.Raise
		levels.Offers = without(levels.Offers, func(o wire.Offer) bool { return o.Level <= w.Raise })
	}
	return levels
}

// WithMembers drops the offers of the processes that have been replaced or removed.
func WithMembers(levels wire.Levels, members []wire.Member) wire.Levels {
	levels.Offers = without(levels.Offers, func(o wire.Offer) bool {
		return !slices.ContainsFunc(members, func(m wire.Member) bool { return m.Incarnation == o.Origin })
	})
	return levels
}

// Offered returns the highest level at which a process is known to run.
func Offered(levels wire.Levels, process wire.Incarnation) wire.Level {
	for _, o := range levels.Offers {
		if o.Origin == process {
			return o.Level
		}
	}
	return levels.Active
}

// Lacking returns the members that stand in the way of a level.
func Lacking(levels wire.Levels, members []wire.Member, level wire.Level) (nodes []wire.NodeID) {
	for _, m := range members {
		if Offered(levels, m.Incarnation) < level {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// without returns a new list, since checkpoints share the old one.
func without(offers []wire.Offer, drop func(wire.Offer) bool) (kept []wire.Offer) {
	for _, o := range offers {
		if !drop(o) {
			kept = append(kept, o)
		}
	}
	return kept
}
