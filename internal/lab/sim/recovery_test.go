package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

const setAsideProbe = "set its data aside after a forced recovery"

func TestRecoverySeeds(t *testing.T) {
	playRecoverySeeds(t, RecoveryChaos, "forced ballot", "two recoveries at once", "perch recover succeeded", "snapshot installed")
}

func TestLossyRecoverySeeds(t *testing.T) {
	playRecoverySeeds(t, LossyRecoveryChaos, "forced ballot", "disk damaged", setAsideProbe,
		"answer excused for an old disk", "answer checked beside an old disk")
}

// The check of a lossy run must pass the write that the old disk lost, and no other wrong answer.
func TestOnlyWhatAnOldDiskLostIsExcused(t *testing.T) {
	for _, forged := range []string{"", "before", "after"} {
		options := even(3, 0, replica.Tuning{})
		options.Seed = 1
		result := Play(options, func(w *World) {
			holder, others := w.cast()
			w.boundLosses()
			reads := map[string]*Request{}
			holder.set("before", "v")
			reads["before"] = holder.get("before")
			others[1].Crash()
			w.Run(time.Second)
			old := others[0].CopyDisk()
			holder.set("k", "lost")
			recoverTwice(w, []*Node{holder, others[0]}) // No disk is then in the eras that took those writes.
			holder.Crash()
			others[0].SwapDisk(old)
			w.recoverFrom(others...)
			others[0].get("k")
			others[0].set("after", "v")
			reads["after"] = others[0].get("after")
			if forged != "" {
				reads[forged].Reply = "$-1\r\n"
			}
			w.Heal()
			w.demandProgress()
			w.ledger.newest = w.AwaitLeader().disk.checkpoint()
		})
		found := result.Err != nil && strings.Contains(result.Err.Error(), "violation")
		if found != (forged != "") || !found && result.Err != nil {
			t.Errorf("with a forged read of %q, the run ended with %v", forged, result.Err)
		}
	}
}

func playRecoverySeeds(t *testing.T, play func(uint64, io.Writer, bool) Result, mustReach ...string) {
	t.Parallel()
	const usual = 100
	sweepSeeds(t, effort(12, usual, 300), usual, play, mustReach...)
}

func (w *World) awaitServing(nodes ...*Node) {
	w.Await("they serve", 20*time.Second, func() bool { return all(nodes, (*Node).Serving) })
}

func (w *World) nothingWasSetAside() {
	if w.probes[setAsideProbe] > 0 {
		w.Failf("wrong answer: good data was set aside")
	}
}

// onForcedBallot calls do once, as the first message of a forced ballot leaves, and drops that message.
func (w *World) onForcedBallot(do func(starter *Node)) {
	done := false
	w.Intercept(func(from, _ *Node, _ *wire.Message) (bool, time.Duration) {
		if done || from.Status().Lead.Ballot.Quorum != wire.Forced {
			return false, 0
		}
		done = true
		do(from)
		return true, 0
	})
}

// One voter is frozen, and another restarts and cannot send. The third and the first go on.
func TestR14RecoverThatFailedLeavesNothingBehind(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		mute, survivor, frozen := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		frozen.Pause()
		From([]*Node{mute}, w.Nodes()).Cut(Drop)
		mute.restart()
		w.Run(2 * time.Second)
		if w.PerchRecover().Wait(5*time.Second) == nil {
			w.Failf("wrong answer: a recovery succeeded though one of its two voters cannot send")
		}
		frozen.Wake()
		w.awaitServing(survivor, frozen)
		survivor.set("k", "v")
		w.Heal()
		w.awaitServing(w.Nodes()...)
		w.nothingWasSetAside()
	})
}

// A majority consents, and one of it saves a forced ballot and is cut off. The others go on in the old era.
func TestR14ForcedBallotThatNobodyHeardIsUndone(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		starter, survivor, frozen := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		frozen.Pause()
		starter.restart()
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		w.onForcedBallot(func(n *Node) {
			n.Links().Cut(Drop)
			command.Interrupt()
		})
		_ = command.Wait(5 * time.Second)
		frozen.Wake()
		w.awaitServing(survivor, frozen)
		survivor.set("k", "v")
		w.Heal()
		w.awaitServing(w.Nodes()...)
		w.nothingWasSetAside()
	})
}

func TestR14TwoRecoversAtOnce(t *testing.T) {
	for _, gap := range []time.Duration{0, 150 * ms, 300 * ms} {
		t.Run(gap.String(), func(t *testing.T) {
			scenario(t, Options{Voters: 3, RoundTrip: 150 * ms}, func(w *World) {
				leader, survivors := w.cast()
				leader.set("k", "v")
				leader.Crash()
				for _, n := range survivors {
					n.restart()
				}
				w.Run(3 * time.Second)
				first := w.PerchRecover()
				w.Run(gap)
				w.PerchRecover().Must()
				first.Must()
				w.awaitServing(survivors...)
				w.nothingWasSetAside()
			})
		})
	}
}

func TestR14RecoverWhoseAnswersAreLost(t *testing.T) {
	scenario(t, Options{Voters: 3, RoundTrip: 150 * ms}, func(w *World) {
		leader, survivors := w.cast()
		leader.Crash()
		survivors[0].restart()
		w.Run(3 * time.Second)
		command := w.PerchRecover()
		command.Filter = func(_ *Node, verb string, isAnswer bool) (bool, time.Duration) {
			return isAnswer && verb == "recover", 0
		}
		command.Must()
		if era := survivors[0].Status().Lead.Ballot.Era; era.Count() != 1 {
			w.Failf("wrong answer: one command started %d eras", era.Count())
		}
	})
}

func TestR14RecoverWaitsForASnapshot(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{KeepEntries: 1}), func(w *World) {
		w.cast()
		source, laggard, lost := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		laggard.Crash()
		w.awaitServing(source, lost)
		for range 10 {
			source.set("k", w.unique())
		}
		w.Run(100 * ms)
		source.TrimLog()
		lost.Crash()
		source.SnapshotRate = slowSnapshot / 8
		laggard.Start()
		w.Run(2 * time.Second)
		w.PerchRecover().Must()
		w.awaitServing(source, laggard)
	})
}

// One of the two voters that the operator named restarts, perhaps on an old disk.
func TestR14OnlyTheNamedIncarnationsCount(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		starter, other := w.Nodes()[0], w.Nodes()[1]
		w.Nodes()[2].Crash()
		other.restart()
		w.Run(2 * time.Second)
		stop := withhold(starter, is[*wire.Promise])
		starter.Recover().Must()
		w.Await("both have promised", time.Second, func() bool { return other.disk.vote.Promised.Quorum == wire.Forced })
		other.restart()
		w.Run(100 * ms)
		stop()
		w.Run(5 * time.Second)
		starter.mustRefuse("k")
		w.PerchRecover().Must()
	})
}

// writeWithoutTheFirstVoter lets two voters of three choose a write, and pauses the reader that has
// applied it. It returns forgetful's disk from before the write. After crashHolder, the holder's
// disk has the write, but not as chosen.
func writeWithoutTheFirstVoter(w *World) (first, forgetful, holder *Node, old *Disk, crashHolder func()) {
	w.cast()
	w.acceptLosses()
	first, forgetful, holder = w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
	first.Crash()
	w.awaitServing(forgetful, holder)
	w.Run(time.Second)
	old, steps := forgetful.CopyDisk(), len(holder.disk.steps)
	holder.set("k", "v")
	w.Run(100 * ms)
	w.Nodes()[3].Pause()
	return first, forgetful, holder, old, func() {
		holder.Crash()
		holder.disk.steps = holder.disk.steps[:steps]
		holder.disk.firm = 0
	}
}

// A voter that cannot hand over stops just as the simulated operator looks, and is started again. Seed 132 of the imports met that.
func TestTheOperatorWaitsForAVoterThatHasJustStarted(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		for _, n := range w.Nodes() {
			n.Crash()
		}
		w.Nodes()[2].SwapDisk(&Disk{})
		w.After(operatorWaits, func() {
			w.Nodes()[0].Crash()
			w.Nodes()[1].Crash()
		})
		w.demandProgress()
	})
}

// A recovery on an old disk proposes a slot that was chosen already, and gets no further. If
// the old era took that proposal for its own, it would fork from the reader unnoticed.
func TestR14ProposalOfAFailedRecoveryStaysInItsEra(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		starter, forgetful, holder, old, crashHolder := writeWithoutTheFirstVoter(w)
		crashHolder()
		forgetful.restartOn(old)
		starter.Start()
		w.Run(2 * time.Second)

		feed := starve(forgetful)
		starter.Recover().Must()
		w.Run(11 * time.Second)
		holder.Start()
		w.Run(2 * time.Second)
		feed()
		w.finishRecovery()
		w.awaitServing(starter, forgetful)
	})
}

// An order that was given long ago must not start a recovery when a second disk turns up.
func TestR14ConsentLapses(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, survivors := w.cast()
		leader.Crash()
		survivors[0].restart()
		w.Run(500 * ms)
		order := survivors[0].Recover()
		links := split(survivors[:1], survivors[1:])
		order.Must()
		w.Run(11 * time.Second)
		links.Mend()
		w.Run(5 * time.Second)
		survivors[0].mustRefuse("k")
	})
}

// The voter that has the lost write comes back, and hears only a part of the new majority.
func TestR14NodeOfAnotherEraGetsNoLease(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		absent, survivors := loseAWrite(w)
		alter(absent, func(r *wire.Report) { r.Replaced = nil })
		withhold(absent, func(m *wire.Message) bool {
			if g, ok := m.Body.(*wire.Grant); ok && g.Length > 0 {
				w.probes["granted"]++
			}
			return false
		})
		absent.Start()
		w.Run(time.Second)
		before := w.probes["granted"]
		absent.poll("k", 3*time.Second)
		if w.probes["granted"] > before || w.probes[setAsideProbe] > 0 {
			w.Failf("wrong answer: %s should wait, with its data and no grants from %v", absent, survivors)
		}
	})
}

// With three voters a restart needs every disk, so one good disk that has the write is enough.
func TestR14MajorityRolledBackBesideAGoodDisk(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		first, second := others[0].CopyDisk(), others[1].CopyDisk()
		leader.set("k", "new")
		w.Run(100 * ms)
		leader.Crash()
		others[0].restartOn(first)
		others[1].restartOn(second)
		w.Run(3 * time.Second)
		others[0].mustRefuse("k")
		leader.Start()
		w.awaitServing(w.Nodes()...)
		others[0].get("k")
	})
}

// The starter of a forced ballot is heard again only after the other voter's consent has lapsed.
func TestR14FailedRecoveryDrawsNoVoterAway(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		starter, survivor := w.Nodes()[0], w.Nodes()[1]
		w.Nodes()[2].Pause()
		starter.restart()
		w.Run(2 * time.Second)
		w.onForcedBallot(func(n *Node) { n.Links().Cut(Drop) })
		starter.Recover().Must()
		w.Run(11 * time.Second)
		starter.Links().Mend()
		w.Run(3 * time.Second)
		if ballot := survivor.Status().Lead.Ballot; ballot.Era.Tag() != 0 {
			w.Failf("wrong answer: %s followed %v, which had been given up", survivor, ballot)
		}
	})
}

// An era keeps a write that only its starter knows to be chosen, and the starter restarts. A phase 1
// would now prefer the proposal of an earlier, failed recovery, while the reader trusts the era to have the write.
func TestR14EraHasWhatItKept(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		first, forgetful, holder, old, crashHolder := writeWithoutTheFirstVoter(w)
		holder.Pause()
		forgetful.restartOn(old)
		first.Start()
		feedFirst, feedForgetful := starve(first), starve(forgetful)
		w.Run(2 * time.Second)
		first.Recover().Must()
		w.Run(time.Second)

		holder.Wake()
		w.Run(500 * ms)
		holder.Recover().Must()
		w.Await("the holder's era is heard", 5*time.Second, func() bool { return first.disk.vote.Promised.Owner == holder.process.incarnation })
		crashHolder()
		holder.Start()
		w.Run(11 * time.Second)
		feedFirst()
		feedForgetful()
		w.finishRecovery()
		w.awaitServing(first, forgetful)
	})
}

// A third recovery needs the sleeper, which cannot tell from its ballot alone that they share a log.
func TestR14VoterThatSleptThroughTwoRecoveriesFollows(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		w.cast()
		sleeper, awake := w.Nodes()[2], w.Nodes()[:2]
		sleeper.Crash()
		recoverTwice(w, awake)
		w.Run(time.Second)
		awake[1].Crash()
		awake[0].restart()     // so that only its disk knows of the eras in between
		w.Run(2 * time.Second) // or the leader would still vouch that a majority has replaced the sleeper
		sleeper.Start()
		w.Run(3 * time.Second)
		awake[0].Recover().Must()
		w.awaitServing(awake[0], sleeper)
		w.nothingWasSetAside()
	})
}

func recoverTwice(w *World, voters []*Node) {
	for range 2 {
		voters[0].set("k", w.unique())
		w.Run(time.Second)
		for _, n := range voters {
			n.restart()
		}
		w.Run(2 * time.Second)
		voters[0].Recover().Must()
		w.awaitServing(voters...)
	}
}

// The sleeper returns to a running majority, with entries that it has not seen chosen. They are of an era
// that the cluster's went on from, and so can outrank nothing.
func TestR14SleeperWithUnchosenEntriesKeepsItsData(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		sleeper := others[1]
		keepInDoubt(sleeper)
		leader.send("SET", "k", "v")
		w.Run(50 * ms)
		sleeper.Crash()
		w.filters = nil
		recoverTwice(w, w.Others(sleeper))
		sleeper.Start()
		w.awaitServing(sleeper)
		w.nothingWasSetAside()
	})
}

// The lost log is the longer one, and has another voter. The check must count the voters of the log that went on.
func TestSettingAsideIsJudgedByTheLogThatWentOn(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.cast()
		w.acceptLosses()
		holder, forgetful, absent, promoted := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2], w.Nodes()[3]
		file := w.File()
		absent.Crash()
		w.awaitServing(holder, forgetful)
		w.Run(3 * time.Second)
		old := forgetful.CopyDisk()
		holder.Promote(promoted).Must()
		w.Run(3 * time.Second)
		for range 60 {
			holder.set("k", w.unique())
		}
		holder.Crash()
		promoted.Crash()
		forgetful.SwapDisk(old)
		w.Run(200 * ms) // for what is on its way to arrive
		for _, n := range []*Node{forgetful, absent} {
			n.File = file
			n.Start()
		}
		w.Run(3 * time.Second)
		forgetful.Recover().Must()
		absent.Recover().Must()
		w.awaitServing(forgetful, absent)
		holder.Start()
		w.Await("it has set its data aside", 10*time.Second, func() bool { return w.probes[setAsideProbe] > 0 })
		w.ledger.newest = w.AwaitLeader().disk.checkpoint()
	})
}
