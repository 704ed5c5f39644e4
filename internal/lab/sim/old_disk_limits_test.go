package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// These scenarios show assumptions of docs/guarantees.md: an old side serves until it meets the cluster, and no longer.

func TestAnOldDiskWithAnOldFileServesUntilItMeetsTheCluster(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		first, disk, _ := outgrowACopy(w)
		links := first.goOnAlone(disk)
		if r := first.get("k"); strings.Contains(r.Reply, "new") {
			w.Failf("the script has missed its case: %v", r)
		}
		first.set("other", "only on the old side")
		links.Mend()
		mustStopForGood(first)
	})
}

func TestARemovedVoterAndAnOldDiskServeUntilTheyMeetTheCluster(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		forgetful, replaced, running, links := recoverFormerVoters(w)
		forgetful.set("other", "only on the old side")
		w.expectFork(forgetful, replaced)
		links.Mend()
		w.Run(5 * time.Second)
		replaced.Crash()
		mustBeStopped(forgetful)
		w.mustKeepWhatWasAcknowledged(running)
	})
}

// The old side hears only what a removed key could forge, so it may go on. It cannot change what the cluster has.
func TestAnOldSideThatHasRemovedTheClusterTakesNothingFromIt(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		heir, promoted := handOverTheOldSide(w)
		heir.disown(promoted)
		heir.set("k", "only on the old side")
		w.Links().Mend()
		heir.Link(promoted[0]).send(reportOf(heir, promoted[0]))
		w.Run(10 * time.Second)
		for _, n := range promoted {
			if n.readsValue("old side") || n.readsValue("outdated") {
				w.Failf("wrong answer: %s answers from the old side's data", n)
			}
		}
		heir.Crash()
		if promoted[0].hasStopped() {
			w.perchKeep(FileOf(w.Others(heir), nil), promoted[0]).Must()
		}
		w.awaitServing(promoted...)
		if !promoted[0].readsValue("new") {
			w.Failf("wrong answer: the cluster has lost its write")
		}
	})
}
