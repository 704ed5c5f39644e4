package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// As in TestR14RecoverNamesAVoterThatWasReplacedEarlier, but the old process restarts without its record of its processes.
func TestR14RecoverNamesAReplacedVoterThatHasLostItsHistory(t *testing.T) {
	playSeeds(t, 4, even(3, 0, replica.Tuning{}), func(w *World) {
		r := loseTheMajority(w)
		r.regainTheMajority()
		r.replace()
		w.Run(200 * ms)
		r.cutOffTheOwner()
		r.writeWithoutTheOwner()
		r.showConsents()
		Between(r.owner, r.old).Mend()
		w.Run(2 * time.Second)
		r.old.Crash()
		r.old.disk.history = replica.History{}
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
