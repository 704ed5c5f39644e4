package wire

import "time"

// Terms names the two neighbours of a holder that guard a grant (R18). The grant counts only
// while one of them backs it with a local grant, and the two together can fence the holder.
// They may be the same node.
//
// The zero Terms are plain: such a grant needs no backing, and nobody can cut it short.
type Terms [2]Peer

// Plain reports whether the terms name no guardian.
func (t Terms) Plain() bool { return t == Terms{} }

// Debt is a voter's promise to name a holder in its reports.
type Debt struct {
	Holder Peer
	Terms  Terms
}

// LocalRenew asks a neighbour for a local grant. With no Length it only measures the round
// trip, and says that the sender does not count on this neighbour.
type LocalRenew struct {
	Sent   time.Duration // on the holder's clock
	Length time.Duration

	// Highest tells the guardian whether the holder keeps up. Unlike Received, it does not
	// fall back at a new ballot.
	Highest Slot
}

// LocalGrant answers a LocalRenew. With no Length it is a refusal.
type LocalGrant struct {
	Holder Incarnation
	Sent   time.Duration // copied from the request
	Length time.Duration
	Floor  Slot   // R18
	Ballot Ballot // the guardian's, when it held Floor

	// Stutters tells the holder that it keeps freezing, and so should not lead.
	Stutters bool
}

// Lane implements Body.
func (*LocalRenew) Lane() Lane { return ControlLane }

// Lane implements Body.
func (*LocalGrant) Lane() Lane { return ControlLane }
