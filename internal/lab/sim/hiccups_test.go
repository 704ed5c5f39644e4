package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A hiccup is one kind of freeze, which each machine has by itself at random times.
type hiccup struct {
	every             time.Duration // on average
	shortest, longest time.Duration
}

var (
	// Ordinary cloud machines have both of these.
	briefFreezes = hiccup{time.Minute, 50 * ms, 300 * ms}
	longFreezes  = hiccup{10 * time.Minute, 3 * time.Second, 3 * time.Second}

	// A crowded host is frozen for a tenth of the time.
	crowdedHosts = hiccup{1750 * ms, 50 * ms, 300 * ms}
)

// A spell is a time for which a node was frozen.
type spell struct{ from, to time.Duration }

// hiccups freezes nodes, and remembers when.
type hiccups struct {
	world   *World
	stopped bool
	spells  map[*Node][]spell
}

// startHiccups gives each of some nodes all of some kinds of hiccup. A freeze that falls within another is skipped.
func (w *World) startHiccups(nodes []*Node, kinds ...hiccup) *hiccups {
	h := &hiccups{world: w, spells: map[*Node][]spell{}}
	for _, n := range nodes {
		for _, kind := range kinds {
			h.plan(n, kind)
		}
	}
	return h
}

func (h *hiccups) plan(n *Node, kind hiccup) {
	w := h.world
	w.After(time.Duration(w.rand.ExpFloat64()*float64(kind.every)), func() {
		if h.stopped {
			return
		}
		if !h.touches(n, w.Now(), w.Now()) {
			length := w.between(kind.shortest, kind.longest)
			h.spells[n] = append(h.spells[n], spell{w.Now(), w.Now() + length})
			n.Pause()
			w.After(length, n.Wake)
		}
		h.plan(n, kind)
	})
}

// stop begins no more freezes.
func (h *hiccups) stop() { h.stopped = true }

// touches reports whether a node was frozen at any time in [from, to].
func (h *hiccups) touches(n *Node, from, to time.Duration) bool {
	return slices.ContainsFunc(h.spells[n], func(s spell) bool { return s.from <= to && from <= s.to })
}

// measure is Load.Measure for clients that leave a frozen node, as those of an edge do. It leaves out the
// requests that were due up to 400 ms before their own node froze, or a second after, and pools each region's.
func (h *hiccups) measure(load *Load, from, to time.Duration) (worst Figures) {
	byRegion := map[string][]*Request{}
	for _, n := range h.world.nodes {
		for _, r := range load.requests[n] {
			if due := time.Duration(r.Call); !h.touches(n, due-time.Second, due+400*ms) {
				byRegion[n.Region] = append(byRegion[n.Region], r)
			}
		}
	}
	for _, requests := range byRegion {
		slices.SortStableFunc(requests, func(a, b *Request) int { return int(a.Call - b.Call) })
		worst = Worst(worst, measure(requests, from, to))
	}
	return worst
}

func (h *hiccups) String() string {
	var brief, long int
	for _, spells := range h.spells {
		for _, s := range spells {
			if s.to-s.from > time.Second {
				long++
			} else {
				brief++
			}
		}
	}
	return fmt.Sprintf("%d brief freezes and %d long ones", brief, long)
}

// showHiccups has each node freeze once, by itself and too briefly to lose anything.
func (c *trial) showHiccups() {
	for _, n := range c.nodes {
		n.Pause()
		c.Run(120 * ms)
		n.Wake()
		c.Run(200 * ms)
	}
	c.Run(time.Second)
	c.mark()
}

func TestHiccupsThatAllShareCostNoLeaseAndNoLeader(t *testing.T) {
	takesLong(t)
	playSeeds(t, 3, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.showHiccups()
		h := c.startHiccups(c.nodes, crowdedHosts)
		without := c.watchLeases(20 * time.Second)
		h.stop()
		if changes := c.leaderChanges(); changes > 0 {
			c.Failf("too soon: nodes saw %d changes of leader in %v", changes, h)
		}
		var sum time.Duration
		for _, d := range without {
			sum += d
		}
		c.atMost("the time without a lease, of 100 s", sum, time.Second) // Two freezes of a node may run together.
		c.load.Stop()
	})
}

// Two freezes in a row earn a probation of seconds.
func TestTheFirstToFreezeIsPardonedOnceOthersDo(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		first := c.Node("sae-1")
		first.Stutter(280*ms, 900*ms)
		c.Run(1300 * ms)
		first.Steady()
		for _, n := range []*Node{c.Node("euw-1"), c.Node("apn-1")} {
			n.Pause()
			c.Run(120 * ms)
			n.Wake()
		}
		c.Run(800 * ms)
		c.atMost("its time without a lease", c.watchLeases(500 * ms)[first], 0)
		c.load.Stop()
	})
}

// Promise 5 holds although leases are longer, and voters more patient.
func TestANodeStopsAmongNoisyMachines(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for role, choose := range map[string]func(*trial) *Node{"leader": (*trial).theLeader, "responder": (*trial).aResponder} {
		for _, geography := range geographies() {
			t.Run(role+"/"+geography, func(t *testing.T) {
				runTrials(t, Options{Geography: geography, Newest: true, MaxClockOffset: 10 * ms}, func(c *trial) Figures {
					c.keepStamping()
					c.showHiccups()
					stopped := choose(c)
					stopped.Pause()
					c.Run(1500 * ms)
					f := c.finish(c.Others(stopped))
					c.atMost("resume", f.Resume, time.Second)
					return f
				})
			})
		}
	}
}

// The others' hiccups excuse neither a holder that is always late, nor one that freezes far more than they do.
func TestASickNodeIsBarredAmongNoisyMachines(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, sicken := range map[string]func(*Node){
		"late":    func(n *Node) { n.Inbound().Slow(200*ms, wire.LogLane) },
		"freezes": func(n *Node) { n.Stutter(250*ms, time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			playSeeds(t, 2, Options{Geography: "kestrel"}, func(w *World) {
				c := newTrial(w, int(w.options.Seed))
				c.showHiccups()
				sick := c.aResponder()
				sicken(sick)
				c.Run(9 * time.Second)
				c.mark()
				c.Run(2 * time.Second)
				c.atMost("write p99", c.finish(c.Others(sick)).WriteP99, c.Floor(c.Nodes())+35*ms)
			})
		})
	}
}

// TestExperimentHiccups makes the simulator's table in journal/hiccups.md.
func TestExperimentHiccups(t *testing.T) {
	if !*experimentsFlag {
		t.Skip("needs -experiments")
	}
	for _, run := range []struct {
		name   string
		nodes  int
		length time.Duration
		kinds  []hiccup
	}{
		{"ordinary", 5, 10 * time.Minute, []hiccup{briefFreezes, longFreezes}},
		{"ordinary", 30, 3 * time.Minute, []hiccup{briefFreezes, longFreezes}},
		{"crowded", 5, 2 * time.Minute, []hiccup{crowdedHosts}},
		{"crowded", 15, time.Minute, []hiccup{crowdedHosts}},
	} {
		t.Run(fmt.Sprint(run.name, "/", run.nodes), func(t *testing.T) {
			playSeeds(t, 3, Options{Geography: "kestrel", Readers: run.nodes - 5, MaxClockOffset: ms, Newest: true}, func(w *World) {
				c := newTrial(w, 0)
				c.load.Stop()
				c.load = w.StartLoad("k:", time.Duration(run.nodes)*time.Second/200, w.Nodes())
				c.mark()
				h := w.startHiccups(c.nodes, run.kinds...)
				var without time.Duration
				for _, d := range c.watchLeases(run.length) {
					without += d
				}
				h.stop()
				end, now := c.Now(), c.Counters()
				c.load.Stop()
				t.Logf("%s/%d, %v: %v; %d takeovers, %d handovers; %.2f%% of the time without a lease", run.name, run.nodes, h, h.measure(c.load, c.start, end),
					(now.Ballots-c.before.Ballots)/uint64(run.nodes), (now.Handovers-c.before.Handovers)/uint64(run.nodes), 100*without.Seconds()/run.length.Seconds()/float64(run.nodes))
				c.replace(where(c.nodes, (*Node).sitsOut)...)
			})
		})
	}
}
