package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestMultiKeyReadWaitsForItsLastKey(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		_, holder := doubtWrite(w)
		holder.Send("MGET other k").Wait()
	})
}

func TestR7MarksEndWhenASnapshotPassesThem(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		holder := others[0]
		keepInDoubt(holder)
		leader.set("k", "new")
		w.Run(300 * ms)
		holder.install(leader.CopyDisk())
		w.Run(20 * ms)
		if read := holder.Send("GET k").Wait(); read.Path != Local {
			w.Failf("too slow: %v waited for a write that the snapshot has", read)
		}
	})
}

// The write of a process that has been replaced does nothing, so it keeps no permit closed.
func TestAFlushThatComesTooLateStopsNoNode(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		replay := w.record(sentBy(is[*wire.Submit], others[0]))
		deliver := withhold(leader, is[*wire.Submit])
		others[0].Send("FLUSHALL")
		w.Run(5 * ms)
		others[0].restart()
		deliver()
		hasJoin := carries(func(e wire.Entry) bool { return e.Join != nil })
		withhold(others[1], func(m *wire.Message) bool {
			if hasJoin(m.Body) { // It is ordered, and not yet chosen.
				replay()
			}
			return false
		})
		w.Await("the origin is back", 5*time.Second, others[0].Serving)
		leader.set("k", "v")
		others[1].poll("k", 200*ms)
	})
}
