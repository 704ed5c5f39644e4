package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// As TestADeafVoterMakesNoMajorityForTheLeader, but the deaf voter was going round its link with the leader.
func TestADeafVoterOnADetourMakesNoMajorityForTheLeader(t *testing.T) {
	playSeeds(t, 4, Options{Voters: 5, RoundTrip: 40 * ms}, func(w *World) {
		leader, others := w.cast()
		deaf, healthy := others[0], others[1:]
		load := w.StartLoad("k:", 100*ms, w.Nodes())
		w.dropLog(From([]*Node{leader}, []*Node{deaf}))
		w.Await("it goes round", 20*time.Second, func() bool { return deaf.Status().Flags.Has(wire.GoingRound) })
		w.Run(2 * time.Second)
		deaf.Inbound().Cut(Drop)
		w.Run(time.Second)
		began := w.Now()
		w.dropLog(From([]*Node{leader}, healthy[:2]))
		w.Run(16 * time.Second)
		load.Stop()
		if stall := load.Measure(began, began+3*time.Second, healthy[2]).Stall; stall > time.Second {
			w.Failf("too slow: writes stalled for %v", stall)
		}
	})
}
