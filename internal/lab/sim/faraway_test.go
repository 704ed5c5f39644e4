package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// outrunComparison has a cluster change its members and its leader so often, that its log can no longer be compared
// with another node's. The function restarts enough voters for a new ballot.
func outrunComparison(asked, behind *Node, restart func()) {
	w := asked.world
	for range 200 { // The other log may be growing too.
		asked.set("other", w.unique())
	}
	for i := range 40 {
		name := wire.NodeID(fmt.Sprint("passing-", i))
		w.byName[name] = asked // It drops what is sent to that name.
		asked.order("add", func(r *replica.Replica, done machine.Done) { r.AddMember(wire.Member{Node: name}, done) }).Must()
		asked.order("remove", func(r *replica.Replica, done machine.Done) { r.RemoveMember(name, done) }).Must()
	}
	for asked.Status().Lineage[0].First <= behind.disk.last()+100 {
		restart()
		w.awaitServing(asked)
		asked.set("other", w.unique())
	}
}

func meetBeyondComparison(w *World) (first *Node, promoted []*Node) {
	first, disk, promoted := outgrowACopy(w)
	links := first.goOnAlone(disk)
	outrunComparison(first, promoted[0], first.restart)
	first.TrimLog()
	links.Mend()
	w.Run(5 * time.Second)
	return first, promoted
}

func TestR21AnOldSideBeyondComparisonIsNotFollowed(t *testing.T) {
	playSeeds(t, 2, even(1, 2, replica.Tuning{KeepEntries: 4}), func(w *World) {
		first, promoted := meetBeyondComparison(w)
		for _, n := range promoted {
			if r := n.get("k"); !strings.Contains(r.Reply, "new") || !differsFromAny(n) {
				w.Failf("wrong answer: %s has lost its data, or does not say that a peer differs: %v", n, r)
			}
		}
		first.File = nil
		first.forked = false
		first.Empty()
		w.ledger.newest = promoted[0].disk.checkpoint()
	})
}

func TestR21AReaderThatIsBehindBeyondComparisonCopiesTheCluster(t *testing.T) {
	playSeeds(t, 2, even(1, 1, replica.Tuning{KeepEntries: 4}), func(w *World) {
		voter, others := w.cast()
		reader := others[0]
		reader.crashAfterSync()
		outrunComparison(voter, reader, voter.restart)
		w.expectFork(reader)
		reader.Start()
		w.awaitServing(reader)
	})
}

func TestR21AnOldSideBeyondComparisonStops(t *testing.T) {
	knownbug.Shows(t, "old-side-is-not-always-stopped", "still serves its own log", func(t *testing.T) {
		playSeeds(t, 1, even(1, 2, replica.Tuning{KeepEntries: 4}), func(w *World) {
			first, _ := meetBeyondComparison(w)
			mustStopForGood(first)
		})
	})
}

// The copy is from before the upgrade, and so has no secret. It takes both of the other voters for removed.
func TestR15AnOldDiskThatWentOnAloneYieldsToReturnedNames(t *testing.T) {
	knownbug.Shows(t, "old-side-is-not-always-stopped", "still serves its own log", func(t *testing.T) {
		scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
			w.earlierRelease = true
			first, disk, _ := returnBesideAnOldDisk(w)
			first.goOnAlone(disk).Mend()
			w.Run(5 * time.Second)
			mustStopForGood(first)
		})
	})
}

// The copy has no secret, and its side has changed its members too.
func TestR21AnOldDiskFromBeforeTheUpgradeStopsAfterChanges(t *testing.T) {
	knownbug.Shows(t, "old-side-is-not-always-stopped", "still serves its own log", func(t *testing.T) {
		scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
			w.earlierRelease = true
			first, disk, _ := outgrowACopy(w)
			links := first.goOnAlone(disk)
			first.disown(w.Nodes()[3:])
			links.Mend()
			w.Run(5 * time.Second)
			mustStopForGood(first)
		})
	})
}
