package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// missRemoval cuts off a voter, and removes a reader.
func missRemoval(w *World) (voter, thief *Node) {
	leader, others := w.cast()
	thief, voter = others[2], others[0]
	leader.set("secret", "1")
	split([]*Node{voter}, []*Node{leader, others[1], thief})
	w.Run(5 * time.Second)
	expel(leader, thief)
	return voter, thief
}

func (n *Node) wouldSendSnapshotTo(other *Node) bool {
	return !n.Status().MayMissRemovals && !slices.Contains(n.Status().ShutOut, other.Name)
}

func TestR15ANodeThatMissedARemovalSendsNoSnapshot(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		voter, thief := missRemoval(w)
		watch := func(when string) {
			for range 1000 {
				w.Run(5 * ms)
				if voter.wouldSendSnapshotTo(thief) {
					w.Failf("wrong answer: %s, %s would send a snapshot to %s, which was removed", when, voter, thief)
				}
			}
		}
		watch("while it is cut off")
		voter.Crash()
		voter.Start()
		watch("after a restart")

		// It hears the voters again, and does not yet get their log.
		defer withhold(voter, is[*wire.Append])()
		w.Links().Mend()
		watch("while it is behind")
	})
}

// The thief runs Perch on a copy of the removed node's disk, and only the voter is in its reach.
func TestR15ANodeThatMissedARemovalSendsNoLog(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.cast()
		disk := w.Nodes()[3].CopyDisk()
		voter, thief := missRemoval(w)
		w.Links().Mend()
		split([]*Node{voter, thief}, w.Others(voter, thief))
		isAsked := false
		defer w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
			if a, isLog := m.Body.(*wire.Append); isLog && to == thief {
				isAsked = true
				if len(a.Entries) > 0 {
					w.Failf("wrong answer: %s sent its log to %s, which was removed", from, thief)
				}
			}
			return false, 0
		})()
		thief.restartOn(disk)
		w.Run(10 * time.Second)
		if !isAsked {
			w.Failf("the script has missed its case")
		}
	})
}

// The cluster cannot restart, but the disk that has the write must not stay the only one.
func TestR15VotersThatWaitForARestartStillShareTheirLog(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		others[0].Crash()
		leader.set("k", "v")
		written := leader.Status().Chosen
		w.Run(time.Second)
		leader.crashAfterSync()
		others[1].Crash()
		leader.Start()
		w.Run(10 * time.Second)
		others[0].Start()
		w.Await("it has the log", recoverWithin, func() bool { return others[0].Status().Chosen >= written })
	})
}

// Three voters of five are lost while a fourth is away. The last writes must not stay on the fifth's disk alone.
func TestR15SurvivorsWithoutAMajorityStillShareTheirLog(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		behind, lost := others[0], others[1:]
		behind.Links().Cut(Drop)
		leader.set("k", "v")
		written := leader.Status().Chosen
		for _, n := range lost {
			n.Crash()
		}
		w.Run(10 * time.Second)
		behind.Links().Mend()
		w.Await("it has the log", recoverWithin, func() bool { return behind.disk.last() >= written })
	})
}

// Only the reader's disk says that a write was chosen, so the voters wait for its log. They have received a later
// change of members, which the reader lacks, and which nobody can settle before the restart.
func TestR15AChangeThatWasNeverChosenKeepsNoLogFromARestart(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		reader, spare := others[2], w.NewNode(leader.Region)
		spare.Crash()
		w.Run(time.Second)
		var checkpoints []int
		for _, n := range w.Voters() {
			checkpoints = append(checkpoints, len(n.disk.steps))
		}
		leader.set("k", "v")
		w.Run(time.Second)
		reader.crashAfterSync()
		stop := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return is[*wire.Report](m), 0 })
		leader.AddMember(spare)
		w.Run(60 * ms)
		stop()
		for i, n := range w.Voters() { // Each loses the checkpoints that it has not synced, and keeps its log.
			n.crashAfterSync()
			n.disk.steps, n.disk.firm = n.disk.steps[:checkpoints[i]], checkpoints[i]
		}
		reader.Start()
		for _, n := range w.Voters() {
			n.Start()
		}
		w.awaitServing(w.Voters()...)
	})
}

// The nearest source follows the log, but no majority answers it, as when it was removed just before a restart.
func TestR15ASourceThatRefusesItsSnapshotIsLeftAtOnce(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.cast()
		defer withhold(w.Node("a-2"), is[*wire.Grant])()
		w.Run(6 * time.Second)
		empty, _ := emptyAVoter(w)
		w.Await("the voter has caught up", 5*time.Second, empty.Serving)
		if empty.process.store.failures == 0 {
			w.Failf("the script has missed its case")
		}
	})
}
