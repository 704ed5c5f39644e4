package wire

import "time"

// A Horizon is a voter's promise (R32). Before Until, its word releases no slot beyond Held, unless the
// holders of its timed grants have reported receiving that slot. The zero Horizon promises nothing.
//
// Invariant: in one process's reports, neither Until nor Held ever falls, and Bound never changes.
type Horizon struct {
	Until time.Duration // since the Unix epoch
	Bound time.Duration // the voter's max_clock_offset, or zero if Until is in true time (R17)
	Held  Holding

	Reach time.Duration // how far ahead of its clock the voter means to put Until; only speed rests on it
}

// A Holding is the log through a slot, as received at a ballot.
type Holding struct {
	Ballot  Ballot
	Through Slot
}

// Includes reports whether a node with this holding has received every chosen write that one with the other has.
// A later ballot proposes whatever an earlier one has chosen.
func (h Holding) Includes(other Holding) bool {
	return h.Through >= other.Through && h.Ballot.Compare(other.Ballot) >= 0
}
