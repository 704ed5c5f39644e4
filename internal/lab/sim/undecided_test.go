package sim

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
)

// In these scenarios either side of a fork may be the true one, for all that the nodes can know (R21).

// readsValue reports whether a node answers that k has a value.
func (n *Node) readsValue(value string) bool { return strings.Contains(n.get("k").Reply, value) }

// outgrowAValue is like outgrowACopy. The copy has "outdated" in k, and the cluster has "new".
func outgrowAValue(w *World) (first *Node, disk *Disk, promoted []*Node) {
	first, _ = w.cast()
	first.set("k", "outdated")
	return outgrowACopy(w)
}

func (w *World) perchKeep(file *config.Cluster, n *Node) *Command {
	return w.Perch(file, "recover --keep", func(ctx context.Context, c *admin.Client) error {
		return c.Keep(ctx, string(n.Name), func(_, _ []string) error { return nil })
	})
}

// mustAwaitAChoice fails unless the nodes refuse clients, and send the operator to the right command.
func mustAwaitAChoice(nodes ...*Node) {
	for _, n := range nodes {
		if !n.hasStopped() || n.Leased() {
			n.world.Failf("wrong answer: %s still serves one side of a fork", n)
		}
		n.mustRefuse("k")
	}
	for _, n := range nodes {
		n.mustSay("perch recover --keep", "only copy")
	}
}

// mustGoOnAfterKeep has the operator keep one side, while the other's nodes stay up and in reach. It then retires those.
func mustGoOnAfterKeep(kept, others []*Node, value string) {
	w := kept[0].world
	file := FileOf(kept, others)
	w.perchKeep(file, kept[0]).Must()
	w.Run(5 * time.Second)
	w.awaitServing(kept...)
	if !kept[0].readsValue(value) {
		w.Failf("wrong answer: the side that was kept has lost a write")
	}
	kept[0].set("other", "kept")
	if w.perchKeep(file, others[0]).Wait(recoverWithin) == nil {
		w.Failf("wrong answer: the operator could keep both sides")
	}
	mustAwaitAChoice(others...)
	w.ledger.newest = kept[0].disk.checkpoint()
	for _, n := range kept {
		n.forked = false
	}
}

// handOverTheOldSide has an old disk go on alone and give its side to a new voter, which has signed nothing of the cluster's log.
func handOverTheOldSide(w *World) (heir *Node, promoted []*Node) {
	first, disk, promoted := outgrowAValue(w)
	first.goOnAlone(disk)
	heir = w.NewNode(first.Region)
	heir.Crash()
	split([]*Node{heir}, promoted)
	heir.File = FileOf([]*Node{first}, w.Others(first))
	heir.restartOn(&Disk{})
	first.AddMember(heir).Must()
	w.awaitServing(heir)
	w.Run(3 * time.Second)
	first.Promote(heir).Must()
	heir.disown([]*Node{first})
	first.SwapDisk(&Disk{})
	first.File = FileOf(w.Others(heir), nil)
	heir.File = FileOf([]*Node{heir}, promoted)
	w.awaitServing(heir)
	w.expectFork(w.Others(first)...)
	return heir, promoted
}

func TestR21AtMostOneSideServesAfterTheOldDiskWasReplaced(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		heir, promoted := handOverTheOldSide(w)
		withhold(heir, is[*wire.Proof]) // It must learn of the fork from the side that has stopped.
		w.Links().Mend()
		w.Run(6 * time.Second)
		mustAwaitAChoice(heir, promoted[0], promoted[1])
		mustGoOnAfterKeep(promoted, []*Node{heir}, "new")
	})
}

// The same with every proof delivered.
func TestR21BothSidesAwaitAChoiceAfterTheOldDiskWasReplaced(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		heir, promoted := handOverTheOldSide(w)
		w.Links().Mend()
		w.Run(6 * time.Second)
		mustAwaitAChoice(heir, promoted[0], promoted[1])
		mustGoOnAfterKeep(promoted, []*Node{heir}, "new")
	})
}

// The old side shuts the cluster out, and so never stops. The operator keeps the cluster, and forgets to stop the other side.
func TestR21AKeptSideStopsAgainWhileTheOtherServes(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		heir, promoted := handOverTheOldSide(w)
		heir.disown(promoted)
		w.Links().Mend()
		for range 2 {
			w.awaitServing(promoted...)
			heir.Link(promoted[0]).send(reportOf(heir, promoted[0]))
			w.Run(6 * time.Second)
			mustAwaitAChoice(promoted...)
			w.perchKeep(FileOf(promoted, nil), promoted[0]).Must()
		}
		heir.Crash()
		heir.halted = true
		w.ledger.newest = promoted[0].disk.checkpoint()
	})
}

// putTheTrueDiskBack has a voter grow a side from an early disk, and then return to the cluster on a later one.
func putTheTrueDiskBack(w *World) (cluster, old []*Node) {
	first, early, promoted := outgrowAValue(w)
	later, today := first.CopyDisk(), w.File()
	old = growFromOldDisk(first, early, promoted)[1:]
	w.Run(3 * time.Second)
	first.Crash()
	w.Run(200 * ms) // for what is on its way to arrive

	w.expectFork(w.Nodes()...)
	w.Links().Mend()
	cluster = w.Others(old...)
	for _, n := range cluster {
		n.File = today
	}
	first.restartOn(later)
	w.Run(3 * time.Second)
	mustAwaitAChoice(w.Nodes()...)
	return cluster, old
}

func TestR21AVotersTrueDiskDoesNotLeaveOnlyTheOldSideServing(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		cluster, old := putTheTrueDiskBack(w)
		links := split(cluster, old)
		for _, n := range w.Nodes() {
			n.restart()
		}
		w.Run(5 * time.Second)
		mustAwaitAChoice(w.Nodes()...)
		_, _, err := replica.Merge([]machine.Boot{cluster[0].disk.boot(), old[0].disk.boot()})
		if sides, ok := errors.AsType[*replica.SidesError](err); !ok || len(sides.Latest) > 0 {
			w.Failf("wrong answer: the folders of an undecided fork gave %#v", err)
		}
		links.Mend()
		mustGoOnAfterKeep(cluster, old, "new")
	})
}

// The thief claims to serve a log with later members and other voters, and that both sides must stop.
func TestR21ARemovedKeyMakesUpNoFork(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		thief := others[2]
		expel(leader, thief)
		c := leader.disk.checkpoint()
		made := []wire.Run{{First: 1, Author: 1, Digest: 1}}
		for range 60 {
			for _, body := range []wire.Body{
				&wire.Proof{Serves: true, Voters: []wire.NodeID{"x"}},
				&wire.Stop{Undecided: &wire.Fork{Sides: [2]uint64{1, c.Milestones[0].Digest}}},
			} {
				m := wire.Message{Cluster: c.Cluster, From: wire.Peer{Node: thief.Name, Incarnation: 1}, To: leader.Name, Body: body}
				m.Log = wire.ChosenLog{Through: c.Slot, Lineage: made, Milestones: made}
				thief.Link(leader).send(new(m))
				m.From.Node = others[0].Name
				m.Via = thief.Name
				thief.Link(leader).send(new(m))
			}
			w.Run(100 * ms)
		}
		leader.set("k", "v")
	})
}

// The old side's release ignores a stop of both sides. To stop would leave only its data in service.
func TestR21TheClusterDoesNotStopAloneBesideAnEarlierRelease(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		first, disk, promoted := outgrowAValue(w)
		file := w.File()
		old := growFromOldDisk(first, disk, promoted)[1:]
		w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			proof, ok := m.Body.(*wire.Proof)
			return ok && len(proof.Signatures) == 0, 0 // That release neither sends nor heeds these.
		})
		first.Crash()
		first.Links().Mend()
		links := split([]*Node{first}, old)
		first.File = file
		first.Empty()
		w.awaitServing(first)
		links.Mend()
		w.Run(8 * time.Second)
		first.set("k", "newer")
		for _, n := range old {
			n.Crash()
			n.halted = true
		}
		w.ledger.newest = promoted[0].disk.checkpoint()
	})
}
