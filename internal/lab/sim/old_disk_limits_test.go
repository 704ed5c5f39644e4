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
