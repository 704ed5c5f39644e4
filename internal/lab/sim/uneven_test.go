package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// These tests are about stop times on networks that are uneven, or that change.

// startBusyKey has every node write and read one key, so that a write to it is always in
// flight. Any late release then holds reads, and no workload can do worse.
func (c *trial) startBusyKey() *Load {
	c.load.Stop()
	return zipfLoad{keys: 1, reads: 1000, writes: 500, width: 1}.start(c.World)
}

// unheldFloor returns the least write latency that the worst placed node can have under the best
// leader, if no read is to wait. The stop time must then come after the last node has heard from all.
func (w *World) unheldFloor() time.Duration {
	best := never
	for _, leader := range w.Voters() {
		var reach, spread time.Duration
		for _, n := range w.nodes {
			reach = max(reach, w.OneWay(n, leader))
			for _, responder := range w.nodes {
				spread = max(spread, w.OneWay(leader, responder)+w.OneWay(responder, n))
			}
		}
		best = min(best, reach+spread)
	}
	return best
}

// leastBound returns the tightest max_clock_offset that nodes can check on a geography, if their
// clocks are within 1 ms. A lopsided link looks like an offset, and only so much of that is excused.
func leastBound(g *geo.Geography) time.Duration {
	var excess time.Duration
	for _, a := range g.Regions {
		for _, b := range g.Regions {
			seeming := (g.OneWay(a, b) + g.Jitter - g.OneWay(b, a)) / 2
			excess = max(excess, seeming-exchange{roundTrip: g.RoundTrip(a, b)}.margin())
		}
	}
	return (ms + excess).Round(ms)
}

// judgeStopTimes demands that reads wait only for the clock bound. Where that would take
// writes too far beyond their floor, reads may wait for the rest.
func (c *trial) judgeStopTimes(f Figures) Figures {
	floor, unheld := c.Floor(c.nodes), c.unheldFloor()
	c.Logf("the floor is %v, and %v if no read is to wait", floor, unheld)
	c.atMost("write p99", f.WriteP99, floor+80*ms)
	rest := max(unheld+jitterCost-floor-80*ms, 0)
	c.atMost("read p99", f.ReadP99, c.options.MaxClockOffset+2*ms+rest)
	return f
}

// jitterCost is what 5 ms of jitter on each of a write's three trips adds, with the spacing of reports.
const jitterCost = 25 * ms

func TestReadsDoNotWaitOnUnevenGeographies(t *testing.T) {
	takesLong(t)
	t.Parallel()
	bounds := map[string]time.Duration{"rough": ms, "wide": ms}
	for number := range uint64(effort(1, 10, 10)) {
		g := geo.Random(number + 1)
		bounds[g.Name] = leastBound(g)
	}
	for geography, bound := range bounds {
		t.Run(geography, func(t *testing.T) {
			t.Parallel()
			playHot(t, Options{Geography: geography, MaxClockOffset: bound}, 1, func(c *trial) Figures {
				for _, n := range c.nodes {
					n.SetWallError(c.drawWallErrorWithin(ms))
				}
				return c.judgeStopTimes(c.startBusyKey().measureAfter(14*time.Second, c.nodes...))
			})
		})
	}
}

func TestGoodClocksAreTrustedOnVeryLopsidedLinks(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "random-3", MaxClockOffset: ms}, 1, func(c *trial) Figures {
		return c.judgeStopTimes(c.startBusyKey().measureAfter(3*time.Second, c.nodes...))
	})
}

// The way by the leader is so long a detour on the first few that only notices (R30) can keep both limits.
func TestATightBoundServesRandomGeographies(t *testing.T) {
	takesLong(t)
	t.Parallel()
	numbers := []uint64{4, 77, 52, 34, 2, 6, 8, 10}
	for _, number := range numbers[:effort(1, 4, len(numbers))] {
		geography := geo.Random(number).Name
		t.Run(geography, func(t *testing.T) {
			t.Parallel()
			playTightBound(t, geography)
		})
	}
}

// Replies wait for clocks that its lopsided links make seem slow.
func TestATightBoundServesAVeryLopsidedGeography(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playTightBound(t, "random-9")
}

func playTightBound(t *testing.T, geography string) {
	playHot(t, Options{Geography: geography, MaxClockOffset: ms}, 1, func(c *trial) Figures {
		f := c.startBusyKey().measureAfter(5*time.Second, c.nodes...)
		c.atMost("read p99", f.ReadP99, 3*ms)
		c.atMost("write p99", f.WriteP99, c.Floor(c.nodes)+80*ms)
		return f
	})
}

func TestStopTimesFollowAChangeWithinSeconds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, change := range map[string]func(*trial){
		"a longer way there": func(c *trial) { Links{c.Node("apn-1").Link(c.Node("sae-1"))}.Slow(20 * ms) },
		"a longer link":      func(c *trial) { Between(c.leader, c.Node("apn-1")).Slow(25 * ms) },
		"a queue of the log": func(c *trial) { c.leader.Outbound().Slow(25*ms, wire.LogLane) },
		"a new leader":       func(c *trial) { c.leader.MoveLeader(c.Node("usw-1")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playHot(t, Options{Geography: "rough", MaxClockOffset: ms}, 2, func(c *trial) Figures {
				load := c.startBusyKey()
				c.Run(3 * time.Second)
				change(c)
				f := load.measureAfter(2*time.Second, c.nodes...)
				c.atMost("read p99", f.ReadP99, 3*ms)
				return f
			})
		})
	}
}

// Measurements alone would show the detour only after 1.4 s.
func TestStopTimesAllowForADetourAtOnce(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel", MaxClockOffset: ms}, 8, func(c *trial) Figures {
		load := c.startBusyKey()
		c.Run(3 * time.Second)
		Between(c.leader, c.Node("apn-1")).Cut(Drop)
		f := load.measureAfter(650*ms, c.Others(c.Node("apn-1"))...)
		c.atMost("read p99", f.ReadP99, 3*ms)
		return f
	})
}

// A voter that has not renewed a holder for a moment gives its next grant a new floor (R2).
func TestAGrantThatNoLeaseNeedsHoldsNoRead(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel", MaxClockOffset: ms}, 2, func(c *trial) Figures {
		load := c.startBusyKey()
		c.Run(3 * time.Second)
		far := c.Node("sae-1")
		renew := c.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
			return to == far && sentBy(is[*wire.Renew], c.leader)(m), 0
		})
		c.Run(time.Second)
		c.mark()
		renew()
		f := load.measureAfter(0, c.leader)
		if share := load.slowReads(c.leader, c.start, 3*ms); share > 0 {
			c.Failf("too slow: %.1f%% of the leader's reads took over 3 ms", 100*share)
		}
		return f
	})
}

func TestAHandoverToABetterLeaderHoldsNoRead(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel", MaxClockOffset: ms}, 2, func(c *trial) Figures {
		load := c.startBusyKey()
		worse := c.Node("usw-1")
		c.leader.MoveLeader(worse)
		c.Run(3 * time.Second)
		worse.MoveLeader(c.leader)
		f := load.measureAfter(0, c.nodes...)
		c.atMost("read p99", f.ReadP99, 3*ms)
		return f
	})
}

func TestAPauseDoesNotSlowTheWritesAfterIt(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel", MaxClockOffset: ms}, 4, func(c *trial) Figures {
		load := c.startBusyKey()
		c.Run(3 * time.Second)
		n := c.aResponder()
		n.Pause()
		c.Run(100 * ms)
		n.Wake()
		f := load.measureAfter(100*ms, c.nodes...)
		c.atMost("write p99", f.WriteP99, 300*ms)
		return f
	})
}

// slowReads returns the share of a node's reads since some time that took longer than a limit.
func (l *Load) slowReads(n *Node, from, limit time.Duration) float64 {
	reads := where(l.requests[n], func(r *Request) bool { return r.Path != Write && time.Duration(r.Call) >= from })
	slow := where(reads, func(r *Request) bool { return !r.OK() || time.Duration(r.Return-r.Call) > limit })
	return float64(len(slow)) / float64(len(reads))
}

func TestOneSickNodeDoesNotSlowTheReadsOfOthers(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, sicken := range map[string]func(c *trial, n *Node){
		"a sick disk":   func(_ *trial, n *Node) { n.SyncTime = 200 * ms },
		"a slow disk":   func(_ *trial, n *Node) { n.SyncTime = 30 * ms },
		"a broken link": func(c *trial, n *Node) { Between(n, c.nodes[(n.index+1+c.number%2)%5]).Cut(Drop) },
		"5% loss":       func(_ *trial, n *Node) { n.Links().lose(0.05) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playHot(t, Options{Geography: "kestrel", MaxClockOffset: ms}, 10, func(c *trial) Figures {
				load := c.startBusyKey()
				c.Run(2 * time.Second)
				sick := c.nodes[c.number%5]
				sicken(c, sick)
				c.Run(2 * time.Second) // A cut holds writes, and so reads, until a detour is found and measured.
				c.mark()
				load.measureAfter(15*time.Second, c.nodes...)
				for _, n := range c.Others(sick) {
					if share := load.slowReads(n, c.start, 2*ms); share >= 0.05 {
						c.Failf("too slow: %s is sick, and %.1f%% of the reads at %s took over 2 ms", sick, 100*share, n)
					}
				}
				return load.Measure(c.start, c.Now(), c.Others(sick)...)
			})
		})
	}
}
