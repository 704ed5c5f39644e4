package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/history"
	"github.com/perchdb/perch/internal/replica"
)

func setRoom(room replica.Room, nodes ...*Node) {
	for _, n := range nodes {
		n.DiskRoom = room
	}
	nodes[0].world.Run(300 * ms)
}

// mustTake and mustTurnDown send each command to every node that is up.
func mustTake(w *World, commands ...string) {
	for _, n := range where(w.Nodes(), (*Node).Up) {
		for _, command := range commands {
			if r := n.Send(command).Wait(); !r.OK() {
				w.Failf("no progress: %v", r)
			}
		}
	}
}

func mustTurnDown(w *World, commands ...string) {
	for _, n := range where(w.Nodes(), (*Node).Up) {
		for _, command := range commands {
			if r := n.Send(command).Wait(); r.Outcome != history.Refused {
				w.Failf("unbounded: the disks are full, and yet %v", r)
			}
		}
	}
}

func TestFullDisksRefuseOnlyWhatAddsData(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		mustTake(w, "SET k v", "SET brief v PX 2000")

		setRoom(replica.Scarce, leader, others[0])
		mustTurnDown(w, "SET k w", "INCR n", "EXEC 2 DEL k 3 SET n 1")
		mustTake(w, "GET k", "DEL k", "EXEC 2 DEL k 2 GET k")

		setRoom(replica.Exhausted, leader)
		mustTurnDown(w, "SET k w", "DEL k")
		w.Run(3 * time.Second)
		if r := leader.get("brief"); !r.OK() || r.Reply[0] == '$' && r.Reply[1] != '-' {
			w.Failf("no progress: a key did not expire: %v", r)
		}
		mustTake(w, "FLUSHALL")

		setRoom(replica.Ample, leader)
		mustTake(w, "SET k w")
	})
}

func TestAFullDiskStopsWritesOnlyIfItsVoterIsNeeded(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		_, others := w.cast()
		setRoom(replica.Exhausted, others[0], others[2]) // a voter and a reader
		mustTake(w, "SET k v")

		others[1].Crash()
		w.Run(time.Second)
		mustTurnDown(w, "SET k w")
	})
}
