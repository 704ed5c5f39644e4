package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/replica/intake"
)

// passBarrier does what a backup does first.
func passBarrier(n *Node) (slot wire.Slot, err error) {
	isDone := false
	n.process.replica.PassBarrier(kv.Barrier(), func(s wire.Slot, e error) { slot, err, isDone = s, e, true })
	n.world.Await("the barrier's answer", 5*time.Second, func() bool { return isDone })
	return slot, err
}

// The node has a backlog, in which a rebuilt voter has asked for an audit. That holds up the slots that follow it.
func TestABackupsBarrierCoversEveryAcknowledgedWrite(t *testing.T) {
	scenario(t, Options{Voters: 5, RoundTrip: 2 * ms}, func(w *World) {
		leader, others := w.cast()
		source, rebuilt := others[0], others[1]
		source.Pause()
		rebuilt.Crash()
		rebuilt.Empty()
		rebuilt.Start()
		w.Run(4 * time.Second)
		write := leader.Send("SET ban cheating")
		w.Await("the write", time.Second, write.OK)
		acknowledged := leader.Status().Released
		source.Wake()
		slot, err := passBarrier(source)
		if err == nil && slot < acknowledged {
			w.Failf("stale: the backup would end at slot %d, and lack slot %d", slot, acknowledged)
		}
		w.Run(2 * time.Second)
		acknowledged = leader.Status().Released
		if slot, err := passBarrier(source); err != nil || slot <= acknowledged {
			w.Failf("stale: got slot %d and %v, want one after %d", slot, err, acknowledged)
		}
	})
}

func TestAFloodDoesNotKeepABackupsBarrierOut(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Voters: 3, RoundTrip: 100 * ms, Tuning: replica.Tuning{FlightBytes: 8 << 10}}, func(w *World) {
		_, others := w.cast()
		stop := flood(others[0])
		for range 5 {
			w.Run(130 * ms)
			if _, err := passBarrier(others[0]); err != nil {
				w.Failf("no progress: %v", err)
			}
		}
		stop()
	})
}

// One user's flood leaves the light users their reserve, so it takes those too to fill a node.
func TestAFullNodeDoesNotKeepABackupsBarrierOut(t *testing.T) {
	takesLong(t)
	const flight = 256 << 10
	scenario(t, Options{Voters: 3, RoundTrip: 100 * ms, Tuning: replica.Tuning{FlightBytes: flight}}, func(w *World) {
		_, others := w.cast()
		stop := flood(others[0])
		w.Run(time.Second)
		isFull := false
		for i := range 4 {
			others[0].SendAs(kv.OwnerNamed(fmt.Sprint("light", i)), 0, []string{"SET", w.unique(), strings.Repeat("v", flight)}, func([]byte, error) {})
		}
		w.Run(5 * ms)
		others[0].process.replica.AddMember(others[0].member(), func(_ []byte, err error) { isFull = errors.Is(err, intake.ErrOverloaded) })
		if !isFull {
			w.Failf("the node still takes an operator's order")
		}
		if _, err := passBarrier(others[0]); err != nil {
			w.Failf("no progress: %v", err)
		}
		stop()
	})
}
