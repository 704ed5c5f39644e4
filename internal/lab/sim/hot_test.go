package sim

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// zipfLoad is the hot workload: one Zipf 0.99 ranking for reads and writes, at every
// node. Beside it, each node writes and reads keys that are not hot.
type zipfLoad struct {
	keys          float64
	reads, writes float64 // requests a second, at all nodes together
	width         int     // keys in each read
}

var usualLoad = zipfLoad{keys: 1e6, reads: 20_000, writes: 250, width: 1}

func (z zipfLoad) key(w *World) string {
	low, high := math.Pow(0.5, 0.01), math.Pow(z.keys+0.5, 0.01)
	return "hot:" + strconv.Itoa(int(math.Pow(low+w.rand.Float64()*(high-low), 100)+0.5))
}

func (z zipfLoad) start(w *World) *Load {
	load := &Load{world: w, requests: map[*Node][]*Request{}}
	for _, n := range w.nodes {
		load.poisson(n, z.writes/float64(len(w.nodes)), func() []string { return []string{"SET", z.key(w), w.unique()} })
		load.poisson(n, z.reads/float64(len(w.nodes)), func() []string {
			args := []string{"MGET"}
			for range z.width {
				args = append(args, z.key(w))
			}
			return args
		})
	}
	return load
}

func (l *Load) poisson(n *Node, rate float64, draw func() []string) {
	l.world.After(time.Duration(l.world.rand.ExpFloat64()/rate*float64(time.Second)), func() {
		if !l.stopped {
			l.requests[n] = append(l.requests[n], n.send(draw()...))
			l.poisson(n, rate, draw)
		}
	})
}

// playHot is runTrials with fewer trials, as each makes a great many requests.
func playHot(t *testing.T, options Options, trials int, script func(*trial) Figures) {
	t.Helper()
	if testing.Short() {
		trials = 1
	}
	if *trialsFlag != 0 {
		trials = *trialsFlag
	}
	figures := make([]Figures, trials+1)
	playAll(t, 1, trials, func(seed uint64, trace io.Writer) Result {
		options := options
		options.Seed, options.Trace, options.Messages, options.Buckets = seed, trace, *messagesFlag, 1<<16
		return Play(options, func(w *World) { figures[min(int(seed), trials)] = script(newTrial(w, int(seed))) })
	})
	worst := Worst(figures...)
	t.Logf("worst of the trials that passed: read p99 %v, write p99 %v; %v", worst.ReadP99.Round(ms/10), worst.WriteP99.Round(ms/10), worst)
}

// skew puts each clock at one end of the bound or the other, by the bits of a number.
// Trial 1 has the worst case for kestrel, the first 32 have every such case, and the
// rest keep the clocks that were drawn.
func (c *trial) skew() {
	if half := c.options.MaxClockOffset / 2; c.number <= 32 {
		for i, n := range c.nodes {
			n.SetWallError(time.Duration((c.number+7)>>(i%5)&1)*2*half - half)
		}
	}
}

// measureHot gives the cluster a few seconds to find the hot keys, and returns the
// figures of the next few for them and for other keys.
func (c *trial) measureHot(z zipfLoad, warm time.Duration) (hot, others Figures) {
	load := z.start(c.World)
	c.Run(warm)
	c.mark()
	c.Run(4 * time.Second)
	end := c.Now()
	load.stopped = true
	c.load.Stop()
	return load.Measure(c.start, end, c.nodes...), c.load.Measure(c.start, end, c.nodes...)
}

// stampedFloor returns the least write latency that the worst placed node can have if
// no read is held for longer than the bound. Every clock must then reach the time at
// which the last responder hears of the write. On wide that is 50 ms over the floor.
func (c *trial) stampedFloor() time.Duration {
	var reach, spread time.Duration
	for _, n := range c.nodes {
		reach = max(reach, c.RoundTrip(n, c.leader)/2-n.wallError)
		for _, responder := range c.nodes {
			spread = max(spread, (c.RoundTrip(c.leader, responder)+c.RoundTrip(responder, n))/2+n.wallError)
		}
	}
	return reach + spread
}

func TestHotKeys(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, geography := range []string{"kestrel", "wide", "far"} {
		for _, bound := range []time.Duration{50 * ms, ms} {
			t.Run(fmt.Sprint(geography, "/", bound), func(t *testing.T) {
				t.Parallel()
				trials := 2
				if geography == "wide" && bound == 50*ms { // Its later skews are harder.
					trials = 8
				}
				playHot(t, Options{Geography: geography, MaxClockOffset: bound}, trials, (*trial).judgeHotKeys)
			})
		}
	}
}

// Of the 32 skews on wide, this is the only one that misses a limit without notices (R30).
func TestHotKeysWithASkewThatFailed(t *testing.T) {
	takesLong(t) // It makes 300,000 requests.
	t.Parallel()
	playAll(t, 32, 1, func(seed uint64, trace io.Writer) Result {
		options := Options{Geography: "wide", MaxClockOffset: 50 * ms, Buckets: 1 << 16, Seed: seed, Trace: trace}
		return Play(options, func(w *World) { newTrial(w, int(seed)).judgeHotKeys() })
	})
}

func (c *trial) judgeHotKeys() Figures {
	bound := c.options.MaxClockOffset
	c.skew()
	hot, others := c.measureHot(usualLoad, 12*time.Second)
	forSkew := (bound * 2 / 5).Truncate(ms) // 20 ms, or none
	allowance := 35*ms + forSkew
	switch geography := c.options.Geography; {
	case geography == "kestrel":
		c.atMost("read p99", hot.ReadP99, bound+5*ms)
		c.atMost("write p99", max(hot.WriteP99, others.WriteP99), 300*ms+forSkew)
	case geography == "wide" && bound == ms: // Reads come first where they need not wait at all.
		c.atMost("read p99", hot.ReadP99, bound+2*ms)
		allowance = 80 * ms
	case geography == "wide": // Both cannot be quick, so reads may lose what writes gain.
		gain := max(c.stampedFloor()-hot.WriteP99, 0)
		if c.number <= 4 { // With these skews they lose little, however much writes gain.
			gain = min(gain, 24*ms)
		}
		c.atMost("read p99", hot.ReadP99, bound+5*ms+gain)
	default:
		c.atMost("read p99", hot.ReadP99, bound+5*ms)
	}
	c.atMost("write p99", max(hot.WriteP99, others.WriteP99), min(c.stampedFloor()+20*ms, c.Floor(c.nodes)+allowance))
	c.readsStayedLocal(others)
	return hot
}

// A key that is written this often always holds its reads for the whole of a stamp's wait.
func TestBusiestKeysUnderAnySkew(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, bound := range []time.Duration{50 * ms, ms} {
		playHot(t, Options{Geography: "kestrel", MaxClockOffset: bound}, 4, func(c *trial) Figures {
			c.skew()
			hot, _ := c.measureHot(zipfLoad{keys: 1, reads: 1000, writes: 500, width: 1}, 12*time.Second)
			c.atMost("read p99", hot.ReadP99, bound+5*ms)
			c.atMost("write p99", hot.WriteP99, 320*ms)
			return hot
		})
	}
}

// The other readers of these keys are not simulated, so they are harder to find than
// under the full load.
func TestHotKeysAreFoundAmongMany(t *testing.T) {
	t.Parallel()
	takesLong(t) // It makes half a million requests.
	playHot(t, Options{Geography: "kestrel", MaxClockOffset: 50 * ms}, 1, func(c *trial) Figures {
		hot, _ := c.measureHot(zipfLoad{keys: 200e6, reads: 50_000, writes: 5000, width: 1}, 5*time.Second)
		c.atMost("read p99", hot.ReadP99, 55*ms)
		return hot
	})
}

func TestReadsOfSeveralHotKeysStayLocal(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel", MaxClockOffset: 50 * ms}, 2, func(c *trial) Figures {
		hot, _ := c.measureHot(zipfLoad{keys: 20, reads: 1000, writes: 300, width: 4}, 2*time.Second)
		c.atMost("read p99", hot.ReadP99, 55*ms)
		if hot.Forwarded+hot.Refused > 0 {
			c.Failf("reads left their nodes: %v", hot)
		}
		return hot
	})
}

var fewHotKeys = zipfLoad{keys: 5, reads: 2000, writes: 50, width: 1}

func TestWallClocksDoNotMatterWithoutABound(t *testing.T) {
	t.Parallel()
	playHot(t, Options{Geography: "kestrel", NoClockBound: true}, 5, func(c *trial) Figures {
		load := fewHotKeys.start(c.World)
		for range 20 {
			pick(c.World, c.nodes...).SetWallError(pick[time.Duration](c.World, -1, 1) * pick(c.World, time.Hour, c.scale(ms, time.Hour)))
			c.Run(c.between(0, 400*ms))
		}
		c.load.stopped = true
		load.Stop()
		f := load.Measure(c.start, c.Now(), c.nodes...)
		c.atMost("the slowest write", f.WriteMax, c.Floor(c.nodes)+15*ms)
		if stamped := c.Counters().Stamped; stamped > 0 {
			c.Failf("%d writes were stamped", stamped)
		}
		return f
	})
}

// The audit at the end of each run also demands that no answer was wrong.
func TestClockFarOutsideTheBound(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for role, choose := range map[string]func(*trial) *Node{"leader": (*trial).theLeader, "responder": (*trial).aResponder} {
		for _, wrong := range []time.Duration{time.Hour, -time.Hour, 400 * ms, -400 * ms} {
			t.Run(fmt.Sprint(role, "/", wrong), func(t *testing.T) {
				t.Parallel()
				for _, options := range []Options{{Geography: "kestrel"}, {Geography: "far", Voters: 3, Readers: 1}} {
					options.MaxClockOffset = 50 * ms
					playHot(t, options, 4, func(c *trial) Figures { return c.breakClock(choose(c), wrong) })
				}
			})
		}
	}
}

func (c *trial) breakClock(broken *Node, wrong time.Duration) Figures {
	reported := func(want ...*Node) {
		c.Run(2 * time.Second)
		got := where(c.nodes, func(n *Node) bool { return n.Status().Flags.Has(wire.BadClock) })
		if fmt.Sprint(got) != fmt.Sprint(want) {
			c.Failf("the clocks of %v are reported, want %v", got, want)
		}
	}
	load := fewHotKeys.start(c.World)
	reported()
	broken.SetWallError(wrong)
	reported(broken)
	broken.SetWallError(0)
	reported()
	stamped := c.Counters().Stamped
	c.Run(time.Second)
	c.load.stopped = true
	load.Stop()
	if c.Counters().Stamped == stamped {
		c.Failf("stamps did not resume")
	}
	for _, n := range c.nodes {
		for _, r := range load.requests[n] {
			if took := time.Duration(r.Return - r.Call); !r.OK() || took > time.Second {
				c.Failf("a key was blocked for %v: %v", took, r)
			}
		}
	}
	return load.Measure(c.start, c.Now(), c.nodes...)
}

// Reads of several keys here meet all kinds of write at once: to two ranges with stop times, and with
// none, since the keys of a third kind are soon replaced. The audit is the test.
func TestReadsOfSeveralKeysMeetAllKindsOfWrite(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, bound := range []time.Duration{0, ms, 50 * ms} {
		playHot(t, Options{Geography: "kestrel", MaxClockOffset: bound, NoClockBound: bound == 0}, 6, func(c *trial) Figures {
			c.load.Stop()
			near := shuffled(c.World, c.nodes)[:2]
			c.leader.Pin("near:", near[0].String(), near[1].String()).Must()
			key := func() string {
				return pick(c.World, "all:1", "all:2", "all:3", "near:1", "near:2", fmt.Sprint("all:at", int64(c.Now()/(400*ms))))
			}
			load := &Load{world: c.World, requests: map[*Node][]*Request{}}
			for _, n := range c.nodes {
				load.poisson(n, float64(5*c.number), func() []string { return []string{"SET", key(), c.unique()} })
				load.poisson(n, 300, func() []string { return []string{"MGET", key(), key(), key()}[:2+c.rand.IntN(3)] })
			}
			for range 5 {
				c.Run(c.between(0, 2*time.Second))
				disturb := pick(c.World, (*Node).Pause, (*Node).Stall, func(n *Node) { n.Inbound().Slow(30 * ms) }, func(n *Node) { n.SetWallError(c.drawWallErrorWithin(bound)) })
				disturb(pick(c.World, c.leader, pick(c.World, c.nodes...)))
				c.Run(c.between(0, 700*ms))
				c.Heal()
			}
			load.Stop()
			return load.Measure(c.start, c.Now(), c.nodes...)
		})
	}
}

func TestHotKeysOutliveTheirLeader(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel", MaxClockOffset: 50 * ms}, 8, func(c *trial) Figures {
		load := fewHotKeys.start(c.World)
		c.Run(2 * time.Second)
		c.mark()
		c.leader.Pause()
		others := c.Others(c.leader)
		for _, n := range others { // The load's next write may be most of a second away.
			load.requests[n] = append(load.requests[n], n.send("SET", fewHotKeys.key(c.World), c.unique()))
		}
		c.Run(4 * time.Second)
		end := c.Now()
		c.load.stopped = true
		load.Stop()
		f := load.Measure(c.start, end, others...)
		c.atMost("resume", f.Resume, time.Second)
		c.atMost("write stall", f.Stall, 750*ms)
		c.atMost("read p99 under the next leader", load.Measure(c.start+2*time.Second, end, others...).ReadP99, 55*ms)
		return f
	})
}

func TestNothingIsStampedIfHoldingIsQuicker(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel", MaxClockOffset: 250 * ms}, 2, func(c *trial) Figures {
		c.skew()
		hot, _ := c.measureHot(fewHotKeys, 2*time.Second)
		c.atMost("read p99", hot.ReadP99, 160*ms)
		return hot
	})
}
