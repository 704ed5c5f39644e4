package sim

import (
	"slices"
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
		var late []wire.Write
		stop := alter(leader, func(s *wire.Submit) {
			late = append(late, s.Writes...)
			s.Writes = nil
		})
		others[0].Send("FLUSHALL")
		w.Run(5 * ms)
		others[0].restart()
		stop()
		w.Await("the origin is back", 5*time.Second, others[0].Serving)
		alter(leader, func(s *wire.Submit) { s.Writes = slices.Concat(s.Writes, late) }) // as if passed on after a handover
		others[1].set("k", "v")
		others[1].poll("k", 200*ms)
	})
}
