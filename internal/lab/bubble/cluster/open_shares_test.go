package cluster

import (
	"sync"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestScansWithSharesWaitForTheLogTogether(t *testing.T) {
	knownbug.Shows(t, "scans-with-shares-take-turns-at-the-log", "and 60 at once took", func(t *testing.T) {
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
	})
}
