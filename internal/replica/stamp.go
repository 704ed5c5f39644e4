package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/gate"
	"github.com/perchdb/perch/internal/release"
	"github.com/perchdb/perch/internal/roster"
	"github.com/perchdb/perch/internal/wire"
)

const (
	// A stamp allows for reports that come later than distance explains. Each
	// millisecond of that slack is one of write latency, so it shrinks when the
	// clocks have used up stampBudget, the most that a stamp should add to the
	// slowest write.
	mostSlack   = 6 * time.Millisecond
	leastSlack  = 2 * time.Millisecond
	stampBudget = 45 * time.Millisecond
)

// schedule is how the leader stamps the writes to one audience's hot keys (R9).
//
// Reads wait from the stop time until the write is released, which is at least the
// clock bound later. So the stamp is set for that wait to end just as the last
// responder would have had its reports anyway. An earlier one would hold reads for
// longer, and a later one writes. It rests on estimates, which matter only for speed.
type schedule struct {
	madeAt time.Duration
	delay  time.Duration // from now to the stop time; not positive if stamps gain nothing
	chain  uint32
	last   time.Duration // a stop time before this would only wait for the chain
}

// stamp gives a stop time to an entry that is being ordered, if it writes a hot key.
func (r *Replica) stamp(e *wire.Entry, f *Footprint) {
	if r.wall.Bound() == 0 || !f.Writes || !slices.ContainsFunc(f.Hashes, r.hot.has) {
		return
	}
	var slowest *schedule
	for _, key := range f.Keys {
		if s := r.schedule(r.chosen.view.Audience(key)); slowest == nil || s.delay > slowest.delay {
			slowest = s
		}
	}
	if slowest.delay > 0 {
		slowest.last = min(max(slowest.last, r.now.Wall+slowest.delay), r.now.Wall+release.LongestStop)
		e.StopTime, e.Chain = slowest.last, slowest.chain
		e.ClockBound = r.wall.Bound()
		r.counters.Stamped++
		r.hot.stampedAt = r.awake
	}
}

func (r *Replica) schedule(a *roster.Audience) *schedule {
	s := r.hot.schedules[a]
	if s == nil {
		s = &schedule{chain: uint32(gate.Hash(fmt.Append(nil, a.Responders))) | 1}
		r.hot.schedules[a] = s
	}
	if r.awake > s.madeAt+surveyInterval {
		t := r.stampTiming(r.self, slices.DeleteFunc(slices.Clone(a.Responders), func(n wire.NodeID) bool {
			return r.byName[n].silent || !r.byName[n].is(wire.Leased)
		}))
		slack := min(max(stampBudget-t.cost, leastSlack), mostSlack) + r.reportGap()/2
		s.madeAt, s.delay = r.awake, t.spread+slack-r.wall.Bound()
		if t.hold <= r.wall.Bound() {
			s.delay = 0
		}
	}
	return s
}

// stampTiming is what to expect of stamped writes under some leader.
type stampTiming struct {
	// spread is how long after a write is ordered R5 holds at every responder, by
	// the clocks of those who wait for it.
	spread time.Duration

	// hold is the longest that a read would wait for a write without a stamp.
	hold time.Duration

	// floor is the latency of the slowest write from a responder, and cost what a
	// stamp without slack adds to it.
	floor, cost time.Duration
}

func (r *Replica) stampTiming(leader *peer, responders []wire.NodeID) (t stampTiming) {
	var reach time.Duration // the most that an origin's distance and slow clock add
	for _, node := range responders {
		p := r.byName[node]
		way := r.roundTrip(p, leader) / 2
		heard := r.majorityHeard(leader, p)
		for _, other := range responders {
			heard = max(heard, r.feedDelay(leader, r.byName[other])+r.distance(other, node))
		}
		t.floor, t.hold = max(t.floor, way+heard), max(t.hold, heard-r.feedDelay(leader, p))
		if !p.is(wire.BadClock) { // such a node pays stamps no heed
			ahead := r.ahead(p) - r.ahead(leader)
			t.spread, reach = max(t.spread, heard+ahead), max(reach, way-ahead)
		}
	}
	t.cost = max(reach+t.spread-t.floor, 0)
	return t
}

// majorityHeard returns how long after a leader orders a write p sees it chosen.
func (r *Replica) majorityHeard(leader, p *peer) time.Duration {
	return r.nearestMajority(func(voter *peer) time.Duration {
		return (r.roundTrip(leader, voter) + r.roundTrip(voter, p)) / 2
	})
}

// ahead returns how far p's wall clock seems to be ahead of this voter's.
func (r *Replica) ahead(p *peer) time.Duration {
	link, _ := p.linkTo(r.self.Node)
	return min(max(-link.Offset, -r.cfg.MaxClockOffset), r.cfg.MaxClockOffset)
}

// leaderForStamps returns a voter from which stamped writes would be clearly quicker,
// and others about as quick, if stamps are over budget here. That happens when the
// responder that hears last has a fast clock, and the farthest origin a slow one.
func (r *Replica) leaderForStamps(candidates []*peer, voters []wire.NodeID) (best *peer) {
	if r.awake > r.hot.stampedAt+time.Second {
		return nil
	}
	here := r.stampTiming(r.self, voters)
	if here.cost <= stampBudget {
		return nil
	}
	toBeat := here.floor + here.cost - worthwhileGain
	for _, p := range candidates {
		if t := r.stampTiming(p, voters); t.floor+t.cost < toBeat && t.floor < here.floor+worthwhileGain/2 && !p.is(wire.BadClock) {
			best, toBeat = p, t.floor+t.cost
		}
	}
	return best
}
