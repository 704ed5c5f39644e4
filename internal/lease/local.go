package lease

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// This file is R18: the short leg of a lease.
//
// A holder may ask the voters for grants on terms that name two of its neighbours as
// guardians. Such a grant counts only while one of those two backs it with a local grant,
// which lasts some tens of milliseconds. When the holder freezes, both local grants run out
// long before the voters' do. The guardians' reports then stand in for the holder's
// receipts (R19, in package release), and writes go on.
//
// Any one guardian lets the holder serve, and it takes both to fence it. So the two always
// meet, as two majorities do, and a guardian that freezes costs the holder nothing.
//
// A guardian needs no vote, no disk and no wait after a start. Terms name its incarnation,
// and what a later incarnation says or grants counts for nothing under them.

// clockSlack is what a local debt allows for besides the clocks' rates: a suspend too short
// for package clock to notice. A voter's 50 ms has room for that anyway.
const clockSlack = 2 * time.Millisecond

// Guardian keeps a node's local debts: the neighbours that may still be relying on it.
type Guardian struct {
	debts  []localDebt
	guards []wire.Incarnation // the debts' holders; replaced, never changed, as reports share it
}

// A localDebt is an unbroken run of local grants to one incarnation.
type localDebt struct {
	holder wire.Incarnation
	floor  Position
	until  time.Duration // on the guardian's clock
}

type localGrant struct {
	until time.Duration
	floor Position
}

// Position is a slot, and the ballot that a node was at when it held that slot.
type Position struct {
	Ballot wire.Ballot
	Slot   wire.Slot
}

// Grant grants a request that was received no later than now, and returns the grant's
// length and floor. highest is the highest slot that the guardian has ever held, and its
// present ballot: no report that leaves the holder out has vouched for more.
func (g *Guardian) Grant(now time.Duration, holder wire.Incarnation, asked time.Duration, highest Position) (time.Duration, Position) {
	i := slices.Index(g.guards, holder)
	if i < 0 {
		i = len(g.debts)
		g.debts = append(g.debts, localDebt{holder: holder, floor: highest})
		g.guards = append(slices.Clip(g.guards), holder)
	}
	d := &g.debts[i]
	length := min(asked, Longest)
	drift := length / (Longest / Drift) // the same 2.5% that a voter allows for
	d.until = max(d.until, now+length+drift+clockSlack)
	return length, d.floor
}

// Guards ends the local debts that have run out, and returns the holders of the rest.
func (g *Guardian) Guards(now time.Duration) []wire.Incarnation {
	g.debts = slices.DeleteFunc(g.debts, func(d localDebt) bool { return d.until <= now })
	if len(g.debts) < len(g.guards) {
		g.guards = nil
		for _, d := range g.debts {
			g.guards = append(g.guards, d.holder)
		}
	}
	return g.guards
}

// NextEnd returns when the first of the local debts runs out, unless it is renewed.
func (g *Guardian) NextEnd() time.Duration {
	next := time.Duration(math.MaxInt64)
	for _, d := range g.debts {
		next = min(next, d.until)
	}
	return next
}

// GrantedLocally records a guardian's answer. It counts from when its request was sent (R1).
func (h *Holder) GrantedLocally(guardian wire.Peer, g *wire.LocalGrant) {
	if g.Holder != h.self || g.Length <= 0 {
		return
	}
	maps.DeleteFunc(h.local, func(_ wire.Peer, old localGrant) bool { return old.until <= g.Sent })
	if until := g.Sent + g.Length; until > h.local[guardian].until {
		h.local[guardian] = localGrant{until: until, floor: Position{Ballot: g.Ballot, Slot: g.Floor}}
	}
}

// backedUntil returns when the guardians that some terms name stop backing a grant.
func (h *Holder) backedUntil(terms wire.Terms, at Progress) (until time.Duration) {
	if terms.Plain() {
		return math.MaxInt64
	}
	for _, guardian := range terms {
		if g := h.local[guardian]; at.hasMarked(g.floor) {
			until = max(until, g.until)
		}
	}
	return until
}

// hasMarked reports whether the holder has marked, or carried out, every write that was
// released on a guardian's word before a run of local grants began.
//
// It need not wait to see them chosen, which takes a trip to a majority. The guardian's word
// for a slot counts only from the ballot that chose the slot onwards (R19). So whatever the
// holder has received there, at the floor's ballot, is the chosen write. Its marks outlive
// that ballot (R7).
func (p Progress) hasMarked(floor Position) bool {
	reaches := func(received Position) bool { return received.Ballot == floor.Ballot && received.Slot >= floor.Slot }
	return p.Chosen >= floor.Slot || reaches(p.Received) || reaches(p.Before)
}
