package pressure

import (
	"time"

	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// Under load, leases are lengthened by up to this much.
	maxStretch = 300 * time.Millisecond

	// StretchMemory is about how long that lasts after grants have been late, or a command of many keys has run slowly.
	StretchMemory = 5 * time.Second

	// WideMemory is long enough for a command of many keys to run.
	WideMemory = 500 * time.Millisecond
)

// stretch lengthens this node's lease before it would lapse, because reads that must go elsewhere
// would add to the overload. Where grants are prompt, a heavy log lengthens no stall.
type stretch struct {
	delay     time.Duration // how late a majority's grants have been under a heavy log, fading; at most maxStretch
	wideUntil awake.Time
}

// fade runs once a beat.
func (s *stretch) fade() { s.delay -= s.delay / (StretchMemory / peers.Beat) }

func (s *stretch) noteDelay(delay time.Duration) { s.delay = max(s.delay, min(delay, maxStretch)) }

// ExpectHiccups lengthens leases for the next few seconds, so that they outlast a freeze of their holder or of a grantor.
// One that is lengthened only once grants have been late has lapsed by then.
func (g *Gauge) ExpectHiccups(longer time.Duration) { g.stretch.noteDelay(longer / 2) }

// ExpectWide lengthens leases at once, until a time. A command of thousands of keys may hold up
// every node's loop before any grant has been late.
func (g *Gauge) ExpectWide(until awake.Time) { g.stretch.wideUntil = max(g.stretch.wideUntil, until) }

// LeaseStretch returns how much longer than usual this node's grants should be.
func (g *Gauge) LeaseStretch(now awake.Time, table *peers.Table) time.Duration {
	stretch := min(2*g.stretch.delay, maxStretch)
	if now < g.stretch.wideUntil {
		// Any user can bring this about, so it may use only the time that distance leaves of a takeover's second.
		stretch = max(stretch, maxStretch-table.Farthest())
	}
	return stretch
}
