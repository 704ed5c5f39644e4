package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// These tests are about which writes get stop times, and what that costs: package schedule.

func newLoad(w *World) *Load { return &Load{world: w, requests: map[*Node][]*Request{}} }

// inOrder sends reads on a few shared connections, as many Redis clients do.
func (l *Load) inOrder(n *Node, rate float64, key func() string) {
	w := l.world
	connections := []*Connection{n.Connect(), n.Connect(), n.Connect(), n.Connect()}
	var next func()
	next = func() {
		if !l.stopped {
			l.requests[n] = append(l.requests[n], pick(w, connections...).Send("GET "+key())...)
			w.After(time.Duration(w.rand.ExpFloat64()/rate*float64(time.Second)), next)
		}
	}
	next()
}

// measureAfter lets a load settle, and returns the figures of its next few seconds.
func (l *Load) measureAfter(settle time.Duration, nodes ...*Node) Figures {
	w := l.world
	w.Run(settle)
	start := w.Now()
	w.Run(3 * time.Second)
	l.stopped = true
	end := w.Now()
	l.Stop()
	return l.Measure(start, end, nodes...)
}

// No key here is hot, and yet without stop times read p99 is over 100 ms.
func TestReadsInOrderDoNotQueueBehindColdKeys(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel", MaxClockOffset: ms}, 1, func(c *trial) Figures {
		c.load.Stop()
		key := func() string { return fmt.Sprint("ent:", c.rand.IntN(20_000)) }
		load := newLoad(c.World)
		for _, n := range c.nodes {
			load.poisson(n, 100, func() []string { return []string{"SET", key(), c.unique()} })
			load.inOrder(n, 1000, key)
		}
		f := load.measureAfter(2*time.Second, c.nodes...)
		c.atMost("read p99", f.ReadP99, ms)
		c.atMost("write p99", f.WriteP99, 300*ms)
		return f
	})
}

// Without a clock each read still waits for the writes in flight, but a queue of them waits only once.
func TestReadsInOrderWaitTogetherWithoutAClock(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel", NoClockBound: true}, 1, func(c *trial) Figures {
		c.load.Stop()
		key := func() string { return pick(c.World, "a", "b", "c") }
		load := newLoad(c.World)
		for _, n := range c.nodes {
			load.poisson(n, 40, func() []string { return []string{"SET", key(), c.unique()} })
			load.inOrder(n, 100, key)
		}
		f := load.measureAfter(4*time.Second, c.nodes...)
		c.atMost("read p99", f.ReadP99, 165*ms)
		c.atMost("write p99", f.WriteP99, c.Floor(c.nodes)+15*ms)
		return f
	})
}

func TestARangeThatIsHardlyReadPaysNothing(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, reads := range map[string]float64{"never": 0, "hardly": 0.5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playHot(t, Options{Geography: "kestrel"}, 1, func(c *trial) Figures {
				c.load.Stop()
				load := newLoad(c.World)
				for _, n := range c.nodes {
					load.poisson(n, 100, func() []string { return []string{"SET", fmt.Sprint("audit:", c.rand.IntN(5)), c.unique()} })
					if reads > 0 {
						load.poisson(n, reads, func() []string { return []string{"GET", "audit:1"} })
					}
				}
				f := load.measureAfter(7*time.Second, c.nodes...)
				c.atMost("write p99", f.WriteP99, c.Floor(c.nodes)+10*ms)
				return f
			})
		})
	}
}

func TestStopTimesReturnWithTheReads(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel", MaxClockOffset: ms}, 1, func(c *trial) Figures {
		c.load.Stop()
		load := newLoad(c.World)
		for _, n := range c.nodes {
			load.poisson(n, 100, func() []string { return []string{"SET", "k", c.unique()} })
			load.poisson(n, 0.5, func() []string { return []string{"GET", "k"} })
		}
		c.Run(10 * time.Second)
		for _, n := range c.nodes {
			load.poisson(n, 200, func() []string { return []string{"GET", "k"} })
		}
		f := load.measureAfter(2*time.Second, c.nodes...)
		c.atMost("read p99", f.ReadP99, 6*ms)
		return f
	})
}

func TestAWriteWithoutKeysNeedsNoStopTime(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		leader, _ := heat(w, "k")
		if r := leader.Send("FLUSHALL").Wait(); !r.OK() {
			w.Failf("no progress: %v", r)
		}
	})
}

// Clients in use write and read a range for which only use responds. One other client writes
// a range that every node reads, for two seconds. The first clients' writes are released behind
// those (R5), and must lose no more than that. Once it stops they must not notice a pause in apn.
// Their reads must notice neither.
func TestANarrowRangeIsHeldUpOnlyByEarlierWrites(t *testing.T) {
	takesLong(t)
	for name, other := range map[string]func(*Node){
		"pipeline":      func(n *Node) { n.Pipeline("SET all:x v", "SET near:other v") },
		"MSET then SET": func(n *Node) { n.Send("MSET all:x v near:other v"); n.Send("SET near:other v") },
		"a read between": func(n *Node) {
			n.Pipeline("SET all:x v", "GET near:other", "SET near:other v")
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel", MaxClockOffset: ms}, func(w *World) {
				w.Run(3 * time.Second)
				use := w.Node("use-1")
				use.Pin("", wire.Everyone).Must()
				use.Pin("near:", "use").Must()
				load, written := newLoad(w), 0
				load.poisson(use, 100, func() []string { written++; return []string{"SET", fmt.Sprint("near:", written), "v"} })
				load.poisson(use, 500, func() []string { return []string{"GET", fmt.Sprint("near:", written-w.rand.IntN(50))} })
				w.Run(time.Second)
				start := w.Now()
				var wide []*Request
				for range 20 {
					sent := len(w.requests)
					other(use)
					wide = append(wide, w.requests[sent])
					w.Run(100 * ms)
				}
				w.Run(300 * ms)
				w.Node("apn-1").Pause()
				w.Run(2 * time.Second)
				load.Stop()
				for _, r := range where(load.requests[use], func(r *Request) bool { return r.Path == Write }) {
					limit := 120 * ms
					for _, earlier := range where(wide, func(e *Request) bool { return e.Call <= r.Call }) {
						limit = max(limit, time.Duration(earlier.Return-r.Call)+15*ms)
					}
					w.atMost(r.String(), time.Duration(r.Return-r.Call), limit)
				}
				f := load.Measure(start, w.Now(), use)
				w.atMost("the slowest write", f.WriteMax, w.Floor(w.Nodes()))
				w.atMost("read p99", f.ReadP99, 6*ms)
			})
		})
	}
}

func TestHotKeysOfTwoRangesOnOneConnection(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel"}, 2, func(c *trial) Figures {
		c.load.Stop()
		c.skew()
		near := []*Node{c.Node("use-1"), c.Node("usw-1")}
		c.leader.Pin("near:", "use", "usw").Must()
		key := func() string { return pick(c.World, "all:1", "all:2", "near:1", "near:2") }
		load := newLoad(c.World)
		for _, n := range c.nodes {
			load.poisson(n, 60, func() []string { return []string{"SET", key(), c.unique()} })
		}
		c.Run(time.Second)
		for _, n := range near {
			load.inOrder(n, 400, key)
		}
		f := load.measureAfter(6*time.Second, near...)
		c.atMost("read p99", f.ReadP99, 110*ms)
		return f
	})
}

// One region does all the writing, and nothing fails. The leader should find its place and stay.
func TestTheLeaderSettlesUnderStopTimes(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, keys := range []int{100_000, 5} {
		t.Run(fmt.Sprint(keys), func(t *testing.T) {
			t.Parallel()
			playAll(t, 1, effort(1, 5, 5), func(seed uint64, trace io.Writer) Result {
				return Play(Options{Seed: seed, Geography: "wide", Trace: trace}, func(w *World) {
					writer, load := w.Nodes()[(seed+1)%5], newLoad(w)
					key := func() string { return fmt.Sprint("order:", w.rand.IntN(keys)) }
					load.poisson(writer, 20, func() []string { return []string{"SET", key(), w.unique()} })
					load.poisson(writer, 25, func() []string { return []string{"GET", key()} })
					for _, n := range w.Nodes() {
						load.poisson(n, 50, func() []string { return []string{"GET", fmt.Sprint("ent:", w.rand.IntN(1_000_000))} })
					}
					w.Run(40 * time.Second)
					before := w.Counters().Handovers
					w.Run(40 * time.Second)
					load.Stop()
					if moves := (w.Counters().Handovers - before) / 5; moves > 0 {
						w.Failf("too soon: with %s writing, the leader moved %d more times", writer, moves)
					}
				})
			})
		})
	}
}

// Stop times must not use up the margin of promise 5.
func TestNodesStopWhileWritesHaveStopTimes(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for role, choose := range map[string]func(*trial) *Node{"leader": (*trial).theLeader, "voter": (*trial).anotherVoter} {
		withReaders(t, role, func(c *trial) Figures {
			c.keepStamping()
			c.Run(time.Second)
			c.mark()
			stopped := choose(c)
			stopped.Pause()
			c.Run(3 * time.Second)
			if c.Counters().Stamped == c.before.Stamped {
				c.Failf("no write had a stop time")
			}
			return c.judgeStop(stopped)
		})
	}
}
