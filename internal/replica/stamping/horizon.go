package stamping

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/schedule"
	"github.com/perchdb/perch/internal/protocol/release"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// The leader chooses when the horizons for a slot fall (R32), and offers that in its surveys. Each voter works out
// its own reach from the offer. Stop times go by the offer, or by the reaches that the voters state if those are longer.
// So they grow before the reaches do, and shrink after.

// offerMemory is how long horizons stay on offer after they last seemed worth their cost.
// It outlasts a takeover, and the leader's move back to its best place.
const offerMemory = 30 * time.Second

// An offer is what a node last heard from a leader.
type offer struct {
	horizon time.Duration // zero if there are none
	reach   time.Duration // this voter's; it outlasts the offer, since holders need time to get plain grants
}

// HearLeader takes the survey of the leader, which may be this node.
func (s *Stamper) HearLeader(v View, survey *wire.Survey) {
	self := s.peers.Self()
	if v.Leader != self.Node {
		s.Overruns.HearLeader(survey.Lateness)
	}
	if s.offer.horizon = survey.Horizon; survey.Horizon != 0 && self.IsVoter() {
		s.offer.reach = survey.Horizon - s.arrival(v, self.Node)
	}
}

// arrival returns how long after the leader orders a slot a voter has it, by the clock that its horizons go by.
func (s *Stamper) arrival(v View, voter wire.NodeID) time.Duration {
	arrival := s.oneWay(v, v.Leader, voter) + s.ahead(voter) - s.ahead(v.Leader)
	if s.clocks.HasDaemon { // That clock is the middle of an interval, and stop times go by its end.
		arrival -= s.clocks.Doubt() / 2
	}
	return arrival
}

// Offered returns the leader's horizon, or zero.
func (s *Stamper) Offered() time.Duration { return s.offer.horizon }

// IsOffered reports whether holders may ask for timed grants.
func (s *Stamper) IsOffered() bool { return s.offer.horizon != 0 }

// Reach returns how far ahead this voter puts its horizon, or zero if no holder needs one.
func (s *Stamper) Reach() time.Duration {
	if !s.IsOffered() && len(s.peers.Self().Report().OwesTimed) == 0 {
		return 0
	}
	return max(s.offer.reach, 0)
}

// Offer returns the leader's horizon, for its survey. It is for a cluster whose level has horizons.
func (t *Turn) Offer(v View) time.Duration {
	responders := t.representatives()
	if len(responders) == 0 || len(t.peers.View().Voters) < 3 {
		return t.keepOffer(v.Now, t.offer.horizon)
	}
	conditions := t.conditions(v.Now)
	conditions.Horizon, conditions.Handicap = t.offer.horizon, t.Handicap+t.clocks.MaxReplyDelay()
	horizon, isWorthwhile := schedule.ChooseHorizon(t.sites(v, t.peers.Self(), responders, responders), conditions)
	lacksVoter := t.peers.CountVoters(peers.Any) < len(t.peers.View().Voters)
	if isWorthwhile || (lacksVoter && t.IsOffered()) { // They are of most use then.
		t.offeredUntil = v.Now.Add(offerMemory)
	}
	if lacksVoter && t.hasOffered { // The voter will be back.
		horizon = max(horizon, t.offer.horizon)
	}
	t.hasOffered = true
	return t.keepOffer(v.Now, min(horizon, release.LongestStop))
}

// representatives returns the present members, without the readers that have such a voter in their region.
// Those are hardly farther than it is, and one that is starved of processors measures all its trips as long.
func (t *Turn) representatives() []wire.NodeID {
	return slices.DeleteFunc(t.peers.HeardMembers(), func(node wire.NodeID) bool {
		p := t.peers.Get(node)
		standsIn := func(voter *peers.Peer) bool { return voter.Member().Region == p.Member().Region && !t.isAbsent(voter) }
		return t.isAbsent(p) || (!p.IsVoter() && t.peers.CountVoters(standsIn) > 0)
	})
}

func (t *Turn) keepOffer(now awake.Time, horizon time.Duration) time.Duration {
	if now >= t.offeredUntil {
		return 0
	}
	return horizon
}

// horizonInForce returns how long after now the horizons fall for a slot that is ordered now, or zero if there are none.
func (t *Turn) horizonInForce(v View) time.Duration {
	if !t.IsOffered() {
		return 0
	}
	var stated []time.Duration
	for _, voter := range t.peers.View().Voters {
		if p := t.peers.Get(voter.Node); !p.IsSilent() && p.Report().Horizon.Reach > 0 {
			stated = append(stated, t.arrival(v, p.Node)+p.Report().Horizon.Reach)
		}
	}
	_, horizon := schedule.Votes(stated, len(t.peers.View().Voters), 0)
	if t.hasOffered { // Otherwise the offer is the last leader's, and counts from another place.
		horizon = max(horizon, t.offer.horizon)
	}
	return horizon
}

// needsReceipt reports whether a responder has plain grants, or may be about to.
func (s *Stamper) needsReceipt(p *peers.Peer) bool {
	owesOnlyTimed := func(voter *peers.Peer) bool { return voter.Report().OwesOnlyTimed(p.Peer) }
	return slices.Contains(s.peers.Self().Report().Owes, p.Peer) || s.peers.CountVoters(owesOnlyTimed) == 0
}
