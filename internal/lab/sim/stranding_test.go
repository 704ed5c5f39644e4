package sim

import (
	"strings"
	"testing"
	"time"
)

// One voter of three is dead, and another is stopped cleanly and started again. The dead one may hold a
// write's last copy, so the two must wait, and say for whom and how to go on. That way loses nothing.
func TestCleanRestartBesideADeadVoterWaitsAndSaysWhy(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		restarted, dead := others[0], others[1]
		dead.Crash()
		w.Run(20 * time.Second)
		leader.set("k", "v")
		restarted.Leave()
		w.Run(leaveWithin + time.Second)
		restarted.Start()
		w.Run(20 * time.Second)
		for _, n := range []*Node{leader, restarted} {
			n.mustRefuse("k")
			why := n.Status().Waiting
			for _, want := range []string{"a restart must hear every voter", "waits for " + dead.String(), "perch recover"} {
				if !strings.Contains(why, want) {
					w.Failf("wrong answer: %s says %q", n, why)
				}
			}
		}
		w.PerchRecover().Must()
		mustHaveTheWrite(restarted)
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
