package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/replica"
)

// One command starts two founders, just after another has sealed the third. One of the two is a copy of the other,
// so they get no lease until they have compared their data with the third's (R21).
func TestR14FrozenProcessStartsOverForAMajorityThatAwaitsIt(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{KeepEntries: 1}), func(w *World) {
		source, laggard := outrunALaggard(w)
		third := w.Nodes()[2]
		source.restart() // so that it must compare anew
		laggard.Start()
		w.Run(2 * time.Second)
		w.PerchRecover().failAt(recovery.Staged, source, laggard)
		third.Start()
		w.Run(2 * time.Second)
		w.PerchRecover().failAt(recovery.Committed, w.Nodes()...)
		attempt := third.Status().Recovery.Attempt
		third.obey(recovery.Order{Step: recovery.Sealed, Attempt: attempt + 1, Founders: third.Status().Recovery.Founders})
		for _, n := range w.Others(third) {
			n.obey(recovery.Order{Step: recovery.Started, Attempt: attempt})
		}
		w.awaitServing(w.Nodes()...)
		w.nothingWasSetAside()
	})
}

// obey gives a node one order of a recovery.
func (n *Node) obey(o recovery.Order) {
	seen := n.Status().Moment
	n.order("recover", func(r *replica.Replica, done machine.Done) { done(nil, r.Recover(seen, o)) }).Must()
}
