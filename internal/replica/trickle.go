package replica

import (
	"cmp"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A link can be of no use without being silent: reports are small, and pass where the log
// does not. A node that finds such a link calls the peer silent, and both ends then go
// round it as if it were dead (R11).

const (
	// A link trickles if in tricklePatience it carries neither all that was waiting, nor
	// leastCarried bytes. One that carries more is only busy, and a detour would add to the load.
	tricklePatience = 2 * time.Second
	leastCarried    = 512 << 10

	// Each ballot sends the unchosen writes again, so for a while a link may be full of old copies.
	ballotDrain = 10 * time.Second

	// Soundings are this far apart, so that they do not pile up on a narrow link. One that
	// trickled is tested sooner, if it has nothing left to return.
	soundingInterval = 40 * time.Second
	retestAfter      = 10 * time.Second
)

var ballast = make([]byte, leastCarried)

// A flow is what should come over the link with one peer: the log, or this node's writes.
type flow struct {
	peer    *peer
	since   time.Duration
	awaited uint64 // the last slot or write that was waiting then
	carried int    // bytes, since then
}

// stuckFor returns for how long the flow has made too little progress. With no peer, there
// is no link to blame.
func (f *flow) stuckFor(now time.Duration, p *peer, has, wants uint64) time.Duration {
	if p == nil || p != f.peer || has >= f.awaited || f.carried >= leastCarried {
		*f = flow{peer: p, since: now, awaited: wants}
	}
	return now - f.since
}

// watchFlows looks for a link that trickles.
func (r *Replica) watchFlows() {
	if hop := r.stuckHop(); hop != nil {
		r.goRound(hop)
	}
	var feed, leader *peer
	if r.mayBlameLinks() && r.awake > r.takeover.ballotAt+ballotDrain {
		feed, leader = r.directSource(r.reports.feed), r.directSource(r.lead.Leader.Node)
	}
	if r.inflow.stuckFor(r.awake, feed, uint64(r.log.Received()), uint64(r.takeover.knownChosen)) > tricklePatience {
		r.goRound(feed)
	}
	o := &r.origin
	stuck := r.outflow.stuckFor(r.awake, leader, o.lastSeq-uint64(len(o.unchosen)), o.lastSeq)
	if stuck == 0 || stuck <= tricklePatience*time.Duration(1+o.unchosen[0].write.Size()/leastCarried) {
		return // a large write shows no progress until all of it has come
	}
	// Writes also wait for disks, and for the log's way back. Only a probe that is late while
	// the log is not shows that they are still on their way.
	if r.awake > r.takeover.progressAt+tricklePatience && r.log.Received() >= leader.report().Received {
		r.goRound(leader)
	}
}

// stuckHop returns the peer to which this voter's probes go first, if they take too long with nothing
// much ahead of them either way. That is the leader, or the node on a detour to it. This shows a way
// that is dead for the log, or only late, even in a ballot's first seconds if the log has been light.
func (r *Replica) stuckHop() *peer {
	t := &r.takeover
	leader := r.byName[r.lead.Leader.Node]
	if leader == nil || leader == r.self || leader.silent {
		return nil
	}
	// No probe comes back from a process that has ended, however good the link to the one that replaced it.
	if r.awaitsRestart() && leader.Peer != r.lead.Leader {
		return nil
	}
	// A restart does not wait for suspicion, which a long tail may hold off for minutes.
	if (!t.suspects || r.lead.Ballot.Quorum != wire.Joined) && !r.awaitsRestart() {
		return nil
	}
	if r.awake <= max(t.progressAt, leader.logMovedAt)+tricklePatience {
		return nil
	}
	onlyBusy := r.leaderLinkIsBusy() && !r.logOutrunsLink()
	busy := onlyBusy || leader.is(wire.LargeWrite) || r.origin.bytes >= leastCarried
	// After a busy log, this node's own old copies may be ahead of its probes.
	draining := r.awake <= t.ballotAt+ballotDrain && r.pressure.best*leastWindow.bytes >= leastCarried
	if busy || draining || !r.mayBlameLinks() {
		return nil
	}
	return r.byName[cmp.Or(leader.logVia, leader.Node)]
}

// mayBlameLinks reports whether neither this node nor the whole cluster is slow.
func (r *Replica) mayBlameLinks() bool {
	slow := r.lacksSnapshot() || r.self.is(wire.Strained) || r.disk.bytes > mostUnsavedBytes || r.isBacklogged()
	settled := r.countVoters(saying(wire.Current)) >= r.chosen.view.Majority()
	return !slow && (settled || r.awaitsRestart()) && !r.overloaded()
}

// awaitsRestart reports whether this node is a voter that hears no joined majority. A restart or a recovery (R14)
// may then need every voter that runs, so one bad link stops all, and too few suspect the leader to replace it.
func (r *Replica) awaitsRestart() bool {
	return r.isVoter() && r.countVoters(saying(wire.HasJoined)) < r.chosen.view.Majority()
}

// directSource returns a peer if it has the log, and is reached without a detour.
func (r *Replica) directSource(node wire.NodeID) *peer {
	if p := r.byName[node]; p != nil && p != r.self && !p.silent && p.via == "" && p.is(wire.Current) && p.report().Lead == r.lead {
		return p
	}
	return nil
}

// goRound gives up the link with p, once another has proved better. If none does, the
// narrow part is this node's own, or the whole network's.
func (r *Replica) goRound(p *peer) {
	other := func(q *peer) bool { return q != p && q.member.Voter && q.via == "" && !q.sounding.isOverdue(r.awake) }
	apart := func(q *peer) bool { return other(q) && !r.sharesWay(p, q) }
	// A voter that the log is not reaching may well fail the test, which would cost tricklePatience.
	well := func(q *peer) bool { return apart(q) && q.is(wire.Current) }
	q := cmp.Or(r.nearest(well), r.nearest(apart), r.nearest(other))
	if q == nil || p.trickles {
		return
	}
	if r.awake > q.sounding.passedAt+soundingInterval {
		r.sound(q)
		return
	}
	// In a restart, p may itself be waiting for a third voter. So its link must fail the test too.
	if r.awaitsRestart() && !p.sounding.isOverdue(r.awake) {
		r.sound(p)
		return
	}
	// A link that has failed the test which this one passed is no better, and must not become the detour.
	for _, bad := range r.peers {
		if !bad.trickles && (bad == p || bad.sounding.isOverdue(r.awake)) {
			bad.trickles, bad.sounding = true, sounding{next: r.awake + retestAfter}
			r.cfg.Log.Warn("going round a link that only trickles", "peer", bad.Node)
		}
	}
}

// sharesWay reports whether a detour through via would cross between the same two regions.
func (r *Replica) sharesWay(p, via *peer) bool {
	return !r.sameRegion(p) && (r.sameRegion(via) || via.member.Region == p.member.Region)
}

// sounding is the testing of one link with ballast. To test it with the log would stall
// every write each time that it failed.
type sounding struct {
	sentAt, passedAt, next time.Duration
}

// isOverdue reports whether the last test is a recent one, and its ballast has not come back in time.
func (s *sounding) isOverdue(now time.Duration) bool {
	return s.passedAt < s.sentAt && now > s.sentAt+tricklePatience && now < s.next
}

// soundLinks finds out when a link no longer trickles.
func (r *Replica) soundLinks() {
	for _, p := range r.peers {
		if p.trickles {
			r.sound(p)
		}
	}
}

// sound tests the direct way to p, unless that was done lately.
func (r *Replica) sound(p *peer) {
	if s := &p.sounding; r.awake >= s.next {
		s.sentAt, s.next = r.awake, r.awake+soundingInterval
		r.sendVia(p, "", &wire.Sounding{Sent: r.awake, Ballast: ballast})
	}
}

// soundingLimit returns how soon the ballast must be back. A link that was given up must
// show that it carries the log's present rate, since a return to it would otherwise stall every write.
func (r *Replica) soundingLimit(p *peer) time.Duration {
	if !p.trickles {
		return tricklePatience
	}
	atLogRate := time.Duration(leastCarried / max(r.pressure.received.bytes, 1) * float64(time.Second))
	return min(r.roundTrip(r.self, p)+max(atLogRate, lateSlack), tricklePatience)
}

func (r *Replica) onSounding(from *peer, m *wire.Sounding) {
	if !m.Returned {
		r.sendVia(from, "", &wire.Sounding{Sent: m.Sent, Ballast: m.Ballast, Returned: true})
		return
	}
	if len(m.Ballast) <= maxRivalBallast {
		r.onRivalSounding(from, m)
		return
	}
	s, took := &from.sounding, r.awake-m.Sent
	if from.trickles && m.Sent >= s.sentAt {
		s.next = r.awake + retestAfter
	}
	switch {
	case took < r.soundingLimit(from):
		if from.trickles {
			r.cfg.Log.Info("a link no longer trickles", "peer", from.Node)
		}
		s.passedAt, from.trickles = r.awake, false
	case m.Sent == s.sentAt && took < retestAfter:
		// It may have been late only because TCP starts slowly, so it has a second try.
		r.sendVia(from, "", &wire.Sounding{Sent: r.awake, Ballast: ballast})
	}
}
