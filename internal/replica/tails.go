package replica

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// When disks decide (R14), a ballot waits for the promise of every voter that is heard. A promise travels in one
// message. On a narrow link nothing shows for seconds, and probes wait behind. Another ballot
// would only queue another copy. So the sender, which alone knows the size, says that a long tail is on its
// way, and the ballot's owner repeats that while it waits.
//
// This bears only on when a leader is suspected of being slow. A link may also be dead, so the
// excuse lasts no longer than the tail would take at repeatRate, doubled as patience is.

// transit is what this node has sent of a tail under the present ballot. Times are on the awake clock.
type transit struct {
	until     time.Duration // by when it should have arrived
	through   wire.Slot     // at the owner: the last slot that it has proposed out of phase 1
	excusedAt time.Duration // the leader's lateness counts from then: see excuseTail
}

// allowFor gives some entries time to arrive, unless they are too short to matter.
func (r *Replica) allowFor(from time.Duration, entries []wire.Entry) {
	bytes := 0
	for i := range entries {
		bytes += entries[i].Size()
	}
	if bytes < repeatRate || r.lead.Ballot.Quorum == wire.Joined {
		return
	}
	t := &r.takeover.transit
	t.until = max(t.until, from+r.doubled(time.Duration(bytes)*time.Second/repeatRate))
}

// allowForProposals notes what the ballot's owner has just proposed out of its phase 1.
func (r *Replica) allowForProposals() {
	t := &r.takeover.transit
	after := max(t.through, r.log.Chosen())
	if r.lead.Ballot.Quorum != wire.Joined && r.log.Received() > after {
		t.through = r.log.Received()
		r.allowFor(r.awake, r.log.Slice(after, t.through, 2*promiseBytes))
	}
}

// hasTailInTransit reports whether a long tail of this node's may still be on its way. The owner says so only
// while some voter lacks its proposals, or while it lacks such a promise. A joined majority need wait for neither.
func (r *Replica) hasTailInTransit() bool {
	if r.lead.Ballot.Quorum == wire.Joined || r.countVoters(saying(wire.HasJoined)) >= r.chosen.view.Majority() {
		return false
	}
	t := &r.takeover
	inTime := r.awake < t.transit.until
	if r.lead.Leader != r.self.Peer {
		return inTime
	}
	isAwaited := func(p *peer) bool {
		if p == r.self || p.report().Lead.Ballot != r.lead.Ballot {
			return false
		}
		if inTime && p.report().Received < t.transit.through {
			return true
		}
		return r.leader == nil && p.is(wire.LongTail) && !t.recovery.Has(p.Peer, r.log.Chosen())
	}
	return r.countVoters(isAwaited) > 0
}

// excuseTail keeps probes from counting as late while the leader waits for a tail, and for a round trip after.
func (r *Replica) excuseTail(leader *peer) {
	if leader.is(wire.LongTail) && leader.report().Lead == r.lead {
		r.takeover.transit.excusedAt = r.awake + r.farthest()
	}
}
