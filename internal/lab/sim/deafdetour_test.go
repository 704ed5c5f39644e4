package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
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

// The second voter is cut off from some others, and still hears one that hears a majority. Then the leader's links fail.
func TestAVoterThatHearsOnlyARelayMakesNoMajorityForTheLeader(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, c := range []struct {
		name      string
		voters    int
		roundTrip time.Duration
		lastDown  bool
		cutFrom   []int
		fault     func(w *World, n []*Node)
		limit     time.Duration
	}{
		{"log_to_two", 5, 160 * ms, false, []int{0, 2, 4}, func(w *World, n []*Node) { w.dropLog(From(n[:1], n[3:])) }, time.Second},
		{"chain", 5, 160 * ms, true, []int{2}, func(_ *World, n []*Node) { From(n[:1], n[2:]).Cut(Drop); From(n[2:], n[:1]).Cut(Drop) }, 3 * time.Second},
		{"bare_majority", 4, 60 * ms, true, []int{0}, func(w *World, n []*Node) { w.dropLog(From(n[2:], n[:1])) }, 3 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			playSeeds(t, 4, Options{Voters: c.voters, RoundTrip: c.roundTrip}, func(w *World) {
				n := w.Nodes()
				bareMajority(w)
				load := w.StartLoad("k:", 100*ms, n)
				if c.lastDown {
					n[c.voters-1].Crash()
					w.Run(time.Second)
				}
				for _, i := range c.cutFrom {
					Between(n[1], n[i]).Cut(Drop)
				}
				w.Run(300 * ms)
				began := w.Now()
				c.fault(w, n)
				w.Run(16 * time.Second)
				load.Stop()
				if stall := load.Measure(began, began+3*time.Second, n[2:len(n)-1]...).Stall; stall > c.limit {
					w.Failf("too slow: writes stalled for %v", stall)
				}
			})
		})
	}
}

// As log_to_two above. The third voter must join the two that complain, without waiting for the one on the detour.
func TestAVoterThatIsBehindOnADetourDelaysNoTakeover(t *testing.T) {
	scenario(t, Options{Voters: 5, RoundTrip: 160 * ms}, func(w *World) {
		n := w.Nodes()
		bareMajority(w)
		load := w.StartLoad("k:", loadGap, n)
		for _, i := range []int{0, 2, 4} {
			Between(n[1], n[i]).Cut(Drop)
		}
		w.Run(300 * ms)
		began := w.Now()
		w.dropLog(From(n[:1], n[3:]))
		w.Run(2 * time.Second)
		load.Stop()
		w.atMost("write stall", load.Measure(began, began+time.Second, n[2:4]...).Stall, 900*ms)
	})
}
