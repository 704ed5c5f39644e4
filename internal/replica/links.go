package replica

import (
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/wire"
)

// Each ballot sends the unchosen writes again, so for a while a link may be full of old copies.
const ballotDrain = 10 * time.Second

// links is a replica's view of the network. Package route judges it, and is told only what the
// protocol expects to come (R11).
type links struct {
	router      route.Router
	log, writes route.Flow // from the feed, and to the leader
	mostAreFull bool       // of those to the voters that would make a majority with this node
}

func (r *Replica) newLinks() links {
	return links{router: route.Router{
		Self:      &r.self.way,
		RoundTrip: func(a, b wire.NodeID) time.Duration { return r.roundTrip(r.peer(a), r.peer(b)) },
		Send:      func(to wire.NodeID, probe *wire.LinkProbe) { r.sendVia(r.peer(to), "", probe) },
		Log:       r.cfg.Log,
	}}
}

func (p *peer) via() wire.NodeID { return p.way.Via() }

// describeWay brings the router's view of a peer up to date.
func (p *peer) describeWay() *route.Node {
	p.way.Name = p.Node
	p.way.Region = p.member.Region
	p.way.Voter = p.member.Voter
	p.way.Silent = p.silent
	p.way.Report = &p.report
	return &p.way
}

func (r *Replica) reviewLinks() {
	router := &r.links.router
	router.Self = r.self.describeWay()
	router.Peers = router.Peers[:0]
	for _, p := range r.peers {
		router.Peers = append(router.Peers, p.describeWay())
	}
	router.Review(func(node wire.NodeID) {
		r.byName[node].feed.active = false
		if node == r.lead.Leader.Node {
			r.origin.rewind(r.awake)
		}
	})
	if !r.empty() {
		roomy := r.countVoters(func(p *peer) bool { return !r.linkIsFull(p) })
		r.links.mostAreFull = roomy < r.chosen.view.Majority() && r.countVoters(r.linkIsFull) > 0
	}
}

func (r *Replica) linkIsFull(p *peer) bool {
	return p != r.self && r.cfg.LinkIsFull != nil && r.cfg.LinkIsFull(p.Node)
}

// logIsQueued reports whether the log waits for the leader's links. Its lateness is then no
// node's fault, and another leader would only send it all again.
func (r *Replica) logIsQueued() bool {
	leader := r.byName[r.lead.Leader.Node]
	return leader != nil && !leader.silent && leader.is(wire.LinksFull)
}

// watchFlows looks for a degraded link.
func (r *Replica) watchFlows() {
	var feed, leader *route.Node
	if r.mayBlameLinks() {
		feed = r.directSource(r.reports.feed)
		leader = r.directSource(r.lead.Leader.Node)
	}
	l, o := &r.links, &r.origin
	if l.log.StuckFor(r.awake, feed, uint64(r.log.Received()), uint64(r.takeover.knownChosen)) > route.Patience {
		l.router.Blame(r.awake, feed)
	}
	stuck := l.writes.StuckFor(r.awake, leader, o.lastSeq-uint64(len(o.unchosen)), o.lastSeq)
	if stuck == 0 || stuck <= route.Patience*time.Duration(1+o.unchosen[0].write.Size()/route.MinCarried) {
		return // a large write shows no progress until all of it has come
	}
	// Writes also wait for disks, and for the log's way back. Only a probe that is late while
	// the log is not shows that they are still on their way.
	if r.awake > r.takeover.progressAt+route.Patience && r.log.Received() >= leader.Report.Received {
		l.router.Blame(r.awake, leader)
	}
}

// mayBlameLinks reports whether neither this node nor the whole cluster is slow.
func (r *Replica) mayBlameLinks() bool {
	slow := r.lacksSnapshot() || r.self.is(wire.Strained) || r.refusesLog() || r.isBacklogged()
	settled := r.awake > r.takeover.ballotAt+ballotDrain && r.countVoters(saying(wire.Current)) >= r.chosen.view.Majority()
	return !slow && settled && !r.overloaded()
}

// directSource returns a peer if it has the log, and is reached without a detour.
func (r *Replica) directSource(node wire.NodeID) *route.Node {
	p := r.byName[node]
	if p == nil || p == r.self || p.silent || p.via() != "" || !p.is(wire.Current) || p.report.Lead != r.lead {
		return nil
	}
	return &p.way
}
