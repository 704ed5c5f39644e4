package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// This file measures what a fault costs the bystanders: the nodes that it has not struck.
//
//	go test ./internal/lab/sim -run 'ExperimentBystanders/hot/^3$' -experiments -v [-where wide] [-bound 5ms] [-daemons] [-level0] [-spells]

var (
	whereFlag   = flag.String("where", "kestrel", "the geography of the experiments on bystanders")
	boundFlag   = flag.Duration("bound", ms, "their clock bound")
	daemonsFlag = flag.Bool("daemons", false, "that bound is the error of time daemons")
	level0Flag  = flag.Bool("level0", false, "they run at feature level 0, which has no horizons")
	lastsFlag   = flag.Duration("lasts", time.Minute, "how long their noise lasts")
	spellsFlag  = flag.Bool("spells", false, "they list each spell of slow reads")
)

// A blow is a fault that lasts until it is mended.
type blow struct {
	name         string
	needsReaders bool
	strike       func(c *trial) (struck []*Node, mend func())
}

var blows = []blow{
	{"none", false, func(*trial) ([]*Node, func()) { return nil, func() {} }},
	{"reader-frozen", true, blowTo((*trial).aReader, (*Node).Pause, (*Node).Wake)},
	{"reader-killed", true, blowTo((*trial).aReader, (*Node).Crash, (*Node).Start)},
	{"voter-frozen", false, blowTo((*trial).anotherVoter, (*Node).Pause, (*Node).Wake)},
	{"voter-killed", false, blowTo((*trial).anotherVoter, (*Node).Crash, (*Node).Start)},
	{"voter-stopped", false, blowTo((*trial).anotherVoter, (*Node).Leave, (*Node).Start)},
	{"voter-stutters", false, blowTo((*trial).anotherVoter, func(n *Node) { n.Stutter(150*ms, time.Second) }, (*Node).Steady)},
	{"region-cut", false, cutsRegion((*trial).anotherVoter)},
	{"leader-frozen", false, blowTo((*trial).theLeader, (*Node).Pause, (*Node).Wake)},
	{"leader-killed", false, blowTo((*trial).theLeader, (*Node).Crash, (*Node).Start)},
	{"leader-stopped", false, blowTo((*trial).theLeader, (*Node).Leave, (*Node).Start)},
	{"leader-region-cut", false, cutsRegion((*trial).theLeader)},
	{"leader-torn", false, func(c *trial) ([]*Node, func()) { // Its last 10 ms of slots reach only some voters.
		n := c.leader
		deprived := shuffled(c.World, where(c.Voters(), func(v *Node) bool { return v != n }))[:1+c.number%3]
		links := From([]*Node{n}, deprived)
		links.Cut(Drop)
		c.After(10*ms, n.Pause)
		return []*Node{n}, func() { links.Mend(); n.Wake() }
	}},
	{"link-cut", false, func(c *trial) ([]*Node, func()) {
		side, leaders := c.regionOf(c.anotherVoter()), c.regionOf(c.leader)
		links := append(From(side, leaders), From(leaders, side)...)
		links.Cut(Drop)
		return side, links.Mend
	}},
	{"link-hiccup-60", false, holdsBackRegion(60 * ms)},
	{"link-hiccup-120", false, holdsBackRegion(120 * ms)},
	{"two-voters", false, func(c *trial) ([]*Node, func()) { // The second freezes a second after the first.
		voters := where(c.Voters(), func(v *Node) bool { return v != c.leader })
		first, second := voters[c.number%4], voters[(c.number+1)%4]
		first.Pause()
		c.After(time.Second, second.Pause)
		return []*Node{first, second}, func() { first.Wake(); second.Wake() }
	}},
}

func blowTo(choose func(*trial) *Node, strike, mend func(*Node)) func(*trial) ([]*Node, func()) {
	return func(c *trial) ([]*Node, func()) {
		n := choose(c)
		strike(n)
		return []*Node{n}, func() { mend(n) }
	}
}

// thenWrites has every node begin a write just after the blow. In a small crowd, a node may have none for most of a second.
func (b blow) thenWrites() blow {
	strike := b.strike
	b.strike = func(c *trial) ([]*Node, func()) {
		struck, mend := strike(c)
		for _, n := range c.Others(struck...) {
			c.load.requests[n] = append(c.load.requests[n], n.send("SET", "first:"+string(n.Name), c.unique()))
		}
		return struck, mend
	}
	return b
}

func cutsRegion(choose func(*trial) *Node) func(*trial) ([]*Node, func()) {
	return func(c *trial) ([]*Node, func()) {
		side := c.regionOf(choose(c))
		links := append(From(side, c.Others(side...)), From(c.Others(side...), side)...)
		links.Cut(Drop)
		return side, links.Mend
	}
}

// holdsBackRegion delays all that enters one region, once.
func holdsBackRegion(d time.Duration) func(*trial) ([]*Node, func()) {
	return func(c *trial) ([]*Node, func()) {
		side := c.regionOf(c.anotherVoter())
		links := From(c.Others(side...), side)
		links.Cut(Hold)
		c.After(d, links.Mend)
		return side, func() {}
	}
}

func (c *trial) regionOf(n *Node) []*Node {
	return where(c.nodes, func(o *Node) bool { return o.Region == n.Region })
}

// A crowd is writes at every node, and at each node one connection whose reads are answered in order.
type crowd struct {
	keys   float64
	writes float64 // a second, at all nodes together
	reads  float64 // a second, at each node
	isEven bool    // writes fall evenly on the keys, and not by the reads' ranking
}

// With even writes, a connection of fullCrowd meets one as often as one with 20,000 reads a second does among 200 million keys.
var fullCrowd = crowd{keys: 200_000, writes: 1000, reads: 500}

// start replaces the trial's load, and returns the reads of each node as they are made.
func (k crowd) start(c *trial) map[*Node][]*Request {
	c.load.Stop()
	z, reads := zipfLoad{keys: k.keys}, map[*Node][]*Request{}
	load := &Load{world: c.World, requests: map[*Node][]*Request{}}
	for _, n := range c.nodes {
		load.poisson(n, k.writes/float64(len(c.nodes)), func() []string {
			if k.isEven {
				return []string{"SET", "hot:" + strconv.Itoa(c.rand.IntN(int(k.keys))), c.unique()}
			}
			return []string{"SET", z.key(c.World), c.unique()}
		})
		connection := n.Connect()
		var read func()
		read = func() {
			if load.stopped {
				return
			}
			if !connection.Alive() && n.Up() {
				connection = n.Connect()
			}
			if connection.Alive() {
				reads[n] = append(reads[n], connection.Send("GET "+z.key(c.World))...)
			}
			c.After(time.Duration(c.rand.ExpFloat64()*float64(time.Second)/k.reads), read)
		}
		read()
	}
	c.load = load
	c.keepStamping()
	return reads
}

// slowness is what the worst placed of some nodes saw.
type slowness struct {
	during, after time.Duration // for how long a slow read was waiting, before the fault was mended and after
	longest       time.Duration
}

func (s *slowness) worsen(by slowness) {
	*s = slowness{max(s.during, by.during), max(s.after, by.after), max(s.longest, by.longest)}
}

func (s slowness) String() string {
	return fmt.Sprintf("slow %3d+%-3d longest %3d", s.during.Milliseconds(), s.after.Milliseconds(), s.longest.Milliseconds())
}

// slowAfter is how long a read may take: the clocks' doubt, and 4 ms.
func (w *World) slowAfter() time.Duration {
	if w.options.DaemonError != 0 {
		return 2*w.options.DaemonError + 14*ms // Each end of an interval allows 5 ms for a slew.
	}
	return w.options.MaxClockOffset + 4*ms
}

// slownessOf takes one connection's reads.
func (c *trial) slownessOf(n *Node, reads []*Request, mendedAt, end time.Duration) (s slowness) {
	var counted time.Duration
	for _, r := range reads {
		call, answer := time.Duration(r.Call), time.Duration(r.Return)
		if call < c.start || call >= end {
			continue
		}
		if !r.OK() {
			answer = end
		}
		s.longest = max(s.longest, answer-call)
		if answer-call <= c.slowAfter() || answer <= counted {
			continue
		}
		if *spellsFlag {
			fmt.Printf("  trial %d: %s from %s for %s, path %v\n", c.number, n, millis(call-c.start), millis(answer-call), r.Path)
		}
		if call < mendedAt {
			s.during += answer - max(call, counted)
		} else {
			s.after += answer - max(call, counted)
		}
		counted = answer
	}
	return s
}

// A damage is what one blow cost.
type damage struct {
	far, near     slowness      // in other regions, and in the one that was struck
	usual, writes Figures       // before the blow; and from then on, in other regions
	laterStall    time.Duration // of the writes there that began after it
}

func (t *damage) worsen(by damage) {
	t.far.worsen(by.far)
	t.near.worsen(by.near)
	t.usual, t.writes = Worst(t.usual, by.usual), Worst(t.writes, by.writes)
}

func (t damage) String() string {
	return fmt.Sprintf("write p99 %3d stall %4d resume %4d | far: %v | near: %v",
		t.usual.WriteP99.Milliseconds(), t.writes.Stall.Milliseconds(), t.writes.Resume.Milliseconds(), t.far, t.near)
}

// damageOf strikes a blow, mends it after 3 s, and watches until a restarted node has had time to return.
func (c *trial) damageOf(b blow, k crowd) (t damage) {
	reads := k.start(c)
	c.Run(4 * time.Second)
	c.mark()
	struck, mend := b.strike(c)
	c.Run(3 * time.Second)
	mendedAt := c.Now()
	mend()
	c.Run(4 * time.Second)
	end := c.Now() - 500*ms
	c.load.Stop()

	var distant []*Node
	for _, n := range c.nodes {
		switch {
		case slices.Contains(struck, n) && !strings.HasPrefix(b.name, "link"):
		case slices.ContainsFunc(struck, func(s *Node) bool { return s.Region == n.Region }):
			t.near.worsen(c.slownessOf(n, reads[n], mendedAt, end))
		default:
			t.far.worsen(c.slownessOf(n, reads[n], mendedAt, end))
			distant = append(distant, n)
		}
	}
	t.usual = c.load.Measure(c.start-2500*ms, c.start-800*ms, c.nodes...)
	t.writes = c.load.Measure(c.start-500*ms, end, distant...)
	later := c.load.Measure(c.start, end, distant...)
	t.writes.Resume, t.laterStall = later.Resume, later.Stall
	return t
}

// smallCrowd meets writes about as often as fullCrowd's hot keys do, and its answers are quick to check.
var smallCrowd = crowd{keys: 20, writes: 100, reads: 100}

func blowNamed(name string) blow {
	return blows[slices.IndexFunc(blows, func(b blow) bool { return b.name == name })]
}

// The stop times of the writes in flight allow for it, and its new floors spend no stamps.
func TestAReturningVoterHoldsNoReadsWithoutHorizons(t *testing.T) {
	takesLong(t)
	for _, readers := range []int{0, 10} {
		t.Run(fmt.Sprint(readers, "_readers"), func(t *testing.T) {
			runTrials(t, Options{Geography: "kestrel", Readers: readers, MaxClockOffset: ms}, func(c *trial) Figures {
				d := c.damageOf(blowNamed("voter-stopped"), smallCrowd)
				c.atMost("the longest read", max(d.far.longest, d.near.longest), c.slowAfter())
				return d.writes
			})
		})
	}
}

// experimentOptions follows the flags.
func experimentOptions(perRegion int) Options {
	options := Options{Geography: *whereFlag, Readers: 5 * (perRegion - 1), MaxClockOffset: *boundFlag, Newest: !*level0Flag, Buckets: 1 << 16}
	if *daemonsFlag {
		options.MaxClockOffset, options.DaemonError = 0, *boundFlag
	}
	return options
}

// playUnaudited plays some trials only for their figures, since the check of so many answers takes longer than the run.
func playUnaudited(t *testing.T, options Options, trials int, script func(*trial)) {
	const measured = "measured"
	playAll(t, 1, cmp.Or(*trialsFlag, trials), func(seed uint64, trace io.Writer) Result {
		options := options
		options.Seed, options.Trace = seed, trace
		result := Play(options, func(w *World) {
			script(newTrial(w, int(seed)))
			w.Failf(measured)
		})
		if result.Err != nil && strings.HasSuffix(result.Err.Error(), measured) {
			result.Err = nil
		}
		return result
	})
}

// An ordeal is what the clients of noisy machines saw, if they left a node while it was frozen.
type ordeal struct {
	Figures
	slowReads float64 // the share in the worst region
	timed     float64 // the share of the nodes' time
	fallbacks uint64
}

func (o ordeal) String() string {
	return fmt.Sprintf("write p99 %s, stall %s, %d failed; %.2f%% of reads slow; timed for %.1f%% of the time, %d fallbacks",
		millis(o.WriteP99), millis(o.Stall), o.FailedWrites, 100*o.slowReads, 100*o.timed, o.fallbacks)
}

func (c *trial) undergo(k crowd, length time.Duration, kinds ...hiccup) (o ordeal) {
	reads := k.start(c)
	c.Run(3 * time.Second)
	c.mark()
	h := c.startHiccups(c.nodes, kinds...)
	const step = 100 * ms
	for c.Now() < c.start+length {
		c.Run(step)
		timed := where(c.nodes, func(n *Node) bool { return n.Status().Horizons.IsTimed })
		o.timed += float64(len(timed)) / float64(len(c.nodes)) * float64(step) / float64(length)
	}
	h.stop()
	c.Run(time.Second)
	c.load.Stop()
	o.Figures = h.measure(c.load, c.start, c.start+length)
	all, slow := map[string]float64{}, map[string]float64{}
	for _, n := range c.nodes {
		o.fallbacks += n.Status().Horizons.Fallbacks
		for _, r := range reads[n] {
			if due := time.Duration(r.Call); due >= c.start && !h.touches(n, due-time.Second, due+400*ms) {
				if all[n.Region]++; !r.OK() || time.Duration(r.Return)-due > c.slowAfter() {
					slow[n.Region]++
				}
			}
		}
	}
	for region := range all {
		o.slowReads = max(o.slowReads, slow[region]/all[region])
	}
	return o
}

func TestExperimentNoisyBystanders(t *testing.T) {
	if !*experimentsFlag {
		t.Skip("pass -experiments")
	}
	noises := map[string][]hiccup{"calm": nil, "ordinary": {briefFreezes, longFreezes}, "crowded": {crowdedHosts}, "brief": {briefFreezes}}
	for _, keys := range []string{"even", "hot"} {
		for _, perRegion := range []int{1, 3, 6} {
			for _, noise := range []string{"calm", "brief", "ordinary", "crowded"} {
				t.Run(fmt.Sprintf("%s/%d/%s", keys, perRegion, noise), func(t *testing.T) {
					k := crowd{keys: 20_000, writes: 400, reads: 200 / float64(perRegion), isEven: keys == "even"}
					playUnaudited(t, experimentOptions(perRegion), 4, func(c *trial) {
						fmt.Printf("%-4s %d %-8s trial %d: %v\n", keys, perRegion, noise, c.number, c.undergo(k, *lastsFlag, noises[noise]...))
					})
				})
			}
		}
	}
}

func TestExperimentBystanders(t *testing.T) {
	if !*experimentsFlag {
		t.Skip("pass -experiments")
	}
	for _, keys := range []string{"even", "hot"} {
		k := fullCrowd
		k.isEven = keys == "even"
		for _, perRegion := range []int{1, 3, 6} {
			for _, b := range where(blows, func(b blow) bool { return perRegion > 1 || !b.needsReaders }) {
				t.Run(fmt.Sprintf("%s/%d/%s", keys, perRegion, b.name), func(t *testing.T) {
					var mu sync.Mutex
					var worst damage
					playUnaudited(t, experimentOptions(perRegion), 4, func(c *trial) {
						one := c.damageOf(b, k)
						mu.Lock()
						defer mu.Unlock()
						worst.worsen(one)
					})
					fmt.Printf("%-4s %d %-17s %v\n", keys, perRegion, b.name, worst)
				})
			}
		}
	}
}
