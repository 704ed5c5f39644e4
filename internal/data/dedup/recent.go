package dedup

import "math/bits"

const (
	// A recent spans far more numbers than those by which a client's callers usually pass each other.
	// An edge's may pass by as many as it has in flight, when one of its nodes is slow.
	minRecentSpan, maxRecentSpan = 8 << 10, 256 << 10

	// A session with so many replies pays for a recent out of what it is charged for an index.
	minRepliesForRecent = 128
)

// A recent has a bit for each of the last numbers through a session's highest, and a power of two of them.
// A number whose bit is clear has not run.
//
// A busy client's writes come a little out of order. To tell each from a repeat by the
// session's index would cost two misses of the processor's cache.
type recent []uint64

func (r recent) span() uint64 { return 64 * uint64(len(r)) }

func (r recent) bit(number uint64) (word *uint64, mask uint64) {
	return &r[number/64&uint64(len(r)-1)], 1 << (number % 64)
}

// note takes a number that has run, and the highest before it.
func (r recent) note(number, highest uint64) {
	if number > highest && number-highest >= r.span() {
		clear(r)
		highest = number
	}
	for passed := highest + 1; passed < number; {
		word, mask := r.bit(passed)
		count := min(number-passed, 64-passed%64)
		*word &^= mask<<count - mask
		passed += count
	}
	word, mask := r.bit(number) // If that stands for a later number, it only costs that one a search.
	*word |= mask
}

// isTooLargeFor reports whether so many replies no longer pay for it.
func (r recent) isTooLargeFor(replies int) bool { return len(r) > 2*replies }

// mayHaveRun is false for most numbers that have not.
func (s *session) mayHaveRun(number uint64) bool {
	if number > s.highest {
		return false
	}
	if s.count < minRepliesForRecent {
		return true
	}
	if span := min(max(1<<bits.Len(uint(2*s.count)), minRecentSpan), maxRecentSpan); s.recent.span() < uint64(span) {
		s.makeRecent(span)
	}
	word, mask := s.recent.bit(number)
	return s.highest-number >= s.recent.span() || *word&mask != 0
}

func (s *session) makeRecent(span int) {
	s.recent = make(recent, span/64)
	for p := s.head; p < s.tail(); {
		kept := s.at(p)
		if s.highest-kept.number < s.recent.span() {
			s.recent.note(kept.number, s.highest)
		}
		p += position(numberHeaderSize + len(kept.reply))
	}
}
