package health

import "time"

const (
	// A longer freeze is an outage, or an operator's drill, and says little about the next minute.
	longestStutter = time.Second

	stutterMemory = time.Minute
)

// Stutter tells whether a peer keeps freezing briefly, as on a noisy host.
//
// Each freeze delays writes until the peer is fenced, and leaves the readers that it feeds without
// the log for a round trip. If that keeps happening it sets the tail of all writes. So such a peer
// gets shorter local grants, and neither feeds nor leads. Two freezes within a minute make a pattern.
type Stutter struct {
	frozenAt time.Duration // zero unless it is frozen now
	wokeAt   time.Duration // from its last brief freeze
	until    time.Duration
}

// Observe takes the peer's state at this moment.
func (s *Stutter) Observe(now time.Duration, frozen bool) {
	if frozen == (s.frozenAt != 0) {
		return
	}
	if frozen {
		s.frozenAt = now
		return
	}
	if now < s.frozenAt+longestStutter {
		if s.wokeAt != 0 && now < s.wokeAt+stutterMemory {
			s.until = now + stutterMemory
		}
		s.wokeAt = now
	}
	s.frozenAt = 0
}

// Expected reports whether more freezes are to be expected.
func (s *Stutter) Expected(now time.Duration) bool { return now < s.until }
