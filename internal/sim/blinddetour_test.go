package sim

import (
	"testing"
	"time"
)

// The leader and a voter lose their link. Each has a near peer that hears the other, but that the other does not hear.
// Only the farthest voter has good links with both.
func TestR11BothEndsLeaveADetourThatLeadsNowhere(t *testing.T) {
	playSeeds(t, 4, Options{Voters: 5, RoundTrip: 20 * ms}, func(w *World) {
		leader, others := w.cast()
		voter, far := others[0], others[3]
		far.Inbound().Slow(20 * ms)
		w.Run(4 * time.Second)
		Between(leader, voter).Cut(Drop)
		From(others[1:2], []*Node{leader}).Cut(Drop)
		From(others[2:3], []*Node{voter}).Cut(Drop)
		w.Run(5 * time.Second)
		for range 5 {
			voter.set("k", "v")
		}
	})
}
