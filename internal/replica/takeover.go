package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/health"
	"github.com/perchdb/perch/internal/paxos"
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

	// A restart by R14 first listens for this long. Each further disk makes it safer,
	// and an old disk may not even know of all the voters.
	restartGrace = time.Second

	// A promise carries about this much of the tail at a time.
	promiseBytes = 16 << 20

	// Repeats of a promise take no more than this many bytes a second. The first is
	// more often slow than lost.
	repeatRate = 64 << 10
)

// takeover is a voter's part in replacing the leader.
//
// There is no election. A voter whose probes stop coming back says so in its
// reports, which binds it to nothing. Any voter that sees a majority saying so
// moves to the first backup's ballot and sends its promise unasked. So suspicion
// and phase 1 take one round trip together, while the old leader's lease as a
// responder is running out anyway.
type takeover struct {
	backups []wire.NodeID // as the last leader ranked them

	// knownChosen is the most that any peer has seen chosen. The lead's ballot is at
	// least as high as that peer's was.
	knownChosen wire.Slot

	ballotAt   time.Duration // when the ballot began, on the awake clock
	hasty      int           // how many times patience is doubled
	calmSince  time.Duration
	progressAt time.Duration // when the latest probe to come back was sent
	slowness   health.Lateness
	quorumAt   time.Duration // when a majority of joined voters was last heard
	suspects   bool

	slowStart      time.Duration // see allowSlowStart
	slowStartUntil time.Duration

	repeatAt time.Duration // when this node's promise is next sent
	nextPage wire.Slot     // where it ended, if there was more
	recovery paxos.Recovery

	// early is what was submitted to this node in the belief that it leads.
	early      []earlySubmit
	earlyBytes int
}

type earlySubmit struct {
	from *peer
	*wire.Submit
}

func (t *takeover) progress(probeAt time.Duration) { t.progressAt = max(t.progressAt, probeAt) }

func (t *takeover) keepEarly(from *peer, s *wire.Submit) {
	size := batchBytes >> 8 // so that probes count too
	for i := range s.Writes {
		size += s.Writes[i].Size()
	}
	if t.earlyBytes+size <= mostEarlyBytes {
		t.early, t.earlyBytes = append(t.early, earlySubmit{from, s}), t.earlyBytes+size
	}
}

// hasLeader reports whether this node knows whose turn it is to order writes.
func (r *Replica) hasLeader() bool { return r.lead.Leader.Node != "" }

// follow moves to a lead, if it is later than this node's. Whatever message it
// comes in, moving to a higher ballot is a promise.
func (r *Replica) follow(lead wire.Lead) {
	order := lead.Compare(r.lead)
	if order < 0 || (order == 0 && (r.hasLeader() || lead.Leader.Node == "")) {
		return
	}
	if lead.Ballot.Era != r.lead.Ballot.Era && !r.enterEra(lead.Ballot) {
		return
	}
	t := &r.takeover
	if lead.Ballot != r.lead.Ballot {
		r.adopt(lead)
	} else if order > 0 {
		r.counters.Handovers++
	}
	if lead.Leader != r.self.Peer {
		t.early, t.earlyBytes = nil, 0
	}
	r.lead, r.leader = lead, nil
	t.suspects, t.slowness = false, 0
	t.progressAt = r.awake + r.farthest() // time for phase 1
	r.allowSlowStart()
	r.origin.rewind(r.awake)
	r.cfg.Log.Info("following", "leader", lead.Leader.Node, "ballot", lead.Ballot, "turn", lead.Turn)
}

func (r *Replica) adopt(lead wire.Lead) {
	t := &r.takeover
	r.log.Adopt(lead.Ballot)
	r.timeline = health.Timeline{}
	r.counters.Ballots++
	// A restart takes a few ballots however patient its voters are.
	if r.isVoter() && t.progressAt < t.ballotAt+settledBallot && r.lead.Ballot.Quorum == lead.Ballot.Quorum && r.hasLeader() {
		t.hasty = min(t.hasty+1, mostHasty)
	}
	t.ballotAt, t.calmSince, t.repeatAt, t.recovery = r.awake, r.awake, 0, paxos.Recovery{}
	if old := r.byName[r.lead.Leader.Node]; old != nil && r.lead.Leader != lead.Leader && r.lead.Ballot.Quorum == wire.Joined {
		old.shun(r.awake)
	}
	for _, p := range r.peers {
		p.feed.active = false
	}
}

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

// steer takes the next step toward having a leader, if one is due.
func (r *Replica) steer() {
	r.self.report.Flags, r.self.report.Lead = r.flags(), r.lead
	if r.isVoter() {
		r.replaceLeader()
	}
	r.promise()
	if r.leader == nil && r.lead.Leader == r.self.Peer {
		r.takeOver()
	}
	if r.leader == nil {
		return
	}
	r.fill()
	if r.lead.Ballot.Quorum != wire.Joined {
		r.endRestart()
	}
}

// endRestart returns to the usual quorum, so that disks stop counting, once a majority
// has joined. It gives the rest a moment, as one of them may be the best leader.
func (r *Replica) endRestart() {
	joined := r.countVoters(saying(wire.HasJoined))
	if joined < r.chosen.view.Majority() || (joined < r.countVoters(saying(0)) && r.awake < r.leader.since+restartGrace) {
		return
	}
	if best := r.successor(""); best != nil {
		r.nominate(best, 1, wire.Joined)
	}
}

// replaceLeader moves to a backup's ballot if a majority wants a change.
func (r *Replica) replaceLeader() {
	view := r.chosen.view
	quorum, fit := wire.Joined, wire.HasJoined
	if r.countVoters(saying(wire.HasJoined)) < view.Majority() {
		if quorum, fit = r.restartQuorum(), wire.WholeDisk; quorum == wire.Joined {
			return
		}
	}
	if p, rounds := r.wantedLeader(fit); p != nil {
		r.nominate(p, rounds, quorum)
	}
}

// wantedLeader returns the backup whose turn it is, if a majority of the voters that are
// fit to vote wants a change, and how many rounds higher its ballot is.
func (r *Replica) wantedLeader(fit wire.Flags) (_ *peer, rounds uint64) {
	wanting := r.countVoters(func(p *peer) bool { return p.is(fit|wire.Suspects) && p.report.Lead.Compare(r.lead) == 0 })
	if wanting < r.chosen.view.Majority() {
		return nil, 0
	}
	// Voters that disagree on who is fit to lead agree on the ranking, and the one that
	// has passed over more backups has the higher ballot.
	candidates := r.candidates()
	for i, node := range slices.Concat(candidates, candidates, []wire.NodeID{r.lead.Leader.Node}) {
		p := r.byName[node]
		if p == nil || (i < len(candidates) && !r.fitToLead(p)) {
			continue // the second time round, any that can vote will do
		}
		if p.member.Voter && !p.silent && p.is(fit) && !p.is(wire.Leaving) && r.hearsMajority(p) {
			return p, uint64(i) + 1
		}
	}
	return nil, 0
}

// restartQuorum returns the quorum with which the voters that are heard can go on
// although no majority of them has joined, or Joined if they cannot (R14).
func (r *Replica) restartQuorum() wire.Quorum {
	view, disks := r.chosen.view, r.countVoters(saying(wire.WholeDisk))
	switch {
	case r.awake < max(r.takeover.quorumAt, r.life.started)+restartGrace:
	case r.isBehind(): // the voters may have changed
	case disks >= paxos.DisksNeeded(view, wire.Disks):
		return wire.Disks
	case r.lead.Ballot.Quorum == wire.Forced && disks >= view.Majority():
		return wire.Forced
	}
	return wire.Joined
}

// candidates lists the other voters in the order in which they should lead next.
func (r *Replica) candidates() []wire.NodeID {
	old := r.lead.Leader.Node
	candidates := slices.DeleteFunc(slices.Clone(r.takeover.backups), func(n wire.NodeID) bool { return n == old })
	for _, node := range r.rank(old) {
		if !slices.Contains(candidates, node) {
			candidates = append(candidates, node)
		}
	}
	return candidates
}

func (r *Replica) hearsMajority(p *peer) bool {
	heard := 0
	for _, v := range r.chosen.view.Voters {
		if p.report.Hears(v.Node) {
			heard++
		}
	}
	return heard >= r.chosen.view.Majority() || p == r.self || p.is(wire.Leased)
}

func (r *Replica) nominate(p *peer, rounds uint64, quorum wire.Quorum) {
	ballot := r.lead.Ballot
	ballot.Round, ballot.Owner, ballot.Quorum = ballot.Round+rounds, p.Incarnation, quorum
	r.follow(wire.Lead{Ballot: ballot, Leader: p.Peer})
}

// promise sends the ballot's owner this node's tail, until the owner leads. A reader
// does so too if the owner is slow to, since the tail may be what makes it a voter.
func (r *Replica) promise() {
	if r.lead.Turn > 0 || !r.hasLeader() || !r.log.Promised() {
		return
	}
	owner := r.peer(r.lead.Leader.Node)
	if owner.is(wire.Leading) && owner.report.Lead.Ballot == r.lead.Ballot {
		return
	}
	if !r.isVoter() && r.awake < r.takeover.ballotAt+2*r.farthest()+beat {
		return
	}
	// Slots that the owner may lack are sent along, to save it fetching them.
	t, after := &r.takeover, max(r.log.Base(), min(r.log.Chosen(), owner.report.Chosen))
	if r.awake < t.repeatAt && (t.nextPage == 0 || after < t.nextPage) {
		return
	}
	p := &wire.Promise{Ballot: r.lead.Ballot, Flags: r.flags() & wire.WholeDisk, After: after}
	p.Entries = r.log.Slice(after, r.log.Highest(), promiseBytes)
	t.repeatAt, t.nextPage = r.awake+r.roundTrip(r.self, owner)+2*beat, 0
	for i := range p.Entries {
		t.repeatAt += time.Duration(p.Entries[i].Size()) * time.Second / repeatRate
	}
	if end := after + wire.Slot(len(p.Entries)); end < r.log.Highest() {
		p.More, t.nextPage = true, end
	}
	r.send(owner, p)
}

func (r *Replica) onPromise(from *peer, p *wire.Promise) {
	if r.empty() || p.Ballot.Owner != r.self.Incarnation {
		return
	}
	r.follow(wire.Lead{Ballot: p.Ballot, Leader: r.self.Peer})
	if p.Ballot == r.lead.Ballot && r.lead.Turn == 0 && r.leader == nil {
		r.takeover.recovery.Add(from.Peer, p)
	}
}

// takeOver starts to lead, if it is this node's turn and it can.
func (r *Replica) takeOver() {
	if r.lead.Turn > 0 {
		if r.log.Received() == r.lead.After {
			r.startLeading()
		}
		return
	}
	if r.log.Received() != r.log.Chosen() {
		return
	}
	tail, complete := r.takeover.recovery.Tail(r.chosen.view, r.lead.Ballot.Quorum, r.log.Chosen())
	for i := range tail {
		r.receive(&tail[i], r.parse(tail[i].Command))
	}
	if complete {
		r.takeover.recovery = paxos.Recovery{}
		r.startLeading()
	}
}
