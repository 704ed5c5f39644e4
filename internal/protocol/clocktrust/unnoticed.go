package clocktrust

import (
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// The check accepts a clock that seems a little outside the bound, since a lopsided link makes a right one seem so.
// This file is for the case that the clock really is wrong.
//
//   - If it seems over ordinaryLean out against most voters, its own node allows for the error. Reads stay linearizable.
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

// ordinaryLean is how far outside the bound a right clock may seem in a region whose links are all a little lopsided.
// To allow for less would make reads wait there although nothing is wrong: see journal/bugs/slightly-wrong-clock-lets-two-reads-disagree.md.
const ordinaryLean = 3 * measurementNoise

// measureOut returns how far this clock seems ahead, if it seems to break the bound by over some margin with most of the
// other voters, all in one direction. While queues spoil most measurements, the last verdict stands.
func (j *Judge) measureOut(last, margin time.Duration) time.Duration {
	var ahead, behind []time.Duration
	measured := 0
	for _, c := range j.comparisons {
		s, ok := c.current(j.steps.last.Mono)
		if !ok {
			continue
		}
		measured++
		s = c.straighten(s, c.bound)
		switch limit := c.bound + s.errors + margin; {
		case s.offset < -limit:
			ahead = append(ahead, -s.offset)
		case s.offset > limit:
			behind = append(behind, -s.offset)
		}
	}
	switch most := len(j.comparisons)/2 + 1; {
	case len(ahead) >= most:
		return slices.Min(ahead)
	case len(behind) >= most:
		return slices.Max(behind)
	case measured >= most:
		return 0
	}
	return last
}

// seemsOut returns how far this clock seems ahead, if it is trusted although it seems to break the bound. Otherwise it returns zero.
func (j *Judge) seemsOut() time.Duration {
	if !j.trusted {
		return 0
	}
	return j.out
}

// lag returns how much earlier this node holds reads, because its clock seems slow. With that added, the
// clock is no slower than one that is right, and so it is within the bound of all that are.
func (j *Judge) lag() time.Duration {
	if j.trusted && j.farOut < 0 {
		return measurementNoise - j.farOut
	}
	return 0
}

// lead is the like for a clock that seems fast: this node releases writes that much later.
func (j *Judge) lead() time.Duration {
	if j.trusted && j.farOut > 0 {
		return measurementNoise + j.farOut
	}
	return 0
}

// ForRelease returns the reading by which this node tells whether a stop time has passed.
func (j *Judge) ForRelease(now wire.Time) wire.Time {
	now.Wall -= j.lead()
	return now
}
