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
// so a lean excuses only so much. It never excuses a proof.

// circleAge is how old a circle's exchanges may be. Clocks cancel out only if they have not moved meanwhile.
const circleAge = 600 * time.Millisecond

// maxLean, with the margin, covers a link that divides 40 to 60.
func (s sample) maxLean() time.Duration { return s.roundTrip / 20 }

// Sightings returns what this voter tells in a grant: how far ahead each other voter's clock now seems.
func (j *Judge) Sightings() []wire.Link {
	var links []wire.Link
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
			c.setLean(witness, direct.offset-first.offset-second.Offset)
		}
	}
}

// current returns the best exchange, if it is recent and the link is steady.
func (c *comparison) current(now time.Duration) (_ sample, ok bool) {
	best := c.best()
	return best, c.steady() && now <= best.at+circleAge
}

func (c *comparison) setLean(witness wire.NodeID, lean time.Duration) {
	if lean.Abs() <= measurementNoise {
		delete(c.leans, witness)
		return
	}
	if c.leans == nil {
		c.leans = map[wire.NodeID]time.Duration{}
	}
	c.leans[witness] = lean
}

// straighten returns an exchange without as much of its offset as a lean explains.
func (c *comparison) straighten(s sample) sample {
	var least, most time.Duration
	for _, lean := range c.leans {
		least = min(least, lean)
		most = max(most, lean)
	}
	least = max(least, -s.maxLean())
	most = min(most, s.maxLean())
	s.offset -= min(max(s.offset, least), most)
	return s
}

// mayLean reports whether a witness that has yet to be heard could make the clocks seem close.
func (c *comparison) mayLean(bound time.Duration) bool {
	best := c.best()
	return !c.proof.stands() && best.seemsWithin(bound+best.maxLean())
}
