package clocktrust

import (
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/horizon"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The check accepts a clock that seems a little outside the bound, since a lopsided link makes a right one seem so.
// This file is for the case that the clock really is wrong.
//
//   - If it seems out against most voters, its own node allows for the error, and names it to the operator. Reads stay linearizable.
//   - Otherwise no node can tell whose error it is, or whether there is one. Replies to writes wait for the slowest
//     clock, so no read misses an acknowledged write. Two reads of a write in flight may disagree.

// Tolerance returns the most by which the check lets two clocks seem to break the bound, over a round trip.
func Tolerance(roundTrip time.Duration) time.Duration {
	s := sample{roundTrip: roundTrip}
	return s.margin() + s.maxLean() + measurementNoise
}

// AtWorst takes how far another clock seems ahead. Jitter alone often puts a right clock just behind the bound,
// which must cost writes nothing. For one that is further behind, it allows for jitter the other way.
func AtWorst(ahead, bound time.Duration) time.Duration {
	if ahead >= -bound-measurementNoise/2 {
		return max(ahead, -bound)
	}
	return ahead - measurementNoise
}

// Slowest returns the earliest time that this node, or a voter that may rely on its clock, now seems to compare with
// stop times. A node that has no bound to check measures nothing.
func (j *Judge) Slowest() (_ time.Duration, ok bool) {
	own := j.Claim()
	if j.promised > 0 {
		own.Middle = j.steps.last.Wall
	}
	if own == (wire.Interval{}) {
		return 0, false
	}
	slowest := own.Middle + own.Error
	if !j.trusted {
		slowest = math.MaxInt64
	}
	for _, c := range j.comparisons {
		if c.count > 0 && (c.relies || !c.apart) {
			best := c.best
			slowest = min(slowest, own.Middle+AtWorst(best.offset, c.bound+best.errors)+best.errors-own.Error)
		}
	}
	return slowest, true
}

// outMemory is how long a clock must seem within its bound before an error is forgotten, at the least. A queue on one
// way hides as much of an error as it delays, and on a busy machine it can do so in a whole window of exchanges.
const outMemory = 10 * time.Second

// An excursion is the furthest that this clock has lately seemed out in one direction. The zero excursion is none.
type excursion struct {
	older, newer time.Duration // the sizes before and since turnedAt
	turnedAt     time.Duration
	beganAt      time.Duration
}

func (e *excursion) size() time.Duration { return max(e.older, e.newer) }

// note takes a measurement, which is zero if the clock did not seem out.
func (e *excursion) note(now, size time.Duration) {
	switch {
	case e.size() == 0:
		e.beganAt, e.turnedAt = now, now
	case now >= e.turnedAt+outMemory:
		e.older, e.newer, e.turnedAt = e.newer, 0, now
	}
	e.newer = max(e.newer, size)
}

// allowance makes up for the whole offset, since a right clock may be at the bound's other end.
func (e *excursion) allowance() time.Duration {
	if e.size() == 0 {
		return 0
	}
	return e.size() + measurementNoise
}

// named is size, once the marks and horizons from before the allowance are over.
func (e *excursion) named(now time.Duration) time.Duration {
	if now < e.beganAt+horizon.Longest {
		return 0
	}
	return e.size()
}

// ordinaryLean is how far outside the bound a right clock may seem in a region whose links are all a little lopsided.
// To allow for less there would make reads wait although nothing is wrong: see journal/bugs/named-clock-gives-stale-reads.md.
const ordinaryLean = 3 * measurementNoise

// doubt returns by how much a right clock may seem to break the bound. That is less where circles show the links to be even.
func doubt(links []*comparison) time.Duration {
	if lacksWitness(links) {
		return ordinaryLean
	}
	most := measurementNoise
	for _, c := range links {
		for _, l := range c.leans {
			most = max(most, l.size.Abs()-circleNoise)
		}
	}
	return min(most, ordinaryLean)
}

func lacksWitness(links []*comparison) bool {
	return slices.ContainsFunc(links, func(c *comparison) bool { return len(c.leans) < len(links)-1 })
}

// witnessPatience is in how many exchanges the witnesses of a link are heard, if they ever are.
const witnessPatience = 6 * window

// measureOut notes whether this clock seems to break the bound with most of the other voters, all in one
// direction. While queues spoil most measurements, it notes nothing.
func (j *Judge) measureOut(voters []Voter) {
	var room [8]*comparison
	links := room[:0]
	for _, v := range voters {
		if c := j.comparisons[v.Node]; c != nil {
			links = append(links, c)
		}
	}
	now, margin := j.steps.last.Mono, doubt(links)
	var ahead, behind []time.Duration
	var measured, seasoned int
	for _, c := range links {
		if c.count >= witnessPatience {
			seasoned++
		}
		s, ok := c.current(now)
		if !ok {
			continue
		}
		measured++
		s = c.straighten(s, c.bound)
		switch limit := c.bound + s.errors + margin; {
		case s.offset < -limit:
			ahead = append(ahead, -s.offset)
		case s.offset > limit:
			behind = append(behind, s.offset)
		}
	}
	most := len(links)/2 + 1
	if measured < most {
		return
	}
	if seasoned < most && lacksWitness(links) { // A lean may yet explain it, so it is neither named nor remembered.
		j.fast, j.slow = excursion{}, excursion{}
	}
	agreed := func(offsets []time.Duration) time.Duration {
		if len(offsets) < most {
			return 0
		}
		return slices.Min(offsets)
	}
	j.fast.note(now, agreed(ahead))
	j.slow.note(now, agreed(behind))
}

// seemsOut returns how far this clock seems ahead, if it is trusted although it seems to break the bound. Otherwise it returns zero.
// What it names is allowed for.
func (j *Judge) seemsOut() time.Duration {
	if !j.trusted {
		return 0
	}
	now := j.steps.last.Mono
	return wider(j.fast.named(now), -j.slow.named(now))
}

// lag returns how much earlier this node holds reads, because its clock seems slow. With that added, the
// clock is no slower than one that is right, and so it is within the bound of all that are.
func (j *Judge) lag() time.Duration {
	if !j.trusted {
		return 0
	}
	return j.slow.allowance()
}

// lead is the like for a clock that seems fast: this node releases writes that much later.
func (j *Judge) lead() time.Duration {
	if !j.trusted {
		return 0
	}
	return j.fast.allowance()
}

// ForRelease returns the reading by which this node tells whether a stop time has passed.
func (j *Judge) ForRelease(now wire.Time) wire.Time {
	now.Wall -= j.lead()
	return now
}
