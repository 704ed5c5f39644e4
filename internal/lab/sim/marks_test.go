package sim

import "testing"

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
