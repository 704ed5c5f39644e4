package client

import (
	"testing"
	"testing/synctest"
	"time"
)

// A whole region may be frozen, and a node is found to be silent only once an attempt has gone there.
func TestACallWhoseHedgesAreSpentIsHedgedAgainEachSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{opts: Options{Timeout: time.Minute}}
		k := &call{client: c, repeatable: true, deadline: time.Now().Add(c.opts.Timeout)}
		for second, want := range []int{2, 1, 1} {
			hedges := 0
			for k.addHedge() {
				hedges++
			}
			if hedges != want {
				t.Errorf("after %d s it was hedged %d times, not %d", second, hedges, want)
			}
			time.Sleep(time.Second)
		}
	})
}
