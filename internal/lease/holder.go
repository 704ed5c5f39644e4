// Package lease has the two ends of a lease.
//
// A grant is a voter's promise to name the holder in its reports for a while,
// so that no write is released behind the holder's back. A holder with live
// grants from a majority has a lease: every majority of reports then includes
// one that names it.
//
// Such a grant must outlast a trip across an ocean, and so would hold up every write
// for long when its holder froze. So a grant may have a second, short leg, which the
// holder's neighbours grant: see local.go.
//
// All times here are readings of wire.Time.Mono. No wall clock is involved.
package lease

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/paxos"
	"github.com/perchdb/perch/internal/wire"
)

const (
	// Longest is the longest grant that any node asks for or gives. It is part
	// of the protocol, not a setting: a voter that starts relies on its earlier
	// incarnations having kept to it (R4).
	Longest = 2 * time.Second

	// Drift is what a grantor adds to each debt, for the difference in rate
	// between its clock and the holder's (R1). It allows for 2.5%.
	Drift = 50 * time.Millisecond
)

// Holder keeps the grants that one incarnation has been given.
type Holder struct {
	self     wire.Incarnation
	grants   map[wire.NodeID][]grant  // from each voter, the one that ends last under each set of terms
	local    map[wire.Peer]localGrant // from each guardian, the one that ends last
	disowned time.Duration
}

type grant struct {
	from  wire.Incarnation
	terms wire.Terms
	until time.Duration
	floor wire.Slot
}

// Progress is how far a holder has come in the log.
type Progress struct {
	Chosen   wire.Slot
	Received Position // at its present ballot
	Before   Position // at the one before that
}

// NewHolder returns a holder with no grants.
func NewHolder(self wire.Incarnation) *Holder {
	return &Holder{self: self, grants: map[wire.NodeID][]grant{}, local: map[wire.Peer]localGrant{}}
}

// Request returns a request for a grant, to be sent no earlier than now.
func (h *Holder) Request(now, length time.Duration, terms wire.Terms) *wire.Renew {
	return &wire.Renew{Sent: now, Length: min(length, Longest), Terms: terms, Disowned: h.disowned}
}

// Granted records a voter's answer. A grant counts from when its request was
// sent, which is before the grantor began to count (R1).
func (h *Holder) Granted(voter wire.Peer, g *wire.Grant) {
	if g.Holder != h.self || g.Length <= 0 || g.Sent <= h.disowned {
		return
	}
	granted := grant{from: voter.Incarnation, terms: g.Terms, until: g.Sent + g.Length, floor: g.Floor}
	grants := slices.DeleteFunc(h.grants[voter.Node], func(old grant) bool { return old.until <= g.Sent })
	i := slices.IndexFunc(grants, func(old grant) bool { return old.terms == g.Terms })
	if i < 0 {
		grants = append(grants, granted)
	} else if granted.until > grants[i].until {
		grants[i] = granted
	}
	h.grants[voter.Node] = grants
}

// HandBack disowns the grants for all requests sent so far, arrived or not. The
// caller must stop serving before it sends another request, since that tells the
// grantor to forgive them.
func (h *Holder) HandBack(now time.Duration) {
	h.disowned = now
	clear(h.grants)
}

// Until returns when the lease from the given voters ends.
func (h *Holder) Until(voters []wire.Peer, at Progress) time.Duration {
	var room [8]time.Duration
	ends := room[:0]
	for _, voter := range voters {
		ends = append(ends, h.untilFrom(voter, at))
	}
	return paxos.Reached(ends, len(voters)/2+1)
}

// untilFrom returns when the last of one voter's grants stops counting. A grant whose
// floor is not yet seen chosen does not count, since writes up to its floor were released
// without the holder (R2). Nor does one from an incarnation that has been superseded (R13).
func (h *Holder) untilFrom(voter wire.Peer, at Progress) (until time.Duration) {
	for _, g := range h.grants[voter.Node] {
		if g.from == voter.Incarnation && g.floor <= at.Chosen {
			until = max(until, min(g.until, h.backedUntil(g.terms, at)))
		}
	}
	return until
}
