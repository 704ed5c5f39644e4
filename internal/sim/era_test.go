package sim

import (
	"io"
	"slices"
	"strings"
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

// everWrote reports whether the saved state has ever had a key, which FLUSHALL may since have removed.
func (d *Disk) everWrote(key string) bool {
	writes := func(m replica.Mutation) bool { return m.Space == replica.Data && string(m.Key) == key }
	return slices.ContainsFunc(d.steps, func(s *replica.Save) bool { return slices.ContainsFunc(s.Mutations, writes) })
}

// This shows a known limit. A recovery finds the removal of one of its own voters in the log, and so
// comes to need the voter that it went on without. That one has seen more chosen, and cannot follow.
func TestR14RecoveryThatChangesTheVotersMayStrandThem(t *testing.T) {
	err := Play(even(3, 0, replica.Tuning{}), func(w *World) {
		ahead, others := w.cast()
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
		w.nothingWasSetAside()
		w.awaitServing(ahead, others[0])
	}).Err
	if err == nil || !strings.Contains(err.Error(), "a forced recovery has separated it") {
		t.Errorf("the run ended with %v; if the limit is gone, make this a scenario and mend docs/guarantees.md", err)
	}
}
