package clocktrust

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// One link cannot tell a wrong clock from two unequal ways: either makes the other clock seem ahead.
// A third voter gives a second route, and the two routes make a circle:
//
//	this node ──────────── voter       both routes measure the same two clocks
//	     └──── witness ──────┘
//
// A wrong clock moves both measurements alike, and the witness's own clock cancels out. So where the two
// differ, links are the cause, whatever the clocks say. That difference is the link's lean, by this witness.
//
// Two clocks seem close if they are within the bound and the margin by either route. On even links the
// routes agree, so a wrong clock gains nothing by this. A circle does not say which of its links is lopsided,
// so a lean excuses only so much. It never excuses a proof. Nor does it excuse an offset that has grown
// while the circle stayed as it was, since a clock must then have moved.

// A lean is what one witness shows of a link.
type lean struct {
	size time.Duration

	// These are as of when both nodes first relied on their clocks, with the links as they are now.
	isAnchored  bool
	firstSize   time.Duration
	firstOffset time.Duration
}

// leans are those of one link, by witness.
type leans map[wire.NodeID]lean

// circleAge is how old a circle's exchanges may be. Clocks cancel out only if they have not moved meanwhile.
const circleAge = 600 * time.Millisecond

// circleNoise is by how much jitter can make two measurements of one circle differ.
const circleNoise = 2 * measurementNoise

// maxLean, with the margin, covers a link that divides 40 to 60.
func (s sample) maxLean() time.Duration { return s.roundTrip / 20 }

// Sightings returns what this voter tells in a grant: how far ahead each other voter's clock now seems.
func (j *Judge) Sightings() []wire.Link {
	links := make([]wire.Link, 0, len(j.comparisons))
	for voter, c := range j.comparisons {
		if s, ok := c.current(j.steps.last.Mono); ok {
			links = append(links, wire.Link{To: voter, Offset: s.offset})
		}
	}
	slices.SortFunc(links, func(a, b wire.Link) int { return cmp.Compare(a.To, b.To) })
	return links
}

// closeCircles takes the sightings in a witness's answer.
//
// A lean is a fact about links, so it stands until that witness gives another. The loss of a node, or a
// queue on the way to it, then costs no other node its trust.
func (j *Judge) closeCircles(witness wire.NodeID, answer *wire.Grant) {
	hasDaemon := answer.Claim != wire.Interval{}
	if hasDaemon != (j.daemon != nil) { // It measures other clocks than this node does.
		return
	}
	now := j.steps.last.Mono
	first, ok := j.comparisons[witness].current(now)
	if !ok {
		return
	}
	for _, second := range answer.Sightings {
		c := j.comparisons[second.To]
		if c == nil {
			continue
		}
		if direct, ok := c.current(now); ok {
			c.setLean(witness, direct.offset-first.offset-second.Offset, direct.offset, j.trusted && c.relies)
		}
	}
}

// current returns the best exchange, if it is recent and the link is steady.
func (c *comparison) current(now time.Duration) (_ sample, ok bool) {
	best := c.best
	return best, c.steady() && now <= best.at+circleAge
}

// setLean takes a circle, and the direct offset in it.
func (c *comparison) setLean(witness wire.NodeID, size, offset time.Duration, bothRely bool) {
	l := c.leans[witness]
	hasChanged := (size - l.firstSize).Abs() > circleNoise
	if bothRely && (hasChanged || !l.isAnchored) {
		l = lean{firstSize: size, firstOffset: offset, isAnchored: true}
	}
	l.size = size
	c.leans[witness] = l
}

// explains reports whether a lean may be why an exchange shows an offset.
func (l lean) explains(s sample, bound time.Duration) bool {
	if l.size.Abs() <= measurementNoise {
		return false
	}
	return !l.isOutgrown(s, bound)
}

// isOutgrown reports whether the offset has grown in the direction of the lean, by more than the lean has.
func (l lean) isOutgrown(s sample, bound time.Duration) bool {
	moved := s.offset - l.firstOffset
	grown := l.size - l.firstSize
	if l.size < 0 {
		moved = -moved
		grown = -grown
	}
	moved -= max(grown-circleNoise, 0) // That much is a new route's doing.
	// Good clocks may have been at one end of the bound, and now be at the other.
	return l.isAnchored && moved > 2*(bound+s.errors+measurementNoise)
}

// straighten returns an exchange without as much of its offset as a lean explains.
func (c *comparison) straighten(s sample, bound time.Duration) sample {
	var least, most time.Duration
	for _, l := range c.leans {
		if l.explains(s, bound) {
			least = min(least, l.size)
			most = max(most, l.size)
		}
	}
	least = max(least, -s.maxLean())
	most = min(most, s.maxLean())
	s.offset -= min(max(s.offset, least), most)
	return s
}

// SawMove reports whether this voter finds a holder's clock apart from its own, and remembers that it was nearer.
// A holder that has restarted with a wrong clock has no such memory.
func (j *Judge) SawMove(holder wire.NodeID) bool {
	c := j.comparisons[holder]
	return c != nil && c.hasMoved
}

// allowForLeans straightens the best exchange, unless the voter has seen one of the two clocks move.
func (c *comparison) allowForLeans(best sample, bound time.Duration) sample {
	straight := c.straighten(best, bound)
	c.hasMoved = false
	for _, l := range c.leans {
		if l.isOutgrown(best, bound) && !straight.seemsWithin(bound) {
			c.hasMoved = true
		}
	}
	if c.voterSawMove {
		return best
	}
	return straight
}

// mayLean reports whether a witness that has yet to be heard could make the clocks seem close.
func (c *comparison) mayLean(bound time.Duration) bool {
	best := c.best
	return !c.proof.stands() && best.seemsWithin(bound+best.maxLean())
}
