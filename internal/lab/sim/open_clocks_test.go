package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// The error is within the margin that the nodes' check of each other's clocks allows on such links.
func TestAClockWithinTheChecksMarginGivesNoStaleRead(t *testing.T) {
	knownbug.Shows(t, "unseen-bad-clock-gives-stale-reads", "violation: no order of these operations", func(t *testing.T) {
		scenario(t, Options{Voters: 3, RoundTrip: 260 * ms, MaxClockOffset: ms}, func(w *World) {
			agreeClocks(w)
			_, others := w.cast()
			slow := others[0]
			slow.Crash()
			slow.SetWallError(-12 * ms)
			slow.Start()
			w.Await("it serves again", 20*time.Second, slow.Serving)
			churn(w, "k", 10*time.Second)
		})
	})
}
