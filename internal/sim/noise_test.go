package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

var busyFlag = flag.Duration("busy", 20*time.Second, "how long the hosts are busy in TestBusyHostsKeepTheirLeases")

// These tests give each region two readers besides its voter, and put some of the nodes on
// hosts that take their time away now and then.

// noise says how a host does that.
type noise struct {
	name              string
	shortest, longest time.Duration // of a freeze
	share             float64       // of the time, during a burst
	burst, calm       time.Duration // on average; with no calm the burst never ends
}

var (
	rareLongFreezes = noise{name: "long", shortest: 200 * ms, longest: 600 * ms, share: 0.03}
	shortFreezes    = noise{name: "short", shortest: 20 * ms, longest: 100 * ms, share: 0.05}
	mixedFreezes    = noise{name: "mixed", shortest: 20 * ms, longest: 600 * ms, share: 0.04}
	bursts          = noise{name: "bursts", shortest: 20 * ms, longest: 600 * ms, share: 0.3, burst: 3 * time.Second, calm: 20 * time.Second}
	rareBursts      = noise{name: "rare_bursts", shortest: 20 * ms, longest: 300 * ms, share: 0.4, burst: 8 * time.Second, calm: 80 * time.Second}
)

// disturb freezes the nodes, all at the same moments, until the first is made Steady.
func (w *World) disturb(how noise, nodes ...*Node) {
	rhythm, burstEnd := nodes[0].stutters, w.Now()+how.burst
	var freeze func()
	freeze = func() {
		if nodes[0].stutters != rhythm {
			return
		}
		length := w.scale(how.shortest, how.longest)
		for _, n := range nodes {
			n.Pause()
			w.After(length, n.Wake)
		}
		next := length + w.between(0, time.Duration(2*float64(length)*(1/how.share-1)))
		if how.calm > 0 && w.Now()+next > burstEnd {
			next += w.between(how.calm/2, how.calm*3/2)
			burstEnd = w.Now() + next + w.between(how.burst/2, how.burst*3/2)
		}
		w.After(next, freeze)
	}
	w.After(w.between(0, time.Second), freeze)
}

// longTrial has a lighter load, as it lasts for minutes.
func longTrial(w *World) *trial {
	c := newTrial(w, int(w.options.Seed))
	c.load.Stop()
	c.load = w.StartLoad("k:", 250*ms, w.Nodes())
	c.mark()
	return c
}

func playLong(t *testing.T, trials int, script func(*trial)) {
	t.Helper()
	t.Parallel()
	playAll(t, 1, trials, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Geography: "kestrel", Readers: 10, Trace: trace, Messages: *messagesFlag}, func(w *World) { script(longTrial(w)) })
	})
}

// The ways to choose noisy nodes. No two of them share a region.
var victims = map[string]func(*trial) []*Node{
	"reader": func(c *trial) []*Node { return []*Node{c.aReader()} },
	"voter":  func(c *trial) []*Node { return []*Node{c.anotherVoter()} },

	// Writes wait longest for this region.
	"far_reader": func(c *trial) []*Node { return []*Node{c.Node("apn-2")} },
	"far_voter":  func(c *trial) []*Node { return []*Node{c.Node("apn-1")} },

	"leader": func(c *trial) []*Node { return []*Node{c.leader} },
	"three":  func(c *trial) []*Node { return []*Node{c.Node("euw-1"), c.Node("sae-2"), c.Node("usw-3")} },
}

// TestExperimentNoise makes a table in journal/fencing.md.
func TestExperimentNoise(t *testing.T) {
	if !*experimentsFlag {
		t.Skip("needs -experiments")
	}
	for _, how := range []noise{rareLongFreezes, shortFreezes, mixedFreezes, bursts, rareBursts} {
		for role, choose := range victims {
			t.Run(how.name+"/"+role, func(t *testing.T) {
				playLong(t, max(*trialsFlag, 1), func(c *trial) {
					noisy := choose(c)
					c.disturbEach(how, noisy...)
					c.Run(5 * time.Minute)
					f := c.finish(c.Others(noisy...))
					t.Logf("%s/%s: write p99 %s; %d reads not local; %d changes of leader",
						how.name, role, millis(f.WriteP99), f.NotLocal(), c.leaderChanges()/uint64(len(c.nodes)))
				})
			})
		}
	}
}

func (w *World) disturbEach(how noise, nodes ...*Node) {
	for _, n := range nodes {
		w.disturb(how, n)
	}
}

// These freezes are frequent, and mostly too short for a takeover. Fencing alone would leave them in the tail.
func TestANodeThatStuttersNeitherLeadsNorFeeds(t *testing.T) {
	for name, freeze := range map[string]time.Duration{"leader/65": 65 * ms, "leader/80": 80 * ms, "far_voter/80": 80 * ms} {
		role, _, _ := strings.Cut(name, "/")
		t.Run(name, func(t *testing.T) {
			playLong(t, effort(1, 1, 4), func(c *trial) {
				noisy := victims[role](c)[0]
				noisy.Stutter(freeze, 900*ms)
				c.Run(5 * time.Second)
				c.mark()
				c.Run(20 * time.Second)
				c.atMost("write p99", c.finish(c.Others(noisy)).WriteP99, 310*ms)
			})
		})
	}
}

func TestANoisyNodeCostsWritesLittle(t *testing.T) {
	for role, how := range map[string]noise{
		"reader": mixedFreezes, "voter": bursts, "leader": shortFreezes, "three": rareLongFreezes, "far_voter": mixedFreezes,
	} {
		t.Run(role, func(t *testing.T) {
			if testing.Short() && role != "voter" {
				t.Skip("takes minutes of simulated time")
			}
			playLong(t, effort(1, 1, 4), func(c *trial) {
				noisy := victims[role](c)
				c.disturbEach(how, noisy...)
				c.Run(40 * time.Second) // for it to stop leading and feeding
				c.mark()
				c.Run(30 * time.Second)
				f := c.finish(c.Others(noisy...))
				c.atMost(fmt.Sprintf("with %s noisy, write p99", noisy), f.WriteP99, c.Floor(c.Nodes())+35*ms)
				c.readsStayedLocal(f)
			})
		})
	}
}

// watchLapses lets time pass. It returns the longest lapse of a lease, leaving out the time for which
// its holder was frozen, and how many lapses there were. A node that is starved far more than
// the voters hands its lease back, which is no lapse.
func (c *trial) watchLapses(length time.Duration) (longest time.Duration, count int) {
	lapsed := map[*Node]time.Duration{}
	for end := c.Now() + length; c.Now() < end; c.Run(ms) {
		for _, n := range c.nodes {
			if n.Leased() {
				lapsed[n] = 0
			} else if n.Up() && n.process.state == running {
				if lapsed[n] == 0 {
					count++
				}
				lapsed[n] += ms
				longest = max(longest, lapsed[n])
			}
		}
	}
	return longest, count
}

// A long freeze costs a round trip to a majority, and a node with one neighbour left may rest for a while.
func TestHarderNoiseCostsLongerLapses(t *testing.T) {
	for name, want := range map[string]struct {
		begin func(*trial)
		limit time.Duration
	}{
		"rare_long_freezes":      {func(c *trial) { c.disturbEach(mixedFreezes, c.nodes...) }, 600 * ms},
		"a_drill_of_long_pauses": {func(c *trial) { c.aReader().Stutter(2*time.Second, 3*time.Second) }, 250 * ms},
		"its_neighbour_is_down": {func(c *trial) {
			c.Node("sae-2").Crash()
			c.disturb(noise{shortest: 20 * ms, longest: 120 * ms, share: 0.15}, c.Node("sae-3"))
		}, 4600 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			playLong(t, effort(1, 1, 4), func(c *trial) {
				want.begin(c)
				longest, _ := c.watchLapses(*busyFlag)
				c.load.Stop()
				c.atMost("a lapse beyond the node's own freeze", longest, want.limit)
			})
		})
	}
}

func TestBusyHostsKeepTheirLeases(t *testing.T) {
	heavy := noise{shortest: 20 * ms, longest: 120 * ms, share: 0.15}
	for name, begin := range map[string]func(*trial){
		"one_host_for_all":             func(c *trial) { c.disturb(heavy, c.nodes...) },
		"all_hosts_alike":              func(c *trial) { c.disturbEach(heavy, c.nodes...) },
		"all_hosts_but_its_neighbours": func(c *trial) { c.disturbEach(heavy, c.Others(c.Node("sae-1"), c.Node("sae-2"))...) },
		"most_of_a_region":             func(c *trial) { c.disturbEach(heavy, c.Node("sae-2"), c.Node("sae-3")) },
		"a_range_is_its_alone": func(c *trial) {
			c.leader.Pin("own:", "sae-3").Must()
			c.disturb(heavy, c.Node("sae-3"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			playLong(t, cmp.Or(*trialsFlag, effort(1, 1, 4)), func(c *trial) {
				begin(c)
				longest, count := c.watchLapses(*busyFlag)
				f := c.finish(c.nodes)
				t.Logf("%d lapses, the longest of %s; %v", count, millis(longest), f)
				c.atMost("a lapse beyond the node's own freeze", longest, 100*ms)
				if logged := c.Counters().ReadsLogged - c.before.ReadsLogged; logged > 0 || f.Refused > 0 {
					c.Failf("too slow: %d reads went through the log: %v", logged, f)
				}
				if f.NotLocal() > f.Local/20 {
					c.Failf("too slow: reads did not stay local: %v", f)
				}
			})
		})
	}
}

// With few writes or none, neighbours hear little of each other but their local grants.
func TestAQuietClusterIsNotTakenForAFreeze(t *testing.T) {
	scenario(t, guarded(2, replica.Tuning{}), func(w *World) {
		leader, _ := w.castGuarded()
		lapses, fences := w.Counters().LeaseLapses, w.probes["a ward was fenced"]
		w.Run(10 * time.Second)
		for range 25 {
			leader.Send("SET k " + w.unique())
			w.Run(400 * ms)
		}
		if w.Counters().LeaseLapses > lapses || w.probes["a ward was fenced"] > fences {
			w.Failf("a healthy node was fenced")
		}
	})
}

// A second failure must not cost more than a first, even if the backup is the one that was noisy.
func TestLeaderPausesAfterItsBackupWasNoisy(t *testing.T) {
	playLong(t, effort(1, 1, 4), func(c *trial) {
		backup := c.Node(c.leader.Status().Backups[0])
		backup.Stutter(220*ms, 2500*ms)
		c.Run(13 * time.Second)
		backup.Steady()
		c.Run(3 * time.Second)
		c.mark()
		c.leader.Pause()
		c.Run(2 * time.Second)
		c.atMost("write stall", c.finish(c.Others(c.leader)).Stall, 600*ms)
	})
}

// It needs a round trip to the voters, and earns no probation however often it freezes (R10).
func TestANoisyNodeIsBackAtOnce(t *testing.T) {
	lightTrial(t, Options{Voters: 3, Readers: 2, ReaderRegions: 1}, func(c *trial) {
		noisy := c.aReader()
		for range 30 {
			noisy.Pause()
			c.Run(500 * ms)
			noisy.Wake()
			c.Await("it is back", 250*ms, noisy.Leased)
			c.Run(time.Second)
		}
		c.load.Stop()
	})
}

// With two nodes in a region, only a noisy one is guarded.
func TestANoisyNodeWithOneNeighbourCostsWritesLittle(t *testing.T) {
	t.Parallel()
	playAll(t, 1, 3, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Geography: "kestrel", Readers: 5, Trace: trace}, func(w *World) {
			c := longTrial(w)
			noisy := c.aReader()
			c.disturb(mixedFreezes, noisy)
			c.Run(90 * time.Second)
			c.mark()
			c.Run(30 * time.Second)
			f := c.finish(c.Others(noisy))
			t.Logf("%s: %v", noisy, f)
			c.atMost(fmt.Sprintf("with %s noisy, write p99", noisy), f.WriteP99, c.Floor(c.Nodes())+35*ms)
			noisy.Steady()
			noisy.Crash()
		})
	})
}
