package compat

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/harness"
)

// Requests may fail meanwhile. None may be wrong, unless the machine stood still for as long as a stop waits for a pipeline.
func TestStockClientsRepeatNothingThroughAnEdgesRestarts(t *testing.T) {
	skipIfShort(t)
	_, nodes := startReaders(t, 0, 20, "use", "usw", "euw")
	address := harness.FreeAddress()
	_, stop := startStoppableEdge(t, nodes, "--region", "use", "--listen", address)
	drivers := startEdgeDrivers(t, job{Ping: address, Reconnects: true})
	awaitWork(t, drivers)
	longestStall := watchStalls()
	for range 2 {
		stop()
		_, stop = startStoppableEdge(t, nodes, "--region", "use", "--listen", address)
		awaitWork(t, drivers)
	}
	stall := longestStall()
	for _, d := range drivers {
		d.stop()
		for _, kind := range []string{"write", "read"} {
			succeeded, failed := d.since(time.Time{}, kind)
			t.Logf("%-10s %-5s %6d succeeded, and %d failed", d.Client, kind, len(succeeded), len(failed))
			for _, r := range failed {
				if strings.Contains(r.failure, "wrong") && stall < time.Second {
					t.Errorf("%s, %s: %s", d.Client, kind, r.failure)
				}
			}
		}
	}
}
