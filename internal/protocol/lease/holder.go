// Package lease has the two ends of a lease.
//
// A grant is a voter's promise to name the holder in its reports for a while,
// so that no write is released behind the holder's back. A holder with live
// grants from a majority has a lease: every majority of reports then includes
// one that names it.
//
// All times here are readings of wire.Time.Mono. No wall clock is involved.
package lease

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// Longest is the longest grant that any node asks for or gives. It is part
	// of the protocol, not a setting: a voter that starts relies on its earlier
	// incarnations having kept to it (R4).
	Longest = 2 * time.Second

	// Drift is what a grantor adds to each debt, for the difference in rate
	// between its clock and the holder's (R1). That is enough for a grant of 250 ms.
	// Of a longer one, the holder counts only a part: see usable.
	Drift = 50 * time.Millisecond

	// maxUnused is the most by which a usable grant may fall short of what was wanted. Up to
	// that, a holder would rather have less to spare than stall writes for longer if it freezes.
	// What is left of the usual margin must outlast a beat and two spikes of 50 ms.
	maxUnused = 20 * time.Millisecond
)

// Holder keeps the grants that one incarnation has been given.
type Holder struct {
	self     wire.Incarnation
	grants   map[wire.NodeID]grant // the one from each voter that ends last
	disowned time.Duration
}

type grant struct {
	from  wire.Incarnation
	until time.Duration
	floor wire.Slot
}

// NewHolder returns a holder with no grants.
func NewHolder(self wire.Incarnation) *Holder {
	return &Holder{self: self, grants: map[wire.NodeID]grant{}}
}

// Request returns a request for a grant, to be sent no earlier than now.
func (h *Holder) Request(now, length time.Duration) *wire.Renew {
	length = max(length, (length-maxUnused)*6/5-Drift) // the inverse of usable
	return &wire.Renew{Sent: now, Length: min(length, Longest), Disowned: h.disowned}
}

// usable returns how much of a grant the holder may count. That ends before the grantor's debt
// even if time daemons slew the holder's clock to its slowest, and the grantor's to its fastest.
func usable(length time.Duration) time.Duration {
	return min(length, wire.CountedAtLeast(wire.TrueAtLeast(length+Drift)))
}

// Granted records a voter's answer. A grant counts from when its request was
// sent, which is before the grantor began to count (R1).
func (h *Holder) Granted(voter wire.Peer, g *wire.Grant) {
	if g.Holder != h.self || g.Length <= 0 || g.Sent <= h.disowned {
		return
	}
	if until := g.Sent + usable(g.Length); until > h.grants[voter.Node].until {
		h.grants[voter.Node] = grant{from: voter.Incarnation, until: until, floor: g.Floor}
	}
}

// HandBack disowns the grants for all requests sent so far, arrived or not. The
// caller must stop serving before it sends another request, since that tells the
// grantor to forgive them.
func (h *Holder) HandBack(now time.Duration) {
	h.disowned = now
	clear(h.grants)
}

// Until returns when the lease from the given voters ends, for a node that has
// applied the log through the given slot. A grant whose floor is beyond that
// does not count, since writes up to its floor were released without the holder
// (R2). Nor does one from an incarnation that has been superseded (R13).
func (h *Holder) Until(voters []wire.Peer, applied wire.Slot) time.Duration {
	var room [8]time.Duration
	ends := room[:0]
	for _, voter := range voters {
		if g := h.grants[voter.Node]; g.from == voter.Incarnation && g.floor <= applied {
			ends = append(ends, g.until)
		}
	}
	return paxos.Reached(ends, len(voters)/2+1)
}
