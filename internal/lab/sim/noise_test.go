package sim

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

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

// A toll adds up the freezes that were injected, to tell whether they have made a host noisy.
// Its numbers are those of health.Record, spelt out so that a change there cannot ease a test.
type toll struct {
	at, lost time.Duration
	wasBad   bool
	wakesAt  time.Duration // from the freeze that made it so
}

// add counts a freeze. now is when it ends.
func (t *toll) add(now, freeze time.Duration) {
	faded := float64(t.lost) * math.Exp(-float64(now-t.at)/float64(3*time.Minute))
	t.at = now
	t.lost = time.Duration(faded) + min(freeze, 200*ms)
	if !t.wasBad && t.lost > 700*ms {
		t.wasBad = true
		t.wakesAt = now
	}
}

// disturb freezes the nodes, all at the same moments, until the first is made Steady.
func (w *World) disturb(how noise, nodes ...*Node) *toll {
	taken := new(toll)
	rhythm, burstEnd := nodes[0].stutters, w.Now()+how.burst
	var freeze func()
	freeze = func() {
		if nodes[0].stutters != rhythm {
			return
		}
		length := w.scale(how.shortest, how.longest)
		taken.add(w.Now()+length, length)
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
	return taken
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
		return Play(Options{Seed: seed, Geography: "kestrel", Readers: 10, Trace: trace}, func(w *World) { script(longTrial(w)) })
	})
}

// watchLeases lets time pass, and returns for how long each node had no lease.
func (c *trial) watchLeases(d time.Duration) map[*Node]time.Duration {
	const step = 100 * ms
	without := map[*Node]time.Duration{}
	for end := c.Now() + d; c.Now() < end; c.Run(step) {
		for _, n := range c.nodes {
			if !n.Leased() {
				without[n] += step
			}
		}
	}
	return without
}

// The ways to choose noisy nodes. No two of them share a region.
var victims = map[string]func(*trial) []*Node{
	"reader": func(c *trial) []*Node { return []*Node{c.aReader()} },
	"voter":  func(c *trial) []*Node { return []*Node{c.anotherVoter()} },
	"leader": func(c *trial) []*Node { return []*Node{c.leader} },
	"three":  func(c *trial) []*Node { return []*Node{c.Node("euw-1"), c.Node("sae-2"), c.Node("usw-3")} },
}

// TestExperimentNoise makes the table in journal/judging-peers.md.
func TestExperimentNoise(t *testing.T) {
	if !*experimentsFlag {
		t.Skip("needs -experiments")
	}
	const length = 5 * time.Minute
	for _, how := range []noise{rareLongFreezes, shortFreezes, mixedFreezes, bursts, rareBursts} {
		for role, choose := range victims {
			t.Run(how.name+"/"+role, func(t *testing.T) {
				playLong(t, max(*trialsFlag, 1), func(c *trial) {
					noisy := choose(c)
					for _, n := range noisy {
						c.disturb(how, n)
					}
					without := c.watchLeases(length)
					f := c.finish(c.Others(noisy...))
					t.Logf("%s/%s: write p99 %s; %d reads not local; %d changes of leader; without a lease: %v",
						how.name, role, millis(f.WriteP99), f.NotLocal(), c.leaderChanges()/uint64(len(c.nodes)), without)
					c.replace(noisy...)
				})
			})
		}
		t.Run(how.name+"/all", func(t *testing.T) {
			playLong(t, max(*trialsFlag, 1), func(c *trial) {
				c.load.Stop()
				for _, n := range c.nodes {
					c.disturb(how, n)
				}
				var out time.Duration
				for ; c.Now() < c.start+length; c.Run(time.Second) {
					out += time.Duration(len(where(c.nodes, (*Node).sitsOut))) * time.Second
				}
				t.Logf("%s/all: the nodes sat out for %v in all", how.name, out)
				c.replace(where(c.nodes, (*Node).sitsOut)...)
			})
		})
	}
}

func TestNoisyNodeSitsOut(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for role, how := range map[string]noise{"reader": mixedFreezes, "voter": bursts, "leader": shortFreezes, "three": rareLongFreezes} {
		t.Run(role, func(t *testing.T) {
			playLong(t, orAll(1, 4), func(c *trial) {
				noisy := victims[role](c)
				tolls := map[*Node]*toll{}
				for _, n := range noisy {
					tolls[n] = c.disturb(how, n)
				}
				c.awaitSittingOut(noisy, tolls)
				c.Run(40 * time.Second) // The first rests are short.
				c.mark()
				c.Run(30 * time.Second)
				f := c.finish(c.Others(noisy...))
				c.atMost(fmt.Sprintf("with %s noisy, write p99", noisy), f.WriteP99, c.Floor(c.Nodes())+35*ms)
				c.readsStayedLocal(f)
				c.replace(noisy...)
			})
		})
	}
}

// awaitSittingOut gives the noisy nodes 90 s to sit out. The freezes are random, and may by then
// have been too few for a bad record. Such a node must sit out as soon as they are enough.
func (c *trial) awaitSittingOut(noisy []*Node, tolls map[*Node]*toll) {
	allSitOut := func() bool { return all(noisy, (*Node).sitsOut) }
	if c.Until(90*time.Second, allSitOut) {
		return
	}
	for _, n := range noisy {
		if tolls[n].wasBad && tolls[n].wakesAt <= c.Now() && !n.sitsOut() {
			c.Failf("%s has frozen often enough in 90 s, and does not sit out", n)
		}
	}
	c.Await("all have frozen often enough", 5*time.Minute, func() bool {
		return all(noisy, func(n *Node) bool { return tolls[n].wasBad })
	})
	c.Await("the noisy nodes sit out", time.Second, allSitOut)
}

func (n *Node) sitsOut() bool { return strings.Contains(n.Status().Waiting, "freezing") }

// replace moves nodes to quiet hosts, so that the audit need not wait for their rests to end.
func (c *trial) replace(nodes ...*Node) {
	for _, n := range nodes {
		n.Steady()
		n.Crash()
	}
}

// neverSitOut lets time pass.
func (c *trial) neverSitOut(d time.Duration, nodes ...*Node) {
	if c.Until(d, func() bool { return slices.ContainsFunc(nodes, (*Node).sitsOut) }) {
		c.Failf("%s sat out", where(nodes, (*Node).sitsOut))
	}
}

func TestNobodySitsOutInVain(t *testing.T) {
	takesLong(t)
	t.Parallel()
	heavy := noise{shortest: 20 * ms, longest: 120 * ms, share: 0.15}
	for name, begin := range map[string]func(*trial){
		"one host for all": func(c *trial) { c.disturb(heavy, c.nodes...) },
		"all hosts alike": func(c *trial) {
			for _, n := range c.nodes {
				c.disturb(heavy, n)
			}
		},
		"all hosts alike, with rare long freezes": func(c *trial) {
			for _, n := range c.nodes {
				c.disturb(mixedFreezes, n)
			}
		},
		"all hosts but its neighbours": func(c *trial) {
			for _, n := range c.Others(c.Node("sae-1"), c.Node("sae-2")) {
				c.disturb(heavy, n)
			}
		},
		"most of a region": func(c *trial) {
			c.disturb(heavy, c.Node("sae-2"))
			c.disturb(heavy, c.Node("sae-3"))
		},
		"its neighbour is down": func(c *trial) {
			c.Node("sae-2").Crash()
			c.disturb(heavy, c.Node("sae-3"))
		},
		"a range is its alone": func(c *trial) {
			c.leader.Pin("own:", "sae-3").Must()
			c.disturb(heavy, c.Node("sae-3"))
		},
		"a drill of long pauses": func(c *trial) { c.aReader().Stutter(2*time.Second, 3*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			playLong(t, orAll(1, 4), func(c *trial) {
				begin(c)
				c.neverSitOut(20*time.Second, c.nodes...)
				c.load.Stop()
			})
		})
	}
}

// With no writes, a reader hears each peer about once a beat, and the few that are left may speak together.
func TestAQuietClusterIsNotTakenForAFreeze(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 1, 4, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 5, Readers: 1, RoundTrip: 45 * ms, Trace: trace}, func(w *World) {
			w.AwaitLeader()
			w.Node("c-1").Crash()
			w.Node("d-1").Crash()
			if reader := w.Node("a-2"); w.Until(2*time.Minute, reader.sitsOut) {
				w.Failf("%s sat out", reader)
			}
		})
	})
}

// Each write sets the beats of nearby peers in step, so a reader hears nothing for a whole beat.
func TestSparseWritesDoNotKeepANodeOut(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 1, 2, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 7, Readers: 1, RoundTrip: 2 * ms, Trace: trace}, func(w *World) {
			leader := w.AwaitLeader()
			reader := w.Node("a-2")
			for end := w.Now() + time.Minute; w.Now() < end; w.Run(400 * ms) {
				leader.Send("SET k " + w.unique())
				if reader.sitsOut() {
					w.Failf("no progress: %s sat out", reader)
				}
			}
		})
	})
}

// A second failure must not cost more than a first, even if the backup is the one that sits out.
func TestLeaderPausesWhileItsBackupSitsOut(t *testing.T) {
	takesLong(t)
	playLong(t, orAll(1, 4), func(c *trial) {
		backup := c.Node(c.leader.Status().Backups[0])
		backup.Stutter(220*ms, 2500*ms)
		c.Run(13 * time.Second)
		backup.Steady()
		c.Run(3 * time.Second)
		c.mark()
		if !backup.sitsOut() {
			c.Failf("%s does not sit out", backup)
		}
		c.leader.Pause()
		c.Run(2 * time.Second)
		c.atMost("write stall", c.finish(c.Others(c.leader)).Stall, 750*ms)
		c.replace(backup)
	})
}

func TestNodeThatSitsOutComesBack(t *testing.T) {
	takesLong(t)
	playLong(t, orAll(1, 4), func(c *trial) {
		noisy := c.anotherVoter()
		spell := func() {
			noisy.Stutter(120*ms, 500*ms)
			c.Run(6 * time.Second)
			if noisy.Steady(); !noisy.sitsOut() {
				c.Failf("%s does not sit out", noisy)
			}
		}
		spell()
		c.Await("one bad spell is over", 20*time.Second, noisy.Serving)
		c.Run(15 * time.Second)
		spell()
		if c.Until(20*time.Second, noisy.Serving) {
			c.Failf("%s is back as soon after a second spell", noisy)
		}
		neighbour := c.regionOf(noisy)[1]
		neighbour.Crash()
		c.Await("it stands in for "+neighbour.String(), time.Second, noisy.Serving)
		c.load.Stop()
	})
}

// The longest rest must leave time to get a lease again.
func TestNodeIsBackWithin75SecondsOfItsLastFreeze(t *testing.T) {
	takesLong(t)
	lightTrial(t, Options{Voters: 3, Readers: 3}, func(c *trial) {
		noisy := c.aReader()
		for range 30 {
			c.Run(3 * time.Second)
			noisy.Pause()
			c.Run(300 * ms)
			noisy.Wake()
		}
		if c.Run(time.Minute); !noisy.sitsOut() {
			c.Failf("%s does not take the longest rest", noisy)
		}
		c.Await("it is back", 15*time.Second, noisy.Serving)
		c.load.Stop()
	})
}

// Every node takes an outage of the network for a freeze of its own.
func TestOutagesThatAllSharedExcuseNoNode(t *testing.T) {
	takesLong(t)
	lightTrial(t, Options{Voters: 3, Readers: 6}, func(c *trial) {
		for range 5 {
			c.Links().Cut(Drop)
			c.Run(250 * ms)
			c.Links().Mend()
			c.Run(2 * time.Second)
		}
		noisy := c.aReader()
		noisy.Stutter(300*ms, 1800*ms)
		c.Await(noisy.String()+" sits out", 20*time.Second, noisy.sitsOut)
		c.replace(noisy)
		c.load.Stop()
	})
}
