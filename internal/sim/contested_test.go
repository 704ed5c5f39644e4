package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// These scenarios follow an old disk that has stopped serving, but keeps its data and goes on running (R21).

// silenceOldDisk has a sole voter promote two readers. It then goes on alone from an old disk and an
// old file, removes a reader, takes some writes, and meets the cluster again.
func silenceOldDisk(w *World, writes int) (first *Node, promoted, readers []*Node) {
	first, others := w.cast()
	promoted, readers = others[:2], others[2:]
	w.Run(3 * time.Second)
	disk := first.CopyDisk()
	grow(w, promoted)
	w.expectFork()
	first.File = FileOf([]*Node{first}, others)
	first.Links().Cut(Drop)
	w.Run(200 * ms) // for what is on its way to arrive
	first.restartOn(disk)
	w.Await("it serves alone", 20*time.Second, first.Serving)
	w.Run(time.Second)
	first.RemoveMember(readers[0]).Must()
	for range writes {
		first.set("other", w.unique())
	}
	first.Links().Mend()
	w.Run(4 * time.Second)
	mustKeepDataAndWait([]*Node{first})
	return first, promoted, readers
}

func mustNeverServe(n *Node, span time.Duration) {
	if n.world.Until(span, n.Serving) {
		n.world.Failf("wrong answer: %s serves its own log again: %v", n, n.get("k"))
	}
}

func TestR21ASilencedOldDiskStaysSilentAfterARestart(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
		first, _, _ := silenceOldDisk(w, 0)
		first.restart()
		mustNeverServe(first, 6*time.Second)
		first.Links().Cut(Drop)
		for range 2 {
			first.restart()
			mustNeverServe(first, 6*time.Second)
			mustKeepDataAndWait([]*Node{first})
		}
		first.Links().Mend()
		first.restartOn(&Disk{})
	})
}

// The empty reader hears the old disk first.
func TestR21ASilencedOldDiskGivesNoSnapshot(t *testing.T) {
	scenario(t, even(1, 4, replica.Tuning{}), func(w *World) {
		first, promoted, readers := silenceOldDisk(w, 0)
		empty := readers[1]
		links := split([]*Node{empty}, []*Node{promoted[0], promoted[1], readers[0]})
		empty.restartOn(&Disk{})
		w.Run(5 * time.Second)
		if len(empty.Status().Members) > 0 {
			w.Failf("wrong answer: %s has copied the log of %s", empty, first)
		}
		links.Mend()
		w.awaitServing(empty)
		first.restartOn(&Disk{})
	})
}

// recoverBesideOldDisk restarts the true voters, which then need a recovery, since the old disk is of
// no use to them. They hear that disk again only after another restart, when they have no running majority.
func recoverBesideOldDisk(w *World, writes int) {
	first, promoted, _ := silenceOldDisk(w, writes)
	restartPromoted := func() {
		for _, n := range promoted {
			n.restart()
		}
		w.Run(3 * time.Second)
	}
	recoverPromoted := func() {
		for _, n := range promoted {
			n.Recover().Must()
		}
		w.awaitServing(promoted...)
	}
	first.Links().Cut(Drop)
	restartPromoted()
	recoverPromoted()
	w.Run(time.Second)
	restartPromoted()
	first.Links().Mend()
	mustNeverServe(first, 10*time.Second)
	for _, n := range promoted {
		if len(n.Status().Members) < len(w.Nodes()) {
			w.Failf("wrong answer: %s has lost its data", n)
		}
	}
	first.restartOn(&Disk{})
	recoverPromoted()
	for range writes { // The final check waits for the highest slot that any node has saved.
		promoted[0].set("other", w.unique())
	}
	if r := promoted[0].get("k"); !strings.Contains(r.Reply, "new") {
		w.Failf("wrong answer: %v", r)
	}
}

// The old log is shorter than what the recovery kept, so the old disk follows the new era.
func TestR21ASilencedOldDiskStaysSilentInANewEra(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) { recoverBesideOldDisk(w, 0) })
}

// The old log is longer, so the old disk cannot follow, and it is a running majority by its own count.
func TestR21ASilencedOldDiskReplacesNoTrueVoter(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) { recoverBesideOldDisk(w, 30) })
}
