package guardians

import "time"

const (
	// A local grant is stretched by this much at most. A frozen node then stalls writes for
	// a third of what its whole lease would.
	maxStretch = 100 * time.Millisecond

	// A longer freeze is an outage, and says little about the next seconds.
	longestHiccup = 2 * maxStretch

	hiccupMemory = 5 * time.Second
)

// Stretch is how much longer than asked a guardian grants: as long as its own longest hiccup
// of the last few seconds.
//
// A guardian that stops for a moment cannot renew meanwhile. That costs nothing while the
// other one runs. But on hosts that are all busy both may stop, or the holder with them, and
// short grants would lapse again and again. Only guardians stretch, so a node that is the
// only noisy one of its region is still fenced as quickly as ever.
type Stretch struct {
	hiccup time.Duration
	at     time.Duration
}

// Overslept records that the node woke this much later than it asked to.
func (s *Stretch) Overslept(now, by time.Duration) {
	if by > longestHiccup {
		return
	}
	if by = min(by, maxStretch); by >= s.Extra(now) {
		s.hiccup = by
		s.at = now
	}
}

// Extra returns what to add to a grant.
func (s *Stretch) Extra(now time.Duration) time.Duration {
	if now > s.at+hiccupMemory {
		return 0
	}
	return s.hiccup
}
