package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// Two voters of three are left, with good disks. Their link is narrow, and one of the disks is slow.
func TestR14RecoveryEndsOnANarrowLinkWithASlowDisk(t *testing.T) {
	knownbug.Shows(t, "recovery-never-ends-on-a-narrow-link-and-a-slow-disk", "eight recoveries have failed", func(t *testing.T) {
		playSeeds(t, 8, Options{Voters: 3, RoundTrip: 20 * ms}, func(w *World) {
			left := w.Nodes()[:2]
			if leader, _ := w.cast(); leader != left[0] {
				leader.MoveLeader(left[0]).Must()
			}
			w.Run(time.Second)
			for _, n := range w.Nodes() {
				n.Crash()
			}
			w.narrowLinks(left[0].Links(), 70<<10)
			left[0].SyncTime = 1500 * ms
			for _, n := range left {
				n.Start()
			}
			for range 8 {
				w.Run(3 * time.Second)
				w.PerchRecover()
				if w.Until(32*time.Second, func() bool { return all(left, (*Node).Serving) }) {
					return
				}
			}
			w.Failf("no progress: eight recoveries have failed")
		})
	})
}
