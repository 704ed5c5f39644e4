package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// One voter of three is dead, and another is stopped cleanly and started again.
func TestCleanRestartBesideADeadVoterGoesOn(t *testing.T) {
	knownbug.Shows(t, "restart-with-a-voter-down-stops-all", "a restart must hear every voter", func(t *testing.T) {
		scenario(t, even(3, 0, lenient), func(w *World) {
			leader, others := w.cast()
			others[1].Crash()
			w.Run(20 * time.Second)
			others[0].Leave()
			w.Run(leaveWithin + time.Second)
			others[0].Start()
			w.awaitServing(leader, others[0])
		})
	})
}

func TestVoterWhoseStopWouldStrandTheClusterSaysSo(t *testing.T) {
	for name, lose := range map[string]func(*Node){
		"dead": (*Node).Crash,
		"empty": func(n *Node) {
			for _, source := range n.world.Others(n) {
				source.SnapshotRate = 1
			}
			n.restartOn(&Disk{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 1, lenient), func(w *World) {
				leader, others := w.cast()
				second, lost, reader := others[0], others[1], others[2]
				expect := func(cautious bool, nodes ...*Node) {
					for _, n := range nodes {
						if caution := n.Status().Caution; strings.Contains(caution, lost.String()) != cautious {
							w.Failf("%s says %q", n, caution)
						}
					}
				}
				expect(false, w.Nodes()...)
				lose(lost)
				w.Run(2 * time.Second)
				expect(true, leader, second)
				expect(false, reader)

				// Its advice works.
				leader.RemoveMember(lost).Must()
				lost.Crash()
				lost.halted = true
				w.Run(time.Second)
				expect(false, leader, second)
				second.restart()
				w.awaitServing(leader, second)
			})
		})
	}
}
