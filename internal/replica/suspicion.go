package replica

import (
	"time"

	"github.com/perchdb/perch/internal/health"
	"github.com/perchdb/perch/internal/wire"
)

const (
	// basePatience is how overdue a probe may be before the leader is suspected, on
	// top of a share of its round trip. A wrong suspicion ends no lease, so this can
	// be little more than the network's ordinary spikes.
	basePatience = 100 * time.Millisecond

	// Patience doubles for each ballot whose probes come back for less than
	// settledBallot, and halves again for each calmSpell in which half would have done.
	settledBallot = 2 * time.Second
	calmSpell     = time.Second
	mostHasty     = 16

	// Every ballot sends the unchosen writes again. On a narrow link they queue behind
	// the last ballot's, and patience must be able to outlast a full queue.
	longestPatience = 5 * time.Minute

	// Reports do not wait in that queue, so silence is excused for this long at most.
	longestSilence = 5 * time.Second

	// A leader that is never overdue for long, but often a little, is suspected once
	// that adds up to this many patiences.
	slowLeaderPatiences = 4
)

// patience returns how overdue the leader may be. If it is too short, ballots
// follow one another until it has grown, which costs work but not progress.
func (r *Replica) patience(roundTrip time.Duration) time.Duration {
	patience := basePatience + roundTrip/20
	if r.cfg.Tuning.Patience > 0 {
		patience = r.cfg.Tuning.Patience
	}
	return max(patience, min(patience<<r.takeover.hasty, longestPatience))
}

// watchLeader decides whether this voter wants another leader. It goes by its own
// probes alone, which no responder can delay, so it never blames the leader for one.
func (r *Replica) watchLeader(elapsed time.Duration) {
	t := &r.takeover
	if r.countVoters(saying(wire.HasJoined)) >= r.chosen.view.Majority() {
		t.quorumAt = r.awake
	}
	if !r.isVoter() || !r.hasLeader() {
		t.suspects = r.isVoter()
		return
	}
	leader := r.peer(r.lead.Leader.Node)
	roundTrip, excuse := r.roundTrip(r.self, leader), 2*r.generalDelay()+r.freezeExcuse()
	overdue := r.awake - t.progressAt - probeInterval - roundTrip - excuse - max(r.queueExcuse(leaderQueueExcuse), r.startExcuse())
	patience := r.patience(roundTrip)

	weight := health.Punctual
	if overdue > 2*lateSlack {
		weight = health.Frozen
	} else if overdue > lateSlack {
		weight = health.Late
	}
	t.slowness.Observe(elapsed, weight)
	t.slowness.Cap(slowLeaderPatiences*patience + patience/2)
	silentFor := beat + min(patience, longestSilence)
	gone := leader != r.self && (leader.Peer != r.lead.Leader || r.awake > leader.heard+silentFor+excuse)
	stranded := r.lead.Ballot.Quorum == wire.Joined && r.awake > t.quorumAt+silentFor
	suspected := t.suspects
	t.suspects = gone || stranded || overdue > patience || t.slowness.Over(slowLeaderPatiences*patience)
	if t.suspects && !suspected {
		r.cfg.Log.Info("suspecting the leader", "leader", leader.Node, "unheard", r.awake-leader.heard, "stranded", stranded, "overdue", overdue, "patience", patience)
	}

	// A leader's own probes cross no link, so it goes by how long slots wait to be chosen.
	if overdue > patience/2 || r.timeline.Lag(r.awake, r.log.Chosen()) > calmSpell {
		t.calmSince = r.awake
	} else if t.hasty > 0 && t.progressAt > t.calmSince+calmSpell {
		t.hasty, t.calmSince = t.hasty-1, r.awake
	}
}

// generalDelay returns how overdue the answers of a majority of voters are. That much
// is the fault of this node or of the whole network, and no other leader would mend it.
func (r *Replica) generalDelay() time.Duration {
	return r.nearestMajority(func(p *peer) time.Duration {
		if p == r.self {
			return 0
		}
		return min(max(r.now.Mono-p.answered-beat-r.roundTrip(r.self, p), 0), longestSilence)
	})
}
