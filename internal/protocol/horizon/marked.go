package horizon

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// maxBallots bounds marked, which grows only while ballots fail before they have overwritten their predecessor's slots.
const maxBallots = 8

// marked is how far a node has received the log, at each ballot that still matters. Marks outlive their ballot (R7).
//
// Invariant: along holdings, ballots rise and slots fall.
type marked struct {
	holdings []wire.Holding
}

// note takes a slot that has been received and marked, as have those before it that are not chosen.
func (m *marked) note(h wire.Holding) {
	m.holdings = slices.DeleteFunc(m.holdings, func(old wire.Holding) bool {
		return h.Includes(old) || old.Ballot.Era != h.Ballot.Era
	})
	if len(m.holdings) == maxBallots {
		m.holdings = m.holdings[:maxBallots-1]
	}
	m.holdings = append(m.holdings, h)
}

// held returns the holding that a voter states. It stays with an earlier ballot until a later one has brought as
// many slots, since those may have been released on this voter's word. So within an era it never falls.
func (m *marked) held() wire.Holding {
	if len(m.holdings) == 0 {
		return wire.Holding{}
	}
	return m.holdings[0]
}

// covers reports whether this node has marked every write that can be released on the word of a voter with a holding.
func (m *marked) covers(h wire.Holding, chosen wire.Slot) bool {
	return h.Through <= chosen || slices.ContainsFunc(m.holdings, func(own wire.Holding) bool { return own.Includes(h) })
}
