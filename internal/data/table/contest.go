package table

import "sync/atomic"

const (
	// A shard watches so many pairs, each for as long as it takes to fetch one over contestShare of its entries.
	contestPairs = 512
	contestShare = 16

	// No more than one newcomer in so many is taken.
	minStride = 8

	// These are what a pair adds to the score. Newcomers must be read half again as often as
	// residents, and one in a hundred of them at the least.
	newcomerWins = 128
	residentWins = -192
	anyPair      = -1

	// Luck does not reach winningScore.
	winningScore = 16 * newcomerWins
	maxScore     = winningScore + 8*newcomerWins

	// The score lags. So a newcomer also needs a pass, and those come only with keys that
	// return to their ghosts. A scan that follows a move uses them up at once.
	passesPerReturn = 32
	maxPasses       = 128

	// maxResidentSteps ends the search for an entry that the hand would evict.
	maxResidentSteps = 8
)

// A contest finds out whether the keys that probation turns away are better than those that it protects.
//
// It takes a sample of pairs: a newcomer at the front of the line, and a resident that the clock's hand
// could evict for it. Both stay for a while, and it notes which of them is read meanwhile.
//
//	a steady load          residents win, since they were read twice before
//	a scan                 no newcomer is ever read again
//	the hot set has moved  newcomers win, until the table has the new hot set
//
// While newcomers are ahead, the line evicts none of them.
type contest struct {
	pairs   []pair // oldest first
	skipped int    // newcomers since the last that was taken
	passes  int
	hand    hand // finds the residents
}

type pair struct{ newcomer, resident fingerprint }

// A score sums the contests of all shards. It may lose a change to another.
type score struct{ points atomic.Int32 }

func (s *score) add(points int32) {
	s.points.Store(min(max(s.points.Load()+points, 0), maxScore))
}

// stride is how many newcomers pass for each that is taken.
func (s *shard) stride() int { return max(s.entries/(contestShare*contestPairs), minStride) }

// reprieve reports whether a newcomer that is due for eviction may stay. It must then be read again to outlast the hand.
func (s *shard) reprieve(newcomer cursor, score *score) bool {
	return s.enter(newcomer) || s.probation.contest.letsIn(score)
}

// letsIn uses up a pass if it says yes.
func (c *contest) letsIn(score *score) bool {
	if c.passes == 0 || score.points.Load() <= winningScore {
		return false
	}
	c.passes--
	return true
}

func (c *contest) noteReturn() { c.passes = min(c.passes+passesPerReturn, maxPasses) }

// enter reports whether the contest takes a newcomer.
func (s *shard) enter(newcomer cursor) bool {
	c := &s.probation.contest
	if c.skipped++; c.skipped < s.stride() {
		return false
	}
	c.skipped = 0
	resident, found := s.pickResident()
	if found {
		s.record(newcomer.slot().address()).clear(flagReferenced)
		c.pairs = append(c.pairs, pair{newcomer.slot().fingerprint(), resident})
	}
	return found
}

func (s *shard) pickResident() (_ fingerprint, found bool) {
	for range maxResidentSteps {
		if r := s.record(s.advance(&s.probation.contest.hand)); !r.header().has(flagReferenced | flagPiece) {
			return fingerprintOf(r.key()), true
		}
	}
	return 0, false
}

// judge scores the pairs whose time is up, and evicts the newcomers that have earned no place. It returns the bytes evicted.
func (s *shard) judge(pins *pins, score *score) (freed int) {
	c := &s.probation.contest
	for len(c.pairs)*s.stride() > s.entries/contestShare {
		p := c.pairs[0]
		c.pairs = c.pairs[1:]
		newcomer, found := s.findEntry(p.newcomer)
		if !found {
			continue
		}
		h := s.record(newcomer.slot().address()).header()
		if resident, found := s.findEntry(p.resident); found {
			score.add(pointsOf(h, s.record(resident.slot().address()).header()))
		}
		if h.has(flagReferenced) || pins.holds(h.generation()) || s.spares(p.newcomer) || c.letsIn(score) {
			continue
		}
		freed += s.removeEntry(newcomer)
		s.leaveGhost(p.newcomer)
	}
	return freed
}

func pointsOf(newcomer, resident header) int32 {
	var points int32 = anyPair
	if newcomer.has(flagReferenced) {
		points += newcomerWins
	}
	if resident.has(flagReferenced) {
		points += residentWins
	}
	return points
}
