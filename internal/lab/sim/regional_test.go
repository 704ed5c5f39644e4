package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// It only widens a sweep, and changes what the seeds play (journal/notices.md). Pass it after a change to R30.
func init() {
	flag.BoolVar(&alwaysAnnounce, "announce", false, "send notices in every run, whatever the planner says")
}

// A regionalLoad is the workload `regional`. Half of each node's writes are to a prefix that only its region reads.
// Every write is read once while it is in flight, and once when it is acknowledged.
type regionalLoad struct {
	*World
	keys     int
	stopped  bool
	requests map[string][]*Request // by kind
}

func startRegionalLoad(w *World, keys int) *regionalLoad {
	const rate = 40 // of each kind, at each node
	l := &regionalLoad{World: w, keys: keys, requests: map[string][]*Request{}}
	nodes := w.Members()
	for _, n := range nodes {
		l.repeat(rate, func() { l.write("global", "ent:", n, pick(w, nodes...)) })
		l.repeat(rate, func() { l.write("regional", "match:"+n.Region+":", n, n) })
		if w.options.BriefKeys { // Their closings wait for every node.
			l.repeat(rate/2, func() { n.send("SET", "session:"+l.unique(), "v", "PX", "2000") })
		}
	}
	return l
}

func (l *regionalLoad) repeat(rate float64, do func()) {
	l.After(time.Duration(l.rand.ExpFloat64()/rate*float64(time.Second)), func() {
		if !l.stopped {
			do()
			l.repeat(rate, do)
		}
	})
}

func (l *regionalLoad) write(kind, prefix string, writer, reader *Node) {
	key := fmt.Sprint(prefix, l.rand.IntN(l.keys))
	read := func() { l.note(kind+" reads", reader.send("GET", key)) }
	l.note(kind+" writes", writer.send("SET", key, l.unique()).Then(func(*Request) { read() }))
	l.After(l.between(0, 300*ms), read)
}

func (l *regionalLoad) note(kind string, r *Request) { l.requests[kind] = append(l.requests[kind], r) }

// regionalFigures are latencies by kind of request and region, over several seeds.
type regionalFigures struct {
	mu   sync.Mutex
	took map[string]map[string][]time.Duration
}

// measure lets a load settle, times it for a while, and stops it.
func (f *regionalFigures) measure(l *regionalLoad) {
	l.Run(4 * time.Second)
	clear(l.requests)
	l.Run(4 * time.Second)
	l.stopped = true
	l.Run(time.Second)
	f.mu.Lock()
	defer f.mu.Unlock()
	for kind, requests := range l.requests {
		if f.took[kind] == nil {
			f.took[kind] = map[string][]time.Duration{}
		}
		for _, r := range requests {
			took := time.Hour
			if r.OK() {
				took = time.Duration(r.Return - r.Call)
			}
			f.took[kind][r.node.Region] = append(f.took[kind][r.node.Region], took)
		}
	}
}

// within demands a p99 of every region.
func (f *regionalFigures) within(t *testing.T, kind string, limit time.Duration) {
	t.Helper()
	var cells []string
	for _, region := range slices.Sorted(maps.Keys(f.took[kind])) {
		took := f.took[kind][region]
		p99 := percentile(took, 99)
		cells = append(cells, fmt.Sprintf("%s %v/%v", region, percentile(took, 50).Round(ms), p99.Round(ms/10)))
		if p99 > limit {
			t.Errorf("too slow: %s in %s have a p99 of %v, and the limit is %v", kind, region, p99, limit)
		}
	}
	if len(cells) == 0 {
		t.Errorf("there were no %s", kind)
	}
	t.Logf("%s, p50/p99: %s", kind, strings.Join(cells, ", "))
}

func pinRegionalPrefixes(w *World) {
	w.Run(4 * time.Second)
	if use := w.Node("use-1"); w.AwaitLeader() != use {
		w.AwaitLeader().MoveLeader(use).Must()
	}
	w.AwaitLeader().Pin("", wire.Everyone).Must()
	for _, n := range w.Voters() {
		n.Pin("match:"+n.Region+":", n.Region).Must()
	}
}

// Without notices, both kinds of write take 290 ms or more with good clocks, and 305 with poor ones.
func TestR30RegionalWritesDoNotWaitForGlobalOnes(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, c := range []struct {
		name                   string
		options                Options
		keys                   int
		regional, global, read time.Duration
	}{
		{"clocks within 1 ms", Options{MaxClockOffset: ms}, 2000, 210 * ms, 280 * ms, 5 * ms},
		{"hot keys", Options{MaxClockOffset: ms}, 2, 210 * ms, 280 * ms, 5 * ms},
		{"keys that expire", Options{MaxClockOffset: ms, Newest: true, BriefKeys: true}, 2000, 210 * ms, 280 * ms, 5 * ms},
		{"readers", Options{MaxClockOffset: ms, Readers: 5}, 2000, 213 * ms, 280 * ms, 5 * ms},
		{"time daemons", Options{DaemonError: ms / 2}, 2000, 213 * ms, 280 * ms, 8 * ms}, // Their doubt is 3 ms more.
		{"clocks within 50 ms", Options{}, 2000, 260 * ms, 305 * ms, 52 * ms},
		{"hot keys and clocks within 50 ms", Options{}, 2, 260 * ms, 305 * ms, 55 * ms},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			figures := regionalFigures{took: map[string]map[string][]time.Duration{}}
			playAll(t, 1, max(effort(1, 4, 8), *seedsFlag), func(seed uint64, trace io.Writer) Result {
				options := c.options
				options.Seed = seed
				options.Trace = trace
				options.Geography = "kestrel"
				return Play(options, func(w *World) {
					pinRegionalPrefixes(w)
					figures.measure(startRegionalLoad(w, c.keys))
				})
			})
			figures.within(t, "regional writes", c.regional)
			figures.within(t, "global writes", c.global)
			figures.within(t, "regional reads", c.read)
			figures.within(t, "global reads", c.read)
		})
	}
}

func TestR30NoticesEndWhileAClockIsBad(t *testing.T) {
	playSeeds(t, 2, Options{Geography: "kestrel"}, func(w *World) {
		pinRegionalPrefixes(w)
		load := startRegionalLoad(w, 2000)
		wanted := func() bool { return w.AwaitLeader().Status().Flags.Has(wire.WantsNotices) }
		w.Await("the leader wants notices", 5*time.Second, wanted)
		w.Node("sae-1").SetWallError(time.Minute)
		w.Await("it wants none", 3*time.Second, func() bool { return !wanted() })
		load.stopped = true
	})
}

// Without the vote of usw, the far nodes see slots chosen much later.
func TestR30StopTimesAllowForASilentVoter(t *testing.T) {
	takesLong(t)
	t.Parallel()
	options := announcing
	options.Tuning.Lenient = false
	playHot(t, options, 1, func(c *trial) Figures {
		load := c.startBusyKey()
		c.Run(3 * time.Second)
		lost := c.Node("usw-1")
		lost.Crash()
		f := load.measureAfter(time.Second, c.Others(lost)...)
		c.atMost("read p99", f.ReadP99, 3*ms)
		return f
	})
}

func TestR30ThePlannerFindsTheRegionalPrefixes(t *testing.T) {
	takesLong(t)
	t.Parallel()
	figures := regionalFigures{took: map[string]map[string][]time.Duration{}}
	playAll(t, 1, max(2, *seedsFlag), func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Trace: trace, Geography: "kestrel", MaxClockOffset: ms}, func(w *World) {
			load := startRegionalLoad(w, 2000)
			w.Run(35 * time.Second) // With so few reads, it needs a whole window.
			figures.measure(load)
		})
	})
	figures.within(t, "regional writes", 210*ms)
	figures.within(t, "global writes", 280*ms)
	figures.within(t, "regional reads", 5*ms)
	figures.within(t, "global reads", 5*ms)
}
