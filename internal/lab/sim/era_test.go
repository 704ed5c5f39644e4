package sim

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/migrate"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// asFirstRelease gives a disk the eras that the first release saved when one process began
// two recoveries in a row. It took the tag from the process, so both have the same.
func (d *Disk) asFirstRelease(first wire.Era) {
	const tag = 0x14c84f
	d.vote.Attempt = 0
	rewrite := func(b *wire.Ballot) {
		if b.Era > first {
			b.Era = 2<<48 | tag<<24 | tag
		} else if b.Era.Tag() != 0 {
			b.Era = 1<<48 | tag
		}
	}
	rewrite(&d.vote.Promised)
	for i := range d.entries {
		rewrite(&d.entries[i].Ballot)
	}
	for i, shared := range d.steps {
		step := *shared
		checkpoint := *step.Checkpoint
		rewrite(&checkpoint.Ballot)
		step.Checkpoint = &checkpoint
		d.steps[i] = &step
	}
}

// A voter has a write that the second recovery lost, and comes back only after the upgrade.
func TestR14ErasOfTheFirstReleaseStayApart(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		_, others := w.cast()
		others[0].Crash()
		others[1].restart()
		w.Run(2 * time.Second)
		w.PerchRecover().Must()
		others[0].Start()
		w.awaitServing(w.Nodes()...)

		first := others[0].Status().Lead.Ballot.Era
		absent, _ := loseAWrite(w)
		for _, n := range w.Nodes() {
			n.Crash()
			n.disk.asFirstRelease(first)
		}
		w.Heal()
		absent.poll("k", 5*time.Second)
		w.finishRecovery()
		w.awaitServing(w.Nodes()...)
		absent.get("other")
	})
}

// cutPower crashes a node, and loses all of its state that it did not have to sync.
func (n *Node) cutPower() {
	synced := max(n.disk.firm, 1)
	n.Crash()
	n.disk.steps = n.disk.steps[:synced]
	n.disk.firm = synced
}

// A recovery has succeeded, and acknowledged a write. Its voters then lose power, and come back
// together with the voter that it went on without. They must not pass for an attempt that failed.
func TestR14EraIsRememberedThroughAPowerCut(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		_, survivors := loseAWrite(w)
		for _, n := range survivors {
			n.cutPower()
		}
		w.acceptLosses()
		w.Heal()
		w.finishRecovery()
		w.awaitServing(w.Nodes()...)
		survivors[0].mustHaveKeptItsEra("old")
	})
}

// mustHaveKeptItsEra fails if the write from after a lossy recovery is gone, or the one that it lost is back.
func (n *Node) mustHaveKeptItsEra(kept string) {
	for _, want := range [][2]string{{"other", "v"}, {"k", kept}} {
		if r := n.get(want[0]); !strings.HasSuffix(r.Reply, "\n"+want[1]+"\r\n") {
			n.world.Failf("wrong answer: the log from after the recovery is lost: %v", r)
		}
	}
}

func hasStarted(d *Disk) bool {
	through, log := migrate.KnownChosen(d.boot())
	return recovery.HasStarted(wire.ChosenLog{Era: d.vote.Promised.Era, Through: through, Lineage: log}) && d.vote.Promised.Era != 0
}

// A voter that has not yet saved that its era has begun could forget it, and so vouches for no write.
func TestR14NoWriteIsAcknowledgedBeforeItsEraIsSaved(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, survivors := w.cast()
		leader.Pause()
		survivors[0].restart()
		w.Run(3 * time.Second)
		for _, n := range w.Nodes() {
			n.SyncTime = 50 * ms
		}
		w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			r, ok := m.Body.(*wire.Report)
			if ok && r.Flags.Has(wire.Witness) && r.Lead.Ballot.Era != 0 && !hasStarted(from.disk) {
				w.Failf("too soon: %s is a witness in an era that a power cut would make it forget", from)
			}
			return false, 0
		})
		w.PerchRecover().Must()
		survivors[0].set("k", "v")
		leader.Wake() // Its process is still a voter, and crosses.
		w.awaitServing(leader)
	})
}

// One recovery loses a write, and acknowledges another. From then on every disk is good, so the
// second must outlast all outages and recoveries, also those that meet the voter with the first.
func TestSeedsAfterALossyRecovery(t *testing.T) {
	playRecoverySeeds(t, func(seed uint64, trace io.Writer, messages bool) Result {
		options := even(3, 0, replica.Tuning{})
		options.Seed = seed
		options.Trace = trace
		options.Messages = messages
		return Play(options, func(w *World) {
			absent, survivors := loseAWrite(w)
			w.acceptLosses()
			for _, n := range some(w, survivors) {
				pick(w, n.cutPower, n.Crash, n.Pause)()
				w.After(w.between(0, 3*time.Second), n.Start)
				w.After(w.between(0, 8*time.Second), n.Wake)
			}
			w.After(w.between(0, 3*time.Second), absent.Start)
			faults := where(recoveryFaults(w), func(f fault) bool { return f.name != "membership" })
			w.playRecoveries(faults, (*nemesis).outage)
			w.demandProgress()
			leader := w.AwaitLeader()
			w.ledger.newest = leader.disk.checkpoint()
			if !leader.disk.everWrote("other", "v") {
				w.Failf("wrong answer: a write from after the first recovery is lost")
			}
			if leader.disk.everWrote("k", "lost") {
				w.Failf("wrong answer: the write that the first recovery lost is back")
			}
		})
	}, sealedProbe, setAsideProbe)
}

// everWrote reports whether the saved state has ever had a key with a value, which FLUSHALL may since have removed.
func (d *Disk) everWrote(key, value string) bool {
	writes := func(m machine.Mutation) bool {
		return m.Space == machine.Data && string(m.Key) == key && strings.HasSuffix(string(m.Value), value)
	}
	return slices.ContainsFunc(d.steps, func(s *machine.Save) bool { return slices.ContainsFunc(s.Mutations, writes) })
}

// wakeARival has three voters of five lose some writes in a recovery, and acknowledge another. The
// voter that has the lost writes then wakes, and an operator tries to recover it. The fifth voter can
// catch up once feed is called.
func wakeARival(w *World) (rival, drawn *Node, survivors []*Node, feed func()) {
	rival, others := w.cast()
	drawn, survivors = others[0], others[1:4]
	w.acceptLosses()
	old := survivors[0].CopyDisk()
	for _, n := range others[2:] {
		n.Crash()
	}
	w.awaitServing(rival, drawn, survivors[0])
	for range 20 {
		rival.set("k", w.unique())
	}
	rival.Pause()
	drawn.cutPower()
	survivors[0].SwapDisk(old)
	for _, n := range others[1:] {
		withhold(n, sentBy(anything, rival, drawn))
		n.Start()
	}
	feed = starve(drawn)
	drawn.Start()
	w.Run(3 * time.Second)
	survivors[0].Recover().Must()
	w.awaitServing(others[1:]...)
	survivors[0].set("k", "first")
	survivors[0].set("k", "acknowledged") // Only the checkpoint knows this to be chosen.

	alter(rival, func(r *wire.Report) { r.Flags &^= wire.Leased }) // It then keeps its data.
	rival.Wake()
	w.Run(time.Second)
	rival.Recover().Must()
	w.Run(3 * time.Second)
	return rival, drawn, survivors, feed
}

func (w *World) mustKeepWhatWasAcknowledged(survivors []*Node) {
	w.finishRecovery()
	w.awaitServing(survivors...)
	if r := survivors[0].get("k"); !strings.Contains(r.Reply, "acknowledged") {
		w.Failf("wrong answer: a write from after the recovery is lost: %v", r)
	}
}

// A voter that holds writes which the cluster has lost is needed for its next phase 1. They must not
// outrank what the cluster has acknowledged in their place.
func TestR14RivalWithALostLogOutranksNothing(t *testing.T) {
	scenario(t, even(5, 1, replica.Tuning{}), func(w *World) {
		rival, drawn, survivors, feed := wakeARival(w)
		reader := w.Nodes()[5]
		feed()
		w.Run(time.Second)

		reader.Pause()
		rival.Crash()
		w.filters = nil
		drawn.cutPower()
		for _, n := range survivors {
			n.cutPower()
		}
		for _, n := range []*Node{drawn, survivors[0], survivors[1]} { // Any phase 1 now needs the drawn voter.
			n.Start()
		}
		w.Run(5 * time.Second)
		_ = w.PerchRecover().Wait(5 * time.Second)
		survivors[2].Start()
		reader.Wake()
		w.mustKeepWhatWasAcknowledged(survivors)
	})
}

// A recovery on an old disk finds one write that the absent voter has too, and loses the next. Its voters
// must remember more than that first slot, or after a power cut their logs would seem part of the absent one's.
func TestR14EraThatBeginsLikeItsParentIsNotPassedOver(t *testing.T) {
	raceScenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		absent, survivors := w.cast()
		w.acceptLosses()
		for _, n := range survivors {
			keepInDoubt(n)
		}
		absent.send("SET", "k", "found")
		w.Run(50 * ms)
		old := survivors[0].CopyDisk()
		survivors[1].Crash()
		absent.send("SET", "k", "lost")
		w.Run(50 * ms)
		absent.Pause()
		w.filters = nil
		survivors[0].restartOn(old)
		survivors[1].Start()
		w.Run(3 * time.Second)
		w.PerchRecover().Must()
		survivors[0].set("other", "v")
		for _, n := range survivors {
			n.cutPower()
		}
		w.Heal()
		w.finishRecovery()
		w.awaitServing(w.Nodes()...)
		survivors[0].mustHaveKeptItsEra("found")
	})
}

// One voter was replaced while it was down, and another starts on a disk from before that. Cut off from the
// rest, they pass for a majority, and an operator recovers them. The voters that ran all along must prevail.
func TestR14RecoveryOfFormerVotersYieldsToARunningMajority(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		forgetful, replaced, running, links := recoverFormerVoters(w)
		w.expectFork(forgetful, replaced)
		hear := withhold(replaced, sentBy(anything, running...)) // It would hear of its removal, and stop.
		links.Mend()
		w.Run(5 * time.Second)
		hear()
		w.Run(10 * time.Second)
		w.emptyStopped()
		replaced.Crash()
		w.mustKeepWhatWasAcknowledged(running)
		w.nothingWasSetAside()
		w.mustKeepWhatWasAcknowledged(append([]*Node{forgetful}, running...))
	})
}

// The same with a folder of an earlier release, and no signature to stop it. The running voters
// must keep their data by themselves, and the other is told what to do.
func TestR14RunningMajorityOutlivesARecoveryOfFormerVoters(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
		forgetful, replaced, running, links := recoverFormerVoters(w)
		withhold(forgetful, is[*wire.Proof])
		withhold(replaced, sentBy(anything, running...))
		links.Mend()
		w.Run(5 * time.Second)
		replaced.Crash()
		w.nothingWasSetAside()
		w.mustKeepWhatWasAcknowledged(running)
		w.Run(time.Second)
		forgetful.mustSay("move its data folder away")
		forgetful.restartOn(&Disk{})
	})
}

func recoverFormerVoters(w *World) (forgetful, replaced *Node, running []*Node, links Links) {
	w.cast()
	w.acceptLosses()
	former := w.Nodes()[:2]
	running = w.Nodes()[2:]
	forgetful, replaced = former[0], former[1]
	old := forgetful.CopyDisk()
	replaced.Crash()
	w.awaitServing(forgetful, running[0], running[1])
	running[0].Promote(running[1]).Must()
	w.Run(time.Second)
	running[0].RemoveMember(replaced).Must()

	links = split(former, running)
	forgetful.restartOn(old)
	replaced.Start()
	w.Run(2 * time.Second)
	forgetful.Recover().Must()
	w.awaitServing(w.Nodes()...)
	running[0].set("k", "acknowledged")
	return forgetful, replaced, running, links
}

// An old disk has let two eras choose different slots. The one with the lower ballot has a majority of the
// disks, and no joined voter to overrule the other. To wait for the other could never help.
func TestR14MajorityRecoversBesideAHigherEraThatDiffers(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		w.acceptLosses()
		first, second, forgetful := w.Nodes()[:3], w.Nodes()[2:], w.Nodes()[2]
		old := forgetful.CopyDisk()
		for _, n := range second[1:] {
			n.Crash()
		}
		w.awaitServing(first...)
		w.withAFastClock(func() { recoverTwice(w, first) })
		for _, n := range first {
			n.Crash()
		}
		w.Run(200 * ms) // for what is on its way to arrive
		forgetful.SwapDisk(old)
		for _, n := range second {
			n.Start()
		}
		w.Run(2 * time.Second)
		w.PerchRecover().Must()
		forgetful.set("k", "acknowledged")
		for _, n := range second {
			n.Crash()
		}
		w.Heal()
		w.Run(2 * time.Second)
		if err := w.recoverUnattended().Wait(recoverWithin); err == nil || !strings.Contains(err.Error(), "is from another recovery") {
			w.Failf("wrong answer: nobody was asked about the other side, and the command ended with %v", err)
		}
		w.mustKeepWhatWasAcknowledged(w.Nodes())
	})
}
