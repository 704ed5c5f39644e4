package peers

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/leadership"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// UnknownRoundTrip stands in for one that nobody has measured yet.
	UnknownRoundTrip = 300 * time.Millisecond

	// MaxExtraRoundTrip bounds how much farther apart two places on Earth are than a majority of voters is.
	// A longer round trip is a fault, such as a full queue, and is not excused as distance.
	MaxExtraRoundTrip = 500 * time.Millisecond

	// LateSlack is how much longer than distance explains a message may take before it is late.
	LateSlack = 35 * time.Millisecond
)

// RoundTrip estimates the round trip between any two nodes. Nodes measure only their
// ways to voters, so for two readers it goes by a voter in the region of b.
func (t *Table) RoundTrip(a, b *Peer) time.Duration {
	if a == b {
		return 0
	}
	// A node that keeps freezing measures all its trips as long, so the shorter counts.
	there, ok := t.Measured(a, b)
	if back, okBack := t.Measured(b, a); okBack && (!ok || back < there) {
		return back
	} else if ok {
		return there
	}
	if a.member.Region != "" && a.member.Region == b.member.Region {
		return time.Millisecond
	}
	for _, link := range a.survey.Links {
		if p := t.Get(link.To); p != nil && p.member.Region == b.member.Region {
			return link.RoundTrip
		}
	}
	return UnknownRoundTrip
}

// RoundTripTo is RoundTrip from this node.
func (t *Table) RoundTripTo(p *Peer) time.Duration { return t.RoundTrip(t.self, p) }

// Distance is half of RoundTrip. It is a health.Distances.
func (t *Table) Distance(a, b wire.NodeID) time.Duration {
	return t.RoundTrip(t.Get(a), t.Get(b)) / 2
}

// Measured returns the round trip that one node has measured to another, if it has.
func (t *Table) Measured(from, to *Peer) (time.Duration, bool) {
	if from == t.self {
		roundTrip, _, ok := to.Link.Best()
		return roundTrip, ok
	}
	link, ok := from.LinkTo(to.Node)
	return link.RoundTrip, ok
}

// LinkTo returns what p's survey says of its link with a node.
func (p *Peer) LinkTo(node wire.NodeID) (wire.Link, bool) {
	wanted := markOf(node)
	for i, m := range p.linked {
		if m == wanted && p.survey.Links[i].To == node {
			return p.survey.Links[i], true
		}
	}
	return wire.Link{}, false
}

// OffsetOf returns how far another node's wall clock seems to be ahead of p's, by their surveys.
func (p *Peer) OffsetOf(other *Peer) time.Duration {
	there, measuredThere := p.LinkTo(other.Node)
	back, measuredBack := other.LinkTo(p.Node)
	if measuredThere && measuredBack {
		return (there.Offset - back.Offset) / 2
	}
	return there.Offset - back.Offset
}

// LogDelay returns how long the log takes from the leader to p, by way of p's upstream and that one's.
func (t *Table) LogDelay(leader, p *Peer) (delay time.Duration) {
	for range t.others { // This bounds the walk, since old reports may show a cycle.
		upstream := t.UpstreamOf(p)
		if upstream == nil || p.IsVoter() {
			break
		}
		delay += t.RoundTrip(upstream, p) / 2
		p = upstream
	}
	return delay + t.RoundTrip(leader, p)/2
}

// Nearest returns the nearest other node that is not silent and meets a condition, or nil.
func (t *Table) Nearest(meets func(*Peer) bool) (best *Peer) {
	for _, p := range t.others {
		if !p.silent && meets(p) && (best == nil || t.RoundTripTo(p) < t.RoundTripTo(best)) {
			best = p
		}
	}
	return best
}

// Farthest returns the longest round trip to a voter that is neither silent nor too far.
func (t *Table) Farthest() (longest time.Duration) {
	for _, p := range t.others {
		if !p.IsVoter() || p.silent {
			continue
		}
		if trip := t.RoundTripTo(p); trip > longest && !t.IsTooFar(p) {
			longest = trip
		}
	}
	return longest
}

// MajorityRoundTrip returns the round trip within which a majority of voters lies.
func (t *Table) MajorityRoundTrip() time.Duration { return t.NearestMajority(t.RoundTripTo) }

// NearestMajority returns the delay that a majority of voters keep within, or zero if this node is empty.
func (t *Table) NearestMajority(delay func(voter *Peer) time.Duration) time.Duration {
	if len(t.view.Voters) == 0 {
		return 0
	}
	delays := make([]time.Duration, 0, 16)
	for _, p := range t.voters {
		delays = append(delays, delay(p))
	}
	slices.Sort(delays)
	return delays[t.view.Majority()-1]
}

// MeasureReach works out the longest round trip that counts as distance. It goes by the nearest
// majority that is heard, so a voter that writes cannot do without is never too far.
func (t *Table) MeasureReach(leader wire.NodeID) {
	heard := t.majorityWithout((*Peer).IsSilent)
	t.reach = MaxExtraRoundTrip + heard
	t.takeoverTrip = max(heard, t.majorityWithout(func(voter *Peer) bool { return voter.Node == leader }))
}

// majorityWithout returns the round trip within which a majority of voters lies, if some are left out.
func (t *Table) majorityWithout(isLeftOut func(voter *Peer) bool) time.Duration {
	return t.NearestMajority(func(voter *Peer) time.Duration {
		if isLeftOut(voter) {
			return time.Hour
		}
		return t.RoundTripTo(voter)
	})
}

// Reach returns what MeasureReach last found.
func (t *Table) Reach() time.Duration { return t.reach }

// IsTooFar reports whether a node's messages are later than any distance explains.
func (t *Table) IsTooFar(p *Peer) bool { return t.RoundTripTo(p) > t.reach }

// SlowsTakeovers reports whether a takeover would last over a second if it had to wait for p as a holder.
func (t *Table) SlowsTakeovers(p *Peer) bool {
	return leadership.SlowsTakeovers(t.RoundTripTo(p), t.takeoverTrip)
}
