package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// In these tests a voter holds leftovers from a log that a recovery on an old disk went on without. It has
// not seen them chosen, so it may join the cluster again.

// leaveProposals has two recoveries fail, and leave their proposals with one voter. An old disk then forgets
// them. Their operator's clock was ahead, so the recovery that succeeds has a lower era than those proposals.
func leaveProposals(w *World) (holder *Node, survivors []*Node) {
	return leaveProposalsAnd(w, func() {})
}

// leaveProposalsAnd calls meanwhile before the recovery that succeeds, while all nodes are down.
func leaveProposalsAnd(w *World, meanwhile func()) (holder *Node, survivors []*Node) {
	w.cast()
	w.acceptLosses()
	holder, survivors = w.Nodes()[0], w.Nodes()[1:]
	forgetful, absent := survivors[0], survivors[1]
	absent.Crash()
	w.awaitServing(holder, forgetful)
	old := forgetful.CopyDisk()
	for range 20 {
		holder.set("k", w.unique())
	}
	for range 2 {
		for _, n := range []*Node{holder, forgetful} {
			n.cutPower()
			n.Start()
		}
		w.Run(2 * time.Second)
		w.withAFastClock(func() { w.failRecovery(recovery.Committed, holder, forgetful) })
	}
	holder.Crash()
	forgetful.SwapDisk(old)
	meanwhile()
	forgetful.Start()
	absent.Start()
	w.Run(2 * time.Second)
	w.PerchRecover().Must()
	w.awaitServing(survivors...)
	forgetful.set("k", "first")
	forgetful.set("k", "acknowledged")
	if left := holder.disk.entries[forgetful.disk.last()-1]; left.Ballot.Compare(forgetful.disk.vote.Promised) < 0 {
		w.Failf("the script has missed its case")
	}
	return holder, survivors
}

// recoverWith replaces one of the survivors by the holder, after a power cut at the other.
func recoverWith(holder *Node, survivors []*Node) *Command {
	survivors[1].Crash()
	survivors[0].cutPower()
	survivors[0].Start()
	holder.Start()
	holder.world.Run(3 * time.Second)
	return holder.world.PerchRecover()
}

// The holder is sealed before it has caught up, so the plan can see that its log went another way.
func TestR14LeftoversInATailOutrankNothing(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		holder, survivors := leaveProposals(w)
		recoverWith(holder, survivors).Must()
		w.mustKeepWhatWasAcknowledged([]*Node{survivors[0], holder})
	})
}

// The holder catches up first, which overwrites the slots that show that its log went another way.
func TestR14LeftoversOutrankNothingAfterCatchingUp(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		holder, survivors := leaveProposals(w)
		catchUpAndRestart(holder, survivors)
		w.mustKeepWhatWasAcknowledged([]*Node{survivors[0], holder})
	})
}

// The same, with leftovers from a release that kept no authors.
func TestR14LeftoversOfAnOlderReleaseOutrankNothing(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		holder, survivors := leaveProposalsAnd(w, func() {
			for _, n := range w.Nodes() {
				n.disk.downgrade()
			}
		})
		catchUpAndRestart(holder, survivors)
		w.mustKeepWhatWasAcknowledged([]*Node{survivors[0], holder})
	})
}

// The same, by a snapshot.
func TestR14LeftoversOutrankNothingAfterASnapshot(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{KeepEntries: 1}), func(w *World) {
		holder, survivors := leaveProposals(w)
		w.Run(time.Second)
		survivors[0].TrimLog()
		survivors[0].set("k", "acknowledged again")
		survivors[0].set("k", "acknowledged last")
		catchUpAndRestart(holder, survivors)
		w.finishRecovery()
		w.awaitServing(survivors[0], holder)
		if r := holder.get("k"); r.Reply != "$17\r\nacknowledged last\r\n" {
			w.Failf("wrong answer: a write from after the recovery is lost: %v", r)
		}
	})
}

func catchUpAndRestart(holder *Node, survivors []*Node) {
	recoverWith(holder, survivors).failAt(recovery.Staged, holder, survivors[0])
	if holder.Status().Chosen != survivors[0].Status().Chosen {
		holder.world.Failf("the script has missed its case")
	}
	holder.restart()
	holder.world.Run(100 * ms)
}

func TestSalvagePrefersNoLeftoverToAnAcknowledgedWrite(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		holder, survivors := leaveProposals(w)
		survivors[0].set("acknowledged", "v")
		recoverWith(holder, survivors).failAt(recovery.Sealed, holder, survivors[0])
		left, kept := holder.CopyDisk(), survivors[0].CopyDisk()
		if !w.salvage(left, kept)["acknowledged"] || !w.salvage(kept, left)["acknowledged"] {
			w.Failf("wrong answer: the backup lacks an acknowledged write that one of its disks has")
		}
		w.filters = nil
		w.finishRecovery()
	})
}

// The lost log has two changes of members, and the cluster has since made one of its own. So the second
// fits the cluster's version, although it was made from other members.
func TestR14LostChangeOfMembersStaysLost(t *testing.T) {
	scenario(t, even(3, 3, lenient), func(w *World) {
		w.cast()
		w.acceptLosses()
		nodes := w.Nodes()
		leader := w.AwaitLeader()
		voters := w.Others(leader)[:2]
		holder, absent, readers := voters[0], voters[1], nodes[3:]
		absent.Crash()
		w.awaitServing(leader, holder)
		for _, n := range readers {
			n.Crash()
		}
		w.Run(3 * time.Second)
		old := leader.CopyDisk()
		alter(holder, func(a *wire.Append) { a.Chosen = 0 })
		alter(holder, func(r *wire.Report) { r.Chosen, r.Accepted, r.Released = 0, 0, 0 })
		leader.RemoveMember(readers[0]).Must()
		for range 30 {
			leader.set("k", w.unique())
		}
		leader.RemoveMember(readers[1]).Must()
		holder.Crash()
		w.filters = nil
		leader.restartOn(old)
		absent.Start()
		w.Run(2 * time.Second)
		w.PerchRecover().Must()
		w.awaitServing(leader, absent)
		leader.RemoveMember(readers[2]).Must()
		recoverWith(holder, []*Node{leader, absent}).Must()
		w.awaitServing(leader, holder)
		if members := leader.Status().Members; slices.ContainsFunc(members, func(m wire.Member) bool { return m.Node == readers[2].Name }) {
			w.Failf("wrong answer: %s was removed, and is a member again: %v", readers[2], members)
		}
	})
}

// A voter brings proposals that a recovery lost into its era, and is the one to lead its next phase 1.
func TestR14LeftoversOfAVoterThatCrossesOutrankNothing(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		leader, others := w.cast()
		w.acceptLosses()
		starter, holder, unaware, forgetful, absent := leader, others[0], others[1], others[2], others[3]
		absent.Crash()
		old := forgetful.CopyDisk()
		unaware.Crash()
		w.awaitServing(starter, holder, forgetful)
		alter(holder, func(a *wire.Append) { a.Chosen = 0 })
		alter(holder, func(r *wire.Report) { r.Chosen, r.Accepted, r.Released = 0, 0, 0 })
		for range 30 {
			starter.set("k", "lost"+w.unique())
		}
		holder.send("SET", "k", "lost") // No earlier write of this origin is lost, so it would take effect.
		w.Run(100 * ms)
		starter.Crash()
		holder.Crash()
		w.filters = nil

		survivors := []*Node{forgetful, unaware, absent}
		forgetful.restartOn(old)
		unaware.Start()
		absent.Start()
		w.Run(2 * time.Second)
		w.PerchRecover().Must()
		w.awaitServing(survivors...)
		forgetful.set("k", "first")
		forgetful.set("k", "acknowledged")

		feed := starve(holder)
		holder.Start()
		w.Await("the holder follows", 10*time.Second, func() bool { return holder.disk.vote.Promised.Era.Tag() != 0 })
		for _, n := range survivors {
			n.cutPower()
			n.Start()
		}
		starter.restartOn(&Disk{}) // A restart must hear every voter.
		alter(holder, func(r *wire.Report) { r.Chosen = 0 })
		for _, n := range survivors {
			withhold(n, is[*wire.Promise])
		}
		w.Until(20*time.Second, func() bool { return holder.Status().Flags.Has(wire.Leading) })
		feed()
		w.filters = nil
		w.mustKeepWhatWasAcknowledged(survivors)
	})
}

// A recovery on an old disk is committed, and the next one goes on with the write that it would have lost. A founder
// of the first then crosses, and leads a phase 1. Its plan has a higher ballot than that write, which is chosen.
func TestR14PlanOfAFailedRecoveryOutranksNothingChosen(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		first, forgetful, holder, old, _ := writeWithoutTheFirstVoter(w)
		holder.set("k", "acknowledged")
		holder.Pause()
		forgetful.restartOn(old)
		first.Start()
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		release := command.holdAt(recovery.Staged)
		w.awaitStep(recovery.Staged, first, forgetful)
		command.keepOrdersFrom(forgetful)
		release()
		command.failAt(recovery.Committed, first)
		first.Crash()
		holder.Wake()
		w.Run(2 * time.Second)
		w.PerchRecover().Must()

		feed := starve(first)
		first.Start()
		w.Await("it crosses", 5*time.Second, func() bool { return first.disk.vote.Promised.Era == holder.disk.vote.Promised.Era })
		alter(first, func(r *wire.Report) { r.Chosen = 0 })
		for _, n := range []*Node{forgetful, holder} {
			withhold(n, is[*wire.Promise])
			n.cutPower()
			n.Start()
		}
		w.Until(20*time.Second, func() bool { return first.Status().Flags.Has(wire.Leading) })
		feed()
		w.filters = nil
		w.mustKeepWhatWasAcknowledged([]*Node{first, forgetful, holder})
	})
}

// failOnAnOldDisk has a recovery on an old disk plan another value for an acknowledged write's slot, and fail at a step.
func failOnAnOldDisk(w *World, step recovery.Step) (starter, forgetful, holder *Node) {
	starter, forgetful, holder, old, crashHolder := writeWithoutTheFirstVoter(w)
	crashHolder()
	forgetful.restartOn(old)
	starter.Start()
	w.Run(2 * time.Second)
	w.failRecovery(step, starter, forgetful)
	return starter, forgetful, holder
}

func mustRecoverTheWrite(holder *Node) {
	w := holder.world
	holder.Start()
	w.Run(2 * time.Second)
	w.PerchRecover().Must()
	mustHaveTheWrite(holder)
}

func mustHaveTheWrite(holder *Node) {
	if r := holder.get("k"); r.Reply != "$1\r\nv\r\n" {
		holder.world.Failf("wrong answer: the write from before the failed recovery is lost: %v", r)
	}
}

// The next recovery has good disks, and the first has overwritten nothing.
func TestR14FailedRecoveryOnAnOldDiskLosesNoWrite(t *testing.T) {
	for name, between := range map[string]func(starter, forgetful *Node, step recovery.Step){
		"its_founder_runs_on": func(_, forgetful *Node, _ recovery.Step) { forgetful.Crash() },
		"both_run_on":         func(_, _ *Node, _ recovery.Step) {},
		"its_founder_restarts": func(starter, forgetful *Node, _ recovery.Step) {
			forgetful.Crash()
			starter.restart()
		},
		"it_fails_twice": func(starter, forgetful *Node, step recovery.Step) {
			starter.restart()
			starter.world.Run(2 * time.Second)
			starter.world.failRecovery(step, starter, forgetful)
			forgetful.Crash()
		},
		"all_restart": func(starter, forgetful *Node, _ recovery.Step) {
			starter.restart()
			forgetful.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			atEach(t, stepsBeforeCommit, even(3, 1, replica.Tuning{}), func(w *World, step recovery.Step) {
				starter, forgetful, holder := failOnAnOldDisk(w, step)
				between(starter, forgetful, step)
				mustRecoverTheWrite(holder)
			})
		})
	}
}

// The holder comes while the command still runs, and is held up. The command must take it in.
func TestR14VoterThatReturnsDuringAnAttemptIsTakenIn(t *testing.T) {
	atEach(t, stepsBeforeCommit, even(3, 1, replica.Tuning{}), func(w *World, step recovery.Step) {
		starter, forgetful, holder, old, crashHolder := writeWithoutTheFirstVoter(w)
		crashHolder()
		forgetful.restartOn(old)
		starter.Start()
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		release := command.holdAt(step)
		w.awaitStep(step, starter, forgetful)
		holder.Start()
		w.Run(time.Second)
		release()
		command.Must()
		mustHaveTheWrite(holder)
	})
}

// Five voters. One founder of the failed recovery restarts, and one goes on running.
func TestR14FailedRecoveryOfThreeLosesNoWrite(t *testing.T) {
	atEach(t, stepsBeforeCommit, even(5, 0, replica.Tuning{}), func(w *World, step recovery.Step) {
		w.cast()
		w.acceptLosses()
		nodes := w.Nodes()
		starter, follower, forgetful, holder, absent := nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
		starter.Crash()
		follower.Crash()
		w.awaitServing(forgetful, holder, absent)
		w.Run(time.Second)
		old := forgetful.CopyDisk()
		holder.set("k", "v")
		absent.Crash()
		holder.cutPower()

		forgetful.restartOn(old)
		starter.Start()
		follower.Start()
		w.Run(2 * time.Second)
		w.failRecovery(step, starter, follower, forgetful)
		forgetful.Crash()
		starter.restart()
		mustRecoverTheWrite(holder)
	})
}

// All voters return after a recovery has failed. They wait, say why, and lose nothing once the command is run again.
func TestR14RestartAfterAFailedRecoveryWaitsAndLosesNoWrite(t *testing.T) {
	atEach(t, stepsBeforeCommit, even(3, 1, replica.Tuning{}), func(w *World, step recovery.Step) {
		starter, forgetful, holder := failOnAnOldDisk(w, step)
		starter.restart()
		forgetful.restart()
		holder.Start()
		w.Run(5 * time.Second)
		for _, n := range w.Voters() {
			if why := n.Status().Waiting; !strings.Contains(why, "run `perch recover` again") {
				w.Failf("wrong answer: %s says %q", n, why)
			}
		}
		mustRecoverTheWrite(holder)
	})
}

// Each attempt takes longer than usual, and one voter hears its peers late.
func TestR14SlowRecoveryIsLeftAlone(t *testing.T) {
	for _, sync := range []time.Duration{530 * ms, 750 * ms} {
		t.Run(sync.String(), func(t *testing.T) {
			scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
				w.cast()
				nodes := w.Nodes()
				first, late := nodes[0], nodes[3]
				first.set("k", "v")
				for _, n := range nodes {
					n.Crash()
				}
				w.Run(200 * ms) // for what is on its way to arrive
				for _, n := range nodes[:4] {
					n.SyncTime = sync
					n.Start()
				}
				stop := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
					if m.To == late.Name && m.From.Node != late.Name {
						return false, 1800 * ms
					}
					return false, 0
				})
				w.Run(5 * time.Second)
				w.PerchRecover()
				w.Await("the first voter joins", 20*time.Second, func() bool { return first.Status().Flags.Has(wire.HasJoined) })
				stop()
				w.Heal()
				w.finishRecovery()
			})
		})
	}
}

// failWithAWriteOfItsOwn is like failOnAnOldDisk, but the failed recovery finds an unacknowledged write for the slot.
func failWithAWriteOfItsOwn(w *World, step recovery.Step) (holder *Node) {
	starter, forgetful, holder := leaveAWriteOfItsOwn(w)
	w.failRecovery(step, starter, forgetful)
	forgetful.Crash()
	return holder
}

func leaveAWriteOfItsOwn(w *World) (starter, forgetful, holder *Node) {
	starter, forgetful, holder = w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
	if leader, _ := w.cast(); leader != starter {
		leader.MoveLeader(starter).Must()
	}
	w.acceptLosses()
	w.Run(time.Second)
	old, steps := forgetful.CopyDisk(), len(holder.disk.steps)
	starter.Links().Cut(Drop)
	starter.send("SET", "k", "unacknowledged")
	w.Run(50 * ms)
	starter.Crash()
	w.awaitNewLeader(starter)
	holder.set("k", "v")
	holder.Crash()
	holder.disk.steps = holder.disk.steps[:steps]
	holder.disk.firm = 0

	forgetful.restartOn(old)
	starter.Links().Mend()
	starter.Start()
	w.Run(2 * time.Second)
	return starter, forgetful, holder
}

func TestR14FailedRecoveryWithAWriteOfItsOwnLosesNoWrite(t *testing.T) {
	atEach(t, stepsBeforeCommit, even(3, 0, replica.Tuning{}), func(w *World, step recovery.Step) {
		mustRecoverTheWrite(failWithAWriteOfItsOwn(w, step))
	})
}

// Once a recovery on an old disk has committed, the write is lost. It must leave a trace.
func TestR14DisplacedWritesAreKept(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		holder := failWithAWriteOfItsOwn(w, recovery.Committed)
		holder.Start()
		w.Run(2 * time.Second)
		w.PerchRecover().Must()
		w.awaitServing(holder)
		isTheWrite := func(d machine.Displaced) bool { return fmt.Sprintf("%s", d.Words) == "[SET k v]" }
		if !slices.ContainsFunc(holder.disk.displaced, isTheWrite) {
			w.Failf("wrong answer: an acknowledged write is gone without a trace: %s keeps only %v", holder, holder.disk.displaced)
		}
	})
}

// All disks are good, and only a leader that crashed holds some writes. The reader that sent them is still running
// and sends them again, so the recovery may find a second copy of each.
func TestR14RecoveredWritesApplyOnce(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		starter, lost, holder, reader := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2], w.Nodes()[3]
		if leader, _ := w.cast(); leader != holder {
			leader.MoveLeader(holder).Must()
		}
		w.Run(time.Second)
		feedStarter := starve(starter)
		starve(lost)
		starve(reader)
		for range 5 {
			reader.send("INCR", "reader")
			holder.send("INCR", "holder")
		}
		w.Run(50 * ms)
		holder.Crash()
		lost.restart()
		w.Run(2 * time.Second)
		feedStarter()
		w.failRecovery(recovery.Staged, starter, lost)

		lost.Crash()
		w.filters = nil
		w.recoverFrom(starter, holder)
		w.Run(time.Second)
		for _, key := range []string{"reader", "holder"} {
			if r := starter.get(key); r.Reply != "$1\r\n5\r\n" {
				w.Failf("wrong answer: after five increments, %v", r)
			}
		}
	})
}

// One folder holds a write, and the other has been in a recovery that failed on an old disk.
func TestSalvageKeepsWhatAFailedRecoveryMissed(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		starter, forgetful, holder := failOnAnOldDisk(w, recovery.Staged)
		forgetful.Crash()
		if !w.salvage(starter.CopyDisk(), holder.CopyDisk())["k"] {
			w.Failf("wrong answer: the backup lacks an acknowledged write that one of its disks has")
		}
		mustRecoverTheWrite(holder)
	})
}

const largeValueBytes = 200 << 10

// missLargeWrites is like failOnAnOldDisk, but the recovery misses large writes to several keys. It returns the last key.
func missLargeWrites(w *World, count int) (starter, holder *Node, key string) {
	starter, forgetful, holder, old, crashHolder := writeWithoutTheFirstVoter(w)
	for i := range count {
		key = fmt.Sprint("large", i)
		holder.set(key, strings.Repeat("v", largeValueBytes))
	}
	crashHolder()
	forgetful.restartOn(old)
	starter.Start()
	w.Run(2 * time.Second)
	w.failRecovery(recovery.Staged, starter, forgetful)
	forgetful.Crash()
	return starter, holder, key
}

func mustRecoverTheKey(holder *Node, key string) {
	w := holder.world
	w.recoverFrom(holder)
	if r := holder.send("EXISTS", key).Wait(); r.Reply != ":1\r\n" {
		w.Failf("wrong answer: the write from before the failed recovery is lost: %v", r)
	}
}

// The second recovery fails too, at any step, and one founder loses what it had not synced.
func TestR14SecondFailedRecoveryLosesNoWrite(t *testing.T) {
	atEach(t, allSteps, even(3, 1, replica.Tuning{}), func(w *World, step recovery.Step) {
		starter, holder, key := missLargeWrites(w, 4)
		holder.Start()
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		command.holdAt(step)
		starter.SyncTime = 200 * ms
		w.Await("the holder gets that far", 15*time.Second, func() bool { return holder.Status().Recovery.Step == step })
		command.Interrupt()
		starter.cutPower()
		starter.SyncTime = healthySync
		starter.Start()
		mustRecoverTheKey(holder, key)
	})
}

// All disks are good. One founder lacks a part of the log, and no page reaches it. A third voter returns,
// and the same command must then go on without that founder.
func TestR14StuckRecoveryGoesOnWhenItsFounderIsStopped(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		starved, source, late := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		w.cast()
		starved.Crash()
		w.awaitServing(source, late)
		late.set("k", "v")
		source.cutPower()
		late.cutPower()
		starve(starved)
		withhold(starved, is[*wire.Page])
		starved.Start()
		source.Start()
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		w.awaitStep(recovery.Staging, starved)
		w.Run(3 * time.Second)
		if why := starved.Status().Waiting; !strings.Contains(why, "fetching") {
			w.Failf("wrong answer: %s says %q", starved, why)
		}
		late.Start()
		starved.Crash()
		command.Must()
		mustHaveTheWrite(late)
		w.filters = nil
	})
}

// A recovery waits for every disk that it hears, since that one may have the last copy of a write.
func TestR14RecoveryNamesTheDiskThatHangs(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		nodes := w.Nodes()
		healthy, hung := nodes[:3], nodes[3]
		hung.set("k", "v")
		for _, n := range nodes {
			n.Crash()
		}
		for _, n := range nodes[:4] {
			n.Start()
		}
		w.Run(2 * time.Second)
		hung.SyncTime = time.Hour
		w.PerchRecover()
		w.Await("it says that its disk hangs", 10*time.Second, func() bool { return strings.Contains(hung.Status().Waiting, "its disk") })
		hung.Crash()
		hung.SyncTime = healthySync
		w.awaitServing(healthy...)
		mustHaveTheWrite(healthy[0])
	})
}

// The holder has more than one promise could carry.
func TestR14FailedRecoveryThatMissedMuchLosesNoWrite(t *testing.T) {
	playSeeds(t, 1, even(3, 1, replica.Tuning{}), func(w *World) {
		starter, holder, key := missLargeWrites(w, 17<<20/largeValueBytes)
		if !w.salvage(starter.CopyDisk(), holder.CopyDisk())[key] {
			w.Failf("wrong answer: the backup lacks an acknowledged write that one of its disks has")
		}
		mustRecoverTheKey(holder, key)
	})
}

// All disks are good. Two leaders in turn were cut off with a write, and a recovery that found the first has failed. The
// two voters that are left hold just what they do after failWithAWriteOfItsOwn, so they cannot refuse to go on there alone.
func TestR14RecoveryGoesOnPastTwoUnacknowledgedWrites(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		starter, lost, holder := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		if leader, _ := w.cast(); leader != starter {
			leader.MoveLeader(starter).Must()
		}
		w.Run(time.Second)
		starter.Links().Cut(Drop)
		starter.send("SET", "k", "first")
		w.Run(50 * ms)
		starter.Crash()
		if leader := w.awaitNewLeader(starter); leader != holder {
			leader.MoveLeader(holder).Must()
		}
		w.Run(200 * ms)
		starve(lost)
		holder.send("SET", "k", "second")
		w.Run(50 * ms)
		holder.Crash()

		starter.Links().Mend()
		starter.Start()
		w.Run(2 * time.Second)
		w.failRecovery(recovery.Committed, starter, lost)
		lost.Crash()
		w.recoverFrom(starter, holder)
		if len(holder.disk.displaced) == 0 {
			w.Failf("the script has missed its case")
		}
		w.filters = nil
	})
}

// All disks are good, and one holds 2 MiB that are not chosen. A link takes 6 s to carry them.
func TestR14RecoveryOutwaitsALongTail(t *testing.T) {
	playSeeds(t, 1, even(3, 0, replica.Tuning{}), func(w *World) {
		starter, holder := w.Nodes()[0], w.Nodes()[2]
		leaveALongTail(holder)
		starter.Start()
		recoverOverNarrowLinks(holder, holder.Outbound())
	})
}

// The same, after a recovery has failed without the holder.
func TestR14RecoveryOutwaitsALongTailAfterAFailure(t *testing.T) {
	playSeeds(t, 1, even(3, 0, replica.Tuning{}), func(w *World) {
		holder, starter, lost := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		leaveALongTail(holder)
		starter.Start()
		lost.Start()
		w.Run(2 * time.Second)
		w.failRecovery(recovery.Staged, starter, lost)
		lost.Crash()
		recoverOverNarrowLinks(holder, holder.Outbound())
	})
}

func recoverOverNarrowLinks(holder *Node, narrow Links) {
	w := holder.world
	w.narrowLinks(narrow, 2<<20/6)
	holder.Start()
	w.Run(3 * time.Second)
	if err := w.PerchRecover().Wait(time.Minute); err != nil {
		w.Failf("no progress: one command was not enough: %v", err)
	}
	w.filters = nil
}

// leaveALongTail crashes all nodes, while one holds 2 MiB of writes that it has ordered and no other has.
func leaveALongTail(holder *Node) {
	w := holder.world
	if leader, _ := w.cast(); leader != holder {
		leader.MoveLeader(holder).Must()
	}
	w.Run(time.Second)
	holder.Outbound().Cut(Drop)
	for i := range 40 {
		holder.send("SET", fmt.Sprint("large", i), strings.Repeat("v", 50<<10))
	}
	w.Run(80 * ms)
	for _, n := range w.Nodes() {
		n.Crash()
	}
	holder.Outbound().Mend()
}
