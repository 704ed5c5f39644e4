package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file is for R37, in runs whose voters have shares. A disk here has every key, so a loss would not show in an
// answer. So checkCustody works out what the disks would have, and a node copies only what its sources store.

const maxSplitNodes = 14

var replicaFaults = []fault{
	{"lost replica", (*nemesis).loseReplica},
	{"starved keepers", (*nemesis).starveKeepers},
	{"new share", (*nemesis).changeShare},
	{"replaced keeper", (*nemesis).replaceKeeper},
	{"new replica", (*nemesis).addReplica},
}

// splitVoters gives most voters a share and keepers, each replica in its own way.
func (w *World) splitVoters() {
	w.AwaitLeader().Spread(200 << w.rand.IntN(8))
	voters := w.Voters()
	for i, voter := range voters {
		cut := pick(w, 2, 2, 3)
		if len(voters) > 3 {
			cut = pick(w, 1, 2, 2)
		}
		if i > 0 && w.chance(0.15) {
			continue
		}
		shares := shuffled(w, equalShares(cut))
		if cut == 1 {
			shares = []share.Share{share.None, share.Whole}
		}
		w.Split(voter, shares[0], shares[1:]...)
	}
}

func equalShares(cut int) (shares []share.Share) {
	for i := range cut {
		part, _ := share.New(i+1, cut)
		shares = append(shares, part)
	}
	return shares
}

// Split adds readers with some shares to a voter's region, narrows the voter where it is, and waits for all that.
// Spreading must be on.
func (w *World) Split(voter *Node, own share.Share, others ...share.Share) (added []*Node) {
	w.Run(100 * time.Millisecond) // so that the switch is on the disks
	isSettled := func() bool {
		return all(w.nodes, func(n *Node) bool {
			m, _ := w.newestView().Member(n.Name)
			return n.halted || n.Serving() && m.Share == n.disk.share && m.Incarnation == n.process.incarnation
		})
	}
	for _, part := range others {
		n := w.newKeeper(voter.Region, part)
		added = append(added, n)
		for deadline := w.now + recoverWithin; !slices.Contains(w.Members(), n) && w.now < deadline; w.Run(500 * time.Millisecond) {
			_ = voter.AddMember(n).Wait() // It is asked again.
		}
	}
	w.Await("the new readers serve", recoverWithin, isSettled)
	voter.TrimLog()
	voter.Share = own
	voter.Narrow(own)
	w.Await("the voter serves with its share", recoverWithin, isSettled)
	return added
}

func (w *World) newKeeper(region string, part share.Share) *Node {
	n := w.NewNode(region)
	n.Share = part
	n.Crash()
	n.Start()
	return n
}

func (w *World) newestView() *roster.View {
	c := w.ledger.newest
	return roster.New(c.Version, c.Members, c.Roster)
}

// Replica returns a voter and its keepers, as of the newest checkpoint on any disk.
func (w *World) Replica(voter *Node) []*Node {
	return w.membersWhere(func(m wire.Member) bool { return roster.ReplicaOf(m) == voter.Name })
}

// supplies reports whether a node can give a snapshot of a share: from its own disk, or from running keepers (R38).
func (n *Node) supplies(wanted share.Share) bool {
	if n.disk.share.Contains(wanted) {
		return true
	}
	var shares []share.Share
	for _, other := range n.world.nodes {
		standsStill := other.Up() && other.disk.checkpointSlot() == n.disk.checkpointSlot()
		if other.disk.checkpoint() != nil && (standsStill || n.Leased() && other.Leased()) {
			shares = append(shares, other.disk.share)
		}
	}
	fewest, _ := share.Copies(shares, wanted)
	return fewest > 0
}

// checkCustody fails the run if the loss of some minority of replicas, with all that are bad now, would lose a released slot.
func (w *World) checkCustody() {
	if !w.options.SplitsVoters || w.acceptsLosses() {
		return
	}
	view, voters := w.newestView(), w.Voters()
	w.forgetMended()
	for set := range 1 << len(voters) {
		var good []*Node
		lost := 0
		for i, voter := range voters {
			nodes := w.Replica(voter)
			if set>>i&1 == 1 || slices.ContainsFunc(nodes, func(n *Node) bool { return slices.Contains(w.unmended, n) }) {
				lost++
			} else {
				good = append(good, nodes...)
			}
		}
		if lost > (len(voters)-1)/2 {
			continue
		}
		for _, bin := range share.Edges(roster.SharesOf(view.Members)) {
			if through := rebuilds(good, voters, bin); through < w.ledger.newest.Slot {
				w.Failf("wrong answer: %v alone would have bin %d only through slot %d of %d", good, bin, through, w.ledger.newest.Slot)
			}
		}
	}
}

// forgetMended drops the nodes that pass for good again, as an operator would see it.
func (w *World) forgetMended() {
	w.unmended = slices.DeleteFunc(w.unmended, func(n *Node) bool {
		m, _ := w.newestView().Member(n.Name)
		return n.Status().Flags.Has(wire.HasJoined) && m.Incarnation == n.process.incarnation
	})
}

// rebuilds returns the last slot that some disks have of a bin. Only voters' logs count, since the others may trim at will.
func rebuilds(nodes, voters []*Node, bin share.Bin) (through wire.Slot) {
	for _, n := range nodes {
		if d := n.disk; d.share.Has(bin) {
			through = max(through, d.checkpointSlot(), min(d.vote.Chosen, d.last()))
		}
	}
	for range voters {
		for _, n := range nodes {
			if slices.Contains(voters, n) && n.disk.trimmed <= through {
				through = max(through, n.disk.last())
			}
		}
	}
	return through
}

// badVoters returns the nodes whose replicas some bad disks may make bad. Any reader of a region may become a keeper there.
func (n *nemesis) badVoters(bad []*Node) []*Node {
	if !n.options.SplitsVoters {
		return bad
	}
	return where(n.nodes, func(node *Node) bool {
		return slices.ContainsFunc(bad, func(b *Node) bool { return b.Region == node.Region && !b.halted })
	})
}

// keepTrimming has every disk as short of room as can be.
func (n *nemesis) keepTrimming() {
	for _, node := range some(n.World, n.nodes) {
		node.disk.trim()
	}
	n.checkCustody()
	n.later(n.scale(10*time.Millisecond, 300*time.Millisecond), n.keepTrimming)
}

// loseReplica empties or rolls back the disks of a replica, or of some of its nodes.
func (n *nemesis) loseReplica(*Node) {
	nodes := n.Replica(pick(n.World, n.Voters()...))
	for _, node := range pick(n.World, nodes, some(n.World, nodes)) {
		pick(n.World, n.emptyDisk, n.emptyDisk, n.oldDisk)(node)
	}
}

// starveKeepers keeps the log from most nodes that have some bin, while the voters go on. It may then spoil another.
func (n *nemesis) starveKeepers(*Node) {
	w := n.World
	bin := share.Bin(w.rand.IntN(share.Bins))
	keepers := shuffled(w, where(w.Members(), func(m *Node) bool { return m.disk.share.Has(bin) }))
	for _, node := range where(keepers[min(w.rand.IntN(2), len(keepers)):], func(m *Node) bool { return !slices.Contains(w.Voters(), m) }) {
		n.takeAway(node)
	}
	if len(keepers) > 0 && w.chance(0.5) {
		n.later(n.span(), func() { n.emptyDisk(keepers[0]) })
	}
}

// changeShare rebuilds a node with another share. That may leave its replica short, until the operator adds what it says.
func (n *nemesis) changeShare(node *Node) {
	w := n.World
	part := pick(w, slices.Concat(equalShares(1), equalShares(2), equalShares(3), equalShares(4), []share.Share{share.None})...)
	old := node.Share
	node.Share = part
	if n.emptyDisk(node); node.Up() || node.disk.checkpoint() != nil {
		node.Share = old
		return
	}
	w.probes["rebuilt with another share"]++
	n.later(w.between(time.Second, 3*time.Second), w.addLackingShares)
}

// replaceKeeper adds a reader with a keeper's share, and keeps trying to remove that keeper.
func (n *nemesis) replaceKeeper(*Node) {
	w := n.World
	keepers := w.membersWhere(func(m wire.Member) bool { return m.Completes != "" })
	if len(keepers) == 0 || len(w.nodes) >= maxSplitNodes {
		return
	}
	old := pick(w, keepers...)
	n.anyMember().AddMember(w.newKeeper(old.Region, old.Share))
	n.persist(func() bool { return slices.Contains(w.Members(), old) }, func() { n.remove(old) })
}

// addReplica adds a voter with a share, and its keeper.
func (n *nemesis) addReplica(*Node) {
	w := n.World
	if len(w.nodes)+2 > maxSplitNodes || len(w.Voters()) >= 5 {
		return
	}
	region := pick(w, w.regions...)
	voter, keeper := w.newKeeper(region, equalShares(2)[0]), w.newKeeper(region, equalShares(2)[1])
	n.persist(func() bool { return !slices.Contains(w.Voters(), voter) }, func() {
		for _, node := range []*Node{voter, keeper} {
			if !slices.Contains(w.Members(), node) {
				n.anyMember().AddMember(node)
				return
			}
		}
		n.promote(voter)
	})
}

// persist gives an order again and again, for as long as it is wanted and the faults go on.
func (n *nemesis) persist(isWanted func() bool, order func()) {
	n.later(n.scale(20*time.Millisecond, time.Second), func() {
		if isWanted() {
			order()
			n.persist(isWanted, order)
		}
	})
}

// addLackingShares plays the operator of the nodes that say what their replicas lack.
func (w *World) addLackingShares() {
	for _, n := range w.Members() {
		_, list, _ := strings.Cut(n.Status().Waiting, "for each of the shares [")
		list, _, _ = strings.Cut(list, "]")
		for text := range strings.FieldsSeq(list) {
			part, err := share.Parse(strings.Trim(text, `"`))
			if err != nil {
				w.Failf("%s names no share: %s", n, n.Status().Waiting)
			}
			w.addSpare(n.Region, part)
		}
	}
}

// addSpare asks for a reader with a share, unless the region has such a spare. It uses a node that an earlier call left.
func (w *World) addSpare(region string, part share.Share) {
	isSpare := func(n *Node) bool {
		m, _ := w.newestView().Member(n.Name)
		return n.Region == region && n.Share == part && !n.dismissed && roster.ReplicaOf(m) == "" && (n.disk.checkpoint() == nil || n.disk.share == part)
	}
	spares := where(w.nodes, isSpare)
	if len(spares) == 0 {
		spares = append(spares, w.newKeeper(region, part))
	}
	if leader := w.Leader(); leader != nil && !slices.Contains(w.Members(), spares[0]) {
		w.probes["the operator added what a replica lacked"]++
		leader.AddMember(spares[0])
	}
}

// tendReplicas is that operator for the rest of a run.
func (w *World) tendReplicas() {
	w.addLackingShares()
	w.checkCustody()
	w.After(500*time.Millisecond, w.tendReplicas)
}

func describeShares(members []wire.Member) string {
	return describeAll(members, func(m wire.Member) string { return fmt.Sprint(m.Node, " ", m.Share, " of ", roster.ReplicaOf(m)) })
}
