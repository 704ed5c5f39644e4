package sim

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

const (
	setAsideProbe = "set its data aside after a forced recovery"
	sealedProbe   = "sealed for a recovery"
)

func TestRecoverySeeds(t *testing.T) {
	playRecoverySeeds(t, RecoveryChaos, sealedProbe, "two recoveries at once", "perch recover succeeded", "snapshot installed")
}

func TestLossyRecoverySeeds(t *testing.T) {
	playRecoverySeeds(t, LossyRecoveryChaos, sealedProbe, "disk damaged",
		"answer excused for an old disk", "answer checked beside an old disk")
}

// Only about one in a hundred of those seeds sets data aside, since the voters that have the lost writes are seldom
// away for a whole recovery. These begin with such a recovery, and those voters return amid the same faults.
func TestLossyRecoverySeedsThatSetDataAside(t *testing.T) {
	t.Parallel()
	sweepSeeds(t, effort(3, 12, 30), 0, func(seed uint64, trace io.Writer, messages bool) Result {
		return Play(recoveryOptions(seed, trace, messages), func(w *World) {
			w.boundLosses()
			for _, n := range recoverWithoutAWrite(w) {
				w.After(w.between(0, 8*time.Second), n.Start)
			}
			w.playLossyRecoveries()
			if w.probes[setAsideProbe] == 0 {
				w.Failf("wrong answer: no voter set aside the log that has the lost write")
			}
		})
	})
}

// recoverWithoutAWrite lets a bare majority choose a write. As few of it as will do forget that, and recover
// beside the voters that never had it. It returns the other nodes, which are down.
func recoverWithoutAWrite(w *World) []*Node {
	voters := shuffled(w, w.Voters())
	majority := len(voters)/2 + 1
	absent := voters[majority:]
	holders := voters[:len(absent)]
	forgetful := voters[len(absent):majority]
	var old []*Disk
	w.Run(time.Second)
	for _, n := range forgetful {
		old = append(old, n.CopyDisk())
	}
	for _, n := range absent {
		n.Crash()
	}
	w.Run(time.Second) // for what they sent to be gone
	before := holders[0].Status().Highest
	knowsOfAWrite := func(n *Node) bool { return n.disk.checkpointSlot() > before }
	w.Await("the holders' disks know that a write is chosen", 30*time.Second, func() bool {
		return holders[0].send("SET", "lost", w.unique()).Wait().OK() && all(holders, knowsOfAWrite)
	})
	for _, n := range w.Others(absent...) {
		n.TrimLog() // which syncs the checkpoint
		n.Crash()
	}
	w.Run(time.Second) // for what they sent to be gone
	for i, n := range forgetful {
		n.SwapDisk(old[i])
	}
	w.recoverFrom(voters[len(absent):]...)
	return w.Others(voters[len(absent):]...)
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

// holdAt keeps a command's orders from the founders that have reached a step, until release is called.
func (c *Command) holdAt(step recovery.Step) (release func()) {
	return c.hold(func(n *Node) bool { return n.stepInLatestAttempt() >= step })
}

func (c *Command) hold(holds func(*Node) bool) (release func()) {
	c.holds = append(c.holds, &holds)
	return func() { c.holds = where(c.holds, func(other *func(*Node) bool) bool { return other != &holds }) }
}

func (w *World) awaitStep(step recovery.Step, founders ...*Node) {
	w.Await("they are "+step.String(), 15*time.Second, func() bool {
		return all(founders, func(n *Node) bool { return n.stepInLatestAttempt() == step })
	})
}

// stepInLatestAttempt is None if some running node knows of a later attempt than n's.
func (n *Node) stepInLatestAttempt() recovery.Step {
	own := n.Status().Recovery
	if slices.ContainsFunc(n.world.nodes, func(other *Node) bool { return other.Status().Recovery.Attempt > own.Attempt }) {
		return recovery.None
	}
	return own.Step
}

// failRecovery runs the command, and kills it once some founders have reached a step.
func (w *World) failRecovery(step recovery.Step, founders ...*Node) {
	w.PerchRecover().failAt(step, founders...)
}

func (c *Command) failAt(step recovery.Step, founders ...*Node) {
	w := c.world
	c.holdAt(step)
	w.awaitStep(step, founders...)
	c.Interrupt()
	w.Run(500 * ms) // for its last orders to be ignored
}

// keepOrdersFrom has a command reach some nodes only for their status.
func (c *Command) keepOrdersFrom(nodes ...*Node) {
	c.hold(func(n *Node) bool { return slices.Contains(nodes, n) })
}

// sealAlone has a recovery seal one founder, and fail before it has reached the others.
func sealAlone(founder *Node) {
	w := founder.world
	command := w.PerchRecover()
	command.keepOrdersFrom(w.Others(founder)...)
	command.failAt(recovery.Sealed, founder)
}

// withAFastClock has the operators' clocks an hour ahead for a while. A later recovery that
// hears nothing of those that they make then has a lower era.
func (w *World) withAFastClock(do func()) {
	w.operators.clockError = time.Hour
	do()
	w.operators.clockError = 0
}

// The steps at which an attempt can fail, and those of them at which it has committed nothing.
var (
	allSteps          = []recovery.Step{recovery.Sealed, recovery.Staged, recovery.Committed}
	stepsBeforeCommit = allSteps[:2]
)

// atEach plays a scenario for each of some steps.
func atEach(t *testing.T, steps []recovery.Step, options Options, script func(*World, recovery.Step)) {
	for _, step := range steps {
		t.Run(step.String(), func(t *testing.T) { scenario(t, options, func(w *World) { script(w, step) }) })
	}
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
		if survivor.disk.vote.Attempt != 0 {
			w.Failf("wrong answer: %s was sealed for a recovery that could bring no service", survivor)
		}
		frozen.Wake()
		w.awaitServing(survivor, frozen)
		survivor.set("k", "v")
		w.Heal()
		w.awaitServing(w.Nodes()...)
		w.nothingWasSetAside()
	})
}

// A recovery seals one voter, and fails. The others go on in the old era, and that voter rejoins by itself.
func TestR14SealThatNobodyElseGotIsUndone(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		starter, survivor, frozen := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		frozen.Pause()
		starter.restart()
		w.Run(2 * time.Second)
		sealAlone(starter)
		starter.Links().Cut(Drop)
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
		w.Await("a voter is sealed", 5*time.Second, func() bool { return survivors[0].disk.vote.Attempt != 0 })
		first := survivors[0].disk.vote.Attempt
		command.Must()
		if survivors[0].Status().Lead.Ballot.Era != first {
			w.Failf("wrong answer: one command made several attempts")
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
		feed := func() {}
		if w.options.Seed%2 == 1 {
			feed = starve(laggard) // It then learns of the need only once it is sealed.
		}
		laggard.Start()
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		w.awaitStep(recovery.Staging, laggard)
		feed()
		command.Must()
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
		command := w.PerchRecover()
		command.holdAt(recovery.Sealed)
		w.awaitStep(recovery.Sealed, starter, other)
		command.Interrupt()
		other.restart()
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

// A recovery on an old disk plans another value for a slot that was chosen already, and fails. If
// the old era took that value for its own, it would fork from the reader unnoticed.
func TestR14ProposalOfAFailedRecoveryStaysInItsEra(t *testing.T) {
	atEach(t, allSteps, even(3, 1, replica.Tuning{}), func(w *World, step recovery.Step) {
		starter, forgetful, holder := failOnAnOldDisk(w, step)
		holder.Start()
		w.Run(2 * time.Second)
		w.finishRecovery()
		w.awaitServing(starter, forgetful)
	})
}

// A command dies just after it has sent the orders for a step, and they arrive much later.
func TestR14OrdersLapse(t *testing.T) {
	atEach(t, allSteps, even(3, 0, replica.Tuning{}), func(w *World, step recovery.Step) {
		leader, survivors := w.cast()
		leader.Crash()
		survivors[0].restart()
		w.Run(500 * ms)
		command := w.PerchRecover()
		command.Filter = func(to *Node, verb string, isAnswer bool) (bool, time.Duration) {
			if verb != verbStatus && !isAnswer && to.Status().Recovery.Step == step {
				w.After(0, command.Interrupt)
				return false, 11 * time.Second
			}
			return false, 0
		}
		w.Run(16 * time.Second)
		survivors[0].mustRefuse("k")
		if reached := survivors[0].Status().Recovery.Step; reached != step {
			w.Failf("wrong answer: long after its command ended, %s is %v", survivors[0], reached)
		}
	})
}

// The voter that has the lost write comes back, and hears only a part of the new majority.
func TestR14NodeOfAnotherEraGetsNoLease(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		absent, survivors := loseAWrite(w)
		alter(absent, func(r *wire.Report) { r.Flags &^= wire.Leased })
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

// A recovery is committed at one founder, and fails. No other node may take that for an era that has started.
func TestR14FailedRecoveryDrawsNoVoterAway(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		starter, survivor := w.Nodes()[0], w.Nodes()[1]
		w.Nodes()[2].Pause()
		starter.restart()
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		release := command.holdAt(recovery.Staged)
		w.awaitStep(recovery.Staged, starter, survivor)
		command.keepOrdersFrom(survivor)
		w.Run(100 * ms)
		release()
		command.failAt(recovery.Committed, starter)
		survivor.restart()
		w.Nodes()[2].Wake()
		w.Run(3 * time.Second)
		if ballot := survivor.Status().Lead.Ballot; ballot.Era.Tag() != 0 {
			w.Failf("wrong answer: %s followed %v, which had been given up", survivor, ballot)
		}
		survivor.mustRefuse("k")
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
		w.Run(2 * time.Second)
		w.failRecovery(recovery.Committed, first, forgetful)

		holder.Wake()
		w.Run(500 * ms)
		w.failRecovery(recovery.Committed, first, forgetful, holder)
		crashHolder()
		holder.Start()
		w.Run(time.Second)
		w.finishRecovery()
		w.awaitServing(first, forgetful)
		mustHaveTheWrite(first)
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
		w.awaitServing(forgetful, absent)
		holder.Start()
		w.Await("it has set its data aside", 10*time.Second, func() bool { return w.probes[setAsideProbe] > 0 })
		w.ledger.newest = w.AwaitLeader().disk.checkpoint()
	})
}
