package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/replica"
)

// readsValue reports whether a node answers that k has a value.
func (n *Node) readsValue(value string) bool { return strings.Contains(n.get("k").Reply, value) }

// outgrowAValue is like outgrowACopy. The copy has "outdated" in k, and the cluster has "new".
func outgrowAValue(w *World) (first *Node, disk *Disk, promoted []*Node) {
	first, _ = w.cast()
	first.set("k", "outdated")
	return outgrowACopy(w)
}

// The old disk hands its side to a new voter, which has signed nothing of the cluster's log.
func TestR21AtMostOneSideServesAfterTheOldDiskWasReplaced(t *testing.T) {
	knownbug.Shows(t, "both-sides-of-a-fork-serve-for-ever", "both sides still serve", func(t *testing.T) {
		scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
			first, disk, promoted := outgrowAValue(w)
			first.goOnAlone(disk)
			heir := w.NewNode(first.Region)
			heir.Crash()
			split([]*Node{heir}, promoted)
			heir.File = FileOf([]*Node{first}, w.Others(first))
			heir.restartOn(&Disk{})
			first.AddMember(heir).Must()
			w.awaitServing(heir)
			w.Run(3 * time.Second)
			first.Promote(heir).Must()
			heir.disown([]*Node{first})
			first.Crash()
			w.awaitServing(heir)

			w.expectFork(heir)
			w.Links().Mend()
			w.Run(20 * time.Second)
			if heir.readsValue("outdated") && promoted[0].readsValue("new") {
				w.Failf("wrong answer: both sides still serve")
			}
			heir.mustRefuse("k")
		})
	})
}

func TestR21AVotersTrueDiskDoesNotLeaveOnlyTheOldSideServing(t *testing.T) {
	knownbug.Shows(t, "second-rollback-stops-the-true-cluster", "the true voters have stopped, and the old side serves", func(t *testing.T) {
		scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
			first, early, promoted := outgrowAValue(w)
			later, today := first.CopyDisk(), w.File()
			old := growFromOldDisk(first, early, promoted)
			w.Run(3 * time.Second)
			first.Crash()
			w.Run(200 * ms) // for what is on its way to arrive

			w.expectFork(w.Nodes()...)
			w.Links().Mend()
			first.File = today
			first.restartOn(later)
			w.Run(12 * time.Second)
			if all(promoted, (*Node).hasStopped) && old[1].readsValue("outdated") {
				w.Failf("wrong answer: the true voters have stopped, and the old side serves")
			}
			old[1].mustRefuse("k")
		})
	})
}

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
