package dedup

const (
	// recentSpan is far more than the numbers by which a client's callers pass each other.
	recentSpan = 8 << 10

	// A session with so many replies pays for a recent out of what it is charged for an index.
	minRepliesForRecent = 128
)

// A recent has a bit for each of the last recentSpan numbers through a session's highest. A number whose bit is clear has not run.
//
// A busy client's writes come a little out of order. To tell each from a repeat by the
// session's index would cost two misses of the processor's cache.
type recent [recentSpan / 64]uint64

func (r *recent) bit(number uint64) (word *uint64, mask uint64) {
	return &r[number%recentSpan/64], 1 << (number % 64)
}

// note takes a number that has run, and the highest before it.
func (r *recent) note(number, highest uint64) {
	if number > highest && number-highest >= recentSpan {
		*r = recent{}
		highest = number
	}
	for passed := highest + 1; passed < number; passed++ {
		word, mask := r.bit(passed)
		*word &^= mask
	}
	word, mask := r.bit(number) // If that stands for a later number, it only costs that one a search.
	*word |= mask
}

// mayHaveRun is false for most numbers that have not.
func (s *session) mayHaveRun(number uint64) bool {
	if number > s.highest {
		return false
	}
	if s.highest-number >= recentSpan || s.count < minRepliesForRecent {
		return true
	}
	if s.recent == nil {
		s.recent = new(recent)
		for p := s.head; p < s.tail(); {
			kept := s.at(p)
			if s.highest-kept.number < recentSpan {
				s.recent.note(kept.number, s.highest)
			}
			p += position(numberHeaderSize + len(kept.reply))
		}
	}
	word, mask := s.recent.bit(number)
	return *word&mask != 0
}
