package sim

import "github.com/perchdb/perch/internal/protocol/wire"

// Every run holds R21 to its limits: no node reports a difference unless the script has forced a
// fork, and no node stops for one unless the script has put it on the losing side.

// expectFork lets the given nodes lose a fork, and turns off the checks that assume one log.
func (w *World) expectFork(losers ...*Node) {
	w.acceptLosses()
	w.forked = true
	for _, n := range losers {
		n.forked = true
	}
}

// setForkAside empties a node that says that it differs from a majority.
func (n *Node) setForkAside(reason error) {
	if !n.forked {
		n.world.Failf("the log forks, or else %s was stopped for nothing: %v", n, reason)
	}
	if n.Leased() {
		n.world.Failf("wrong answer: %s kept its lease after it found that %v", n, reason)
	}
	joined := where(n.world.Voters(), func(v *Node) bool { return v != n && v.Status().Flags.Has(wire.HasJoined) })
	if len(joined) <= len(n.world.Voters())/2 {
		n.world.Failf("no progress: %s stopped for a fork while only %v had joined", n, joined)
	}
	n.logf("halt: %v", reason)
	n.forked = false
	n.SwapDisk(&Disk{})
	n.Start()
}

func (w *World) checkNoFalseAlarm() {
	if differences := w.Counters().Differences; differences > 0 && !w.forked {
		w.Failf("the log forks, or else nodes reported %d differences for nothing", differences)
	}
}
