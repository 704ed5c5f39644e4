package sim

import (
	"io"
	"time"

	"github.com/perchdb/perch/internal/protocol/horizon"
)

// This file has the random runs for R32. They leave policy out, and draw each node's plan, since any plan must be safe.

// HorizonChaos is Chaos with timed grants. Some seeds add time daemons, caches, keys that expire, notices or gathered reports.
func HorizonChaos(seed uint64, trace io.Writer, messages bool) Result {
	const ms = time.Millisecond
	options := drawOptions(seed)
	w := newWorld(Options{Seed: seed}) // only for its generator
	options.Newest = true
	options.NoClockBound, options.MaxClockOffset = false, pick(w, ms, ms, 10*ms, 50*ms)
	if w.chance(0.2) {
		options.MaxClockOffset, options.BoundsDiffer, options.DaemonError = 0, false, pick(w, ms/20, ms, 5*ms)
	}
	options.Tuning.Horizons = new(w.drawPlan())
	options.Tuning.AlwaysAnnounce = w.chance(0.1)
	options.Children = w.chance(0.25)
	options.Tuning.AlwaysLend = options.Children
	options.BriefKeys = w.chance(0.25)
	if w.chance(0.15) {
		options.Readers, options.Tuning.LargeCluster = options.Readers+3, 1
	}
	return chaos(options, trace, messages)
}

// drawPlan often has so short a reach that reads wait for the horizons.
func (w *World) drawPlan() horizon.Plan {
	const ms = time.Millisecond
	plan := horizon.Plan{Reach: pick(w, w.scale(5*ms, horizon.Longest), w.between(100*ms, 300*ms)), Gap: pick(w, 0, 10*ms, 10*ms)}
	plan.StatedReach = plan.Reach
	plan.Timed = w.chance(0.9)
	plan.NotPlain = plan.Timed && w.chance(0.9)
	return plan
}

// shiftPlans keeps changing the plans of a run that has them. Its end leaves all nodes with plain grants too, so that all can read.
func (n *nemesis) shiftPlans() {
	if n.options.Tuning.Horizons == nil {
		return
	}
	n.clockRecord = newClockRecord(n.World)
	n.lookout = &lookout{World: n.World, strayed: map[*Node]bool{}}
	// A node that is cut off soon has a mark on each of the usual keys, which holds its reads anyway.
	n.traffic.every(60*time.Millisecond, func() { pick(n.World, n.nodes...).send("SET", "fresh:"+n.unique(), n.unique()) })
	if n.options.DaemonError == 0 && n.chance(0.25) {
		n.hideStrayClock(n.victim())
	}
	gap := n.scale(200*time.Millisecond, 5*time.Second)
	var shift func()
	shift = func() {
		if n.stopped {
			for _, node := range n.nodes {
				node.Horizons.NotPlain = false
			}
			return
		}
		n.victim().Horizons = n.drawPlan()
		n.After(n.between(0, min(2*gap, time.Second)), shift)
	}
	n.After(n.between(0, gap), shift)
}

// coasting is how long a node goes on counting horizons after its clock has stepped.
const coasting = 750 * time.Millisecond
