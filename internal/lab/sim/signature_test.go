package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/fork"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/signature"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// In these scenarios old disks go on alone with old cluster files, which no node can notice in time (R21).
// A node that stops fails the run, unless the script has named it in expectFork.

// mustBeStopped fails unless the nodes have stopped for good, refuse clients and say why.
func mustBeStopped(nodes ...*Node) {
	for _, n := range nodes {
		if !n.hasStopped() || n.Leased() {
			n.world.Failf("wrong answer: %s still serves its own log", n)
		}
		if n.disk.findings.Stop.Undecided != nil {
			n.world.Failf("wrong answer: an operator could let %s go on with its own log", n)
		}
		if n.send("SET", "k", "lost").Wait().Outcome != history.Refused {
			n.world.Failf("wrong answer: %s still takes writes", n)
		}
		n.mustRefuse("k")
		n.mustSay("stopped for good", "move its data folder away")
	}
}

// mustStopForGood gives the old side a second, and then cuts it off and restarts it. It must stay stopped, with its own members.
func mustStopForGood(old ...*Node) {
	w := old[0].world
	members := len(old[0].Status().Members)
	w.Run(time.Second)
	mustBeStopped(old...)
	links := split(old, w.Others(old...))
	for _, n := range old {
		n.restart()
	}
	w.Run(5 * time.Second)
	mustBeStopped(old...)
	if got := len(old[0].Status().Members); got != members {
		w.Failf("wrong answer: %s had %d members, and now has %d", old[0], members, got)
	}
	links.Mend()
}

// outgrowACopy copies the sole voter's disk, and then makes voters of two readers.
func outgrowACopy(w *World) (first *Node, disk *Disk, promoted []*Node) {
	first, others := w.cast()
	w.Run(3 * time.Second)
	disk = first.CopyDisk()
	grow(w, others[:2])
	return first, disk, others[:2]
}

// goOnAlone cuts a node off, and starts it on a disk from when it was the only voter, with the file of that day.
func (n *Node) goOnAlone(disk *Disk) Links {
	w := n.world
	links := split([]*Node{n}, w.Others(n))
	w.Run(200 * ms) // for what is on its way to arrive
	w.expectFork(n)
	n.File = FileOf([]*Node{n}, nil)
	n.restartOn(disk)
	w.awaitServing(n)
	return links
}

// disown has the old side remove the voters that it cannot hear. It then shuts them out.
func (n *Node) disown(unheard []*Node) {
	for _, other := range unheard {
		n.world.Run(time.Second)
		n.RemoveMember(other).Must()
		other.dismissed = false // The cluster has not.
	}
	n.world.Run(time.Second)
}

// growFromOldDisk has a node go on alone from an old disk and an old file, cut off from the other members, and
// gives it two new voters. It returns the voters of that side.
func growFromOldDisk(first *Node, disk *Disk, others []*Node) (old []*Node) {
	w := first.world
	spares := []*Node{w.NewNode(first.Region), w.NewNode(first.Region)}
	old = append([]*Node{first}, spares...)
	for _, n := range old {
		n.Crash()
	}
	split(old, w.Others(old...))
	w.Run(200 * ms) // for what is on its way to arrive
	w.expectFork()
	first.File = FileOf([]*Node{first}, nil)
	first.restartOn(disk)
	w.awaitServing(first, others[0], others[1])
	for _, n := range spares {
		n.File = FileOf([]*Node{first}, spares)
		n.restartOn(&Disk{})
		first.AddMember(n).Must()
		w.awaitServing(n)
		w.Run(3 * time.Second)
		first.Promote(n).Must()
	}
	return old
}

// The old side has changed its members more often than the true one, and only its first voter hears that one.
func TestR21ASideThatGrewFromAnOldDiskStopsNoTrueVoter(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		first, disk, promoted := outgrowACopy(w)
		old := growFromOldDisk(first, disk, promoted)
		w.expectFork(old...)
		w.Links().Mend()
		mustStopForGood(old...)
		promoted[0].set("k", "newer")
	})
}

// Each side has changed its members twice, and the old one shuts the true voters out.
func TestR21AnOldDiskWithAsManyChangesStopsServing(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		first, disk, promoted := outgrowACopy(w)
		links := first.goOnAlone(disk)
		first.disown(promoted)
		for range 30 { // so that its log is the longer
			first.set("other", w.unique())
		}
		links.Mend()
		mustStopForGood(first)
	})
}

// The old disk has a true file and waits. The operator overrules that, and then changes its members more often than the cluster has.
func TestR14ARecoveredOldDiskCostsNoTrueVoterItsData(t *testing.T) {
	t.Run("proofs", func(t *testing.T) { meetARecoveredOldDisk(t, 0) })
	t.Run("late_proofs", func(t *testing.T) { meetARecoveredOldDisk(t, 5*time.Second) }) // The true voters hear its side of the story first.
}

func meetARecoveredOldDisk(t *testing.T, withoutProofs time.Duration) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		first, disk, promoted := outgrowACopy(w)
		w.expectFork(first)
		first.File = w.File()
		spare := w.NewNode(first.Region)
		spare.Crash()
		spare.halted = true
		split([]*Node{first}, promoted)
		w.Run(200 * ms) // for what is on its way to arrive
		first.restartOn(disk)
		w.Run(3 * time.Second)
		first.Recover().Must()
		w.awaitServing(first, promoted[0], promoted[1])
		first.disown(promoted)
		first.AddMember(spare).Must()
		w.Run(time.Second)

		stop := withhold(first, is[*wire.Proof])
		w.Links().Mend()
		w.Run(withoutProofs)
		stop()
		w.Run(5*time.Second - withoutProofs)
		mustStopForGood(first)
		for _, n := range promoted {
			if r := n.get("k"); !strings.Contains(r.Reply, "new") {
				w.Failf("wrong answer: %s has lost its data: %v", n, r)
			}
		}
	})
}

// Two disks of five are old. They hear a single voter, and shut that out.
func TestR21TwoOldDisksYieldToOneVoter(t *testing.T) {
	scenario(t, even(2, 3, replica.Tuning{}), func(w *World) {
		w.cast()
		old, later := w.Nodes()[:2], w.Nodes()[2:]
		w.Run(3 * time.Second)
		putBack := copyDisks(w, old, old)
		grow(w, later)
		w.expectFork(old...)
		putBack()
		for _, n := range old {
			n.File = FileOf(old, nil)
			n.Start()
		}
		w.awaitServing(w.Nodes()...)
		old[0].disown(later)
		Between(old[1], later[0]).Mend()
		mustStopForGood(old...)
	})
}

// The old side reaches the cluster only through one reader, and has changed its members too. That is either its own
// reader, on an old disk, or the cluster's. The true voters were added after the copies, so the old side knows no way to them.
func TestR21AnOldDiskStopsBehindARelay(t *testing.T) {
	for name, isOld := range map[string]bool{"of_its_own": true, "of_the_cluster": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
				first, others := w.cast()
				relay, spare := others[0], others[1]
				old := []*Node{first}
				if isOld {
					old = append(old, relay)
				}
				file := w.File()
				putBack := copyDisks(w, old, old)
				promoted := []*Node{first.enlist(), first.enlist()}
				grow(w, promoted)
				w.expectFork(old...)
				putBack()
				for _, n := range old {
					n.File = file
					n.Start()
				}
				w.awaitServing(old...)
				first.disown([]*Node{spare})
				append(From([]*Node{relay}, w.Others(relay)), From(w.Others(relay), []*Node{relay})...).Mend()
				mustStopForGood(old...)
			})
		})
	}
}

// The old side has had so many leaders that its lineage no longer reaches back to the cluster's last slot. Its log is the
// longer, its ballot the higher, and only a snapshot could bring the true voters up to it.
func TestR21AnOldSideThatHasRestartedOftenIsNotFollowed(t *testing.T) {
	takesLong(t)
	for name, changes := range map[string]int{"with_no_change": 0, "with_more_changes": 3} {
		t.Run(name, func(t *testing.T) {
			playSeeds(t, 2, even(1, 5, replica.Tuning{KeepEntries: 4}), func(w *World) {
				first, disk, promoted := outgrowACopy(w)
				links := first.goOnAlone(disk)
				first.disown(w.Nodes()[3:][:changes])
				for first.Status().Lineage[0].First <= promoted[0].Status().Chosen+10 {
					first.restart()
					w.awaitServing(first)
					for range 5 {
						first.set("other", w.unique())
					}
				}
				first.TrimLog()
				links.Mend()
				mustStopForGood(first)
				for _, n := range promoted {
					if r := n.get("k"); !strings.Contains(r.Reply, "new") {
						w.Failf("wrong answer: %s has lost its data: %v", n, r)
					}
				}
			})
		})
	}
}

// The true voters have restarted meanwhile. They hold no lease, since they wait for the very node that has gone on alone.
func TestR21AnOldSideStopsBesideVotersThatWaitForIt(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		first, disk, promoted := outgrowACopy(w)
		links := first.goOnAlone(disk)
		for _, n := range promoted {
			n.crashAfterSync()
		}
		for _, n := range promoted {
			n.Start()
		}
		w.Run(3 * time.Second)
		links.Mend()
		mustStopForGood(first)
		w.PerchRecover().Must()
		promoted[0].set("k", "newer")
	})
}

// The voter was given an empty folder after the copy was taken, and has signed with that too.
func TestR21ACopyOfAFolderThatWasReplacedStops(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		first, disk, promoted := outgrowACopy(w)
		first.Empty()
		w.awaitServing(first)
		w.Run(time.Second)
		links := first.goOnAlone(disk)
		first.disown(promoted)
		links.Mend()
		mustStopForGood(first)
	})
}

// The old side is down when the links return. It shuts the true voters out, so only their Proofs reach it.
func TestR21AnOldSideJoinsNoRestartInSightOfTheCluster(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		first, disk, promoted := outgrowACopy(w)
		links := first.goOnAlone(disk)
		first.disown(promoted)
		first.crashAfterSync()
		links.Mend()
		first.Start()
		w.Run(5 * time.Second)
		if first.hasStopped() || first.Status().Flags.Has(wire.HasJoined) {
			w.Failf("wrong answer: %s has restarted from its old log, or has stopped before it joined", first)
		}
		first.mustSay("once signed", "move its data folder away")
		first.File = nil
		first.forked = false
		w.ledger.newest = promoted[0].disk.checkpoint()
		first.Empty()
	})
}

// The lease that the old side holds has seconds left.
func TestR21AStopTakesEffectAtOnce(t *testing.T) {
	scenario(t, even(1, 2, longLeases), func(w *World) {
		first, disk, _ := outgrowACopy(w)
		first.goOnAlone(disk).Mend()
		w.Await("it stops", time.Second, func() bool { return first.Status().Stopped })
		mustNeverLease(100*ms, first)
	})
}

// All voters lose power, and one comes back on a copy from before a change that it has signed. It is an ordinary old disk.
func TestR21AnOldDiskInARestartCatchesUp(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		voters := w.Voters()
		disk := others[0].CopyDisk()
		leader.enlist()
		for _, n := range voters {
			n.crashAfterSync()
		}
		others[0].SwapDisk(disk)
		w.Heal()
		stop := starve(others[0]) // so that it sees the signature first
		w.Run(time.Second)
		stop()
		w.awaitServing(voters...)
	})
}

// A recovery on an old disk has lost a change. A voter of the lost era comes back, and shows its signature during a restart and after it.
func TestR21ASignatureThatARecoveryLostStopsNobody(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		first, disk, promoted := outgrowACopy(w)
		w.Run(time.Second)
		for _, n := range promoted {
			n.crashAfterSync()
			n.halted = true
		}
		w.acceptLosses()
		first.File = w.File()
		w.Run(200 * ms) // for what is on its way to arrive
		first.restartOn(disk)
		w.Run(3 * time.Second)
		first.Recover().Must()
		w.awaitServing(first)
		first.disown(promoted)
		first.File = FileOf([]*Node{first}, nil)
		promoted[0].dismissed = true
		promoted[0].Start()
		w.Run(3 * time.Second)
		first.restart()
		w.awaitServing(first)
		w.Run(3 * time.Second)
		promoted[0].Crash()
		w.ledger.newest = first.disk.checkpoint()
	})
}

// The operator takes a voter that is cut off for dead, and starts a copy of its folder elsewhere. That signs a
// change, and the first process is then shown the signature. Its log is the cluster's, only shorter.
func TestR21AProcessThatACopyHasReplacedStopsNobody(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		twin := others[0]
		stop := starve(twin)
		leader.enlist()
		c := leader.disk.checkpoint()
		signed := signatureBy(twin, c)
		m := &wire.Message{Cluster: c.Cluster, From: wire.Peer{Node: leader.Name}, To: twin.Name}
		m.Log = wire.ChosenLog{Through: c.Slot, Lineage: c.Lineage, Milestones: c.Milestones}
		m.Body = &wire.Proof{Signatures: []wire.Signature{signed}, Serves: true}
		leader.Link(twin).send(m)
		w.Run(time.Second)
		stop()
	})
}

// The later voters are gone for good, and the operator has put an old disk back on purpose, and accepted the loss. A reader of the lost days returns.
func TestR21AStaleReaderStopsNoClusterThatWasRolledBack(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
		first, disk, promoted := outgrowACopy(w)
		reader := w.Nodes()[3]
		for _, n := range promoted {
			n.Crash()
			n.halted = true
		}
		links := first.goOnAlone(disk)
		w.Run(3 * time.Second)
		acceptLossShownBy(reader, first)
		links.Mend()
		w.Run(5 * time.Second)
		first.set("k", "other")
		reader.SwapDisk(&Disk{})
		first.disown(promoted)
		w.ledger.newest = first.disk.checkpoint()
		reader.File = FileOf([]*Node{first}, []*Node{reader})
	})
}

// Three voters of four have old disks, which is beyond any promise. The fourth cannot go on, and must not take them with it.
func TestR21AMajorityThatWasRolledBackOutvotesALaterVoter(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.cast()
		old, later := w.Nodes()[:3], w.Nodes()[3]
		w.Run(3 * time.Second)
		putBack := copyDisks(w, old, old)
		grow(w, []*Node{later})
		w.expectFork(later)
		putBack()
		w.ledger.newest = old[0].disk.checkpoint()
		for _, n := range old {
			n.File = FileOf(old, nil)
			n.Start()
		}
		w.awaitServing(old...)
		w.Run(3 * time.Second)
		acceptLossShownBy(later, old...)
		stop := withhold(later, sentBy(anything, old[1:]...)) // It shows the first its signature before it is outvoted.
		w.Links().Mend()
		w.Run(time.Second)
		stop()
		later.mustLoseFork(time.Second, "k", "new")
	})
}

// A name that was never a member is not shut out, since a node may have yet to hear that it was added.
func TestR21AStrangerStopsNobody(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		leader.enlist()
		c := leader.disk.checkpoint()
		run := c.Lineage[len(c.Lineage)-1]
		others[0].Link(leader).send(&wire.Message{
			Cluster: c.Cluster, From: wire.Peer{Node: "stranger", Incarnation: 1}, Via: others[0].Name, To: leader.Name,
			Body: &wire.Stop{Slot: run.First, Digest: run.Digest},
		})
		w.Run(time.Second)
		leader.set("k", "v")
	})
}

// The thief has a removed voter's key and folder. So it knows true signatures, and the log's digests.
func TestR21RemovedKeysStopNobody(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		thief := others[2]
		leader.enlist()
		expel(leader, thief)
		voters := w.Voters()
		c := leader.disk.checkpoint()
		attack := func() {
			forged := slices.Clone(c.Signatures)
			for i := range forged {
				forged[i].Slot += 1 << 40
				forged[i].Version += 100
			}
			run := c.Lineage[len(c.Lineage)-1]
			for _, to := range voters {
				for _, body := range []wire.Body{
					&wire.Proof{Signatures: c.Signatures, Serves: true},
					&wire.Proof{Signatures: forged, Serves: true},
					&wire.Stop{Slot: run.First, Digest: run.Digest},
				} {
					m := wire.Message{Cluster: c.Cluster, From: wire.Peer{Node: thief.Name, Incarnation: 1}, To: to.Name, Body: body}
					thief.Link(to).send(new(m))
					m.From.Node = w.Others(to, thief)[0].Name
					m.Via = thief.Name
					thief.Link(to).send(new(m))
				}
			}
			w.Run(50 * ms)
		}
		for range 20 {
			attack()
		}
		for _, n := range voters {
			n.restart()
		}
		for range 100 {
			attack()
		}
		if !all(voters, (*Node).Serving) {
			w.Failf("no progress: a removed key holds up a restart%s", w.excuses())
		}
	})
}

// signatureBy returns what a process on a copy of a node's folder would sign, once it had a checkpoint.
func signatureBy(n *Node, c *wire.Checkpoint) (signed wire.Signature) {
	log := fork.Log{ChosenLog: wire.ChosenLog{Through: c.Slot, Lineage: c.Lineage, Milestones: c.Milestones}, View: roster.New(c.Version, c.Members, c.Roster)}
	signature.NewSigner(n.Name, n.disk.secret).Sign(c.Cluster, log, nil, func(write wire.Write) bool {
		signed = *write.Signature
		return true
	})
	return signed
}

// All nodes lose power before the sides meet. The old one has the longer log, and is a majority by its own count.
func TestR21ARecoveryDoesNotSideWithADiskThatKnowsItIsOld(t *testing.T) {
	for name, c := range map[string]struct{ disowns, oneIsDown bool }{
		"beside_readers":          {},
		"beside_removed_names":    {disowns: true},
		"beside_one_reader":       {oneIsDown: true},
		"beside_one_removed_name": {disowns: true, oneIsDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
				first, disk, promoted := outgrowACopy(w)
				file := w.File()
				links := first.goOnAlone(disk)
				if c.disowns {
					first.disown(promoted)
				}
				for range 30 {
					first.set("other", w.unique())
				}
				for _, n := range w.Nodes() {
					n.crashAfterSync()
				}
				links.Mend()
				w.Heal()
				if c.oneIsDown {
					promoted[1].Crash()
				}
				w.Run(5 * time.Second)
				_ = w.Perch(file, "recover", func(ctx context.Context, c *admin.Client) error {
					return c.Recover(ctx, func(_, _ []string) error { return nil })
				}).Wait(recoverWithin) // It may refuse.
				mustNotServeOldLog(5*time.Second, w.Nodes()...)
				first.forked = false
				first.File = file
				first.Empty()
				w.ledger.newest = promoted[0].disk.checkpoint()
			})
		})
	}
}
