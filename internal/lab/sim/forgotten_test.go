package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/replica"
)

// As in TestR14RecoverNamesAVoterThatWasReplacedEarlier, but the old process restarts without its record of its processes.
func TestR14RecoverNamesAReplacedVoterThatHasLostItsHistory(t *testing.T) {
	recoverWithAReplacedVoter(t, func(old *Node) {
		old.Crash()
		old.disk.history = machine.History{}
	})
}

func TestR14RecoverNamesAReplacedVoterOfAnEarlierRelease(t *testing.T) {
	recoverWithAReplacedVoter(t, (*Node).leaveAnEarlierReleasesFolder)
}

func recoverWithAReplacedVoter(t *testing.T, crashAndForget func(old *Node)) {
	playSeeds(t, 4, even(3, 0, replica.Tuning{}), func(w *World) {
		w.runAnEarlierRelease(w.Nodes()[1])
		r := loseTheMajority(w)
		r.regainTheMajority()
		r.replace()
		w.Run(200 * ms)
		r.cutOffTheOwner()
		r.writeWithoutTheOwner()
		Between(r.owner, r.old).Mend()
		w.Run(2 * time.Second)
		crashAndForget(r.old)
		r.old.unlisted = false
		r.old.Start()
		w.Run(time.Second)
		command := w.recoverUnattended()
		command.Filter = func(n *Node, _ string, _ bool) (bool, time.Duration) { return n == r.third, 0 }
		if err := command.Wait(10 * time.Second); err == nil || !strings.Contains(err.Error(), string(r.old.Name)) {
			w.Failf("wrong answer: the command went on with a process that was replaced, and ended with: %v", err)
		}
		r.mustChooseNothing()
	})
}

// A voter's store has found that its log lost the only copy of a write that is left.
func TestR14RecoverNamesAVoterWhoseLogIsCut(t *testing.T) {
	for _, how := range []string{"at_once", "after_it_has_rejoined"} {
		t.Run(how, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				voter, laggard := others[0], others[1]
				laggard.Crash()
				w.Run(5 * time.Second)
				cut := voter.CopyDisk()
				cut.history.LogIsCut = true
				leader.set("k", "acknowledged")
				voter.SwapDisk(cut)
				if how == "after_it_has_rejoined" {
					voter.Start()
					laggard.Start()
					w.awaitServing(w.Nodes()...)
					w.Run(time.Second)
					voter.Crash()
					laggard.Crash()
				}
				leader.Crash()
				voter.Start()
				laggard.Start()
				w.Run(2 * time.Second)
				err := w.recoverUnattended().Wait(recoverWithin)
				if how == "at_once" {
					if err == nil || !strings.Contains(err.Error(), "the log of "+string(voter.Name)+" has lost writes") {
						w.Failf("wrong answer: the command went on with a log that is cut, and ended with: %v", err)
					}
					leader.Start()
				} else if err != nil {
					w.Failf("no progress: %v", err)
				}
				w.awaitServing(voter, laggard)
				w.mustKeepWhatWasAcknowledged([]*Node{voter, laggard})
			})
		})
	}
}

// Nothing else is saved for seconds after a join, if nobody writes.
func TestR14AnUpgradedFolderSavesItsHistoryAsItJoins(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		_, others := w.cast()
		voter := others[0]
		voter.leaveAnEarlierReleasesFolder()
		voter.Start()
		w.Await("it joins", 10*time.Second, func() bool { return voter.Status().History.Since > 0 })
		w.Run(50 * ms)
		if voter.disk.history.Since == 0 {
			w.Failf("wrong answer: %s has joined, and its folder still passes for an earlier release's", voter)
		}
	})
}
