package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// In these tests a voter holds leftovers from a log that a recovery on an old disk went on without. It has
// not seen them chosen, so it may join the cluster again.

// leaveProposals has two recoveries fail, and leave their proposals with one voter. An old disk then forgets
// its promise to them, so the recovery that succeeds has a lower ballot than those proposals.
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
	feed := starve(forgetful)
	for range 2 {
		for _, n := range []*Node{holder, forgetful} {
			n.cutPower()
			n.Start()
		}
		w.Run(2 * time.Second)
		holder.Recover().Must()
		w.Run(3 * time.Second)
	}
	holder.Crash()
	feed()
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

func (w *World) awaitFollowing(n, guide *Node) {
	w.Await("it follows", 10*time.Second, func() bool { return n.disk.vote.Promised.Owner == guide.process.incarnation })
}

// The holder promises before it has caught up, so the leader can see that its log went another way.
func TestR14LeftoversInAPromiseOutrankNothing(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		holder, survivors := leaveProposals(w)
		feed := starve(holder)
		recoverWith(holder, survivors)
		w.Await("phase 1 is over", 10*time.Second, func() bool { return survivors[0].Status().Flags.Has(wire.Leading) })
		feed()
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

// The same, if the holder had voided a long tail of its own, and the recoveries that failed got their proposals
// only into the first of those slots. So its log ends in void slots, and has leftovers before them.
func TestR14LeftoversBeforeVoidSlotsOutrankNothing(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		holder := w.Nodes()[2] // Being last by name, it starts no recovery.
		if leader, _ := w.cast(); leader != holder {
			leader.MoveLeader(holder).Must()
		}
		w.acceptLosses()
		w.Run(time.Second)
		holder.Links().Cut(Drop)
		for _, n := range w.Others(holder) {
			starve(n)
		}
		for range 60 {
			holder.send("SET", "unchosen", w.unique())
		}
		forgetful := w.awaitNewLeader(holder)
		absent := w.Others(holder, forgetful)[0]
		forgetful.send("SET", "k", "unchosen")
		w.Run(50 * ms)
		old := forgetful.CopyDisk()
		for _, n := range w.Nodes() {
			n.Crash()
		}
		w.filters = nil
		holder.Links().Mend()

		reached := holder.disk.last() - 10
		alter(holder, func(a *wire.Append) {
			a.Entries = where(a.Entries, func(e wire.Entry) bool { return e.Slot <= reached })
		})
		for _, n := range []*Node{holder, forgetful} {
			alter(n, func(r *wire.Report) { r.Accepted = 0 })
		}
		for range 2 {
			holder.Start()
			forgetful.Start()
			w.Run(2 * time.Second)
			forgetful.Recover().Must()
			w.Run(3 * time.Second)
			holder.Crash()
			forgetful.Crash()
		}
		w.filters = nil

		survivors := []*Node{forgetful, absent}
		forgetful.SwapDisk(old)
		w.recoverFrom(survivors...)
		forgetful.set("k", "first")
		forgetful.set("k", "acknowledged")
		left := holder.disk.entries[forgetful.disk.last()-1]
		last := holder.disk.entries[len(holder.disk.entries)-1]
		if left.Ballot.Compare(forgetful.disk.vote.Promised) < 0 || !paxos.IsVoid(&last) {
			w.Failf("the script has missed its case")
		}
		catchUpAndRestart(holder, survivors)
		w.mustKeepWhatWasAcknowledged([]*Node{forgetful, holder})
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
	w := holder.world
	stop := withhold(survivors[0], sentBy(is[*wire.Promise], holder))
	recoverWith(holder, survivors)
	w.awaitFollowing(holder, survivors[0])
	w.Await("the holder catches up", 10*time.Second, func() bool { return holder.Status().Chosen == survivors[0].Status().Chosen })
	w.Run(100 * ms)
	holder.restart()
	w.Run(100 * ms)
	stop()
}

func TestSalvagePrefersNoLeftoverToAnAcknowledgedWrite(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		holder, survivors := leaveProposals(w)
		survivors[0].set("acknowledged", "v")
		starve(holder)
		withhold(survivors[0], is[*wire.Promise])
		recoverWith(holder, survivors)
		w.awaitFollowing(holder, survivors[0])
		w.Run(100 * ms)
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

// The old era overrules a failed recovery, so its ballots rise, and an old disk forgets that. A voter brings
// proposals of those ballots into the era that lost them, and is the one to lead its next phase 1.
func TestR14LeftoversOfAnEraThatRoseOutrankNothing(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		w.cast()
		w.acceptLosses()
		nodes := w.Nodes()
		starter, holder, unaware, forgetful, absent := nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
		absent.Crash()
		old := forgetful.CopyDisk()
		forgetful.Pause()
		unaware.restart()
		w.Run(2 * time.Second)
		w.onForcedBallot(func(n *Node) {
			unaware.Crash()
			n.Links().Cut(Drop)
		})
		starter.Recover().Must()
		w.Run(11 * time.Second)
		alter(holder, func(a *wire.Append) { a.Chosen = 0 })
		alter(holder, func(r *wire.Report) { r.Chosen, r.Accepted, r.Released = 0, 0, 0 })
		withhold(holder, sentBy(is[*wire.Promise], starter, forgetful))
		starter.Links().Mend()
		forgetful.Wake()
		w.awaitServing(starter, forgetful)
		for range 30 {
			starter.set("k", w.unique())
		}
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

// failOnAnOldDisk has a recovery on an old disk propose another value for an acknowledged write's slot, and fail.
func failOnAnOldDisk(w *World) (starter, forgetful, holder *Node) {
	starter, forgetful, holder, old, crashHolder := writeWithoutTheFirstVoter(w)
	crashHolder()
	forgetful.restartOn(old)
	starter.Start()
	w.Run(2 * time.Second)
	starve(forgetful)
	starter.Recover().Must()
	w.Run(11 * time.Second)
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

// The next recovery has good disks. It cannot tell that the first chose nothing, and so must take the higher ballot.
func TestR14FailedRecoveryOnAnOldDiskLosesNoWrite(t *testing.T) {
	for name, between := range map[string]func(starter, forgetful *Node){
		"its_leader_runs_on": func(_, forgetful *Node) { forgetful.Crash() },
		"its_leader_restarts": func(starter, forgetful *Node) {
			forgetful.Crash()
			starter.restart()
		},
		"it_fails_twice": func(starter, forgetful *Node) {
			starter.restart()
			starter.world.Run(2 * time.Second)
			starter.Recover().Must()
			starter.world.Run(11 * time.Second)
			forgetful.Crash()
		},
		"all_take_part": func(starter, forgetful *Node) {
			starter.restart()
			forgetful.restart()
			starter.world.Run(time.Second)
			starter.world.filters = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
				starter, forgetful, holder := failOnAnOldDisk(w)
				between(starter, forgetful)
				mustRecoverTheWrite(holder)
			})
		})
	}
}

// The holder comes while the command still runs. The other voter has received nothing, so by its report
// alone the attempt might still be in its phase 1.
func TestR14OnlyItsLeaderInvitesToAnAttempt(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		starter, forgetful, holder, old, crashHolder := writeWithoutTheFirstVoter(w)
		crashHolder()
		forgetful.restartOn(old)
		starter.Start()
		w.Run(2 * time.Second)
		starve(forgetful)
		starter.Recover().Must()
		w.Run(time.Second)
		holder.Start()
		w.Run(200 * ms)
		holder.Recover().Must()
		w.awaitServing(holder)
		mustHaveTheWrite(holder)
	})
}

// The leader of a failed attempt restarts, and hears from a follower that it leads. Its report then looks like one
// from phase 1. If the holder believed that, it would take the follower's no-op, and so complete a majority for it.
func TestR14RestartedLeaderInvitesNobody(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		w.acceptLosses()
		nodes := w.Nodes()
		starter, follower, forgetful, holder, absent := nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
		starter.Crash()
		follower.Crash()
		w.awaitServing(forgetful, holder, absent)
		w.Run(time.Second)
		old := forgetful.CopyDisk()
		steps := len(holder.disk.steps)
		holder.set("k", "v")
		w.Run(100 * ms)
		absent.Crash()
		holder.Crash()
		holder.disk.steps = holder.disk.steps[:steps]
		holder.disk.firm = 0

		forgetful.restartOn(old)
		starter.Start()
		follower.Start()
		w.Run(2 * time.Second)
		starve(forgetful)
		starter.Recover().Must()
		w.Run(time.Second)
		forgetful.Crash()
		starter.restart()
		w.Run(500 * ms)
		holder.Start()
		w.Run(200 * ms)
		w.PerchRecover().Must()
		mustHaveTheWrite(holder)
	})
}

// failAfterTheTail is like failOnAnOldDisk, but the recovery first gets an earlier write chosen that its phase 1 found.
// So its era is more than an attempt, although it has not written.
func failAfterTheTail(w *World) (starter, forgetful, holder *Node) {
	starter, forgetful, holder = w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
	w.cast()
	w.acceptLosses()
	w.Run(time.Second)
	steps := map[*Node]int{}
	for _, n := range w.Nodes() {
		steps[n] = len(n.disk.steps)
	}
	forgetChosen := func(n *Node, d *Disk) {
		d.steps = d.steps[:steps[n]]
		d.firm = 0
	}
	holder.set("earlier", "u")
	w.Run(100 * ms)
	starter.Crash()
	forgetChosen(starter, starter.disk)
	old := forgetful.CopyDisk()
	forgetChosen(forgetful, old)
	w.awaitServing(forgetful, holder)
	w.Run(time.Second)
	holder.set("k", "v")
	w.Run(100 * ms)
	holder.Crash()
	forgetChosen(holder, holder.disk)

	forgetful.restartOn(old)
	tail := starter.disk.last()
	starter.Start()
	w.Run(2 * time.Second)
	alter(forgetful, func(a *wire.Append) {
		a.Entries = where(a.Entries, func(e wire.Entry) bool { return e.Slot <= tail })
	})
	starter.Recover().Must()
	w.Run(time.Second)
	if s := starter.Status(); s.Chosen <= s.Lead.Ballot.Kept || s.Chosen != tail {
		w.Failf("the script has missed its case")
	}
	return starter, forgetful, holder
}

// crashKnowingWhatIsChosen leaves the disk as it would be if the node had had to catch up on its chosen slots.
func crashKnowingWhatIsChosen(n *Node) {
	chosen := n.Status().Chosen
	n.Crash()
	n.disk.vote.Chosen = chosen
}

func TestR14RecoveryThatChoseOnlyItsTailLosesNoWrite(t *testing.T) {
	for name, between := range map[string]func(starter, forgetful, holder *Node){
		"its_leader_runs_on": func(starter, forgetful, _ *Node) {
			forgetful.Crash()
			starter.world.Run(11 * time.Second)
		},
		"both_run_on": func(_, _, _ *Node) {},
		"the_other_voter_restarts": func(starter, forgetful, holder *Node) {
			withhold(forgetful, sentBy(anything, starter))
			withhold(starter, sentBy(anything, forgetful))
			crashKnowingWhatIsChosen(forgetful)
			forgetful.Start()
			starter.world.Run(time.Second)
			holder.Start()
			starter.world.Run(500 * ms)
			forgetful.Crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				starter, forgetful, holder := failAfterTheTail(w)
				between(starter, forgetful, holder)
				mustRecoverTheWrite(holder)
				w.filters = nil
			})
		})
	}
}

// No node leads the failed recovery any more, so the voters need no operator.
func TestR14RestartAfterAFailedRecoveryLosesNoWrite(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		starter, forgetful, holder := failAfterTheTail(w)
		crashKnowingWhatIsChosen(starter)
		forgetful.Crash()
		w.Run(200 * ms) // for what is on its way to arrive
		w.filters = nil
		w.Heal()
		w.awaitServing(w.Nodes()...)
		mustHaveTheWrite(holder)
	})
}

// Each attempt takes longer than usual, and one voter always hears of it too late for its phase 1.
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
func failWithAWriteOfItsOwn(w *World) (holder *Node) {
	starter, forgetful, holder := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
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
	starve(forgetful)
	starter.Recover().Must()
	w.Run(11 * time.Second)
	forgetful.Crash()
	return holder
}

// The other write may be chosen in that slot, and the acknowledged one would then find another state than it did.
func TestR14FailedRecoveryWithAWriteOfItsOwnLosesNoWrite(t *testing.T) {
	knownbug.Shows(t, "failed-recovery-on-an-old-disk", "the write from before the failed recovery is lost", func(t *testing.T) {
		scenario(t, even(3, 0, replica.Tuning{}), func(w *World) { mustRecoverTheWrite(failWithAWriteOfItsOwn(w)) })
	})
}

func TestR14DisplacedWritesAreKept(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		holder := failWithAWriteOfItsOwn(w)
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
// and sends them again, so the rescue makes a second copy of each.
func TestR14RescuedWritesApplyOnce(t *testing.T) {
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
		starter.Recover().Must()
		w.Run(11 * time.Second)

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

// One folder holds a write, and the other the no-op of a recovery that failed on an old disk.
func TestSalvageRescuesWhatAFailedRecoveryMissed(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		starter, forgetful, holder := failOnAnOldDisk(w)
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
	starve(forgetful)
	starter.Recover().Must()
	w.Run(11 * time.Second)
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

// The leader that orders the writes again dies before it has saved them. The holder has had only its first message.
func TestR14RescueThatFailsLosesNoWrite(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		starter, holder, key := missLargeWrites(w, 4)
		alter(holder, func(r *wire.Report) { r.Flags &^= wire.Consents }) // The holder then starts no attempt of its own.
		var unsaved *Disk
		withhold(holder, func(m *wire.Message) bool {
			a, ok := m.Body.(*wire.Append)
			if !ok || len(a.Entries) == 0 {
				return false
			}
			if unsaved != nil {
				return true
			}
			unsaved = starter.CopyDisk()
			return false
		})
		starter.SyncTime = 200 * ms
		holder.Start()
		w.Run(2 * time.Second)
		starter.Recover().Must()
		w.Await("the log is sent", 5*time.Second, func() bool { return unsaved != nil })
		w.Run(50 * ms)
		if holder.Status().Accepted <= holder.Status().Chosen || starter.disk.last() != unsaved.last() {
			w.Failf("the script has missed its case")
		}
		starter.SyncTime = healthySync
		starter.restartOn(unsaved)
		w.filters = nil
		mustRecoverTheKey(holder, key)
	})
}

// Three voters of five never restart, so as soon as they are in one era they need no forced ballot. The leader of the
// second recovery dies in its phase 1, and they take over as usual.
func TestR14OrdinaryTakeoverRescuesToo(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		nodes := w.Nodes()
		starter, behind, forgetful, holders := nodes[0], nodes[1], nodes[2], nodes[3:]
		if leader, _ := w.cast(); leader != forgetful {
			leader.MoveLeader(forgetful).Must()
		}
		w.acceptLosses()
		w.Run(time.Second)
		cut := split(nodes[:2], nodes[2:])
		w.Run(2 * time.Second)
		old := forgetful.CopyDisk()
		for _, n := range holders {
			alter(n, func(a *wire.Append) { a.Chosen = 0 })
			alter(n, func(r *wire.Report) { r.Chosen, r.Accepted, r.Released = 0, 0, 0 })
		}
		forgetful.set("k", "v")
		forgetful.SwapDisk(old)
		w.Run(200 * ms) // for what is on its way to arrive
		w.filters = nil

		cut.Mend()
		cut = split(nodes[:3], holders)
		forgetful.Start()
		w.Run(3 * time.Second)
		starve(forgetful)
		starter.Recover().Must()
		w.Run(11 * time.Second)
		forgetful.Crash()

		for _, n := range holders { // They then start no attempt of their own.
			alter(n, func(r *wire.Report) { r.Flags &^= wire.Consents })
		}
		withhold(starter, is[*wire.Promise])
		cut.Mend()
		w.Run(2 * time.Second)
		starter.Recover().Must()
		w.awaitFollowing(holders[0], starter)
		starter.Crash()
		w.filters = nil
		w.awaitServing(behind, holders[0], holders[1])
		mustHaveTheWrite(behind)
	})
}

// All disks are good. The leader of an attempt comes second by name, and the first voter receives its tail and then
// nothing. Only the leader can see that the attempt is stuck, so it must not leave the next one to that voter.
func TestR14StuckRecoveryGivesWayWhoeverLeads(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		starved, leader, late := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		w.cast()
		w.Run(time.Second)
		steps := map[*Node]int{}
		for _, n := range w.Nodes() {
			steps[n] = len(n.disk.steps)
		}
		late.set("k", "v")
		w.Run(100 * ms)
		for _, n := range w.Nodes() {
			n.Crash()
			n.disk.steps = n.disk.steps[:steps[n]]
			n.disk.firm = 0
		}
		w.Run(200 * ms) // for what is on its way to arrive
		tail := leader.disk.last()
		alter(starved, func(a *wire.Append) {
			a.Entries = where(a.Entries, func(e wire.Entry) bool { return e.Slot <= tail })
		})
		starved.Start()
		leader.Start()
		w.Run(2 * time.Second)

		// Each sees a reason why the first voter cannot start the attempt.
		showConsent := alter(starved, func(r *wire.Report) { r.Flags &^= wire.Consents })
		showHearing := alter(leader, func(r *wire.Report) { r.Silent = []wire.NodeID{leader.Name, late.Name} })
		w.PerchRecover()
		w.Await("the tail is chosen", 3*time.Second, func() bool { return leader.Status().Chosen == tail })
		showConsent()
		showHearing()

		late.Start()
		w.Run(2 * time.Second)
		w.PerchRecover()
		w.awaitServing(leader, late)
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

// The holder's promise carries only the first 16 MiB. A backup from the folders has no such limit.
func TestR14FailedRecoveryThatMissedMuchLosesNoWrite(t *testing.T) {
	knownbug.Shows(t, "failed-recovery-on-an-old-disk", "the write from before the failed recovery is lost", func(t *testing.T) {
		playSeeds(t, 1, even(3, 1, replica.Tuning{}), func(w *World) {
			starter, holder, key := missLargeWrites(w, 17<<20/largeValueBytes)
			if !w.salvage(starter.CopyDisk(), holder.CopyDisk())[key] {
				w.Failf("wrong answer: the backup lacks an acknowledged write that one of its disks has")
			}
			mustRecoverTheKey(holder, key)
		})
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
		starter.Recover().Must()
		w.Run(11 * time.Second)
		lost.Crash()
		w.recoverFrom(starter, holder)
		if len(holder.disk.displaced) == 0 {
			w.Failf("the script has missed its case")
		}
		w.filters = nil
	})
}

// All disks are good, and one holds 2 MiB that are not chosen. A link takes 6 s to carry its promise.
func TestR14RecoveryOutwaitsALongPromise(t *testing.T) {
	playSeeds(t, 1, even(3, 0, replica.Tuning{}), func(w *World) {
		starter, holder := w.Nodes()[0], w.Nodes()[2]
		leaveALongTail(holder)
		starter.Start()
		recoverOverNarrowLinks(holder, holder.Outbound())
	})
}

// The same for a rescue, after a recovery has failed without the holder.
func TestR14RecoveryOutwaitsALongRescue(t *testing.T) {
	playSeeds(t, 1, even(3, 0, replica.Tuning{}), func(w *World) {
		holder, starter, lost := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		leaveALongTail(holder)
		starter.Start()
		lost.Start()
		w.Run(2 * time.Second)
		starve(lost)
		starter.Recover().Must()
		w.Run(11 * time.Second)
		lost.Crash()
		recoverOverNarrowLinks(holder, starter.Outbound())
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
