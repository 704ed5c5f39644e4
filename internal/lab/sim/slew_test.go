package sim

import (
	"testing"
	"time"
)

// In these scenarios a time daemon changes the rate of both of a node's clocks, without warning.

// defaultSlew is the share by which chronyd may do so, unless its file has a lower maxslewrate.
const defaultSlew = 1.0 / 12

// A slew begins without warning, at the rate that the operator's guide once demanded.
func TestR17SlewAtTheRecommendedRateNeedsNoWarning(t *testing.T) {
	scenario(t, withDaemons, func(w *World) {
		n := w.Node("apn-1")
		n.SetWallError(2 * ms)
		settleDaemons(w)
		w.After(300*ms, func() { n.slow(250e-6, 8*time.Second) })
		sweep(w, time.Second)
	})
}

// This is TestR17DaemonSlewsTheClock, but the slew begins under a running node.
func TestR17FastSlewWithoutWarning(t *testing.T) {
	scenario(t, withDaemons, func(w *World) {
		n := w.Node("apn-1")
		n.SetWallError(160 * ms)
		settleDaemons(w)
		w.After(300*ms, func() { n.slow(0.02, 8*time.Second) })
		sweep(w, time.Second)
	})
}

// No correction foretells these slews. A slow clock could ignore a write for too long, and a
// fast one could release it too soon. A node whose daemon has just stopped gets no reading to correct it.
func TestR17SlewAtTheDefaultRate(t *testing.T) {
	for name, share := range map[string]float64{"slow": defaultSlew, "fast": -defaultSlew} {
		for daemon, silent := range map[string]bool{"answering": false, "silent": true} {
			t.Run(name+"_"+daemon, func(t *testing.T) {
				scenario(t, withDaemons, func(w *World) {
					n := w.Node("apn-1")
					settleDaemons(w)
					w.After(300*ms, func() {
						n.Daemon.Silent = silent
						n.slow(share, 2*time.Second)
					})
					sweep(w, time.Second)
				})
			})
		}
	}
}

// The holder's clock is as slow, and its grantors' as fast, as a daemon can make them.
func TestR1LeasesAllowForOppositeSlews(t *testing.T) {
	scenario(t, Options{Voters: 3, Readers: 1, RoundTrip: 2 * ms, Tuning: longLeases}, func(w *World) {
		leader, others := w.cast()
		holder := others[2]
		for _, voter := range w.Voters() {
			voter.slow(-defaultSlew, 4*time.Second)
		}
		holder.slow(defaultSlew, 4*time.Second)
		w.Run(200 * ms)
		holder.Links().Cut(Drop)
		hunt(leader, holder, "k")
	})
}
