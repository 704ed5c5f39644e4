package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/route"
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
		withhold(w.Nodes()[0], is[*wire.Proof]) // which would stop it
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
	playSeeds(t, 1, even(1, 2, replica.Tuning{KeepEntries: 4}), func(w *World) {
		first, promoted := meetBeyondComparison(w)
		mustStopForGood(first)
		for _, n := range promoted {
			if r := n.get("k"); !strings.Contains(r.Reply, "new") {
				w.Failf("wrong answer: %s has lost its data: %v", n, r)
			}
		}
	})
}

// The old side shuts the cluster out, and takes its word for nothing. Only its archive shows that it lacks what it has signed.
func TestR21AnOldSideBeyondComparisonStopsOnItsSignatureAlone(t *testing.T) {
	playSeeds(t, 1, even(1, 2, replica.Tuning{KeepEntries: 4}), func(w *World) {
		first, disk, promoted := outgrowACopy(w)
		links := first.goOnAlone(disk)
		first.disown(promoted)
		outrunComparison(first, promoted[0], first.restart)
		first.TrimLog()
		links.Mend()
		w.Run(5 * time.Second)
		mustStopForGood(first)
		if !all(promoted, func(n *Node) bool { return n.readsValue("new") }) {
			w.Failf("wrong answer: the cluster has lost its data")
		}
	})
}

// The copy is from before the upgrade. It takes both of the other voters for removed, so only a secret can convince it.
func TestR15AnOldDiskThatWentOnAloneYieldsToReturnedNames(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
		first, disk, _ := returnBesideAnOldDisk(w)
		first.upgrade()
		first.goOnAlone(disk).Mend()
		w.Run(5 * time.Second)
		mustStopForGood(first)
	})
}

// The same, but the node's later folder has drawn its own secret, as one does that was emptied, or that 6106633 upgraded.
func TestR15AnOldDiskYieldsToReturnedNamesWithoutASharedSecret(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
		first, disk, _ := returnBesideAnOldDisk(w)
		first.goOnAlone(disk).Mend()
		w.Run(5 * time.Second)
		mustStopForGood(first)
	})
}

// The copy cannot check the cluster's signature, as if its node's key had been replaced. Its side has changed its members too.
func TestR21AnOldDiskFromBeforeTheUpgradeStopsAfterChanges(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
		first, disk, _ := outgrowACopy(w)
		disk.secret = wire.InheritedSecret([]byte("another key"))
		links := first.goOnAlone(disk)
		first.disown(w.Nodes()[3:])
		links.Mend()
		mustStopForGood(first)
	})
}

func TestR21ARecoveredDiskFromBeforeTheUpgradeStops(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
		forgetful, replaced, running, links := recoverFormerVoters(w)
		w.expectFork(forgetful, replaced)
		links.Mend()
		w.Run(5 * time.Second)
		replaced.Crash()
		mustBeStopped(forgetful)
		w.mustKeepWhatWasAcknowledged(running)
	})
}

// upgrade restarts a node on its own disk, as an earlier release would have left that. No node of this
// release hears one of that, so a cluster has been through this before an old side can meet it.
func (n *Node) upgrade() {
	n.crashAfterSync()
	n.restartOn(n.CopyDisk())
	n.world.awaitServing(n)
	n.world.Run(time.Second)
}

// showUnchecked sends a node a signature under its name which none of its folders has made, for a change that no log has.
func showUnchecked(sender, to *Node, from wire.NodeID, way route.Detour) {
	proof := &wire.Proof{Signatures: []wire.Signature{{Node: to.Name, Key: 1, Version: 100, Slot: 1 << 40, Digest: 1}}, Serves: true}
	sender.Link(to).send(&wire.Message{
		Cluster: to.Status().Cluster, From: wire.Peer{Node: from, Incarnation: 1}, To: to.Name,
		Via: way.Via, Then: way.Then, Body: proof,
	})
}

func TestR21ARemovedKeyStopsNoUpgradedFolder(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
		leader, others := w.cast()
		upgraded, thief := others[0], others[2]
		expel(leader, thief)
		upgraded.upgrade()
		showUnchecked(thief, upgraded, thief.Name, route.Detour{})
		showUnchecked(thief, upgraded, leader.Name, route.Detour{Via: thief.Name})
		showUnchecked(thief, upgraded, leader.Name, route.Detour{Via: others[1].Name, Then: thief.Name})
		w.Run(time.Second)
		upgraded.set("k", "v")
	})
}

// The operator has emptied the forgetful voter, and it is back in the cluster. The other voters of the old side
// still run, and show it what its last folder signed there.
func TestR21ALaterFolderDoesNotYieldToAnEarlierOne(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		first, disk, promoted := outgrowACopy(w)
		file := w.File()
		old := growFromOldDisk(first, disk, promoted)
		first.Crash()
		first.Links().Mend()
		links := split([]*Node{first}, old[1:])
		first.File = file
		first.Empty()
		w.awaitServing(first)
		links.Mend()
		first.Link(old[1]).send(reportOf(first, old[1]))
		w.Run(3 * time.Second)
		first.set("k", "newer")
		for _, n := range old[1:] {
			n.Crash()
			n.halted = true
		}
		w.ledger.newest = promoted[0].disk.checkpoint()
	})
}

// reportOf is for a peer that the node does not know, and so sends nothing by itself.
func reportOf(n, to *Node) *wire.Message {
	c := n.disk.checkpoint()
	return &wire.Message{
		Cluster: c.Cluster, From: wire.Peer{Node: n.Name, Incarnation: n.process.incarnation}, To: to.Name,
		Log:  wire.ChosenLog{Through: c.Slot, Lineage: c.Lineage, Milestones: c.Milestones},
		Body: &wire.Report{Flags: wire.HasJoined},
	}
}

// A thief has kept a true signature until the cluster no longer lists its change.
func TestR21AnArchivedSignatureStopsNobody(t *testing.T) {
	playSeeds(t, 1, even(1, 1, replica.Tuning{KeepEntries: 4}), func(w *World) {
		voter, others := w.cast()
		thief := others[0]
		expel(voter, thief)
		c := voter.disk.checkpoint()
		outrunComparison(voter, thief, voter.restart)
		proof := &wire.Proof{Signatures: []wire.Signature{signatureBy(voter, c)}, Serves: true}
		thief.Link(voter).send(&wire.Message{Cluster: c.Cluster, From: wire.Peer{Node: thief.Name, Incarnation: 1}, To: voter.Name, Body: proof})
		w.Run(time.Second)
		voter.set("k", "v")
	})
}
