package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// overloadOptions let one origin have about 6 MB of writes chosen in a second, which is a heavy log.
func overloadOptions(geography string) Options {
	flight := map[string]int{"kestrel": 1500 << 10, "wide": 2 << 20, "far": 2500 << 10}
	return Options{Geography: geography, Tuning: replica.Tuning{FlightBytes: flight[geography]}}
}

// overload leaves every node short of processor time, and offers one more writes than it has room for.
func (c *trial) overload(origin *Node) (stop func()) {
	for _, n := range c.nodes {
		c.Run(c.between(0, 40*ms))
		n.Stutter(20*ms, 150*ms)
	}
	stop = flood(origin)
	c.Run(3 * time.Second)
	if !origin.Status().Flags.Has(wire.Refusing | wire.Strained) {
		c.Failf("the script brought no overload")
	}
	c.mark()
	return stop
}

// pauseInOverload measures the light users, since the flood's own writes wait for room with no fault at all.
func (c *trial) pauseInOverload(paused *Node) Figures {
	others := c.Others(paused, c.leader)
	origin := others[c.number%len(others)]
	stop := c.overload(origin)
	paused.Steady()
	c.Run(25 * ms) // for its last stutter to end
	c.mark()
	paused.Pause()
	c.Run(1200 * ms)
	stop()
	f := c.finish(c.Others(paused, origin))
	c.atMost("resume", f.Resume, time.Second)
	return f
}

func TestANodePausesInAnOverload(t *testing.T) {
	t.Parallel()
	for _, geography := range []string{"kestrel", "wide", "far"} {
		for role, choose := range map[string]func(*trial) *Node{"leader": (*trial).theLeader, "responder": (*trial).aResponder} {
			t.Run(geography+"/"+role, func(t *testing.T) {
				if geography != "far" {
					takesLong(t)
				}
				t.Parallel()
				playHot(t, overloadOptions(geography), 2, func(c *trial) Figures { return c.pauseInOverload(choose(c)) })
			})
		}
	}
}

func TestAnOverloadExcusesTheHiccupsThatAreUsual(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playHot(t, overloadOptions("kestrel"), 2, func(c *trial) Figures {
		stop := c.overload(c.aResponder())
		for _, n := range []*Node{c.aResponder(), c.leader} {
			n.Steady()
			c.Run(25 * ms)
			n.Pause()
			c.Run(330 * ms)
			n.Wake()
			n.Stutter(20*ms, 150*ms)
			c.Run(700 * ms)
		}
		stop()
		if changes := c.leaderChanges(); changes > 0 {
			c.Failf("too soon: nodes saw %d changes of leader", changes)
		}
		return c.finish(c.Others(c.aResponder()))
	})
}

// The appliers bound the rate here, so a write that follows a takeover waits while all that was in flight is applied.
func TestTheLeaderPausesWhileAppliersAreSaturated(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const gap, leastRate = 2 * ms, 260 // The appliers can run about 280 such writes a second.
	value := strings.Repeat("v", 64<<10)
	playHot(t, Options{Geography: "kestrel"}, 4, func(c *trial) Figures {
		others := c.Others(c.leader)
		origin := others[c.number%len(others)]
		for _, n := range c.nodes {
			c.Run(c.between(0, 40*ms))
			n.Stutter(20*ms, 150*ms)
			n.ApplierDelay, n.WorkTime = ms, 6*ms
		}
		carried := 0
		offer := func(length time.Duration) {
			for range length / gap {
				origin.submit([]string{"SET", "flood", value}, func(_ []byte, err error) {
					if err == nil {
						carried++
					}
				})
				c.Run(gap)
			}
		}
		offer(5*time.Second + c.between(0, time.Second))
		carried = 0
		offer(2 * time.Second)
		if carried < 2*leastRate || !origin.Status().Flags.Has(wire.Refusing) {
			c.Failf("too slow, or no overload: %d writes were carried in 2 s", carried)
		}
		c.leader.Steady()
		offer(26 * ms) // for its last stutter to end
		c.mark()
		c.leader.Pause()
		offer(1500 * ms)
		f := c.finish(c.Others(c.leader, origin))
		c.atMost("resume", f.Resume, time.Second)
		return f
	})
}
