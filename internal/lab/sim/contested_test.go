package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/replica"
)

// In these scenarios both sides of a fork have changed their members, and the old side has done so less often (R21).
// It stops for good, with its data in place. Each shows a way in which that log once came back.

// meetOldDisk has a sole voter promote two readers. It then goes on alone from an old disk and an
// old file, removes a reader, takes some writes, and meets the cluster again.
func meetOldDisk(w *World, writes int) (first *Node, promoted, readers []*Node) {
	first, others := w.cast()
	promoted, readers = others[:2], others[2:]
	w.Run(3 * time.Second)
	disk := first.CopyDisk()
	grow(w, promoted)
	w.expectFork(first)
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
	w.Run(time.Second)
	w.ledger.newest = promoted[0].disk.checkpoint() // The old log may be longer.
	first.Links().Mend()
	w.Run(6 * time.Second)
	return first, promoted, readers
}

// mustNotServeOldLog watches some nodes for a while. Any that answers must have the write that grow made.
func mustNotServeOldLog(span time.Duration, nodes ...*Node) {
	w := nodes[0].world
	for end := w.Now() + span; w.Now() < end; w.Run(50 * ms) {
		for _, n := range where(nodes, (*Node).Serving) {
			if r := n.get("k"); r.OK() && !strings.Contains(r.Reply, "new") {
				w.Failf("wrong answer: %s serves the old log: %v", n, r)
			}
		}
	}
}

func TestR21AnOldDiskThatChangedItsMembersGivesWay(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
		first, _, _ := meetOldDisk(w, 0)
		mustBeStopped(first)
		w.emptyStopped()
		w.awaitServing(first)
		mustNotServeOldLog(time.Second, first)
	})
}

func TestR21AnOldLogDoesNotReturnAfterARestart(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
		first, _, _ := meetOldDisk(w, 0)
		first.restart()
		mustNotServeOldLog(6*time.Second, first)
		first.Links().Cut(Drop)
		for range 2 {
			first.restart()
			mustNotServeOldLog(6*time.Second, first)
		}
		first.Links().Mend()
	})
}

// The empty reader hears only the node that had the old disk.
func TestR21AnOldLogDoesNotReturnInASnapshot(t *testing.T) {
	scenario(t, even(1, 4, replica.Tuning{}), func(w *World) {
		first, promoted, readers := meetOldDisk(w, 0)
		empty := readers[1]
		links := split([]*Node{empty}, []*Node{promoted[0], promoted[1], readers[0]})
		empty.restartOn(&Disk{})
		w.Run(5 * time.Second)
		if members := len(empty.Status().Members); members > 0 && members < len(w.Nodes()) {
			w.Failf("wrong answer: %s has copied the old log of %s", empty, first)
		}
		links.Mend()
		w.awaitServing(empty)
	})
}

// recoverBesideOldDisk has the true voters restart and recover, while the node that had the old disk is cut off.
// They hear it again only after another restart, when they have no running majority.
func recoverBesideOldDisk(w *World, writes int) {
	first, promoted, _ := meetOldDisk(w, writes)
	restartPromoted := func() {
		for _, n := range promoted {
			n.restart()
		}
		w.Run(3 * time.Second)
	}
	first.Links().Cut(Drop)
	restartPromoted()
	for _, n := range promoted {
		n.Recover().Must()
	}
	w.awaitServing(promoted...)
	w.Run(time.Second)
	restartPromoted()
	first.Links().Mend()
	for range 100 {
		mustNotServeOldLog(100*ms, w.Nodes()...)
		for _, n := range promoted {
			if len(n.Status().Members) < len(w.Nodes()) {
				w.Failf("wrong answer: %s has lost its data", n)
			}
		}
	}
	mustBeStopped(first)
}

// The old log is shorter than what the recovery kept, so a node that still had it would follow the new era.
func TestR21AnOldLogDoesNotReturnInANewEra(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) { recoverBesideOldDisk(w, 0) })
}

// The old log is longer, so a node that still had it could not follow, and would be a majority by its own count.
func TestR21AnOldLogReplacesNoTrueVoter(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) { recoverBesideOldDisk(w, 30) })
}

// All voters restart, and the operator runs `perch recover`. That would give its order to an old disk too.
func TestR21AnOldLogDoesNotReturnByARecovery(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
		first, promoted, _ := meetOldDisk(w, 30)
		voters := append([]*Node{first}, promoted...)
		for _, n := range voters {
			n.restart()
		}
		w.Run(5 * time.Second)
		w.Perch(FileOf(voters, nil), "recover", func(ctx context.Context, c *admin.Client) error {
			return c.Recover(ctx, func(_, _ []string) error { return nil })
		})
		mustNotServeOldLog(10*time.Second, voters...)
		w.emptyStopped()
		w.awaitServing(voters...)
	})
}

// The old side has grown to three voters. After it has met the cluster, it is cut off again and restarted node by node.
func TestR21AnOldLogDoesNotReturnByARollingRestart(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
		first, others := w.cast()
		w.Run(3 * time.Second)
		disk := first.CopyDisk()
		grow(w, others[:2])
		for range 2 { // so that the true side has the most changes
			expel(others[0], others[0].enlist())
		}
		old := growFromOldDisk(first, disk, others)
		w.expectFork(old...)
		w.Links().Mend()
		w.Run(6 * time.Second)
		split(old, others)
		for _, n := range old {
			n.restart()
			mustNotServeOldLog(3*time.Second, old...)
		}
		w.Links().Mend()
	})
}
