package sim

import (
	"encoding/binary"
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/fork"
	"github.com/perchdb/perch/internal/protocol/wire"
)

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
	joined := where(n.world.Voters(), func(v *Node) bool {
		isStillHeard := v.joinedUntil != 0 && n.world.now < v.joinedUntil+n.world.RoundTrip(v, n) // Its last word is on its way.
		return v != n && (isStillHeard || v.Status().Flags.Has(wire.HasJoined))
	})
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

// checkStop fails if a node stops for good, and the script has not put it on the losing side.
func (n *Node) checkStop(findings *wire.Findings) {
	if findings.Stop == nil {
		return
	}
	n.world.probes["stopped for good"]++
	if !n.forked && !n.world.boundsLosses {
		n.world.Failf("the log forks, or else %s was stopped for nothing: %s", n, fork.WhyStopped(findings.Stop))
	}
}

func (n *Node) hasStopped() bool { return n.disk.findings.Stop != nil }

// emptyStopped plays the operator of the nodes that have stopped for good. Those that are no members of the cluster stay down.
func (w *World) emptyStopped() {
	stopped := where(w.nodes, (*Node).hasStopped)
	if len(stopped) == 0 {
		return
	}
	w.ledger.newest = nil // The log that has stopped may be the longer.
	for _, n := range where(w.Others(stopped...), func(n *Node) bool { return !n.forked }) {
		if c := n.disk.checkpoint(); c != nil && (w.ledger.newest == nil || c.Slot > w.ledger.newest.Slot) {
			w.ledger.newest = c
		}
	}
	for _, n := range stopped {
		n.SwapDisk(&Disk{})
		n.File = nil
		n.forked = false
		n.halted = !slices.Contains(w.Members(), n)
		if !n.halted {
			n.Start()
		}
	}
}

// beforeUpgrade makes a copy of a disk one that an earlier release left. That had no secret, and let removed names return.
func (d *Disk) beforeUpgrade() {
	d.secret = wire.Secret{}
	if c := d.checkpoint(); c != nil {
		earlier := *c
		earlier.RemovedForGood = false
		d.steps = append(d.steps, &machine.Save{Checkpoint: &earlier})
		d.firm = len(d.steps)
	}
}

// newSecret is for a disk that has none. The node's name stands for its private key.
func (n *Node) newSecret(random wire.Incarnation) (secret wire.Secret) {
	if n.disk.checkpoint() != nil {
		return wire.InheritedSecret([]byte(n.Name))
	}
	binary.BigEndian.PutUint64(secret[:], uint64(random))
	return secret
}

func (w *World) checkNoNameReturns(before, after *wire.Checkpoint) {
	if before == nil || w.earlierRelease || w.acceptsLosses() {
		return
	}
	for _, m := range after.Members {
		if slices.Contains(before.Removed, m.Node) {
			w.Failf("wrong answer: %s was removed, and is a member again", m.Node)
		}
	}
}
