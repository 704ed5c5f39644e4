package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var faults = []fault{
	{"pause", (*nemesis).pause},
	{"stall", (*nemesis).stall},
	{"stutter", (*nemesis).stutter},
	{"crash", (*nemesis).crash},
	{"quick restart", (*nemesis).bounce},
	{"crash of many", (*nemesis).crashMany},
	{"leave", (*nemesis).leave},
	{"empty disk", (*nemesis).emptyDisk},
	{"old disk", (*nemesis).oldDisk},
	{"slow disk", (*nemesis).slowDisk},
	{"trim", (*nemesis).trim},
	{"cut", (*nemesis).cut},
	{"partition", (*nemesis).partition},
	{"delay", (*nemesis).delay},
	{"late lane", (*nemesis).lateLane},
	{"bad link", (*nemesis).badLink},
	{"clock", (*nemesis).stepClock},
	{"stray clock", (*nemesis).strayClock},
	{"clock bound", (*nemesis).rollBound},
	{"roster", (*nemesis).changeRoster},
	{"leader move", (*nemesis).moveLeader},
	{"membership", (*nemesis).changeMembers},
	{"resize", (*nemesis).resize},
	{"crash during a change", (*nemesis).crashDuringChange},
	{"damage after a change", (*nemesis).damageAfterChange},
	{"forgetful minority", (*nemesis).forgetInAMinority},
	{"forgotten changes", (*nemesis).forgetChanges},
	{"clean stop in a bare majority", (*nemesis).leaveABareMajority},
}

func (n *nemesis) pause(node *Node) { n.freeze(node, node.Pause) }
func (n *nemesis) stall(node *Node) { n.freeze(node, node.Stall) }

func (n *nemesis) freeze(node *Node, how func()) {
	how()
	n.later(n.span(), func() {
		n.traffic.sweep(node)
		node.Wake()
	})
}

func (n *nemesis) stutter(node *Node) {
	period := n.scale(50*time.Millisecond, time.Second)
	node.Stutter(n.between(period/10, period*9/10), period)
	n.later(3*n.span(), node.Steady)
}

func (n *nemesis) crash(node *Node) {
	node.Crash()
	n.restart(node, n.span())
}

// bounce restarts a node while its last incarnation's messages are in flight.
func (n *nemesis) bounce(node *Node) {
	node.Crash()
	n.restart(node, n.scale(time.Microsecond, 20*time.Millisecond))
}

func (n *nemesis) crashMany(*Node) {
	for _, node := range pick(n.World, n.nodes, some(n.World, n.nodes)) {
		n.crash(node)
	}
}

func (n *nemesis) restart(node *Node, after time.Duration) {
	n.later(after, func() {
		if !node.halted {
			node.Start()
			n.traffic.sweep(node)
		}
	})
}

func (n *nemesis) leave(node *Node) {
	node.Leave()
	for _, after := range []time.Duration{n.span(), 2 * time.Second, leaveWithin + time.Second} {
		n.restart(node, after)
	}
}

func (n *nemesis) emptyDisk(node *Node) { n.damage(node, &Disk{}) }

func (n *nemesis) oldDisk(node *Node) {
	if n.copies[node] == nil {
		n.copies[node] = node.CopyDisk()
	}
	n.later(n.span(), func() { n.damage(node, n.copies[node]) })
}

// damage stays within what R14 promises to survive: at any time, a minority of the voters
// has bad disks. That goes for any voters that the changes under way may lead to.
func (n *nemesis) damage(node *Node, disk *Disk) {
	if n.hasDamage() && slices.Contains(n.damaged, node) {
		return
	}
	if !n.outvotes(append(slices.Clone(n.damaged), node), nil) {
		return
	}
	n.damaged = append(n.damaged, node)
	n.probeIf(len(n.damaged) > 1, "several disks damaged at once")
	n.probeIf(n.ledger.newest.Version > 0, "disk damaged after a membership change")
	n.probeIf(n.changing(), "disk damaged during a membership change")
	n.probeIf(disk.wasAlone(node), "old disk of a cluster of one")
	n.probes["disk damaged"]++
	node.SwapDisk(disk)
	n.restart(node, pick(n.World, time.Millisecond, n.span()))
}

func (n *nemesis) hasDamage() bool {
	n.damaged = slices.DeleteFunc(n.damaged, func(d *Node) bool { return d.Status().Flags.Has(wire.HasJoined) && d.disk.vote.Whole })
	return len(n.damaged) > 0
}

// outvotes reports whether some bad disks are a minority of the voters, however the changes that
// have been asked for turn out, and even if another node is removed.
func (n *nemesis) outvotes(bad []*Node, removed *Node) bool {
	bad, changing := n.badVoters(bad), n.changing()
	lead := 0 // of the good voters over the bad ones
	for _, node := range n.nodes {
		isVoter := slices.Contains(n.Voters(), node)
		mayChange := changing && (node.nominated || node.dismissed)
		mayGo := node == removed || changing && node.dismissed
		switch {
		case slices.Contains(bad, node) && (isVoter || mayChange):
			lead--
		case isVoter && !mayGo:
			lead++
		}
	}
	return lead > 0
}

func (n *nemesis) slowDisk(node *Node) {
	node.SyncTime = n.scale(5*time.Millisecond, 2*time.Second)
	node.logf("a sync takes %v", node.SyncTime)
	n.later(2*n.span(), func() {
		node.logf("the disk is well again")
		node.SyncTime = healthySync
	})
}

// trim keeps one node from the log until the others have dropped what it needs.
func (n *nemesis) trim(behind *Node) {
	links := behind.Inbound()
	links.Cut(Drop)
	n.later(n.span(), func() {
		for _, node := range pick(n.World, n.nodes, some(n.World, n.nodes)) {
			node.TrimLog()
		}
		links.Mend()
	})
}

// linksOf draws some of a node's links, in one direction or both.
func (n *nemesis) linksOf(node *Node) Links {
	w, self := n.World, []*Node{node}
	peers := pick(w, w.nodes, some(w, w.nodes), []*Node{n.victim()})
	out, in := From(self, peers), From(peers, self)
	links := pick(w, out, in, slices.Concat(out, in))
	n.later(n.span(), links.Mend)
	return links
}

func (n *nemesis) cut(node *Node) { n.linksOf(node).Cut(pick(n.World, Drop, Hold)) }

func (n *nemesis) partition(node *Node) {
	w := n.World
	side := append(shuffled(w, w.nodes)[:w.rand.IntN(len(w.nodes)/2+1)], node)
	links := append(From(side, w.Others(side...)), From(w.Others(side...), side)...)
	links.Cut(pick(w, Drop, Hold))
	n.later(2*n.span(), links.Mend)
}

func (n *nemesis) delay(node *Node) { n.linksOf(node).Slow(n.scale(5*time.Millisecond, 2*time.Second)) }

func (n *nemesis) lateLane(node *Node) {
	lane := pick(n.World, wire.LogLane, wire.LogLane, wire.ControlLane, wire.ControlLane, wire.ReadLane)
	n.linksOf(node).Slow(n.scale(50*time.Millisecond, 3*time.Second), lane)
}

func (n *nemesis) badLink(node *Node) {
	rate := func() float64 { return pick(n.World, 0, 0.05, 0.3) }
	loss, duplication, reordering := rate(), rate(), rate()
	what := fmt.Sprintf("loss %v, duplication %v, reordering %v", loss, duplication, reordering)
	n.linksOf(node).Set(what, func(l *Link) { l.Loss, l.Duplication, l.Reordering = loss, duplication, reordering })
}

func (n *nemesis) changeRoster(node *Node) {
	w := n.World
	var names, regions []string
	for _, member := range w.Members() {
		names, regions = append(names, member.String()), append(regions, member.Region)
	}
	responders := pick(w, []string{wire.Everyone}, some(w, names), some(w, regions), []string{pick(w, names...)})
	slices.Sort(responders)
	change := wire.RosterChange{Responders: slices.Compact(responders), Pinned: w.chance(0.8)}
	change.Planned = !change.Pinned && w.chance(0.5)
	change.Start, change.End = roster.Interval(pick(w, "", pick(w, prefixes...), pick(w, prefixes...), n.traffic.key()))
	node.ChangeRoster(change)
}

func (n *nemesis) moveLeader(to *Node) {
	if leader := n.Leader(); leader != nil {
		leader.MoveLeader(to)
	}
}
