package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/monitor"
	"github.com/perchdb/perch/internal/replica/peers"
)

// links is a replica's end of the network. Package route judges the links and picks
// the ways (R11). This file tells it only what the protocol expects to come.
type links struct {
	router      route.Router // see Replica.router
	log, writes route.Flow   // from the feed, and to the leader
}

func newLinks(r *Replica) links {
	return links{router: route.Router{
		RoundTrip: func(a, b wire.NodeID) time.Duration { return r.peers.RoundTrip(r.peers.Get(a), r.peers.Get(b)) },
		Send:      r.sendVia,
		Log:       r.cfg.Log,
	}}
}

// router returns the router, with its view of the nodes brought up to date.
func (r *Replica) router() *route.Router {
	router := &r.links.router
	router.Self = routeNode(r.self)
	router.Peers = router.Peers[:0]
	for _, p := range r.peers.Others() {
		router.Peers = append(router.Peers, routeNode(p))
	}
	return router
}

func routeNode(p *peers.Peer) *route.Node {
	n := &p.Route
	n.Name = p.Node
	n.Region = p.Member().Region
	n.Voter = p.IsVoter()
	n.Silent = p.IsSilent()
	n.Report = p.Report()
	return n
}

// logLoad returns what the log asks of the link from the leader.
func (r *Replica) logLoad() route.Load {
	load := r.pressure.LinkLoad()
	load.Lead = r.lead
	load.BallotAge = r.awake.Sub(r.adviser.BallotAt())
	load.SinceCut = r.awake.Sub(r.monitor.DeafAt())
	load.Farthest = r.peers.Farthest()
	load.Received = r.log.Received()
	load.Voters = len(r.chosen.view.Voters)
	return load
}

// reviewWays has the log and the writes sent again where their way has changed.
func (r *Replica) reviewWays() {
	router := r.router()
	router.Review(r.lead.Leader.Node, r.leader != nil)
	for _, p := range r.peers.Others() {
		if r.cfg.Link != nil && (p.IsVoter() || p.Node == r.feeder.Upstream()) {
			p.Route.Read(r.cfg.Link(p.Node))
		}
		r.shipper.Watch(r.awake, p)
		if !router.MoveLog(r.awake, &p.Route, func() route.Backlog { return r.backlogTo(p) }) {
			continue
		}
		r.feeder.Drop(p)
		if p.Node == r.lead.Leader.Node {
			r.origin.rewind(r.awake)
		}
	}
}

func (r *Replica) backlogTo(p *peers.Peer) route.Backlog {
	if o := &r.origin; p.Node == r.lead.Leader.Node && len(o.unchosen) > 0 {
		return route.Backlog{Bytes: o.flight.Bytes, Late: r.now.Mono - o.unchosen[0].since - r.writeTime() - monitor.DetourSlack}
	}
	if bytes, isFed := r.feeder.InFlight(p); isFed {
		return route.Backlog{Bytes: bytes, Late: r.monitor.LagOf(p) - r.monitor.ExpectedLag(r.monitorView(), p)}
	}
	return route.Backlog{}
}

// tendLinks runs once a beat.
func (r *Replica) tendLinks() {
	router := r.router()
	router.Retest(r.awake)
	leader := r.peers.Get(r.lead.Leader.Node)
	if leader == nil {
		return
	}
	roles := route.Roles{
		Leader:    &leader.Route,
		Backups:   r.adviser.Backups(),
		LogRate:   r.pressure.ByteRate(),
		WriteRate: float64(r.origin.flight.Bytes) / r.writeTime().Seconds(),
	}
	router.Audition(r.awake, roles, r.current() && r.adviser.IsSettled(r.awake) && !r.adviser.Misses() && r.mayBlameLinks())
	r.out.Standby = slices.DeleteFunc(router.Standbys(roles), func(s route.Standby) bool {
		_, isFed := r.feeder.InFlight(r.peers.Get(s.To))
		return isFed
	})
}

// watchFlows looks for a degraded link.
func (r *Replica) watchFlows() {
	if hop := r.stuckHop(); hop != nil {
		r.goRound(&hop.Route)
	}
	var feed, leader *route.Node
	if r.mayBlameLinks() && r.awake > r.adviser.BallotAt().Add(route.BallotDrain) {
		feed = r.directSource(r.feeder.Upstream())
		leader = r.directSource(r.lead.Leader.Node)
	}
	l, o := &r.links, &r.origin
	if l.log.StuckFor(r.awake, feed, uint64(r.log.Received()), uint64(r.takeover.knownChosen)) > route.Patience {
		r.goRound(feed)
	}
	stuck := l.writes.StuckFor(r.awake, leader, o.lastSeq-uint64(len(o.unchosen)), o.lastSeq)
	if stuck == 0 || stuck <= route.Patience*time.Duration(1+o.unchosen[0].write.Size()/route.MinCarried) {
		return // a large write shows no progress until all of it has come
	}
	// Writes also wait for disks, and for the log's way back. Only a probe that is late while
	// the log is not shows that they are still on their way.
	if r.awake > r.adviser.ProgressAt().Add(route.Patience) && r.log.Received() >= leader.Report.Received {
		r.goRound(leader)
	}
}

// goRound blames a link. In a restart, its peer may itself be waiting for a third voter, so that needs proof.
func (r *Replica) goRound(n *route.Node) { r.router().Blame(r.awake, n, r.awaitsRestart()) }

// stuckHop returns the peer to which this voter's probes go first, if they take too long with nothing
// much ahead of them either way. That is the leader, or the node on a detour to it. This shows a way
// that is dead for the log, or only late, even in a ballot's first seconds if the log has been light.
func (r *Replica) stuckHop() *peers.Peer {
	leader := r.peers.Get(r.lead.Leader.Node)
	if leader == nil || leader == r.self || leader.IsSilent() || leader.Route.IsSendingLargeMessage(r.awake) {
		return nil
	}
	// No probe comes back from a process that has ended, however good the link to the one that replaced it.
	if r.awaitsRestart() && leader.Peer != r.lead.Leader {
		return nil
	}
	// A restart does not wait for suspicion, which a long tail may hold off for minutes.
	if (!r.adviser.Suspects() || r.lead.Ballot.Quorum != wire.Joined) && !r.awaitsRestart() {
		return nil
	}
	if r.awake <= max(r.adviser.ProgressAt(), leader.Route.LogMovedAt(), r.monitor.DeafAt()).Add(route.Patience) {
		return nil
	}
	load := r.logLoad()
	onlyBusy := r.links.router.WasBusy(r.awake) && !r.links.router.IsOutrun(r.awake, r.lead)
	busy := onlyBusy || leader.Is(wire.LargeWrite) || r.origin.flight.Bytes >= route.MinCarried
	// After a busy log, this node's own old copies may be ahead of its probes.
	draining := load.BallotAge <= route.BallotDrain && load.BestRate >= route.MinCarried
	if busy || draining || !r.mayBlameLinks() {
		return nil
	}
	return r.peers.Get(cmp.Or(leader.Route.Way(wire.LogLane).Via, leader.Node))
}

// mayBlameLinks reports whether neither this node nor the whole cluster is slow.
func (r *Replica) mayBlameLinks() bool {
	slow := r.feeder.LacksSnapshot() || r.self.Is(wire.Strained) || r.disk.bytes > mostUnsavedBytes || r.isBacklogged()
	settled := r.peers.HasMajority(peers.Saying(wire.Current))
	return !slow && (settled || r.awaitsRestart()) && !r.pressure.IsOverloaded(r.awake)
}

// awaitsRestart reports whether this node is a voter that hears no joined majority. A restart or a recovery (R14)
// may then need every voter that runs, so one bad link stops all, and too few suspect the leader to replace it.
func (r *Replica) awaitsRestart() bool { return r.self.IsVoter() && !r.hearsJoinedMajority() }

// directSource returns a peer if it has the log, is reached without a detour, and is not in the midst of a large message.
func (r *Replica) directSource(node wire.NodeID) *route.Node {
	p := r.peers.Get(node)
	if p == nil || p == r.self || p.IsSilent() || p.Route.IsSendingLargeMessage(r.awake) {
		return nil
	}
	if !p.Route.IsDirect() || !p.Is(wire.Current) || p.Report().Lead != r.lead {
		return nil
	}
	return &p.Route
}
