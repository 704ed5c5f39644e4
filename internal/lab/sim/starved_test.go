package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// starve lets each node run for about a quarter of the time, in uneven turns.
func (w *World) starve(longestFreeze, lasting time.Duration) {
	end := w.Now() + lasting
	for _, n := range w.Nodes() {
		var freeze func()
		freeze = func() {
			if frozen := w.between(0, longestFreeze); w.Now()+frozen < end {
				n.Pause()
				w.After(frozen, n.Wake)
				w.After(frozen+w.between(5*ms, longestFreeze/3), freeze)
			}
		}
		freeze()
	}
	w.Run(lasting)
}

// Short freezes bar only the unlucky holders, and for longer each time. Long ones end every lease.
func TestAllNodesServeSoonAfterTheyWereAllStarved(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, freeze := range []time.Duration{60 * ms, 500 * ms} {
		t.Run(fmt.Sprint(freeze), func(t *testing.T) {
			playAll(t, 1, 4, func(seed uint64, trace io.Writer) Result {
				return Play(Options{Geography: "kestrel", Readers: 5, Seed: seed, Trace: trace}, func(w *World) {
					c := newTrial(w, 0)
					c.lighten(100 * ms)
					c.starve(freeze, time.Minute)
					end := c.Now()
					c.Await("all nodes serve", 5*time.Minute, func() bool { return len(where(c.Nodes(), (*Node).Serving)) == len(c.Nodes()) })
					c.atMost("the wait for all leases", c.Now()-end, 3*time.Second)
					c.load.Stop()
				})
			})
		})
	}
}

// Each node freezes for up to 500 ms at a time, and a grant has 180 to spare.
func TestStarvedNodesKeepTheirLeases(t *testing.T) {
	knownbug.Shows(t, "starved-nodes-hold-no-lease", "too slow: only [0-9] of 10 nodes serve", func(t *testing.T) {
		scenario(t, Options{Geography: "kestrel", Readers: 5}, func(w *World) {
			c := newTrial(w, 0)
			c.lighten(100 * ms)
			serving := len(c.Nodes()) // at the worst of several moments
			for at := 5 * time.Second; at <= 9*time.Second; at += 100 * ms {
				c.After(at, func() { serving = min(serving, len(where(c.Nodes(), (*Node).Serving))) })
			}
			c.starve(500*ms, 10*time.Second)
			c.load.Stop()
			if serving <= len(c.Nodes())/2 {
				c.Failf("too slow: only %d of %d nodes serve", serving, len(c.Nodes()))
			}
		})
	})
}
