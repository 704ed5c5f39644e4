package cluster

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

func TestScansWithSharesWaitForTheLogTogether(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := startSplitFarApart(t)
		c.fill(100)
		app := c.patientApp(c.Nodes[0])
		scan := func(count int) time.Duration {
			start := time.Now()
			var scans sync.WaitGroup
			for range count {
				scans.Go(func() {
					if err := app.Keys(t.Context(), "*").Err(); err != nil {
						t.Error(err)
					}
				})
			}
			scans.Wait()
			return time.Since(start)
		}
		if one, all := scan(1), scan(60); all > 5*one {
			t.Errorf("one KEYS took %v, and 60 at once took %v", one, all)
		}
	})
}

// Other scans keep a cut at hand all the time.
func TestAScanTakesNoCutFromBeforeItsBarrier(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := startSplitFarApart(t)
		app := c.patientApp(c.Nodes[0])
		var scans sync.WaitGroup
		defer scans.Wait()
		for i := range 40 {
			scans.Go(func() {
				time.Sleep(time.Duration(i) * 50 * time.Millisecond)
				for round := range 3 {
					key := fmt.Sprint("new:", i, ":", round)
					err := app.Set(t.Context(), key, "v", 0).Err()
					if found := app.Keys(t.Context(), key); err != nil || len(found.Val()) != 1 {
						t.Errorf("after a SET that got %v: %v", err, found)
					}
				}
			})
		}
	})
}
