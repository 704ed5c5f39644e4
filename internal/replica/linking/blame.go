package linking

import (
	"cmp"
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// WatchFlows looks for a degraded link.
func (l *Links) WatchFlows(v *View) {
	if hop := l.stuckHop(v); hop != nil {
		l.Blame(v, &hop.Route)
	}
	var feed, leader *route.Node
	if l.mayBlame(v) && v.Now > l.cfg.Adviser.BallotAt().Add(route.BallotDrain) {
		feed = l.directSource(v, l.cfg.Feeder.Upstream())
		leader = l.directSource(v, v.Lead.Leader.Node)
	}
	if l.log.StuckFor(v.Now, feed, uint64(v.Received), uint64(v.KnownChosen)) > route.Patience {
		l.Blame(v, feed)
	}
	stuck := l.writes.StuckFor(v.Now, leader, v.Writes.Chosen, v.Writes.Last)
	if stuck <= route.Patience*time.Duration(1+v.Writes.OldestSize/route.MinCarried) {
		return // a large write shows no progress until all of it has come
	}
	// Writes also wait for disks, and for the log's way back. Only a probe that is late while
	// the log is not shows that they are still on their way.
	if v.Now > l.cfg.Adviser.ProgressAt().Add(route.Patience) && v.Received >= leader.Report.Received {
		l.Blame(v, leader)
	}
}

// Blame goes round a link. In a restart, its peer may itself be waiting for a third voter, so that needs proof.
func (l *Links) Blame(v *View, n *route.Node) { l.Router().Blame(v.Now, n, v.AwaitsRestart) }

// stuckHop returns the peer to which this voter's probes go first, if they take too long with nothing
// much ahead of them either way. That is the leader, or the node on a detour to it. This shows a way
// that is dead for the log, or only late, even in a ballot's first seconds if the log has been light.
func (l *Links) stuckHop(v *View) *peers.Peer {
	table, adviser, router := l.cfg.Peers, l.cfg.Adviser, l.cfg.Router
	leader := table.Get(v.Lead.Leader.Node)
	if leader == nil || leader == table.Self() || leader.IsSilent() || leader.Route.IsSendingLargeMessage(v.Now) {
		return nil
	}
	// No probe comes back from a process that has ended, however good the link to the one that replaced it.
	if v.AwaitsRestart && leader.Peer != v.Lead.Leader {
		return nil
	}
	// A restart does not wait for suspicion, which a long tail may hold off for minutes.
	if (!adviser.Suspects() || v.Lead.Ballot.Quorum != wire.Joined) && !v.AwaitsRestart {
		return nil
	}
	if v.Now <= max(adviser.ProgressAt(), leader.Route.LogMovedAt(), l.cfg.Monitor.DeafAt()).Add(route.Patience) {
		return nil
	}
	load := l.Load(v)
	onlyBusy := router.WasBusy(v.Now) && !router.IsOutrun(v.Now, v.Lead)
	busy := onlyBusy || leader.Is(wire.LargeWrite) || v.Writes.Bytes >= route.MinCarried
	// After a busy log, this node's own old copies may be ahead of its probes.
	draining := load.BallotAge <= route.BallotDrain && load.BestRate >= route.MinCarried
	if busy || draining || !l.mayBlame(v) {
		return nil
	}
	return table.Get(cmp.Or(leader.Route.Way(wire.LogLane).Via, leader.Node))
}

// mayBlame reports whether neither this node nor the whole cluster is slow.
func (l *Links) mayBlame(v *View) bool {
	slow := v.IsSlow || l.cfg.Feeder.LacksSnapshot() || l.cfg.Peers.Self().Is(wire.Strained)
	settled := l.cfg.Peers.HasMajority(peers.Saying(wire.Current))
	return !slow && (settled || v.AwaitsRestart) && !v.IsOverloaded
}

// directSource returns a peer if it has the log, is reached without a detour, and is not in the midst of a large message.
func (l *Links) directSource(v *View, node wire.NodeID) *route.Node {
	p := l.cfg.Peers.Get(node)
	if p == nil || p == l.cfg.Peers.Self() || p.IsSilent() || p.Route.IsSendingLargeMessage(v.Now) {
		return nil
	}
	if !p.Route.IsDirect() || !p.Is(wire.Current) || p.Report().Lead != v.Lead {
		return nil
	}
	return &p.Route
}
