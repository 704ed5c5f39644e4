package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/lease"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// These tests each hold one of the waits in a recovery: see package recovery.

// A founder that had never stopped is sealed, as a leader or not. The absent voter, which has not stopped either, then comes
// back where the command cannot see it. The two were a majority, and must not be one again.
func TestR14FrozenProcessTakesNoPartInItsEra(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			scenario(t, even(3, 0, lenient), func(w *World) {
				founder, others := w.cast()
				restarted, absent := others[0], others[1]
				if role == "follower" {
					founder, absent = absent, founder
				}
				links := split([]*Node{absent}, []*Node{founder, restarted})
				restarted.restart()
				w.Run(2 * time.Second)
				command := w.PerchRecover()
				command.Filter = func(to *Node, _ string, _ bool) (bool, time.Duration) { return to == absent, 0 }
				release := command.holdAt(recovery.Staged)
				w.awaitStep(recovery.Staged, founder, restarted)

				stop := w.Intercept(mustBeFrozen(founder))
				links.Mend()
				founder.mustRefuse("k")
				if r := founder.send("SET", "k", "v").Wait(); r.Outcome != history.Refused {
					w.Failf("wrong answer: a sealed node has taken a write: %v", r)
				}
				hunt(absent, absent, "k")
				stop()
				release()
				command.Must()
				w.awaitServing(w.Nodes()...)
				w.nothingWasSetAside()
			})
		})
	}
}

func mustBeFrozen(founder *Node) Filter {
	w := founder.world
	sealed := founder.Status()
	return func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
		if m.From.Node != founder.Name {
			return false, 0
		}
		var takesPart bool
		switch b := m.Body.(type) {
		case *wire.Report:
			takesPart = b.Flags&(wire.HasJoined|wire.Witness|wire.Leading) != 0 || b.Received > sealed.Received
		case *wire.Grant:
			takesPart = b.Length > 0
		case *wire.Renew:
			takesPart = b.Length > 0
		case *wire.Promise, *wire.Submit:
			takesPart = true
		}
		if takesPart {
			w.Failf("wrong answer: %s is sealed, and sends %+v", founder, m.Body)
		}
		return false, 0
	}
}

// One founder cannot fetch the plan, and its disk is old. The other must not commit meanwhile.
func TestR14NoFounderCommitsUntilAllHaveStaged(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		starter, forgetful, holder := leaveAWriteOfItsOwn(w)
		starve(forgetful)
		withhold(forgetful, is[*wire.Page])
		starter.Recover().Must()
		w.awaitStep(recovery.Staging, forgetful)
		w.Run(11 * time.Second)
		forgetful.Crash()
		w.filters = nil
		mustRecoverTheWrite(holder)
	})
}

// One founder commits, and is then lost for a while. If it had started, it alone would have chosen the plan.
func TestR14NoFounderStartsUntilAllHaveCommitted(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		first, slow, absent := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		w.cast()
		first.set("k", "v")
		absent.Crash()
		first.restart()
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		release := command.holdAt(recovery.Staged)
		w.awaitStep(recovery.Staged, first, slow)
		slow.SyncTime = time.Hour
		old := slow.CopyDisk() // The power cut loses what it has not synced.
		release()
		w.Run(3 * time.Second)
		command.Interrupt()
		first.Crash()
		slow.SyncTime = healthySync
		slow.SwapDisk(old)
		w.recoverFrom(slow, absent)
		first.Start()
		w.awaitServing(first)
		w.nothingWasSetAside()
	})
}

// A voter's Join is chosen just before the majority is lost, and its slow disk saves that only after the seal.
func TestR14SealOutlastsAJoinThatWasChosenBeforeIt(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		slow, lost := others[0], others[1]
		slow.SyncTime = 2 * time.Second
		slow.restart()
		w.Await("it sees its Join chosen", time.Second, func() bool {
			return slices.ContainsFunc(slow.Status().Members, func(m wire.Member) bool { return m.Incarnation == slow.process.incarnation })
		})
		lost.Crash()
		w.Run(600 * ms)
		command := w.PerchRecover()
		command.holdAt(recovery.Sealing)
		w.awaitStep(recovery.Sealing, slow)
		command.Interrupt()
		w.Run(10 * time.Second)
		if !slow.disk.vote.Sealed {
			w.Failf("wrong answer: a Join from before the seal has lifted it")
		}
		slow.SyncTime = healthySync
		w.recoverFrom(leader, slow)
	})
}

// The command must not go on from a seal that a power cut would undo.
func TestR14SealIsSyncedBeforeItCounts(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		lost, left := w.cast()
		lost.Crash()
		left[0].restart()
		w.Run(2 * time.Second)
		left[0].SyncTime = 2 * time.Second
		command := w.PerchRecover()
		w.Await("the other stages", 10*time.Second, func() bool { return left[1].Status().Recovery.Step > recovery.Sealed })
		if !left[0].disk.vote.Sealed {
			w.Failf("wrong answer: %s stages, and the disk of %s is not sealed", left[1], left[0])
		}
		left[0].SyncTime = healthySync
		command.Must()
	})
}

// The process that a founder replaces may still run, and still grant (R4).
func TestR14FounderWaitsForItsPredecessorsLeases(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		lost, left := w.cast()
		lost.Crash()
		for _, n := range left {
			n.Crash()
		}
		w.Run(time.Second) // They then know of no leader, and ask none for a Join.
		for _, n := range left {
			n.Start()
		}
		w.Run(5 * time.Second)
		w.PerchRecover()
		w.Await("it joins", 10*time.Second, func() bool { return left[0].Status().Flags.Has(wire.HasJoined) })
		if w.Until(lease.Longest, func() bool { return left[0].Status().Flags.Has(wire.Witness) }) {
			w.Failf("too soon: %s is a witness while its predecessor's grants may last", left[0])
		}
	})
}

// The command dies when it has started one founder. The other, which may have restarted, learns the rest from its peer.
func TestR14FounderLearnsOfTheStartFromAnother(t *testing.T) {
	for name, restarts := range map[string]bool{"same_process": false, "later_process": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				lost, left := w.cast()
				lost.set("k", "v")
				lost.Crash()
				left[0].restart()
				w.Run(2 * time.Second)
				command := w.PerchRecover()
				release := command.holdAt(recovery.Committed)
				w.awaitStep(recovery.Committed, left...)
				command.keepOrdersFrom(left[1])
				hear := withhold(left[1], anything)
				release()
				w.Await("one starts", 5*time.Second, func() bool { return !left[0].disk.vote.Sealed })
				command.Interrupt()
				if restarts {
					left[1].restart()
					lost.Start() // A restart then needs no operator.
				}
				hear()
				w.awaitServing(left...)
				mustHaveTheWrite(left[1])
			})
		})
	}
}

// The command is killed at each step, and run again. It takes up the same attempt.
func TestR14RepeatedCommandTakesUpItsAttempt(t *testing.T) {
	atEach(t, allSteps, even(3, 1, replica.Tuning{}), func(w *World, step recovery.Step) {
		lost, rest := w.cast()
		left := rest[:2]
		lost.set("k", "v")
		lost.Crash()
		left[0].restart()
		w.Run(2 * time.Second)
		w.failRecovery(step, left...)
		attempt := left[0].disk.vote.Attempt
		w.Run(time.Minute)
		w.PerchRecover().Must()
		if left[0].Status().Lead.Ballot.Era != attempt {
			w.Failf("too slow: the command began again")
		}
		w.awaitServing(rest...)
		mustHaveTheWrite(rest[2])
	})
}

// A snapshot takes several times the command's patience. One run must do, and the disk must stay whole throughout.
func TestR14RecoveryHasNoDeadlineWhileDataMoves(t *testing.T) {
	playSeeds(t, 1, even(3, 0, replica.Tuning{KeepEntries: 1}), func(w *World) {
		source, laggard := outrunALaggard(w)
		source.SnapshotRate = slowSnapshot / 100
		laggard.Start()
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		w.Until(3*time.Minute, func() bool { return command.Ended || !laggard.disk.vote.Whole })
		if !command.Ended || command.Err != nil {
			w.Failf("no progress: the command ended with %v", command.Err)
		}
		mustHaveTheWrite(laggard)
	})
}

// The voter with the only good copy of a write is up, but cut off from the two others. One of those has an old disk.
func TestR14RecoverHeedsAVoterThatOnlyItCanReach(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		first, forgetful, holder, old, _ := writeWithoutTheFirstVoter(w)
		links := split([]*Node{holder}, w.Others(holder))
		forgetful.restartOn(old)
		first.Start()
		w.Run(2 * time.Second)
		if err := w.PerchRecover().Wait(2 * recoverWithin); err == nil || !strings.Contains(err.Error(), holder.String()+" has writes") {
			w.Failf("wrong answer: the command ended with %v", err)
		}
		links.Mend()
		w.awaitServing(w.Voters()...)
		mustHaveTheWrite(first)
	})
}

// The others cannot see that a voter's folder is sealed, and begin a restart. That voter must keep out by itself.
func TestR14SealedFolderKeepsOutOfARestartThatOthersBegin(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		lost, left := w.cast()
		lost.Crash()
		left[0].restart()
		w.Run(2 * time.Second)
		sealAlone(left[0])
		for _, n := range w.Nodes() {
			alter(n, func(r *wire.Report) { r.Flags &^= wire.Sealed })
			n.restart()
		}
		if w.Until(10*time.Second, lost.Serving) {
			w.Failf("wrong answer: a sealed folder has counted in a restart")
		}
		w.filters = nil
	})
}

// A voter's disk was emptied, and has a snapshot but has not caught up past its Join. It may lack votes that it once cast.
func TestR14RecoverCountsNoDiskThatBeganEmpty(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		lost, left := w.cast()
		starve(left[0])
		left[0].restartOn(&Disk{})
		w.Await("it has a snapshot", 5*time.Second, func() bool { return left[0].Status().Cluster != 0 })
		lost.Crash()
		w.Run(2 * time.Second)
		if err := w.PerchRecover().Wait(5 * time.Second); err == nil || !strings.Contains(err.Error(), "needs a majority") {
			w.Failf("wrong answer: the command ended with %v", err)
		}
	})
}

// The recovery has brought a leader, and a voter then restarts, perhaps on an old disk. The operator has not agreed to that.
func TestR14OneCommandRecoversFromOneOutage(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		lost, left := w.cast()
		lost.Crash()
		for _, n := range left {
			n.restart()
		}
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		w.Await("one leads", 5*time.Second, func() bool { return w.Leader() != nil })
		w.Run(500 * ms)
		left[0].restart()
		if err := command.Wait(recoverWithin); err == nil || !strings.Contains(err.Error(), "lost its majority again") {
			w.Failf("wrong answer: the command ended with %v", err)
		}
	})
}

// outrunALaggard leaves one voter of three running, and one down that needs a snapshot.
func outrunALaggard(w *World) (source, laggard *Node) {
	w.cast()
	source, laggard, lost := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
	laggard.Crash()
	w.awaitServing(source, lost)
	for range 10 {
		source.set("k", "v")
	}
	w.Run(100 * ms)
	source.TrimLog()
	lost.Crash()
	return source, laggard
}

// The source says that its results differ from another voter's. The laggard's older state may be the only good one.
func TestR14FounderKeepsItsDataIfItsSourceIsInADispute(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{KeepEntries: 1}), func(w *World) {
		_, laggard := outrunALaggard(w)
		endDispute := alter(laggard, func(r *wire.Report) { r.Flags |= wire.Disputed })
		laggard.Start()
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		w.Await("it has the snapshot", 5*time.Second, func() bool { return w.probes["snapshot installed"] > 0 })
		endDispute()
		command.Must()
		if w.probes["kept a copy of its data"] == 0 {
			w.Failf("wrong answer: a state that may have been the good one is gone")
		}
	})
}

// One operator reaches three of the four voters that run, and the other reaches all.
func TestR14TwoCommandsThatReachDifferentVoters(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		up := w.Nodes()[:4]
		up[0].set("k", "v")
		for _, n := range w.Nodes() {
			n.Crash()
		}
		for _, n := range up {
			n.SyncTime = 100 * ms
			n.Start()
		}
		w.Run(2 * time.Second)
		w.perchRecover(FileOf(up[:3], nil))
		w.PerchRecover()
		w.Await("they serve", 8*time.Second, allServe(up))
		mustHaveTheWrite(up[3])
	})
}

// A laggard has begun to fetch a snapshot from a reader that sends next to nothing. The recovery must turn it to another.
func TestR14FounderHangsUpOnASourceThatIsNoFounder(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{KeepEntries: 1}), func(w *World) {
		source, laggard := outrunALaggard(w)
		reader := w.Nodes()[3]
		reader.TrimLog()
		reader.SnapshotRate = 1
		links := split([]*Node{laggard}, []*Node{source})
		withhold(laggard, func(m *wire.Message) bool { return m.From.Node == source.Name && m.Via != "" })
		laggard.Start()
		w.Await("it fetches", 5*time.Second, func() bool { return laggard.process.store.source == reader })
		links.Mend()
		w.Run(time.Second)
		w.PerchRecover()
		w.Await("it serves", 10*time.Second, laggard.Serving)
	})
}

// Snapshots are not relayed, and the laggard has a direct link to only one of the other founders.
func TestR14FounderTakesASnapshotFromWhomItCanReach(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{KeepEntries: 1}), func(w *World) {
		w.cast()
		sources, laggard, lost := w.Nodes()[:2], w.Nodes()[2], w.Nodes()[3:]
		laggard.Crash()
		w.awaitServing(sources...)
		for range 10 {
			sources[0].set("k", w.unique())
		}
		sources[0].set("k", "last")
		w.Run(100 * ms)
		for _, n := range lost {
			n.Crash()
		}
		for _, n := range sources {
			n.TrimLog()
			n.SnapshotRate = slowSnapshot / 8
		}
		split([]*Node{laggard}, []*Node{sources[w.options.Seed%2]})
		feed := starve(laggard)
		laggard.Start()
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		w.awaitStep(recovery.Staging, laggard)
		feed()
		command.Must()
		w.awaitServing(laggard)
	})
}

// The command sends that disk no order. This is the node's own check.
func TestR14ADiskThatBeganEmptyObeysNoOrder(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		lost, left := w.cast()
		emptied := left[0]
		starve(emptied)
		emptied.restartOn(&Disk{})
		w.Await("it has a snapshot", 5*time.Second, func() bool { return emptied.Status().Cluster != 0 })
		lost.Crash()
		w.Run(2 * time.Second)
		seal := recovery.Order{Step: recovery.Sealed, Attempt: 1<<wire.TagBits + 1}
		for _, n := range left {
			seal.Founders = append(seal.Founders, wire.Peer{Node: n.Name, Incarnation: n.process.incarnation})
		}
		err := emptied.order("recover", func(r *replica.Replica, done machine.Done) {
			done(nil, r.Recover(r.Status().Moment, seal))
		}).Wait()
		if err == nil || !strings.Contains(err.Error(), "not a member with data") {
			w.Failf("wrong answer: the order ended with %v", err)
		}
	})
}
