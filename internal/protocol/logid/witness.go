package logid

import (
	"errors"
	"time"
)

// maxLag is how long a healthy node may take to apply a position that another has told.
const maxLag = 2 * time.Second

// ErrLagging means that a node has yet to apply a position that the client knows, which a healthy one soon will.
// A new connection waits for that. One that is in use stays so.
var ErrLagging = errors.New("it has yet to apply writes that another node has")

var errBehind = errors.New("it lacks writes that this client knows of, so it is catching up, or has an old disk: " +
	"if those are lost for good, " + advice)

var errParted = errors.New("it has other writes in place of some that this client knows of, so it has run from an old disk: " +
	"if those are lost for good, " + advice)

// A witness remembers how far its log has come, and so knows a node that came back on an old disk.
// Such a node may hold a lease, from a cluster of its own that ended long ago.
//
// Nodes apply a write at different times, so a node is not held to the highest position of the moment. It owes the
// highest of an earlier moment: that of its first claim, and from then on that of at most maxLag ago.
// For example, a tells 100, and b connects and tells 98. Then b is used once it tells 100, although a is at 105 by then.
type witness struct {
	highest uint64          // that a leased node in use has told
	trail   Trail           // the longest that such a node has told. An old side can reach a position by writes of its own.
	debts   map[string]debt // by address; none for a node that was lost
}

// A debt is a position that a node must reach within maxLag.
type debt struct {
	phase    phase
	position uint64
	since    time.Time

	// The node's last position, and when that came. A running process never goes back.
	told   uint64
	toldAt time.Time
}

type phase uint8

const (
	entering phase = iota // it has yet to pay its first debt
	inUse
	behind // it has failed to pay one in time, and has paid none since
)

func (w *witness) note(claim Claim) {
	if claim.IsLeased {
		w.highest = max(w.highest, claim.Position)
		if claim.Trail.Through > w.trail.Through {
			w.trail = claim.Trail
		}
	}
}

// judge takes a claim to the witness's log.
func (w *witness) judge(address string, claim Claim, now time.Time) error {
	if w.trail.differs(claim.Trail) {
		return errParted
	}
	d, isKnown := w.debts[address]
	hasGoneBack := claim.Position < d.told && claim.AskedAt.After(d.toldAt)
	if !isKnown || hasGoneBack {
		d = debt{phase: entering, position: w.highest, since: now}
	}
	switch {
	case claim.Position >= d.position:
		w.note(claim)
		d = debt{phase: inUse, position: w.highest, since: now}
	case claim.AskedAt.Sub(d.since) < maxLag:
	case d.phase == inUse && !claim.IsLeased: // It is cut off, and the client's last resort anyway.
	default: // The debt grows, since an old side may take writes of its own, and would pay with those.
		d = debt{phase: behind, position: w.highest, since: now}
	}
	d.told, d.toldAt = claim.Position, now
	w.debts[address] = d
	return [...]error{entering: ErrLagging, inUse: nil, behind: errBehind}[d.phase]
}
