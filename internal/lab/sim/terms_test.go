package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// These tests are about the policy of R32: who has timed grants, and what that spares the others. No Tuning fixes a plan.

var goodClocks = Options{Geography: "kestrel", MaxClockOffset: ms, Newest: true}

func (o Options) withReaders(readers int) Options {
	o.Readers = readers
	return o
}

func (n *Node) isTimed() bool { return n.Status().Horizons.IsTimed }

func (w *World) awaitTimed(within time.Duration, nodes ...*Node) {
	w.Await(fmt.Sprint(nodes, " have only timed grants"), within, func() bool { return all(nodes, (*Node).isTimed) })
}

// playTrials is runTrials with few trials.
func playTrials(t *testing.T, trials int, options Options, script func(*trial)) {
	t.Helper()
	playSeeds(t, trials, options, func(w *World) { script(newTrial(w, int(w.options.Seed))) })
}

// readsNoticeNothing allows the slow reads a third of what would show in their p99.
func (c *trial) readsNoticeNothing(where string, s slowness) {
	c.atMost("the time for which reads were slow "+where, s.during+s.after, 20*ms)
}

// A reply waits until the absent holder's clock has provably passed. With no neighbour to vouch for that clock,
// it takes a trip from the holder, and a fifth of the time since its last report.
const (
	loneProof        = 175 * ms
	neighbourlyProof = 30 * ms
)

func TestR32BystandersNoticeNoFault(t *testing.T) {
	takesLong(t)
	t.Parallel()
	daemons := Options{Geography: "kestrel", DaemonError: 2 * ms, Newest: true}
	for _, k := range []struct {
		name    string
		options Options
		trials  int
		proof   time.Duration
		blows   []string
	}{
		{"lone", goodClocks, 4, loneProof, []string{"voter-frozen", "voter-killed", "voter-stutters", "region-cut"}},
		{"daemons", daemons, 2, loneProof, []string{"voter-frozen"}},
		{"neighbours", goodClocks.withReaders(10), 2, neighbourlyProof, []string{"reader-killed", "voter-frozen"}},
	} {
		for _, name := range k.blows {
			t.Run(k.name+"/"+name, func(t *testing.T) {
				playTrials(t, k.trials, k.options, func(c *trial) {
					d := c.damageOf(blowNamed(name), smallCrowd)
					c.readsNoticeNothing("in other regions", d.far)
					c.readsNoticeNothing("at its neighbours", d.near)
					c.atMost("healthy write p99", d.usual.WriteP99, 290*ms)
					c.atMost("the write stall", d.writes.Stall, d.usual.WriteP99+30*ms+k.proof)
				})
			})
		}
	}
}

func TestR32BystandersNoticeNoLeadersFault(t *testing.T) {
	takesLong(t)
	t.Parallel()
	play := func(name string, trials int, options Options) {
		t.Run(fmt.Sprint(options.Geography, "/", options.Readers, "/", name), func(t *testing.T) {
			playTrials(t, trials, options, func(c *trial) {
				d := c.damageOf(blowNamed(name).thenWrites(), smallCrowd)
				c.atMost("resume", d.writes.Resume, time.Second)
				c.atMost("the stall of any later write", d.laterStall, time.Second)
				if d.far.worsen(d.near); c.options.Geography == "kestrel" {
					c.readsNoticeNothing("at any other node", d.far)
				}
				c.atMost("the longest read", d.far.longest, 20*ms)
			})
		})
	}
	play("leader-frozen", 1, goodClocks.withReaders(10))
	play("leader-killed", 2, goodClocks)
	play("leader-region-cut", 2, goodClocks)
	for _, geography := range []string{"wide", "far"} {
		play("leader-frozen", 2, Options{Geography: geography, MaxClockOffset: ms, Newest: true})
	}
}

func TestR32TwoFaultsHoldReadsBriefly(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, limit := range map[string]time.Duration{"link-cut": 120 * ms, "leader-torn": 250 * ms} {
		t.Run(name, func(t *testing.T) {
			playTrials(t, 4, goodClocks, func(c *trial) {
				d := c.damageOf(blowNamed(name), smallCrowd)
				if name == "link-cut" {
					c.readsNoticeNothing("in other regions", d.far)
				}
				c.atMost("the longest read", max(d.far.longest, d.near.longest), limit)
			})
		})
	}
}

func TestALeaderThatTookOverStampsAtOnceWithoutHorizons(t *testing.T) {
	playTrials(t, 2, Options{Geography: "kestrel", MaxClockOffset: ms}, func(c *trial) {
		d := c.damageOf(blowNamed("leader-frozen"), smallCrowd)
		// The old leader's last slots may wait for its plain grants to end. Unstamped writes would add 500 ms.
		c.atMost("the time for which reads were slow", d.far.during, 300*ms)
		c.atMost("the write stall", d.writes.Stall, 750*ms)
	})
}

func TestR32HorizonsAreOnWhereTheyPay(t *testing.T) {
	t.Parallel()
	for name, k := range map[string]struct {
		options Options
		isOn    bool
	}{
		"good clocks":  {goodClocks.withReaders(2), true},
		"daemons":      {Options{Geography: "kestrel", DaemonError: 4 * ms, Newest: true}, true},
		"three voters": {Options{Voters: 3, RoundTrip: 100 * ms, MaxClockOffset: ms, Newest: true}, true},
		"poor clocks":  {Options{Geography: "kestrel", Newest: true}, false},
		"no bound":     {Options{Geography: "kestrel", NoClockBound: true, Newest: true}, false},
		"near nodes":   {Options{RoundTrip: 10 * ms, MaxClockOffset: ms, Newest: true}, false},
		"an old level": {Options{Geography: "kestrel", MaxClockOffset: ms}, false},
	} {
		t.Run(name, func(t *testing.T) {
			playSeeds(t, 2, k.options, func(w *World) {
				if k.isOn {
					w.awaitTimed(2*time.Second, w.nodes...)
				} else if w.Until(4*time.Second, func() bool { return len(where(w.nodes, (*Node).isTimed)) > 0 }) {
					w.Failf("too slow: %v have timed grants", where(w.nodes, (*Node).isTimed))
				}
			})
		})
	}
}

// countPlainRequests counts a holder's requests for plain grants from now on.
func countPlainRequests(n *Node) (count *int) {
	count = new(int)
	n.world.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
		if renew, ok := m.Body.(*wire.Renew); ok && from == n && renew.Length > 0 && !renew.NotPlain {
			*count++
		}
		return false, 0
	})
	return count
}

func TestR32AHolderThatFreezesStaysTimed(t *testing.T) {
	playTrials(t, 2, goodClocks, func(c *trial) {
		n := c.anotherVoter()
		c.awaitTimed(time.Second, n)
		plain := countPlainRequests(n)
		for _, length := range []time.Duration{300 * ms, 3 * time.Second, 150 * ms, 250 * ms, time.Second, 300 * ms} {
			n.Pause()
			c.Run(length)
			n.Wake()
			c.Run(2 * time.Second)
		}
		if c.load.Stop(); *plain > 0 {
			c.Failf("too slow: %s asked for plain grants %d times", n, *plain)
		}
	})
}

// With plain grants, its lag would hold the reads of hot keys in every region.
func TestR32AHolderWhoseLogIsLateStaysTimed(t *testing.T) {
	late := blow{"late", false, func(c *trial) ([]*Node, func()) {
		n := c.anotherVoter()
		links, plain := From(c.Others(n), []*Node{n}), countPlainRequests(n)
		links.Slow(600*ms, wire.LogLane)
		return []*Node{n}, func() {
			if links.Slow(0, wire.LogLane); *plain > 0 {
				c.Failf("too slow: %s asked for plain grants %d times", n, *plain)
			}
		}
	}}
	playTrials(t, 2, goodClocks, func(c *trial) { c.readsNoticeNothing("in other regions", c.damageOf(late, smallCrowd).far) })
}

// Two of the region's four nodes are late, so each must also pass the other over.
func TestR32AHolderWhoseLogIsLateLeavesItsReadsToANeighbour(t *testing.T) {
	takesLong(t)
	playTrials(t, 2, goodClocks.withReaders(15), func(c *trial) {
		stragglers, late := []*Node{c.Node("apn-3"), c.Node("apn-4")}, []time.Duration{170 * ms, 900 * ms}[c.number%2]
		c.awaitTimed(time.Second, stragglers...)
		c.After(100*ms, func() { From(c.Others(stragglers...), stragglers).Slow(late, wire.LogLane) })
		c.readsNoticeNothing("at a late node", slowness{during: c.watchColdReads(stragglers[0], 2*time.Second)})
		c.load.Stop()
	})
}

// A new process needs plain grants at first, and so does one that has fallen back.
func TestR32AHolderThatIsLaterThanItsNeighboursHoldsUpNoWrites(t *testing.T) {
	takesLong(t)
	playTrials(t, 1, goodClocks.withReaders(5), func(c *trial) {
		n := c.Node("apn-2")
		n.Crash()
		From(c.Others(n), []*Node{n}).Slow(140*ms, wire.LogLane)
		c.Run(time.Second)
		n.Start()
		c.Run(4 * time.Second)
		plain := countPlainRequests(n)
		c.Run(time.Second)
		if c.load.Stop(); *plain > 0 {
			c.Failf("too slow: %s asked for plain grants %d times", n, *plain)
		}
	})
}

// Its link stalls for a little too long, twice a second.
func TestR32AHolderWhoseLogIsOftenLateStaysTimedUnderHotKeys(t *testing.T) {
	takesLong(t)
	playTrials(t, 2, goodClocks, func(c *trial) {
		smallCrowd.start(c)
		c.Run(5 * time.Second)
		n := c.Node("apn-1")
		links, plain := From(c.Others(n), []*Node{n}), countPlainRequests(n)
		for range 12 {
			links.Cut(Hold)
			c.Run(180 * ms)
			links.Mend()
			c.Run(300 * ms)
		}
		if c.load.Stop(); *plain > 0 || n.Status().Counters.Doubts.Reads == 0 {
			c.Failf("too slow: %s asked for plain grants %d times, and its reads waited %v", n, *plain, n.Status().Counters.Doubts)
		}
	})
}

// watchColdReads returns for how long a node's reads of a key that nobody writes were slow.
func (c *trial) watchColdReads(n *Node, length time.Duration) time.Duration {
	c.start = c.Now()
	var reads []*Request
	for ; c.Now() < c.start+length; c.Run(5 * ms) {
		reads = append(reads, n.send("GET", "cold"))
	}
	c.Run(time.Second)
	return c.slownessOf(n, reads, c.Now(), c.Now()).during
}

// hiccupsOnItsLinks holds back all that comes to a node for a time, once in 700 ms.
func (n *Node) hiccupsOnItsLinks(length time.Duration) (mend func()) {
	w, isBad := n.world, true
	links := From(w.Others(n), []*Node{n})
	var hiccup func()
	hiccup = func() {
		if isBad {
			links.Cut(Hold)
			w.After(length, links.Mend)
			w.After(700*ms, hiccup)
		}
	}
	hiccup()
	return func() { isBad = false }
}

func TestR32AHolderBehindABadLinkGoesPlainUntilItHeals(t *testing.T) {
	takesLong(t)
	playTrials(t, 2, goodClocks, func(c *trial) {
		n := c.Node("sae-1")
		mend := n.hiccupsOnItsLinks(110 * ms)
		c.Await("it falls back", 10*time.Second, func() bool { return n.Status().Horizons.Fallbacks > 0 })
		c.Run(500 * ms)
		c.atMost("the time for which its reads were slow", c.watchColdReads(n, 8*time.Second), 0)
		if others := c.Others(n); !all(others, (*Node).isTimed) {
			c.Failf("too slow: of %v, only %v are timed", others, where(others, (*Node).isTimed))
		}
		mend()
		c.awaitTimed(12*time.Second, n)
		c.load.Stop()
	})
}

// Two voters are dead, and a third's horizons are lost. So no majority's are ahead, for as long as that lasts.
func TestR32AHolderFallsBackOnce(t *testing.T) {
	takesLong(t)
	playTrials(t, 2, goodClocks, func(c *trial) {
		c.awaitTimed(time.Second, c.nodes...)
		others := c.Others(c.leader)
		others[0].Crash()
		others[1].Crash()
		c.Run(2 * time.Second)
		alter(c.leader, func(r *wire.Report) { r.Horizon = wire.Horizon{} })
		c.atMost("the time for which reads were slow at first", c.watchColdReads(c.leader, time.Second), 700*ms)
		c.atMost("and then", c.watchColdReads(c.leader, 12*time.Second), 0)
		c.load.Stop()
		others[0].Start()
		others[1].Start()
	})
}

// Each pause of the reader makes some of its releases late, whatever their stop times.
func TestR32AHoldersPausesDoNotPutOffStopTimes(t *testing.T) {
	takesLong(t)
	playTrials(t, 2, goodClocks.withReaders(5), func(c *trial) {
		smallCrowd.start(c)
		n := c.Node("sae-2")
		n.Stutter(35*ms, 170*ms)
		c.Run(6 * time.Second)
		n.Steady()
		c.load.Stop()
		c.atMost("write p99 beside the leader", c.load.Measure(c.Now()-3*time.Second, c.Now()-time.Second, c.leader).WriteP99, 215*ms)
	})
}

// Its own trouble makes all its round trips seem long.
func TestR32AStarvedReaderDoesNotMoveTheHorizons(t *testing.T) {
	playTrials(t, 2, goodClocks.withReaders(5), func(c *trial) {
		n, usual := c.Node("euw-2"), c.leader.Status().Horizons.Offered
		n.Links().Slow(15 * ms)
		c.Run(3 * time.Second)
		c.load.Stop()
		c.atMost("the horizon", c.leader.Status().Horizons.Offered, usual+3*ms)
	})
}

// Its clients take replies in any order, and a few of their reads meet writes. So a stall of writes costs them little.
func TestR32AHolderWithTaggedReadsGoesPlainWhenItsLogIsOftenLate(t *testing.T) {
	takesLong(t)
	playTrials(t, 2, goodClocks, func(c *trial) {
		n := c.Node("apn-1")
		c.load.poisson(n, 6, func() []string { return []string{"SET", "met", c.unique()} })
		c.load.poisson(n, 50, func() []string { return []string{"GET", "met"} })
		c.load.poisson(n, 2000, func() []string { return []string{"GET", "cold"} })
		c.Run(4 * time.Second)
		mend := n.hiccupsOnItsLinks(135 * ms)
		c.Await("it falls back", 10*time.Second, func() bool { return n.Status().Horizons.Fallbacks > 0 })
		c.Run(500 * ms)
		c.atMost("the time for which its reads were slow", c.watchColdReads(n, 2*time.Second), 0)
		mend()
		c.load.Stop()
	})
}

// By such a clock the leader's horizon is behind too, as if the log were late.
func TestR32AHolderWithAPoorClockGoesPlain(t *testing.T) {
	takesLong(t)
	playTrials(t, 1, Options{Geography: "kestrel", DaemonError: goodClock, Newest: true}, func(c *trial) {
		c.awaitTimed(2*time.Second, c.nodes...)
		n := c.Node("sae-1")
		n.setDaemon(300*ms, 300*ms)
		c.Run(3 * time.Second)
		c.atMost("the time for which its reads were slow", c.watchColdReads(n, 3*time.Second), 0)
		c.load.Stop()
	})
}
