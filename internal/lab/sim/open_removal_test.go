package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// This is TestR15ANodeThatMissedARemovalSendsNoLog without the wait between the cut and the removal.
func TestAVoterThatWasJustCutOffSendsARemovedNodeNoLog(t *testing.T) {
	knownbug.Shows(t, "removed-node-copies-from-a-voter-just-cut-off", "sent its log to .*, which was removed", func(t *testing.T) {
		scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
			leader, others := w.cast()
			voter, thief := others[0], others[2]
			disk := thief.CopyDisk()
			leader.set("secret", "1")
			split([]*Node{voter}, w.Others(voter))
			expel(leader, thief)
			w.Links().Mend()
			split([]*Node{voter, thief}, w.Others(voter, thief))
			defer w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
				if a, isLog := m.Body.(*wire.Append); isLog && to == thief && len(a.Entries) > 0 && from == voter {
					w.Failf("wrong answer: %s sent its log to %s, which was removed", from, thief)
				}
				return false, 0
			})()
			thief.restartOn(disk)
			w.Run(10 * time.Second)
		})
	})
}
