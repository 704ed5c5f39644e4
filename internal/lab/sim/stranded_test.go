package sim

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// In these tests every disk is good, and a recovery comes to need a voter that it went on without.

// Every outage comes while a change of voters is on its way, chosen or just released.
func TestSeedsThatRecoverAChangeOfVoters(t *testing.T) {
	playRecoverySeeds(t, func(seed uint64, trace io.Writer, messages bool) Result {
		return Play(recoveryOptions(seed, trace, messages), func(w *World) {
			w.playRecoveries(recoveryFaults(w), (*nemesis).outageDuringChange)
		})
	}, sealedProbe, "member change in a promised tail")
}

// Wherever the recoveries have got to, a minority of the voters then stays down. One more run of the
// command must do, whichever disks are left and whatever eras they are in.
func TestSeedsThatRecoverFromAnyMajority(t *testing.T) {
	playRecoverySeeds(t, func(seed uint64, trace io.Writer, messages bool) Result {
		return Play(recoveryOptions(seed, trace, messages), func(w *World) {
			faults := where(recoveryFaults(w), func(f fault) bool { return f.name != "membership" })
			w.playOutages(faults, (*nemesis).outage, (*nemesis).outageDuringSnapshot).traffic.stopped = true
			majority := len(w.Voters())/2 + 1
			left := shuffled(w, where(w.Voters(), func(n *Node) bool { return n.disk.vote.Whole }))[:majority]
			for _, lost := range where(w.Voters(), func(n *Node) bool { return !slices.Contains(left, n) }) {
				lost.Crash()
			}
			w.Run(3 * time.Second)
			_ = w.PerchRecover().Wait(recoverWithin) // It refuses if they need no help.
			w.Await("the majority serves", recoverWithin, func() bool { return all(left, (*Node).Serving) })
		})
	}, sealedProbe)
}

// The same with changes of members. All nodes stop, so that the disks show every set of voters that may still
// have a say. As few of them start again as leave a majority of each.
func TestSeedsThatRecoverFromAnyMajorityAfterChanges(t *testing.T) {
	playRecoverySeeds(t, recoverAfterChanges, sealedProbe, "a voter stayed down", "member change in a promised tail")
}

func recoverAfterChanges(seed uint64, trace io.Writer, messages bool) Result {
	return Play(recoveryOptions(seed, trace, messages), func(w *World) {
		w.playOutages(recoveryFaults(w), (*nemesis).outage, (*nemesis).outageDuringChange).traffic.stopped = true
		w.interruptCommands()
		left := where(w.Nodes(), func(n *Node) bool { return !n.halted })
		for _, n := range left {
			n.Crash()
		}
		w.Run(3 * time.Second)
		for _, lost := range shuffled(w, w.Voters()) {
			if rest := where(left, func(n *Node) bool { return n != lost }); w.hasEveryMajority(rest) {
				left = rest
				w.probes["a voter stayed down"]++
			}
		}
		for _, n := range left {
			n.Start()
		}
		w.Run(3 * time.Second)
		_ = w.recoverWithFile(w.Nodes()).Wait(recoverWithin) // It refuses if they need no help.
		serves := func(n *Node) bool { return n.Serving() || !slices.Contains(left, n) }
		w.Await("the majority serves", recoverWithin, func() bool { return all(w.Voters(), serves) })
	})
}

// recoverWithFile is PerchRecover with a cluster file that names the given nodes. An operator adds a node to
// the file before adding it to the cluster, so the file may have members that no checkpoint has yet.
func (w *World) recoverWithFile(nodes []*Node) *Command {
	voters := w.Voters()
	file := FileOf(voters, where(nodes, func(n *Node) bool { return !slices.Contains(voters, n) }))
	return w.Perch(file, "recover", func(ctx context.Context, c *admin.Client) error {
		return c.Recover(ctx, func(_, _ []string) error { return nil })
	})
}

// hasEveryMajority reports whether some stopped nodes are a majority of the latest voters that
// one of them is sure of, and of all that any disk has for a later slot.
func (w *World) hasEveryMajority(nodes []*Node) bool {
	whole := where(nodes, func(n *Node) bool { return n.disk.vote.Whole })
	isMajority := func(members []wire.Member) bool {
		voters := roster.VotersOf(members)
		return len(where(whole, func(n *Node) bool { return slices.Contains(voters, n.Name) })) > len(voters)/2
	}
	var sure wire.Checkpoint
	for _, n := range whole {
		boot := n.disk.boot()
		if boot.Checkpoint.Slot >= sure.Slot {
			sure = *boot.Checkpoint
		}
		for _, e := range boot.Entries {
			if e.Slot == boot.Vote.Released && e.Slot > sure.Slot {
				sure = wire.Checkpoint{Slot: e.Slot, Members: e.Members.Members}
			}
		}
	}
	lacksMajority := func(n *Node) bool {
		if c := n.disk.checkpoint(); c != nil && c.Slot > sure.Slot && !isMajority(c.Members) {
			return true
		}
		return slices.ContainsFunc(n.disk.entries, func(e wire.Entry) bool {
			return e.Slot > sure.Slot && e.Members != nil && !isMajority(e.Members.Members)
		})
	}
	return isMajority(sure.Members) && !slices.ContainsFunc(w.Nodes(), lacksMajority)
}

func (n *nemesis) outageDuringChange() {
	voters := len(n.Voters())
	subject := n.changeVoters(voters <= 2 || voters < 5 && n.chance(0.5))
	trip := n.RoundTrip(pick(n.World, n.nodes...), subject) + 3*healthySync
	n.later(n.between(0, 2*trip), n.outage)
}

// loseMajority pauses the voter that has seen the most chosen, and restarts the others. From
// then on no message is withheld.
func loseMajority(ahead *Node, others []*Node) {
	w := ahead.world
	ahead.Pause()
	w.filters = nil
	for _, n := range others {
		n.restart()
	}
	w.Run(3 * time.Second)
}

// A recovery finds the removal of one of its own voters in the log, and so comes to need the voter
// that it went on without. That one has seen more chosen than the recovery kept.
func TestR14RecoveryThatChangesTheVotersStrandsNobody(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		ahead, others := w.cast()
		ahead.set("k", "v")
		keepInDoubt(others[0])
		keepInDoubt(others[1])
		ahead.RemoveMember(others[1])
		w.Run(50 * ms)
		loseMajority(ahead, others)
		others[0].Recover().Must()
		w.Run(3 * time.Second)
		ahead.Wake()
		w.finishRecovery()
		w.awaitServing(ahead, others[0])
		w.nothingWasSetAside()
		others[0].get("k")
	})
}

// A removal is asked for while all three voters run, and reaches a leader only after a recovery has
// gone on without the voter that would remain. The era then needs that voter.
func TestR14LateRemovalLeavesTheEraItsMajority(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		ahead, _ := w.cast()
		reader := w.Nodes()[3]
		others := w.Others(ahead, reader)
		for _, n := range w.Others(ahead) {
			keepInDoubt(n)
		}
		ahead.send("SET", "k", "v")
		w.Run(50 * ms)
		ahead.Pause()
		reader.RemoveMember(others[1])
		loseMajority(ahead, others)
		others[0].Recover().Must()
		w.Run(3 * time.Second)
		ahead.Wake()
		w.Await("the removal is saved", 20*time.Second, func() bool { return len(w.Voters()) == 2 })
		w.finishRecovery()
		w.awaitServing(ahead, others[0], reader)
	})
}

// Three voters of four choose slots in one recovery. The fourth, which had seen more chosen, returns
// just as they start, and an operator begins another. One of the three has restarted, and not started.
func TestR14RivalRecoveriesDoNotSplitTheVotersInHalf(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) {
		ahead, others := w.cast()
		for _, n := range others {
			keepInDoubt(n)
		}
		ahead.send("SET", "k", "v")
		w.Run(50 * ms)
		loseMajority(ahead, others)

		drawn := others[2]
		first := w.PerchRecover()
		release := first.holdAt(recovery.Committed)
		w.awaitStep(recovery.Committed, others...)
		ahead.Wake()
		first.keepOrdersFrom(drawn)
		w.Run(100 * ms)
		withhold(drawn, sentBy(anything, others...)) // so that it does not hear of the start
		release()
		w.awaitStep(recovery.None, others[:2]...)
		first.Interrupt()
		w.filters = nil
		drawn.restart()
		ahead.Recover().Must()
		w.filters = nil
		w.Run(time.Second)
		w.finishRecovery()
		w.awaitServing(w.Nodes()...)
	})
}

// recoverDuringAPromotion has two of three voters start a recovery. Their logs hold the promotion of
// the reader, which only the third has seen chosen. They need one of those two to go on.
func recoverDuringAPromotion(w *World, prepare func(ahead, reader *Node)) (ahead, reader *Node, others []*Node) {
	ahead, _ = w.cast()
	reader = w.Nodes()[3]
	others = w.Others(ahead, reader)
	ahead.set("k", "v")
	keepInDoubt(others[0])
	keepInDoubt(others[1])
	prepare(ahead, reader)
	loseMajority(ahead, others)
	others[0].Recover().Must()
	w.Run(3 * time.Second)
	return ahead, reader, others
}

// The reader has seen its promotion chosen too, so each era would have two voters of four.
func TestR14RecoveryThatFindsAPromotionStrandsNobody(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		recoverDuringAPromotion(w, func(ahead, reader *Node) {
			ahead.Promote(reader)
			w.Run(50 * ms)
			reader.Pause()
		})
		w.Heal()
		w.finishRecovery()
		w.awaitServing(w.Nodes()...)
		w.nothingWasSetAside()
	})
}

// The reader's own region has only a voter of the old era, which is deaf, and the recovery needs the reader.
func TestR14PromotedReaderWhoseFeedIsOfAnotherEra(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.cast()
		reader := w.Nodes()[3]
		neighbour := where(w.Voters(), func(n *Node) bool { return n.Region == reader.Region })[0]
		if leader := w.AwaitLeader(); leader != neighbour {
			leader.MoveLeader(neighbour).Must()
		}
		_, _, others := recoverDuringAPromotion(w, func(ahead, reader *Node) {
			keepInDoubt(reader)
			ahead.Promote(reader)
			w.Run(50 * ms)
			ahead.Pause()
			reader.Crash()
		})
		withhold(neighbour, anything)
		neighbour.restart()
		w.Run(time.Second)
		reader.Start()
		w.finishRecovery()
		w.awaitServing(others[0], others[1], reader)
	})
}

// The third voter never comes back, and the reader learns of its promotion only from the recovery.
func TestR14RecoveryGoesOnWithTheReaderThatItPromotes(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		ahead, reader, others := recoverDuringAPromotion(w, func(ahead, reader *Node) {
			keepInDoubt(reader)
			ahead.Promote(reader)
			w.Run(50 * ms)
		})
		ahead.Crash()
		w.finishRecovery()
		w.awaitServing(others[0], others[1], reader)
		w.nothingWasSetAside()
		reader.get("k")
	})
}

// The recovery found all that the absent voter had seen chosen. That voter hears the leader's proof that
// it has been replaced before the leader has compared their logs, and must wait for the comparison.
func TestR14VoterThatWasAheadKeepsItsData(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		ahead, others := w.cast()
		alsoAhead, survivors := others[0], others[1:]
		for _, n := range survivors {
			keepInDoubt(n)
		}
		ahead.send("SET", "k", "first")
		w.Run(50 * ms)
		alsoAhead.Pause()
		ahead.send("SET", "k", "second")
		w.Run(50 * ms)
		loseMajority(ahead, survivors)
		w.PerchRecover().Must()

		withhold(alsoAhead, anything) // so that it stays apart, and the leader goes on giving its proof
		for _, n := range survivors {
			withhold(n, sentBy(anything, ahead))
		}
		alsoAhead.Wake()
		ahead.Wake()
		w.Run(2 * time.Second)
		w.Heal()
		w.awaitServing(w.Nodes()...)
		w.nothingWasSetAside()
	})
}

// A recovery loses one of its three voters before it has chosen anything. The fourth voter slept
// through its own promotion, and can learn of that only by joining a recovery.
func TestR14VoterThatMissedItsPromotionIsAFounder(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		voters, promoted := w.Nodes()[:3], w.Nodes()[3]
		keepInDoubt(promoted)
		leader.Promote(promoted).Must()
		w.Run(100 * ms)
		promoted.Crash()
		w.filters = nil
		voters[0].restart()
		w.Run(3 * time.Second)
		w.failRecovery(recovery.Staged, voters...)
		voters[2].Crash()
		promoted.Start()
		w.Run(2 * time.Second)
		w.finishRecovery()
		w.awaitServing(voters[0], voters[1], promoted)
		w.nothingWasSetAside()
	})
}

// A voter has slept through the replacement of another. By what it knows, it is the only voter that runs.
// The one that could teach it better is in a recovery that failed, in an era that it cannot cross to.
func TestR14VoterThatMissedAReplacementIsAFounder(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.cast()
		lost, replaced, sleeper, added := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2], w.Nodes()[3]
		sleeper.Crash()
		w.awaitServing(lost, replaced, added)
		w.Run(time.Second)
		lost.Promote(added).Must()
		w.Run(3 * time.Second)
		lost.RemoveMember(replaced).Must()
		w.Await("the replaced voter halts", 10*time.Second, func() bool { return replaced.halted })
		lost.restart()
		w.Run(3 * time.Second)
		w.failRecovery(recovery.Committed, lost, added)
		lost.Crash()
		sleeper.Start()
		w.Run(2 * time.Second)
		w.finishRecovery()
		w.awaitServing(sleeper, added)
	})
}

// A power cut takes a voter's checkpoint back to before two recoveries. The only other voter needs it as a
// snapshot, and no further slot can be chosen until it has had one.
func TestR14SnapshotFromBeforeTwoRecoveries(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{KeepEntries: 1}), func(w *World) {
		w.cast()
		source, lost, laggard := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		laggard.Crash()
		w.awaitServing(source, lost)
		for range 10 {
			source.set("k", w.unique())
		}
		w.Run(time.Second)
		source.TrimLog()
		source.set("k", w.unique()) // It takes a majority to release this again.
		for range 2 {
			lost.restart()
			w.Run(2 * time.Second)
			source.Recover().Must()
			w.Run(2 * time.Second)
			w.awaitServing(source, lost)
		}
		lost.Crash()
		w.Run(100 * ms) // or its last report would release that write
		source.cutPower()
		w.Run(100 * ms) // The lost voter's last reports would release the slots again.
		source.Start()
		laggard.Start()
		w.Run(3 * time.Second)
		if saved, promised := source.disk.checkpoint().Ballot.Era, source.disk.vote.Promised.Era; saved != promised {
			w.Failf("no progress: it would give a snapshot of era %v in era %v", saved, promised)
		}
		w.finishRecovery()
		w.awaitServing(source, laggard)
	})
}

// The command names two voters of three. The recovery then finds that a reader was promoted, and needs it.
func TestR14RecoverAsksAVoterThatItFindsPromoted(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		lost, others := w.cast()
		for _, n := range others {
			keepInDoubt(n)
		}
		lost.Promote(others[2])
		w.Run(50 * ms)
		lost.Crash()
		w.filters = nil
		for _, n := range others {
			n.restart()
		}
		w.Run(3 * time.Second)
		w.PerchRecover().Must()
		w.awaitServing(others...)
	})
}

// outliveAFounder has a recovery seal one voter and fail. The old era goes on, while that voter is down.
func outliveAFounder(w *World) (founder, survivor *Node) {
	w.cast()
	founder, survivor, frozen := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
	survivor.set("k", "v")
	w.Run(100 * ms)
	frozen.Pause()
	founder.restart()
	w.Run(2 * time.Second)
	sealAlone(founder)
	founder.Crash()
	frozen.Wake()
	w.awaitServing(survivor, frozen)
	survivor.set("k", "later")
	return founder, survivor
}

// If the founder were emptied, the loss of another voter before it is rebuilt would leave too few disks.
func TestR14FounderOfAFailedRecoveryKeepsItsData(t *testing.T) {
	for name, changesMembers := range map[string]bool{"same_members": false, "members_change": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
				founder, survivor := outliveAFounder(w)
				if changesMembers {
					survivor.RemoveMember(w.Nodes()[3]).Must()
				}
				founder.Start()
				w.awaitServing(w.Voters()...)
				w.nothingWasSetAside()
				founder.get("k")

				// Its Join has lifted the seal, so the next restart needs no operator.
				for _, n := range w.Voters() {
					n.restart()
				}
				w.awaitServing(w.Voters()...)
			})
		})
	}
}

// crashAheadOfTheRest stops all voters. Only the leader's disk knows that its last write was chosen.
func crashAheadOfTheRest(w *World) (ahead *Node, others []*Node) {
	ahead, others = w.cast()
	for _, n := range others {
		keepInDoubt(n)
	}
	ahead.set("k", "before")
	for _, n := range others {
		n.Crash()
	}
	w.Run(time.Second)
	ahead.TrimLog() // which syncs its checkpoint
	ahead.Crash()
	w.filters = nil
	return ahead, others
}

// recoverFrom starts some voters, and has the operator recover them.
func (w *World) recoverFrom(voters ...*Node) {
	for _, n := range voters {
		n.Start()
	}
	w.Run(3 * time.Second)
	w.PerchRecover().Must()
	w.awaitServing(voters...)
}

// swapIn loses as many voters as it takes for the next recovery to need the sleeper.
func swapIn(sleeper *Node, others []*Node) {
	w := sleeper.world
	others[0].set("k", "after")
	kept := others[:len(others)/2]
	for _, n := range w.Others(kept...) {
		n.Crash()
	}
	w.Run(2 * time.Second)
	w.recoverFrom(append([]*Node{sleeper}, kept...)...)
	w.nothingWasSetAside()
	sleeper.get("k")
}

// One voter of a recovery is lost for good. The voter that it went on without must be able to stand in,
// although it had seen more chosen than the recovery kept.
func TestR14VoterThatWasAheadStandsIn(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		ahead, others := crashAheadOfTheRest(w)
		w.recoverFrom(others...)
		swapIn(ahead, others)
	})
}

// The same, if the cluster was upgraded while all were down. Nothing then names the slots in question.
func TestR14VoterThatWasAheadBeforeAnUpgradeStandsIn(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		ahead, others := crashAheadOfTheRest(w)
		w.upgradeAll()
		w.recoverFrom(others...)
		swapIn(ahead, others)
		if w.probes["kept a copy of its data"] == 0 {
			w.Failf("wrong answer: data that nobody could compare is gone")
		}
	})
}

// Why that voter may not simply follow. Here the recovery had an old disk, and found another value for its slot.
func TestR14VoterWithALostWriteOfAnOlderReleaseStaysApart(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		deposed, others := w.cast()
		ahead, forgetful := others[0], others[1]
		old := forgetful.CopyDisk()
		deposed.Links().Cut(Drop)
		deposed.send("SET", "k", "unacknowledged")
		w.Run(50 * ms)
		deposed.Crash()
		w.awaitNewLeader(deposed)
		ahead.set("k", "lost")
		w.Run(100 * ms)
		ahead.TrimLog()
		forgetful.SwapDisk(old)
		w.upgradeAll()
		w.acceptLosses()
		deposed.Links().Mend()
		w.recoverFrom(deposed, forgetful)
		ahead.Start()
		w.awaitServing(ahead)
	})
}

// upgradeAll gives every node the disk that a release without authors would have left.
func (w *World) upgradeAll() {
	for _, n := range w.Nodes() {
		n.Crash()
		n.disk.downgrade()
	}
	w.Run(time.Second) // for what they sent to be gone
	newest := w.ledger.newest
	w.ledger = newLedger()
	w.ledger.newest = newest
}

// A voter stays down from before an upgrade, and misses two recoveries.
func TestR14VoterThatSleptThroughAnUpgradeStandsIn(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, rest := w.cast()
		sleeper, others := rest[0], []*Node{leader, rest[1]}
		leader.set("k", "before")
		w.Run(time.Second)
		leader.TrimLog() // so that no other disk knows of more
		sleeper.TrimLog()
		w.upgradeAll()
		w.recoverFrom(others...)
		recoverTwice(w, others)
		swapIn(sleeper, others)
	})
}

// outlastTheLineage changes the leader until no checkpoint's lineage has a slot from before.
func outlastTheLineage(w *World, voters []*Node) {
	before := voters[0].Status().Chosen
	for voters[0].disk.checkpoint().Lineage[0].First <= before {
		leader := w.AwaitLeader()
		leader.Pause()
		w.Await("another node leads", 20*time.Second, func() bool { return w.Leader() != nil && w.Leader() != leader })
		leader.Wake()
		w.Leader().send("SET", "other", w.unique())
		w.Run(time.Second)
	}
	w.awaitServing(voters...)
}

func TestR14VoterStandsInAfterManyLeaders(t *testing.T) {
	takesLong(t)
	t.Parallel()
	t.Run("ahead", func(t *testing.T) {
		playSeeds(t, 1, even(5, 0, lenient), func(w *World) {
			ahead, others := crashAheadOfTheRest(w)
			w.recoverFrom(others...)
			outlastTheLineage(w, others)
			swapIn(ahead, others)
		})
	})
	t.Run("behind", func(t *testing.T) {
		playSeeds(t, 1, even(5, 0, lenient), func(w *World) {
			_, others := w.cast()
			sleeper := others[0]
			sleeper.TrimLog() // A node that has saved nothing as chosen may follow anyone.
			sleeper.Crash()
			others = w.Others(sleeper)
			outlastTheLineage(w, others)
			recoverTwice(w, others)
			swapIn(sleeper, others)
		})
	})
}

// The third voter is heard, so a restart from disks seems possible. It hears nothing, so none can finish.
func TestR14RecoveryGoesOnBesideADeafVoter(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, rest := w.cast()
		deaf, others := rest[0], []*Node{leader, rest[1]}
		From(others, []*Node{deaf}).Cut(Drop)
		leader.set("k", "v")
		w.Run(time.Second)
		leader.TrimLog() // A recovery does wait for a voter that has seen more chosen than the others.
		for _, n := range w.Nodes() {
			n.restart()
		}
		w.recoverFrom(others...)
		others[0].get("k")
	})
}

// A recovery finds that a node was added and promoted, and needs it. The command must name that voter if
// the cluster file lacks it, and go on once the file has it.
func TestR14RecoverNamesAVoterThatTheFileLacks(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		lost, others := w.cast()
		added := others[2]
		lost.Promote(added).Must()
		w.Run(time.Second)
		lost.Crash()
		for _, n := range others {
			n.restart()
		}
		w.Run(3 * time.Second)
		err := w.Perch(FileOf(w.Others(added), nil), "recover", func(ctx context.Context, c *admin.Client) error {
			return c.Recover(ctx, func(_, _ []string) error { return nil })
		}).Wait(recoverWithin)
		if err == nil || !strings.Contains(err.Error(), added.String()+" (it is not in the cluster file)") {
			w.Failf("wrong answer: the command did not say what is wrong with %s: %v", added, err)
		}
		w.recoverFrom(others...)
	})
}
