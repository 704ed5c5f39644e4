package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/wire"
)

// forgetful has nodes keep next to none of the log in memory, so that one which lags is fed from a disk.
var forgetful = Options{Geography: "kestrel", Readers: 10, Tuning: replica.Tuning{KeepEntries: 64}}

// aRegion returns the nodes of a region without the leader, a different one from trial to trial.
func (c *trial) aRegion() []*Node {
	region := c.anotherVoter().Region
	return where(c.nodes, func(n *Node) bool { return n.Region == region })
}

// snapshotsTake sets how long every node takes to send one.
func (w *World) snapshotsTake(d time.Duration) {
	for _, n := range w.nodes {
		n.SnapshotRate = 4 << 20
		n.SnapshotSize = int64(n.SnapshotRate) * int64(d/time.Second)
	}
}

func (w *World) awaitOneCrossing(region []*Node, within time.Duration) {
	w.Await("the region serves", within, func() bool { return all(region, (*Node).Serving) })
	if crossings := w.probes["a snapshot left its region"]; crossings != 1 {
		w.Failf("too slow: %d snapshots crossed the ocean", crossings)
	}
}

func TestARegionIsRebuiltFromOneFarSnapshot(t *testing.T) {
	for _, apart := range []time.Duration{0, 30 * ms, 700 * ms} {
		t.Run(fmt.Sprint("started_", apart, "_apart"), func(t *testing.T) {
			runTrials(t, forgetful, func(c *trial) Figures {
				region := c.aRegion()
				c.snapshotsTake(2 * time.Second)
				for _, n := range region {
					n.SwapDisk(&Disk{})
				}
				c.Run(1500 * ms)
				c.mark()
				for _, n := range shuffled(c.World, region) {
					n.Start()
					c.Run(apart)
				}
				c.awaitOneCrossing(region, 12*time.Second)
				c.Run(500 * ms)
				c.forbidLeaderAsSource()
				f := c.finish(c.Others(region...))
				c.atMost("the slowest write", f.WriteMax, 310*ms)
				return f
			})
		})
	}
}

func (c *trial) forbidLeaderAsSource() {
	for _, n := range c.nodes {
		if n.process.store.source == c.leader {
			c.Failf("too slow: %s took its snapshot from the leader", n)
		}
	}
}

// A node that queued at a source for that long would take it to have failed.
func TestNeighboursWaitOutALongTransfer(t *testing.T) {
	playSeeds(t, 1, Options{Voters: 3, Readers: 6, RoundTrip: 100 * ms}, func(w *World) {
		_, others := w.cast()
		region := append(w.readersBeside(others[0]), others[0])
		w.snapshotsTake(40 * time.Second)
		for _, n := range region {
			n.restartOn(&Disk{})
		}
		w.awaitOneCrossing(region, 130*time.Second)
		if looks := w.probes["a snapshot waited for its source"]; looks > 10 {
			w.Failf("too slow: a node queued at a source for %v", time.Duration(looks)*100*ms)
		}
	})
}

func TestARegionThatWasCutOffTakesOneFarSnapshot(t *testing.T) {
	runTrials(t, forgetful, func(c *trial) Figures {
		region := c.aRegion()
		c.snapshotsTake(2 * time.Second)
		cut := split(region, c.Others(region...))
		c.Run(2 * time.Second)
		for _, n := range c.Others(region...) {
			n.TrimLog()
		}
		cut.Mend()
		c.awaitOneCrossing(region, 12*time.Second)
		return c.finish(c.Others(region...))
	})
}

func TestNobodyWaitsForANeighbourThatIsStuck(t *testing.T) {
	for name, stick := range map[string]func(stuck *Node){
		"crashed": (*Node).Crash,
		"hung":    func(n *Node) { n.DiskHangs = true },
	} {
		t.Run(name, func(t *testing.T) {
			playSeeds(t, 1, Options{Voters: 3, Readers: 3, RoundTrip: 100 * ms}, func(w *World) {
				_, others := w.cast()
				first, second := others[0], w.readersBeside(others[0])[0]
				w.snapshotsTake(2 * time.Second)
				second.SwapDisk(&Disk{})
				first.restartOn(&Disk{})
				w.Await("one is fetching", time.Second, func() bool { return first.process.store.source != nil })
				second.Start()
				w.Run(500 * ms)
				stick(first)
				w.Await("the other serves", 70*time.Second, second.Serving)
			})
		})
	}
}

func TestARebuiltRegionWarmsUpBeforeWritesWaitForIt(t *testing.T) {
	scenario(t, even(3, 6, replica.Tuning{}), func(w *World) {
		_, others := w.cast()
		region := append(w.readersBeside(others[0]), others[0])
		for _, n := range region {
			n.Warming = true
			n.restartOn(&Disk{})
		}
		joined := func(n *Node) bool { return n.Status().Flags.Has(wire.HasJoined) }
		w.Await("all have joined", 5*time.Second, func() bool { return all(region, joined) })
		for _, n := range shuffled(w, region) {
			if w.Run(time.Second); n.Leased() {
				w.Failf("too soon: %s holds a lease", n)
			}
			n.Warming = false
			w.Await("it serves", time.Second, n.Serving)
		}
	})
}
