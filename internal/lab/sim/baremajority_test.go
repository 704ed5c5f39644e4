package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// bareMajority lets the first of five voters lead, and returns the first three.
func bareMajority(w *World) []*Node {
	voters := w.Nodes()[:3]
	if leader, _ := w.cast(); leader != voters[0] {
		leader.MoveLeader(voters[0]).Must()
	}
	w.Run(time.Second)
	return voters
}

func allServe(nodes []*Node) func() bool {
	return func() bool { return len(where(nodes, (*Node).Serving)) == len(nodes) }
}

// While voters wait for the operator, their probes go to a leader whose process has ended. That says nothing of its link.
func TestR11WaitForARecoveryKeepsANarrowLink(t *testing.T) {
	playSeeds(t, 4, even(5, 0, replica.Tuning{}), func(w *World) {
		voters := bareMajority(w)
		for _, n := range w.Others(voters[2]) {
			n.Crash()
		}
		w.Run(time.Second)
		w.narrowLinks(voters[0].Links(), 130<<10)
		voters[2].SyncTime = 300 * ms
		voters[0].Start()
		voters[1].Start()
		w.Run(10 * time.Second)
		for _, n := range voters {
			if n.Status().Flags.Has(wire.GoingRound) {
				w.Failf("too soon: %s has given up a link that had nothing to carry", n)
			}
		}
		w.PerchRecover()
		w.Await("all three serve", 10*time.Second, allServe(voters))
	})
}

// A voter that goes round a link hears only two of the five directly. It must still count as one that the leader serves.
func TestR11BareMajorityWithADetourSettles(t *testing.T) {
	o := even(5, 0, replica.Tuning{})
	o.RoundTrip = 200 * ms
	playSeeds(t, 4, o, func(w *World) {
		voters := bareMajority(w)
		for _, n := range w.Others(voters...) {
			n.Crash()
		}
		w.Run(5 * time.Second)
		for _, n := range voters {
			n.SyncTime = 400 * ms
		}
		Between(voters[0], voters[1]).Cut(Drop)
		w.Run(3 * time.Second)
		voters[0].Pause()
		w.Run(2 * time.Second)
		voters[0].Wake()
		w.Run(30 * time.Second)
		w.Await("all three serve", 10*time.Second, allServe(voters))
		voters[2].set("after", "v")
	})
}

// Both other voters give up their links with the first, though each detour ends on such a link. So none hears a majority directly.
func TestR11BareMajorityOnNarrowLinksSettles(t *testing.T) {
	o := even(5, 0, replica.Tuning{})
	o.RoundTrip = 200 * ms
	playSeeds(t, 2, o, func(w *World) {
		voters := bareMajority(w)
		voters[1].Crash()
		w.Run(2 * time.Second)
		for i := range 20 {
			voters[0].send("SET", fmt.Sprint("missed", i), strings.Repeat("v", 50<<10))
		}
		w.Run(3 * time.Second)
		for _, n := range w.Others(voters[1]) {
			n.Crash()
		}
		w.narrowLinks(voters[0].Links(), 130<<10)
		voters[0].SyncTime = 1500 * ms
		for _, n := range voters {
			n.Start()
		}
		w.Run(14 * time.Second)
		w.PerchRecover()
		w.Await("all three serve", time.Minute, allServe(voters))
	})
}
