package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// A node that has set its data aside starts empty. The write is left on one disk, and the other good one lags.
func TestR14ThreeVotersRestartBesideADamagedDisk(t *testing.T) {
	knownbug.Shows(t, "damaged-disk-holds-up-a-restart", "does not serve the write", func(t *testing.T) {
		scenario(t, even(3, 0, lenient), func(w *World) {
			leader, others := w.cast()
			links := split([]*Node{leader, others[0]}, others[1:])
			w.Run(time.Second)
			leader.set("k", "new")
			leader.restartOn(&Disk{})
			for _, n := range others {
				n.restartOn(n.CopyDisk())
			}
			links.Mend()
			w.Run(10 * time.Second)
			for _, n := range append(others, leader) {
				if !n.readsValue("new") {
					w.Failf("no progress: %s does not serve the write", n)
				}
			}
		})
	})
}
