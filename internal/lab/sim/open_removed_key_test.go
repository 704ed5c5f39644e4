package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/replica"
)

func TestR15ANodeThatMissedARemovalShutsOutTheName(t *testing.T) {
	knownbug.Shows(t, "node-that-is-behind-trusts-a-removed-key", "would send a snapshot to", func(t *testing.T) {
		scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
			leader, others := w.cast()
			thief, voter := others[2], others[0]
			split([]*Node{voter}, []*Node{leader, others[1], thief})
			w.Run(5 * time.Second)
			expel(leader, thief)
			w.Run(10 * time.Second)
			if !slices.Contains(voter.Status().ShutOut, thief.Name) {
				w.Failf("wrong answer: %s would send a snapshot to %s, which was removed", voter, thief)
			}
		})
	})
}
