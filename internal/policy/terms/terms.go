// Package terms chooses which grants a holder asks for (R32). Any choice is safe.
//
// With timed grants alone, nobody waits for the holder when it stops. But it holds all of its own reads whenever the
// voters' horizons are behind. With plain grants it holds none for that, and every write waits for it.
// So a holder does without plain grants, unless its own history shows that they would serve reads better.
//
// Some delays count for nothing in that history, since plain grants would only spread them to every region. Those are
// the holder's own freezes, a log that reaches it far too late, and any late log unless its clients would gain: see clients.go.
// A holder that is later than its neighbours leaves its reads to them, and is the last that writes should wait for.
package terms

import (
	"time"

	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// Horizons may be behind for one part in tolerance of the time, which does not show in the p99 of reads.
	tolerance = 200

	// maxExcess is how much longer than that they may be behind before the holder asks for plain grants.
	// It outlasts the repair of a cut link, and catching up after a brief freeze.
	maxExcess = 200 * time.Millisecond

	// A holder keeps its plain grants until the horizons have been ahead for a spell. A new process needs only firstSpell.
	// Each fallback doubles the last spell, from minSpell, unless the holder had been timed for maxSpell.
	firstSpell = 250 * time.Millisecond
	minSpell   = 10 * time.Second
	maxSpell   = 2 * time.Minute

	// A holder whose log is this far behind the horizons is absent.
	absence = time.Second

	// A lag within smallLag that lasts for steadyLag is better served by later stop times, which plain grants bring about.
	smallLag  = 70 * time.Millisecond
	steadyLag = 2 * time.Second
)

// A View is what a holder knows at one instant.
type View struct {
	Now awake.Time // It stands still while the holder is frozen.

	// CanBeTimed says that the leader offers horizons, and that this node trusts its clock.
	CanBeTimed bool

	IsLeased bool

	// Lead is how far a majority's horizons are ahead, whichever grants the holder has. It means nothing without HasLead.
	Lead    time.Duration
	HasLead bool

	// IsOutrun says that the horizons are ahead at a neighbour, and clearly further than here.
	IsOutrun, HasNeighbours bool

	// LogIsLate says that the leader is not heard, or that its own horizon is behind too.
	LogIsLate bool

	// Meetings counts the writes that a read here has come by while they were in flight.
	Meetings uint64

	// Waited sums how long reads here have waited for horizons.
	Waited time.Duration
}

// A condition is how the horizons stand at a holder.
type condition int

const (
	unknown condition = iota // it cannot use them
	ahead
	behind
	absent // behind, where plain grants would be no better
	outrun // behind, and a neighbour answers the reads
)

// A Chooser is one process's history. The zero Chooser is that of a new one.
type Chooser struct {
	at           awake.Time
	condition    condition  // from then on
	holdsReads   bool       // likewise
	laggingSince awake.Time // by a small lag
	shortSince   awake.Time // of horizons, though it has the log in time

	clients clients

	excess time.Duration // the time for which horizons have been behind, less what is tolerated

	// The holder needs plain grants while served < spell. Invariant: 0 <= served <= spell.
	spell, served time.Duration
	timedSince    awake.Time

	// Fallbacks counts the times that horizons have made it go back to plain grants.
	Fallbacks uint64
}

// Choose returns which kinds of grant to ask for. It must be called whenever the view may have changed.
func (c *Chooser) Choose(v View) (timed, plain bool) {
	c.spell = max(c.spell, firstSpell)
	var heldFor time.Duration
	if c.holdsReads {
		heldFor = v.Now.Sub(c.at)
	}
	c.clients.note(v, heldFor)
	c.account(v.Now)
	if c.condition = c.judge(v); c.condition == outrun {
		c.served = c.spell
	}
	plain = !v.CanBeTimed || (c.needsPlain() && (c.condition != absent || !v.IsLeased))
	c.holdsReads = !plain && v.IsLeased && c.condition != ahead && c.condition != outrun
	return v.CanBeTimed, plain
}

func (c *Chooser) needsPlain() bool { return c.served < c.spell }

// account puts the time since the last call down to the condition that was found then.
func (c *Chooser) account(now awake.Time) {
	elapsed := now.Sub(c.at)
	c.at = now
	switch {
	case c.condition == ahead && c.needsPlain():
		c.served = min(c.served+elapsed, c.spell)
		c.timedSince = now
	case c.condition == ahead:
		c.excess = max(c.excess-elapsed/tolerance, 0)
	case c.condition == behind && c.needsPlain():
		c.served = max(c.served-elapsed*tolerance, 0)
	case c.condition == behind:
		if c.excess += elapsed; c.excess > maxExcess {
			c.fallBack(now)
		}
	}
}

func (c *Chooser) fallBack(now awake.Time) {
	c.spell = min(max(2*c.spell, minSpell), maxSpell)
	if now.Sub(c.timedSince) >= maxSpell {
		c.spell = minSpell
	}
	c.served, c.excess = 0, 0
	c.Fallbacks++
}

func (c *Chooser) judge(v View) condition {
	if !v.IsLeased || v.Lead > 0 || v.Lead < -smallLag {
		c.laggingSince = v.Now
	}
	if !v.IsLeased || v.Lead > 0 || v.LogIsLate {
		c.shortSince = v.Now
	}
	switch {
	case !v.CanBeTimed:
		return unknown
	case v.HasLead && v.Lead > 0:
		return ahead
	case v.IsOutrun && v.Now < c.shortSince.Add(steadyLag): // Beyond that, it cannot count some voter's horizons at all.
		return outrun
	case !v.IsLeased:
		return absent
	case !v.HasLead || !v.LogIsLate:
		return behind
	case v.Lead < -absence: // If it stays so, it loses its lease (R10).
		return absent
	case !v.HasNeighbours && c.clients.preferPlain() || v.Now >= c.laggingSince.Add(steadyLag):
		return behind
	}
	return absent
}
