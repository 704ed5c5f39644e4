package sim

import (
	"testing"

	"github.com/perchdb/perch/internal/replica"
)

// Every crash makes this check, but may lose few saves or none. Here it covers all since the cluster was founded.
func TestTheLogCanRedoWhatACrashLoses(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		deposed, others := w.cast()
		deposed.send("ONCE", "token", "INCR", "count").Wait()
		deposed.Links().Cut(Drop)
		deposed.send("SET", "overwritten", w.unique())
		w.awaitNewLeader(deposed).set("k", w.unique())
		deposed.Links().Mend()
		w.awaitServing(deposed)
		deposed.send("ONCE", "token", "INCR", "count").Wait()
		w.Run(200 * ms)
		for _, n := range append(others, deposed) {
			n.disk.firm = max(n.disk.firm, 1)
			n.process.store.checkRedo()
		}
	})
}
