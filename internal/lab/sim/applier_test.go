package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// crawl makes each small write take the node's applier tens of milliseconds.
func (n *Node) crawl() {
	n.WorkTime = 40_000 * usualHardware.WorkTime
	n.ApplierDelay = ms
}

// Its loop is healthy, so no peer would bar it.
func TestANodeWhoseApplierAloneLagsStepsAside(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		slow := others[0]
		slow.crawl()
		load := w.StartLoad("load:", 5*ms, []*Node{leader})
		w.Run(3 * time.Second)
		leader.set("k", "new")
		read := slow.get("k")
		w.atMost("a read at the slow node", time.Duration(read.Return-read.Call), 100*ms)

		slow.Hardware = usualHardware
		w.Await("it has its lease again", 3*time.Second, slow.Leased)
		load.Stop()
	})
}

func TestAppliersThatAllLagKeepTheirLeases(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		for _, n := range w.Nodes() {
			n.crawl()
		}
		load := w.StartLoad("load:", 5*ms, []*Node{leader})
		if w.Until(4*time.Second, func() bool { return !all(w.Nodes(), (*Node).Leased) }) {
			w.Failf("too slow: a node has no lease")
		}
		for _, n := range w.Nodes() {
			n.Hardware = usualHardware
		}
		load.Stop()
	})
}

// The slots that wait for the applier are older than the snapshot, and must not run after it.
func TestASnapshotOvertakesTheAppliersBacklog(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		slow := others[0]
		slow.crawl()
		for i := range 100 {
			leader.send("MSET", "k", fmt.Sprint(i), "other", fmt.Sprint(i))
			w.Run(2 * ms)
		}
		w.Run(100 * ms)
		slow.Links().Cut(Drop)
		leader.set("k", "last")
		w.Run(300 * ms)
		slow.process.store.staged = leader.CopyDisk()
		w.Await("it installs the snapshot", 2*time.Second, func() bool { return w.probes["snapshot installed"] > 0 })
		slow.Hardware = usualHardware
		w.Heal()
		w.Await("it has its lease again", 10*time.Second, slow.Leased)
		slow.get("k")
	})
}
