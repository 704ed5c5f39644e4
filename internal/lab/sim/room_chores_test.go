package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/replica"
)

const briefKeys = 6000 // of 1 kB each

func briefKey(i int) string { return fmt.Sprint(i, strings.Repeat("k", 1000)) }

// storeBriefKeys returns when its keys fall due. They are off the record.
func storeBriefKeys(n *Node) (due time.Duration) {
	for i := range briefKeys {
		n.SendAs(offender, 0, []string{"SET", briefKey(i), "v", "PX", "2000"}, func([]byte, error) {})
	}
	due = n.world.Now() + 2*time.Second
	n.world.Run(1500 * ms)
	if stored := briefKeysLeft(n); stored != briefKeys {
		n.world.Failf("no progress: %d keys were stored", stored)
	}
	return due
}

func briefKeysLeft(n *Node) (left int) {
	n.process.store.Scan(machine.Data, []byte("0"), []byte(":"), func(_, _ []byte) bool {
		left++
		return true
	})
	return left
}

// The end of a key with a short value takes more of the disk than it frees.
func TestExpiryIsPacedWhileRoomIsScarce(t *testing.T) {
	playSeeds(t, 1, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		due := storeBriefKeys(leader)
		setRoom(machine.Scarce, w.Nodes()...)
		w.Run(due + 1200*ms - w.Now())
		if left := briefKeysLeft(leader); left < briefKeys/3 {
			w.Failf("unbounded: %d kB of keys expired in a second on full disks", briefKeys-left)
		}
		w.Run(5 * time.Second)
		if left := briefKeysLeft(leader); left > 0 {
			w.Failf("no progress: %d keys did not expire", left)
		}
	})
}

func TestExpiryLeavesTheLastRoomToDeletions(t *testing.T) {
	takesLong(t)
	playSeeds(t, 1, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		due := storeBriefKeys(leader)
		setRoom(machine.Low, others...)
		tick := leader.Tick()
		w.Run(due + 12*time.Second - w.Now())
		if ended := briefKeys - briefKeysLeft(leader); ended > 600 {
			w.Failf("unbounded: %d kB of keys expired on disks with no room for that", ended)
		}
		if leader.Tick() == tick {
			w.Failf("no progress: the ticks stopped")
		}
		mustTake(w, "DEL k")
		setRoom(machine.Ample, others...)
		w.Run(3 * time.Second)
		if left := briefKeysLeft(leader); left > 0 {
			w.Failf("no progress: the room is back, and %d keys did not expire", left)
		}
	})
}

// No node responds for these keys, so each read takes a slot of the log.
func TestReadsThroughTheLogArePacedOnFullDisks(t *testing.T) {
	playSeeds(t, 1, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		leader.Pin("k")
		w.Run(time.Second)
		setRoom(machine.Exhausted, w.Nodes()...)
		args := []string{"MGET"}
		for i := range 100 {
			args = append(args, fmt.Sprint(strings.Repeat("k", 1000), i))
		}
		for range 100 {
			leader.onLoop(fromWrites, func(p *process) {
				p.replica.Read(offender.Meter(p.encode(args, 0)), 0, func([]byte, error) {})
			})
			w.Run(10 * ms)
		}
		switch logged := leader.Status().Counters.ReadsLogged; {
		case logged > 50:
			w.Failf("unbounded: %d reads of 100 kB went to full disks in a second", logged)
		case logged < 15:
			w.Failf("no progress: only %d reads went through the log", logged)
		}
	})
}
