package sim

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// lendEveryKey gives each node a busy child, and has it lend each key of the trial's load before that is written.
func (c *trial) lendEveryKey() {
	next := 0
	var tick func()
	tick = func() {
		if c.load.stopped {
			return
		}
		next = max(next, len(c.requests))
		for ; next < len(c.requests)+50; next++ {
			for _, n := range where(c.nodes, (*Node).Up) {
				n.process.lender.Account("", []string{""}).Lend([][]byte{[]byte("k:" + strconv.Itoa(next))})
			}
		}
		for _, child := range c.children {
			child.send("GET", "k:quiet")
			child.untold[0] += 100
		}
		c.After(5*ms, tick)
	}
	for _, n := range c.nodes {
		c.NewChild(n)
	}
	tick()
	c.awaitCaches()
}

func (c *trial) awaitCaches() {
	c.Run(4 * time.Second)
	c.mark()
	for _, child := range c.children {
		child.Hits, child.Misses = 0, 0
	}
}

func (w *World) withheld() (slots uint64) {
	for _, n := range where(w.nodes, (*Node).Up) {
		slots += n.process.lender.Counts(0).Withheld
	}
	return slots
}

// takenBack counts the tags that a node has listed.
func (n *Node) takenBack() uint64 {
	return n.process.lender.Account("", []string{""}).Grant(n.process.clock().Mono, sublease.Position{}).Next.Count
}

func (c *Child) mustHit(percent int) {
	if got := 100 * c.Hits / (c.Hits + c.Misses); got < percent {
		c.world.Failf("too slow: the child of %s answered %d%% of its reads, under %d%%", c.Parents[0], got, percent)
	}
}

// measureWrites goes on with the trial for a while.
func (c *trial) measureWrites(over time.Duration) Figures {
	start := c.Now()
	c.Run(over + time.Second)
	return c.load.Measure(start, start+over, c.nodes...)
}

// Caches cost writes the stop times that any reads do, and nothing more.
func TestR25CachesDelayNoWrite(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, options := range map[string]Options{
		"kestrel": {Geography: "kestrel", MaxClockOffset: ms},
		"skewed":  {Geography: "kestrel"},
		"daemons": withDaemons,
		"wide":    {Geography: "wide", MaxClockOffset: ms},
	} {
		t.Run(name, func(t *testing.T) {
			runTrials(t, options, func(c *trial) Figures {
				c.lendEveryKey()
				cached := c.compareWritesWithAndWithoutCaches()
				if c.leaderChanges() > 0 {
					c.children = nil
					for _, n := range c.nodes {
						c.NewChild(n)
					}
					c.awaitCaches()
					cached = c.compareWritesWithAndWithoutCaches()
				}
				if c.leaderChanges() > 0 {
					c.Failf("too slow: the leader has moved again")
				}
				c.load.Stop()
				return cached
			})
		})
	}
}

// compareWritesWithAndWithoutCaches stops the caches. Its limit is loose if the leader moves meanwhile, so it must then be repeated.
func (c *trial) compareWritesWithAndWithoutCaches() Figures {
	withheld, tags := c.withheld(), c.leader.takenBack()
	c.children[c.aResponder().index].Pause()
	cached := c.measureWrites(2 * time.Second)
	if tags = c.leader.takenBack() - tags; tags < 590 {
		c.Failf("only %d of 600 writes were to lent keys", tags)
	}
	if waited := c.withheld() - withheld; waited > 0 {
		c.Failf("too slow: %d receipts waited", waited)
	}
	c.children[c.leader.index].mustHit(100)

	c.stopChildren() // Stop times go on for a while.
	c.Run(100 * ms)
	limit := c.measureWrites(time.Second).WriteP99 + 3*ms
	if c.leaderChanges() > 0 { // Skewed clocks have moved it to a better place, so the two cannot be compared.
		limit = c.Floor(c.nodes) + 35*ms
	}
	c.atMost("write p99 with caches", cached.WriteP99, limit)
	return cached
}

// This is promise 5, with the limits of TestLeaderStops.
func TestR25TheLeaderStopsWhileEveryKeyIsLent(t *testing.T) {
	takesLong(t)
	t.Parallel()
	onEachGeography(t, "paused", func(c *trial) Figures {
		c.lendEveryKey()
		c.leader.Pause()
		c.Run(2 * time.Second)
		if c.options.Geography == "kestrel" {
			c.children[c.aResponder().index].mustHit(99)
		}
		return c.judgeStop(c.leader)
	})
}

// With one clock far ahead, notices (R30) would spare reads some waiting. But stop times would reach that node too late for its caches.
func TestR25NoticesLeaveCachesTheirRoom(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, Options{Geography: "kestrel"}, 2, func(c *trial) Figures {
		for name, ahead := range map[wire.NodeID]time.Duration{"use-1": 0, "usw-1": 0, "apn-1": 0, "sae-1": 20 * ms, "euw-1": 50 * ms} {
			c.Node(name).SetWallError(ahead - 25*ms)
		}
		c.lendEveryKey()
		c.Run(10 * time.Second)
		c.awaitCaches()
		f := c.measureWrites(time.Second)
		for _, child := range c.children {
			child.mustHit(99)
		}
		c.load.Stop()
		return f
	})
}

func TestR25NothingIsLentWhereWritesWouldWait(t *testing.T) {
	for reason, options := range map[string]Options{
		"max_clock_offset": {Geography: "kestrel", NoClockBound: true},
		"near":             {Voters: 3, RoundTrip: 2 * ms},
	} {
		t.Run(reason, func(t *testing.T) {
			scenario(t, options, func(w *World) {
				leader, _ := w.cast()
				w.Run(time.Second)
				child := w.NewChild(leader)
				child.poll("k", 200*ms)
				leader.set("k", "new")
				counts := leader.process.lender.Counts(leader.process.clock().Mono)
				if child.Hits > 0 || counts.Withheld > 0 || !strings.Contains(counts.Refusal, reason) {
					w.Failf("too slow: %d hits, and %+v", child.Hits, counts)
				}
			})
		})
	}
}

// One node gets the log just before its stop times. Its children must not go on delaying everyone's writes.
func TestR25ANodeWhoseLogIsLateStopsLending(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Geography: "kestrel", MaxClockOffset: ms, Tuning: lenient}, func(c *trial) Figures {
		c.lendEveryKey()
		late := c.aResponder()
		late.Inbound().Slow(220*ms, wire.LogLane)
		c.Run(1500 * ms)
		withheld := c.withheld()
		c.Run(2 * time.Second)
		if waited := c.withheld() - withheld; waited > 0 {
			c.Failf("too slow: %d more receipts waited", waited)
		}
		c.Heal()
		c.Run(2 * time.Second)
		child := c.children[late.index]
		child.Hits, child.Misses = 0, 0
		c.Run(500 * ms)
		child.mustHit(100)
		return c.finish(c.nodes)
	})
}
