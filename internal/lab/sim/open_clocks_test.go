package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// The error is within the margin that the nodes' check of each other's clocks allows on such links.
func TestAClockWithinTheChecksMarginLetsNoTwoReadsDisagree(t *testing.T) {
	knownbug.Shows(t, "slightly-wrong-clock-lets-two-reads-disagree", "violation: no order of these operations", func(t *testing.T) {
		scenario(t, Options{Voters: 3, RoundTrip: 260 * ms, MaxClockOffset: ms}, func(w *World) {
			agreeClocks(w)
			leader, others := w.cast()
			slow := others[0]
			slow.restartWith(ms, -12*ms)
			for end := w.Now() + 6*time.Second; w.Now() < end; {
				leader.send("SET", "k", w.unique())
				for range 20 {
					leader.send("GET", "k").Then(func(*Request) { slow.send("GET", "k") })
					w.Run(5 * ms)
				}
			}
		})
	})
}
