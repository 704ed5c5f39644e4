package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// A recovery stops at some step. Its other founder, the pivot, goes on with the rest in a second recovery. It then comes
// back on an old disk, and meets the first founders again. A third recovery may lose what the second wrote, but only in a new era.
func TestR14OldDiskOfAFounderBeginsANewEra(t *testing.T) {
	takesLong(t)
	for _, voters := range []int{3, 5} {
		for _, copied := range []string{"before", "during"} {
			t.Run(fmt.Sprintf("%d_voters/copied_%s", voters, copied), func(t *testing.T) {
				atEach(t, allSteps, even(voters, 0, replica.Tuning{}), func(w *World, step recovery.Step) {
					meetAgainOnAnOldDisk(w, step, copied == "during")
				})
			})
		}
	}
}

func meetAgainOnAnOldDisk(w *World, step recovery.Step, copyIsSealed bool) {
	w.cast()
	w.acceptLosses()
	nodes := w.Nodes()
	half := len(nodes) / 2
	stale, pivot, rest := nodes[:half], nodes[half], nodes[half+1:]
	stale[0].set("k", "old")
	w.Run(time.Second)
	old := pivot.CopyDisk()

	split(nodes[:half+1], rest)
	for _, n := range stale {
		n.restart()
	}
	w.Run(2 * time.Second)
	w.failRecovery(step, nodes[:half+1]...)
	if copyIsSealed {
		old = pivot.CopyDisk()
	}

	toPivot := split(stale, []*Node{pivot})
	for _, n := range rest {
		Between(pivot, n).Mend()
	}
	w.Run(300 * ms)
	pivot.Recover().Must()
	w.awaitServing(nodes[half:]...)
	pivot.set("k", "lost")
	w.Run(time.Second)
	second := pivot.Status().Lead.Ballot.Era

	for _, n := range rest {
		n.Crash()
	}
	pivot.restartOn(old)
	toPivot.Mend()
	w.Run(500 * ms)
	w.PerchRecover().Must()
	stale[0].set("other", "v")
	if stale[0].Status().Lead.Ballot.Era == second {
		w.Failf("wrong answer: one era has two logs")
	}
	w.Heal()
	w.awaitServing(nodes...)
	rest[0].mustHaveKeptItsEra("old")
}

// With good disks, voters restart in the middle of a recovery. The same command must still finish it.
func TestR14RecoveryGoesOnAfterItsVotersRestart(t *testing.T) {
	for _, s := range allSteps {
		for _, third := range []string{"stays_down", "returns"} {
			t.Run(fmt.Sprintf("%s/third_%s", s, third), func(t *testing.T) {
				scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
					w.cast()
					owner, pivot, absent := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
					owner.set("k", "v")
					absent.Crash()
					owner.restart()
					w.Run(2 * time.Second)
					command := w.PerchRecover()
					release := command.holdAt(s)
					w.awaitStep(s, owner, pivot)
					pivot.restart()
					if third == "returns" {
						absent.Start()
						w.Run(200 * ms)
						owner.Recover().Must()
					}
					release()
					if err := command.Wait(8 * time.Second); err != nil {
						w.Failf("no progress: %v", err)
					}
					pivot.get("k")
					w.nothingWasSetAside()
				})
			})
		}
	}
}

// A recovery finds the removal of a founder in the log, and another founder restarts before it has started.
func TestR14RecoveryGoesOnAfterItsOwnerIsRemoved(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) { removeTheOwner(w, false) })
}

// The same, but the absent voter returns. All disks are then heard.
func TestR14RestartFollowsARecoveryWhoseOwnerIsRemoved(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) { removeTheOwner(w, true) })
}

func removeTheOwner(w *World, absentReturns bool) {
	leader, _ := w.cast()
	owner, pivot, absent := w.Nodes()[0], w.Nodes()[2], w.Nodes()[3]
	if leader != absent {
		leader.MoveLeader(absent).Must()
	}
	absent.set("k", "v")
	w.Run(time.Second)
	removal := absent.Status().Chosen + 1
	hideVotes := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
		r, ok := m.Body.(*wire.Report)
		return ok && r.Accepted >= removal, 0
	})
	absent.RemoveMember(owner)
	w.Run(50 * ms)
	absent.Crash()
	for _, n := range w.Others(absent) {
		n.restart()
	}
	hideVotes()
	w.Run(2 * time.Second)

	command := w.PerchRecover()
	release := command.holdAt(recovery.Committed)
	w.awaitStep(recovery.Committed, w.Others(absent)...)
	pivot.restart()
	if absentReturns {
		absent.Start()
	} else {
		w.Run(100 * ms)
	}
	release()
	if err := command.Wait(8 * time.Second); err != nil {
		w.Failf("no progress: %v", err)
	}
	pivot.get("k")
}

// A founder learns of the start from its peer, is cut off, and is replaced under its name while it still runs. The replacement and
// the third voter go on without the other founder, which then meets the old process again. No disk was swapped, so it must cost nothing.
func TestR14ReplacedFounderThatStillRunsLosesNothing(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		owner, elder, third := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		owner.set("k", "v")
		w.Run(time.Second)
		third.Crash()
		owner.restart()
		elder.restart()
		w.Run(2 * time.Second)
		command := w.PerchRecover()
		release := command.holdAt(recovery.Committed)
		w.awaitStep(recovery.Committed, owner, elder)
		command.keepOrdersFrom(elder)
		w.Run(100 * ms)
		release()
		w.awaitServing(owner, elder)
		third.Start()
		w.awaitServing(third)

		split([]*Node{elder}, []*Node{third})
		toElder := split([]*Node{elder}, []*Node{owner})
		replacement := elder.replace()
		split([]*Node{elder}, []*Node{replacement})
		w.awaitServing(replacement)
		split([]*Node{owner}, []*Node{third, replacement})
		owner.send("SET", "k", "stranded")
		w.awaitServing(third, replacement)
		third.set("k", "acknowledged")

		chosen := owner.Status().Chosen
		keepOldAddress(elder, owner)
		toElder.Mend()
		if w.Until(2*time.Second, func() bool { return owner.Status().Chosen > chosen }) {
			w.Failf("wrong answer: one era has two logs")
		}
		elder.Crash()
	})
}
