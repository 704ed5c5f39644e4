package health

import "time"

const (
	// A freeze of 300 ms makes a node late for about this long, with the time that it takes to catch up.
	longestGrace = 600 * time.Millisecond

	// It takes so many times as long to earn grace as to use it. A node that is late for over a third of the time runs out.
	graceEarnedIn = 2
)

// Grace is the lateness that a node may yet have without its counting. That covers hiccups, and no lasting
// trouble. The zero Grace is unused.
type Grace struct {
	used time.Duration
}

// Covers accounts for a stretch of time, and reports whether the node was late in it, and is excused.
func (g *Grace) Covers(elapsed time.Duration, weight Weight) bool {
	if weight == Punctual {
		g.used = max(0, g.used-elapsed/graceEarnedIn)
		return false
	}
	g.used = min(g.used+elapsed, longestGrace)
	return g.used < longestGrace
}
