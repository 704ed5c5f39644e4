package sim

import (
	"testing"
	"time"
)

// The write is left on one disk, and the other good one lags.
func TestR14ThreeVotersRestartBesideADamagedDisk(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		links := split([]*Node{leader, others[0]}, others[1:])
		w.Run(time.Second)
		leader.set("k", "new")
		leader.restartOn(&Disk{hasSetAside: true})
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
}

func TestR14TwoDamagedDisksOfThreeWait(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		leader.set("k", "new")
		good := leader.CopyDisk()
		leader.restartOn(&Disk{hasSetAside: true})
		others[0].restartOn(&Disk{hasSetAside: true})
		others[1].restartOn(others[1].CopyDisk())
		w.Run(10 * time.Second)
		others[1].mustRefuse("k")
		others[1].mustSay("needs 2 with their data")
		leader.restartOn(good)
	})
}
