package notify

import "github.com/perchdb/perch/internal/data/kv"

const (
	// crowd is how many patterns may begin alike before they get a sieve.
	crowd = 32

	// maxSifted bounds the sifting of one user's patterns for one message. So many take about as long as matchBudget.
	maxSifted = 1 << 17
)

// pairs is a Bloom filter of the pairs of adjacent bytes in a text.
type pairs [4]uint64

func (p *pairs) add(text []byte) {
	for i := 1; i < len(text); i++ {
		bit := (uint32(text[i-1])<<8 | uint32(text[i])) * 0x9e3779b1 >> 24
		p[bit/64] |= 1 << (bit % 64)
	}
}

func (p *pairs) isWithin(other *pairs) bool {
	return p[0]&^other[0]|p[1]&^other[1]|p[2]&^other[2]|p[3]&^other[3] == 0
}

// A sieve rules out most of a crowd of patterns, such as game:*:player:17 for each player, at a nanosecond apiece.
// A channel can match a pattern only if it has all pairs of bytes in that pattern's literal parts.
type sieve struct {
	needs    []pairs
	patterns []string
	places   map[string]int
}

func (s *sieve) add(pattern string) {
	if _, found := s.places[pattern]; found {
		return
	}
	var needs pairs
	for literal := range kv.PatternLiterals([]byte(pattern)) {
		needs.add(literal)
	}
	s.places[pattern] = len(s.patterns)
	s.needs, s.patterns = append(s.needs, needs), append(s.patterns, pattern)
}

func (s *sieve) remove(pattern string) {
	place, found := s.places[pattern]
	if !found {
		return
	}
	last := len(s.patterns) - 1
	s.needs[place], s.patterns[place] = s.needs[last], s.patterns[last]
	s.places[s.patterns[place]] = place
	delete(s.places, pattern)
	s.patterns[last] = ""
	s.needs, s.patterns = s.needs[:last], s.patterns[:last]
}

// sift visits the patterns that may match a channel. Those beyond the first few all may, so that the hub's bounds on work see them.
func (s *sieve) sift(channel []byte, few int, visit func(pattern string)) {
	var has pairs
	has.add(channel)
	for i := range s.needs {
		if i >= few || s.needs[i].isWithin(&has) {
			visit(s.patterns[i])
		}
	}
}
