package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// These scenarios have wrong clocks where links may be lopsided. None is excused a stale read.

// Every link of far could lean by this much, but none does.
func TestR9AWrongClockIsNoLean(t *testing.T) {
	scenario(t, Options{Geography: "far", MaxClockOffset: ms}, func(w *World) {
		_, others := w.cast()
		stepUnderChurn(w, others[0].Name, stepBy(28*ms))
	})
}

func TestR9AWrongClockIsFoundAmongLopsidedLinks(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{30 * ms, -30 * ms} {
		t.Run(fmt.Sprint(by), func(t *testing.T) {
			scenario(t, Options{Geography: "random-3", MaxClockOffset: ms}, func(w *World) {
				stepUnderChurn(w, pick(w, w.nodes...).Name, stepBy(by))
			})
		})
	}
}

func TestGoodClocksAreNeverBlamedOnLopsidedLinks(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, options := range map[string]Options{
		"readers":      {Geography: "random-3", MaxClockOffset: ms, Readers: 5},
		"time daemons": {Geography: "random-3", DaemonError: ms / 2},
	} {
		t.Run(name, func(t *testing.T) {
			playSeeds(t, 2, options, func(w *World) {
				w.Run(5 * time.Second)
				for range 100 {
					w.Run(50 * ms)
					for _, n := range w.nodes {
						if fault := n.Status().Clock.Fault; fault != "" {
							w.Failf("too slow: %s says that %s", n, fault)
						}
					}
				}
			})
		})
	}
}

// Every way to c is slower than the way back, so every route puts its clock about 13 ms ahead. Under a tight
// bound that costs time, and no answer is wrong. A bound that covers it costs only itself.
func TestLinksThatAllLeanAlikeNeedALargerClockBound(t *testing.T) {
	takesLong(t)
	t.Parallel()
	t.Run("tight", func(t *testing.T) {
		playHot(t, Options{Geography: "random-85", MaxClockOffset: ms}, 1, func(c *trial) Figures {
			f := c.startBusyKey().measureAfter(3*time.Second, c.nodes...)
			c.atMost("write p99", f.WriteP99, c.Floor(c.nodes)+200*ms)
			return f
		})
	})
	t.Run("raised", func(t *testing.T) {
		playHot(t, Options{Geography: "random-85", MaxClockOffset: 15 * ms}, 1, func(c *trial) Figures {
			f := c.judgeStopTimes(c.startBusyKey().measureAfter(3*time.Second, c.nodes...))
			if slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.Status().Flags.Has(wire.BadClock) }) {
				c.Failf("too slow: a good clock is distrusted")
			}
			return f
		})
	})
}

// A leader that distrusts its clock sets no stop times, so it must hand over.
func TestALeadersBadClockSlowsOnlyItsOwnReads(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel", MaxClockOffset: ms}, 1, func(c *trial) Figures {
		load := c.startBusyKey()
		c.Run(6 * time.Second)
		c.leader.SetWallError(30 * ms)
		f := load.measureAfter(5*time.Second, c.Others(c.leader)...)
		if !c.leader.Status().Flags.Has(wire.BadClock) {
			c.Failf("wrong answer: %s finds no fault with its clock", c.leader)
		}
		c.atMost("read p99", f.ReadP99, 3*ms)
		return f
	})
}
