package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/wire"
)

// asFirstRelease gives a disk the eras that the first release saved when one process began
// two recoveries in a row. It took the tag from the process, so both have the same.
func (d *Disk) asFirstRelease() {
	const tag = 0x14c84f
	rewrite := func(b *wire.Ballot) {
		if b.Era.Parent() != 0 {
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

		absent, _ := loseAWrite(w)
		for _, n := range w.Nodes() {
			n.Crash()
			n.disk.asFirstRelease()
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
		if r := survivors[0].get("other"); r.Reply != "$1\r\nv\r\n" {
			w.Failf("wrong answer: a write from after the recovery is lost: %v", r)
		}
	})
}

// A voter that has not yet saved that its era has begun could forget it, and so vouches for no write.
func TestR14NoWriteIsAcknowledgedBeforeItsEraIsSaved(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, survivors := w.cast()
		leader.Crash()
		survivors[0].restart()
		w.Run(3 * time.Second)
		for _, n := range survivors {
			n.SyncTime = 50 * ms
		}
		w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			r, ok := m.Body.(*wire.Report)
			if ok && r.Flags.Has(wire.Witness) && r.Lead.Ballot.Era != 0 && from.disk.vote.Chosen <= r.Lead.Ballot.Kept {
				w.Failf("too soon: %s is a witness in an era that a power cut would make it forget", from)
			}
			return false, 0
		})
		w.PerchRecover().Must()
		survivors[0].set("k", "v")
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
			if !leader.disk.everWrote("other") {
				w.Failf("wrong answer: a write from after the first recovery is lost")
			}
		})
	}, "forced ballot", setAsideProbe)
}

// Every outage comes while a change of voters is on its way, chosen or just released.
func TestSeedsThatRecoverAChangeOfVoters(t *testing.T) {
	playRecoverySeeds(t, func(seed uint64, trace io.Writer, messages bool) Result {
		return Play(recoveryOptions(seed, trace, messages), func(w *World) {
			w.playRecoveries(recoveryFaults(w), (*nemesis).outageDuringChange)
		})
	}, "forced ballot", "member change in a promised tail")
}

func (n *nemesis) outageDuringChange() {
	voters := len(n.Voters())
	subject := n.changeVoters(voters <= 2 || voters < 5 && n.chance(0.5))
	trip := n.RoundTrip(pick(n.World, n.nodes...), subject) + 3*healthySync
	n.later(n.between(0, 2*trip), n.outage)
}

// everWrote reports whether the saved state has ever had a key, which FLUSHALL may since have removed.
func (d *Disk) everWrote(key string) bool {
	writes := func(m replica.Mutation) bool { return m.Space == replica.Data && string(m.Key) == key }
	return slices.ContainsFunc(d.steps, func(s *replica.Save) bool { return slices.ContainsFunc(s.Mutations, writes) })
}

// A recovery finds the removal of one of its own voters in the log, and so comes to need the voter
// that it went on without. That one has seen more chosen and cannot follow, so the others must go back.
func TestR14RecoveryThatChangesTheVotersStrandsNobody(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		ahead, others := w.cast()
		ahead.set("k", "v")
		keepInDoubt(others[0])
		keepInDoubt(others[1])
		ahead.RemoveMember(others[1])
		w.Run(50 * ms)
		ahead.Pause()
		w.filters = nil
		others[0].restart()
		others[1].restart()
		w.Run(3 * time.Second)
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
// gone on without the voter that would remain. It must wait until that voter has come over.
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
		w.filters = nil
		reader.RemoveMember(others[1])
		others[0].restart()
		others[1].restart()
		w.Run(3 * time.Second)
		others[0].Recover().Must()
		w.Run(3 * time.Second)
		ahead.Wake()
		w.Await("the removal is saved", 20*time.Second, func() bool { return len(w.Voters()) == 2 })
		w.finishRecovery()
		w.awaitServing(ahead, others[0], reader)
	})
}

// Three voters of four choose slots in one recovery. The fourth, which had seen more chosen, has not heard
// that and starts another. It draws away one of the three, which must stay free to go back.
func TestR14RivalRecoveriesDoNotSplitTheVotersInHalf(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) {
		ahead, others := w.cast()
		for _, n := range others {
			keepInDoubt(n)
		}
		ahead.send("SET", "k", "v")
		w.Run(50 * ms)
		ahead.Pause()
		w.filters = nil
		for _, n := range others {
			n.restart()
		}
		w.Run(3 * time.Second)

		drawn := others[2]
		alter(ahead, func(r *wire.Report) { r.Chosen = min(r.Chosen, r.Lead.Ballot.Kept) })
		alter(drawn, func(a *wire.Append) { a.Chosen = min(a.Chosen, a.Lead.Ballot.Kept) })
		alter(drawn, func(r *wire.Report) {
			if kept := r.Lead.Ballot.Kept; kept > 0 {
				r.Chosen = min(r.Chosen, kept)
				r.Accepted = min(r.Accepted, kept)
			}
		})
		others[0].Recover().Must()
		w.Run(time.Second)
		ahead.Wake()
		w.Run(500 * ms)
		ahead.Recover().Must()
		w.Await("the rival has drawn a voter", 5*time.Second, func() bool { return drawn.disk.vote.Promised.Owner == ahead.process.incarnation })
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
	ahead.Pause()
	w.filters = nil
	others[0].restart()
	others[1].restart()
	w.Run(3 * time.Second)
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

// The reader's own region has only the voter that cannot follow, and the recovery needs the reader.
func TestR14ReaderTakesTheLogFromItsOwnEra(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.cast()
		reader := w.Nodes()[3]
		neighbour := where(w.Voters(), func(n *Node) bool { return n.Region == reader.Region })[0]
		if leader := w.AwaitLeader(); leader != neighbour {
			leader.MoveLeader(neighbour).Must()
		}
		recoverDuringAPromotion(w, func(ahead, reader *Node) {
			keepInDoubt(reader)
			ahead.Promote(reader)
			w.Run(50 * ms)
			ahead.Pause()
			reader.restart() // It cannot join, and so will not remember what the era chooses.
		})
		reader.Crash()
		neighbour.Wake()
		w.Run(time.Second)
		reader.Start()
		w.finishRecovery()
		w.awaitServing(w.Nodes()...)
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
