package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/replica"
)

func TestR21AnOldDiskWithAnOldFileRefusesClients(t *testing.T) {
	knownbug.Shows(t, "old-disk-with-an-old-file-serves-alone", "answers from old data", func(t *testing.T) {
		scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
			first, disk, promoted := outgrowAValue(w)
			split([]*Node{first}, promoted)
			w.Run(200 * ms) // for what is on its way to arrive
			w.expectFork(first)
			first.File = FileOf([]*Node{first}, promoted)
			first.restartOn(disk)
			w.Run(10 * time.Second)
			if first.readsValue("outdated") {
				w.Failf("wrong answer: %s answers from old data", first)
			}
		})
	})
}

func TestR14AnOldDiskAndARemovedVoterAreNoMajority(t *testing.T) {
	knownbug.Shows(t, "removed-voter-and-old-disk-pass-for-a-majority", "answers from old data", func(t *testing.T) {
		scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
			w.cast()
			former, running := w.Nodes()[:2], w.Nodes()[2:]
			forgetful, removed := former[0], former[1]
			forgetful.set("k", "outdated")
			w.Run(time.Second)
			disk, file := forgetful.CopyDisk(), w.File()
			removed.Crash()
			w.awaitServing(w.Others(removed)...)
			running[0].Promote(running[1]).Must()
			w.Run(time.Second)
			running[0].RemoveMember(removed).Must()
			running[0].set("k", "new")

			w.expectFork(former...)
			split(former, running)
			w.Run(200 * ms) // for what is on its way to arrive
			forgetful.File, removed.File = file, file
			forgetful.restartOn(disk)
			removed.Start()
			w.Run(2 * time.Second)
			forgetful.Recover() // It should be refused.
			w.Run(10 * time.Second)
			if forgetful.readsValue("outdated") {
				w.Failf("wrong answer: %s answers from old data", forgetful)
			}
		})
	})
}

func TestR21AnOldSideThatHasRemovedTheClusterStops(t *testing.T) {
	knownbug.Shows(t, "old-side-without-evidence-serves-on", "answers from old data", func(t *testing.T) {
		scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
			heir, promoted := handOverTheOldSide(w)
			heir.disown(promoted)
			w.Links().Mend()
			heir.Link(promoted[0]).send(reportOf(heir, promoted[0]))
			w.Run(10 * time.Second)
			if heir.readsValue("outdated") {
				w.Failf("wrong answer: %s answers from old data", heir)
			}
		})
	})
}
