package lease

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Grantor keeps a voter's debts: the holders that may still be relying on it.
type Grantor struct {
	// sure is when the last grant of any earlier incarnation has run out.
	sure time.Duration

	debts []debt
	owes  []wire.Peer // the debts' holders; replaced, never changed, as reports share it
}

// A debt is an unbroken run of grants to one incarnation (R3).
type debt struct {
	holder wire.Peer
	floor  wire.Slot
	until  time.Duration // on the grantor's clock
	asked  time.Duration // the latest request granted, on the holder's clock
}

// NewGrantor returns the grantor of a node that starts now.
func NewGrantor(now time.Duration) *Grantor {
	return &Grantor{sure: now + Longest + Drift}
}

// Sure reports whether the grantor knows all its debts. Until then it grants
// nothing, and its reports do not count toward a release (R4).
func (g *Grantor) Sure(now time.Duration) bool { return now >= g.sure }

// Grant grants a request that was received no later than now, and returns the
// grant's length and floor. highest is the highest slot the voter has ever held:
// no report that leaves the holder out has vouched for a later one (R2).
func (g *Grantor) Grant(now time.Duration, holder wire.Peer, req *wire.Renew, highest wire.Slot) (time.Duration, wire.Slot) {
	if !g.Sure(now) || req.Length <= 0 {
		return 0, 0
	}
	i := slices.Index(g.owes, holder)
	if i < 0 {
		i = len(g.debts)
		g.debts = append(g.debts, debt{holder: holder, floor: highest})
		g.owes = append(slices.Clip(g.owes), holder)
	}
	d, length := &g.debts[i], min(req.Length, Longest)
	d.until = max(d.until, now+length+Drift) // R1: a debt is never shortened
	d.asked = max(d.asked, req.Sent)
	return length, d.floor
}

// Forgive ends the debt to a holder that has disowned every grant in it.
func (g *Grantor) Forgive(holder wire.Peer, disowned time.Duration) {
	g.end(func(d debt) bool { return d.holder == holder && d.asked <= disowned })
}

// Owes ends the debts that have run out, and returns the holders of the rest.
func (g *Grantor) Owes(now time.Duration) []wire.Peer {
	g.end(func(d debt) bool { return d.until <= now })
	return g.owes
}

func (g *Grantor) end(ended func(debt) bool) {
	if g.debts = slices.DeleteFunc(g.debts, ended); len(g.debts) == len(g.owes) {
		return
	}
	g.owes = make([]wire.Peer, len(g.debts))
	for i, d := range g.debts {
		g.owes[i] = d.holder
	}
}
