package sim

import (
	"strings"
	"testing"
	"time"
)

// A node hears that a majority is back a moment before its next tick acts on that.
func TestAStatusNeverSaysThatAMajorityIsTooFew(t *testing.T) {
	scenario(t, Options{Voters: 3}, func(w *World) {
		w.cast()
		nodes := w.Nodes()
		for _, n := range nodes {
			n.Crash()
		}
		nodes[0].Start()
		w.Run(4 * time.Second)
		nodes[1].Start()
		w.Run(2 * time.Second)
		nodes[2].Start()
		for range 5000 {
			w.Run(time.Millisecond)
			for _, n := range nodes {
				if why := n.Status().Waiting; strings.Contains(why, "only 2 of 3 voters") || strings.Contains(why, "only 3 of 3 voters") {
					w.Failf("it says: %s", why)
				}
			}
		}
		w.awaitServing(nodes...)
	})
}
