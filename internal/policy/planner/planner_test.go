package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const ms = time.Millisecond

// A flow is steady traffic from one region, in keys a second.
type flow struct {
	region        string
	reads, writes float64
	key           func(*rand.Rand) string
}

// A rig runs a planner on samples of some flows, and applies its changes at once.
type rig struct {
	testing.TB
	*Planner
	Cluster
	regions  []string
	rand     *rand.Rand
	now      awake.Time
	flows    []flow
	unheard  string // a region whose samples are lost
	accounts []Account
}

func newRig(t testing.TB, geography string) *rig {
	g, err := geo.Load(geography)
	if err != nil {
		t.Fatal(err)
	}
	var members []wire.Member
	for _, region := range g.Regions {
		members = append(members, wire.Member{Node: wire.NodeID(region + "-1"), Region: region, Voter: true})
	}
	return &rig{
		TB: t, Planner: New(Careful, DefaultBudget), regions: g.Regions, rand: rand.New(rand.NewPCG(1, 2)), now: awake.Time(time.Hour),
		Cluster: Cluster{
			View: roster.New(1, members, roster.Default()), Leader: members[0].Node,
			Distance: func(a, b wire.NodeID) time.Duration {
				return g.RoundTrip(string(a[:len(a)-2]), string(b[:len(b)-2])) / 2
			},
			Silent: func(wire.NodeID) bool { return false },
		},
	}
}

// takeAnyGain has the planner narrow a range however little that gains. It is for tests of which
// regions are dropped, and when, in traffic where the wait for earlier writes leaves only a few
// milliseconds to gain.
func (r *rig) takeAnyGain() { r.policy.Worthwhile = time.Microsecond }

// evenly and zipf draw a number for the format.
func evenly(format string) func(*rand.Rand) string {
	return func(r *rand.Rand) string { return fmt.Sprintf(format, r.IntN(100_000)) }
}

func zipf(format string) func(*rand.Rand) string {
	return func(r *rand.Rand) string { return fmt.Sprintf(format, r.IntN(1<<r.IntN(17))*7919%100_000) }
}

func (r *rig) everywhere(reads, writes float64, key func(*rand.Rand) string) {
	for _, region := range r.regions {
		r.flows = append(r.flows, flow{region, reads, writes, key})
	}
}

// steady adds keys that all regions read unevenly and write evenly.
func (r *rig) steady(reads, writes float64) {
	r.everywhere(reads, 0, zipf("ent:%016d"))
	r.everywhere(0, writes, evenly("ent:%016d"))
}

// draw samples the flows of one region, of which only some keys may count.
func (r *rig) draw(region string, quota int, rate func(flow) float64, counts func(string) bool) (s wire.Sample) {
	var offered float64
	for _, f := range r.flows {
		if f.region == region {
			offered += rate(f) * Interval.Seconds()
		}
	}
	chance := min(float64(quota)/offered, 1)
	for _, f := range r.flows {
		if f.region != region || rate(f) == 0 {
			continue
		}
		for at := r.rand.ExpFloat64(); at < rate(f)*Interval.Seconds()*chance; at += r.rand.ExpFloat64() {
			if key := f.key(r.rand); counts(key) {
				s.Keys = append(s.Keys, key)
			}
		}
	}
	s.Of = uint64(float64(len(s.Keys)) / chance)
	return s
}

func (r *rig) observe() {
	r.now = r.now.Add(Interval)
	for _, m := range r.View.Members {
		reads, writes := Quota(r.View, m)
		local := func(key string) bool { return r.View.Audience([]byte(key)).Includes(m.Node) }
		readRate := func(f flow) float64 { return f.reads }
		if m.Region != r.unheard {
			r.Observe(r.now, m, &wire.Traffic{
				Period:    Interval,
				Local:     r.draw(m.Region, reads, readRate, local),
				Forwarded: r.draw(m.Region, reads, readRate, func(key string) bool { return !local(key) }),
				Writes:    r.draw(m.Region, writes, func(f flow) float64 { return f.writes }, func(string) bool { return true }),
			})
		}
	}
}

// run returns the number of changes.
func (r *rig) run(d time.Duration) (count int) {
	for range d / Interval {
		r.observe()
		advice := r.Plan(r.now, r.Cluster)
		for _, c := range advice.Changes {
			r.View = r.View.WithRoster(&c)
		}
		r.accounts, count = advice.Accounts, count+len(advice.Changes)
	}
	return count
}

func (r *rig) quiet(d time.Duration) {
	r.Helper()
	if before := r.View.Ranges; r.run(d) > 0 {
		r.Fatalf("the roster changed from\n%v\nto\n%v", before, r.View.Ranges)
	}
}

func (r *rig) expect(key string, regions ...string) {
	r.Helper()
	var got []string
	for _, node := range r.View.Audience([]byte(key)).Responders {
		got = append(got, strings.TrimSuffix(string(node), "-1"))
	}
	if !slices.Equal(got, slices.Sorted(slices.Values(regions))) {
		r.Fatalf("%q has the responders %v, not %v, in %v", key, got, regions, r.View.Ranges)
	}
}

func (r *rig) account(key string) Account {
	return r.accounts[slices.IndexFunc(r.accounts, func(a Account) bool { return a.Contains([]byte(key)) })]
}

func (r *rig) order(prefix string, c wire.RosterChange) {
	c.Start, c.End = roster.Interval(prefix)
	r.View = r.View.WithRoster(&c)
}

func TestPrefixesAreFoundWhateverTheirSpelling(t *testing.T) {
	tool.SkipIfShort(t)
	for name, format := range map[string]string{
		"first": "REGION/%d", "second": "match:REGION:%010d", "unmarked": "matchREGION%x", "binary": "\xff\x00REGION\xff%d",
		"deep": "org.example|game|live|REGION|%d|state", "among others": "ent:000000000005REGION%d",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "kestrel")
			r.takeAnyGain()
			r.steady(9000, 60)
			own := func(region string) func(*rand.Rand) string {
				return evenly(strings.Replace(format, "REGION", region, 1))
			}
			for _, region := range r.regions {
				r.flows = append(r.flows, flow{region, 1000, 60, own(region)})
			}
			r.run(8 * time.Second)
			for _, region := range r.regions {
				r.expect(own(region)(r.rand), region)
			}
			for _, stranger := range []string{"", "ent:0000000000000001", "m", "match:east", "eu", "zebra"} {
				r.expect(stranger, r.regions...)
			}
			r.quiet(30 * time.Second)
		})
	}
}

func TestRegionAfterAShard(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	for _, shards := range []int{8, 50} { // the second needs more ranges than there may be
		r := newRig(t, "kestrel")
		r.takeAnyGain()
		r.steady(9000, 10)
		for _, region := range r.regions {
			r.flows = append(r.flows, flow{region, 3000, 300, func(rng *rand.Rand) string {
				return fmt.Sprintf("game:%02d:%s:%d", rng.IntN(shards), region, rng.Uint32())
			}})
		}
		r.run(45 * time.Second)
		r.quiet(30 * time.Second)
		if n := len(r.View.Ranges); n < 70 || n > mostRanges {
			t.Fatalf("%d ranges for %d shards", n, shards)
		}
		for shard := range 8 {
			if shards == 8 {
				r.expect(fmt.Sprintf("game:%02d:euw:1", shard), "euw")
			}
		}
	}
}

func TestNothingIsTakenFromItsReaders(t *testing.T) {
	tool.SkipIfShort(t)
	for name, traffic := range map[string]func(*rig){
		"steady":             func(r *rig) { r.steady(10_000, 125) },
		"as many writes":     func(r *rig) { r.steady(5000, 5000) },
		"a trickle":          func(r *rig) { r.steady(5, 5) },
		"few reads":          func(r *rig) { r.steady(20, 2000) },
		"only writes":        func(r *rig) { r.steady(0, 5000) },
		"thinly read writes": func(r *rig) { r.steady(10_000, 10); r.everywhere(60, 2000, evenly("log:%05d")) },
		"too early to tell":  func(r *rig) { r.steady(20, 1); r.everywhere(0.3, 200, evenly("log:%05d")) },
		"one quiet region":   func(r *rig) { r.steady(100_000, 1000); r.flows[2].reads = 2 },
		"one unheard region": func(r *rig) { r.steady(10_000, 125); r.unheard = "apn" },
		"region named last": func(r *rig) {
			for _, region := range r.regions {
				r.flows = append(r.flows, flow{region, 1000, 100, evenly("match:%d:" + region)})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "kestrel")
			traffic(r)
			r.quiet(time.Minute)
		})
	}
}

func TestReadsThatFollowALoad(t *testing.T) {
	r := newRig(t, "kestrel")
	r.steady(0, 50_000)
	r.quiet(40 * time.Second)
	for i := range r.regions {
		r.flows[i].reads = 10_000
		r.quiet(time.Second)
	}
	r.quiet(10 * time.Second)
}

func TestWriteHeavyKeysThatAreHardlyRead(t *testing.T) {
	r := newRig(t, "kestrel")
	r.steady(10_000, 1)
	r.everywhere(1, 200, evenly("audit:%d"))
	r.run(10 * time.Second)
	r.expect("audit:1", "use")
	r.quiet(time.Minute)

	r.flows = r.flows[:2*len(r.regions)]
	r.run(32 * time.Second)
	if !slices.EqualFunc(r.View.Ranges, roster.Default(), func(a, b wire.Range) bool { return slices.Equal(a.Responders, b.Responders) }) {
		t.Fatalf("a range outlived its writes: %v", r.View.Ranges)
	}
}

func TestKeysThatCountUp(t *testing.T) {
	r := newRig(t, "kestrel")
	r.steady(1000, 10)
	r.flows = append(r.flows, flow{"euw", 100, 100, func(rng *rand.Rand) string {
		return fmt.Sprintf("v2/%d", 1_799_996_380_000+time.Duration(r.now).Milliseconds()-rng.Int64N(500))
	}})
	r.run(10 * time.Second)
	r.quiet(time.Minute)
	r.expect("v2/1800000040000", "euw")
	r.expect("v1/1800000040000", r.regions...)
}

func regional(t *testing.T, reads float64) (*rig, *flow) {
	t.Parallel()
	r := newRig(t, "kestrel")
	r.takeAnyGain()
	r.steady(9*reads, 60)
	r.flows = append(r.flows, flow{"apn", 0, 60, evenly("match:%d")}, flow{"apn", reads, 0, zipf("match:%d")})
	r.run(30 * time.Second)
	r.expect("match:1", "apn")
	return r, &r.flows[len(r.flows)-1]
}

func TestReadersMove(t *testing.T) {
	tool.SkipIfShort(t)
	for _, reads := range []float64{10, 1000, 40_000} {
		t.Run(fmt.Sprint(reads), func(t *testing.T) {
			r, readers := regional(t, reads)
			readers.region = "use"
			r.run(1500 * ms)
			r.expect("match:1", "apn", "use")
			r.run(32 * time.Second)
			r.expect("match:1", "use")
			r.quiet(time.Minute)
			if len(r.View.Ranges) != 3 {
				t.Fatalf("the range is in pieces: %v", r.View.Ranges)
			}
		})
	}
}

func TestANewLeaderChangesNothing(t *testing.T) {
	r, _ := regional(t, 1000)
	r.Planner, r.Leader = New(Careful, DefaultBudget), "usw-1"
	r.quiet(40 * time.Second)
	r.Planner, r.flows = New(Careful, DefaultBudget), nil
	r.quiet(40 * time.Second)
}

func TestBurstsOfReadsAreSeldomForwarded(t *testing.T) {
	tool.SkipIfShort(t)
	r, _ := regional(t, 20)
	forwarded := 0
	for range 16 {
		r.flows = append(r.flows, flow{"sae", 200, 0, evenly("match:%d")})
		forwarded += r.run(2 * time.Second)
		r.flows = r.flows[:len(r.flows)-1]
		r.run(40 * time.Second)
	}
	if forwarded > 6 {
		t.Fatalf("%d of 16 bursts found their region dropped", forwarded)
	}
}

func TestPinnedRangesAreLeftAlone(t *testing.T) {
	r, readers := regional(t, 1000)
	r.order("match:5", wire.RosterChange{Responders: []string{"sae-1"}, Pinned: true})
	readers.region = "use"
	r.run(40 * time.Second)
	r.quiet(5 * time.Second)
	r.expect("match:4", "use")
	r.expect("match:5", "sae")
	r.expect("match:6", "use")
}

func TestBudgets(t *testing.T) {
	r := newRig(t, "wide")
	r.Leader = "euw-1"
	r.steady(10_000, 125)
	r.quiet(10 * time.Second)
	if a := r.account("ent:"); a.Latency <= a.Budget || !strings.Contains(a.OverBudget, "which reads") {
		t.Fatalf("a read-heavy range over its budget is explained as %+v", a)
	}

	r.order("ent:", wire.RosterChange{Responders: []string{wire.Everyone}, Budget: DefaultBudget})
	r.run(time.Second)
	r.quiet(40 * time.Second)
	r.expect("ent:1", "euw", "use")
	if a := r.account("ent:"); a.Latency > a.Budget || a.OverBudget != "" || !strings.Contains(a.Reason, "strict budget") {
		t.Fatalf("a strict range is explained as %+v", a)
	}

	r.order("ent:", wire.RosterChange{Responders: []string{wire.Everyone}, Budget: ms})
	r.run(time.Second)
	r.quiet(5 * time.Second)
	if a := r.account("ent:"); !strings.Contains(a.OverBudget, "whoever responds") {
		t.Fatalf("a budget that cannot be met is explained as %+v", a)
	}
}

// ownPrefixes gives each region a prefix that it alone reads and writes.
func (r *rig) ownPrefixes(reads, writes float64) {
	for _, region := range r.regions {
		r.flows = append(r.flows, flow{region, reads, writes, evenly("match:" + region + ":%d")})
	}
}

// A write waits for the earlier ones (R5), and here there is always one that needs every region.
func TestNoRegionIsDroppedForNothing(t *testing.T) {
	for name, traffic := range map[string]func(*rig){
		"many wide writes":      func(r *rig) { r.steady(9000, 125); r.ownPrefixes(1000, 10) },
		"every region's writes": func(r *rig) { r.steady(9000, 0); r.ownPrefixes(1000, 500) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "kestrel")
			traffic(r)
			r.quiet(40 * time.Second)
		})
	}
}

// A few writes to a key that nobody has read yet, as to a new ban, say nothing of who will read it.
func TestAFewWritesDropNoRegion(t *testing.T) {
	ban := func(*rand.Rand) string { return "ban:3" }
	r := newRig(t, "kestrel")
	r.everywhere(200, 0, zipf("ent:%016d"))
	r.flows = append(r.flows, flow{r.regions[0], 0, 1, ban})
	r.quiet(time.Minute)

	writes := &r.flows[len(r.flows)-1].writes
	*writes = 50
	r.run(10 * time.Second)
	if len(r.View.Audience([]byte("ban:3")).Responders) == len(r.regions) {
		t.Fatal("many writes have dropped no region either")
	}
	*writes = 0.1
	r.flows = append(r.flows, flow{r.regions[0], 0, 2, evenly("ent:%016d")})
	r.run(40 * time.Second)
	r.expect("ban:3", r.regions...)
}

// No one of these drops would gain anything while the other prefixes waited for every region.
func TestDropsThatPayOnlyTogether(t *testing.T) {
	r := newRig(t, "kestrel")
	r.steady(9000, 1)
	r.ownPrefixes(1000, 60)
	r.run(10 * time.Second)
	for _, region := range r.regions {
		r.expect("match:"+region+":1", region)
	}
	r.quiet(40 * time.Second)
}

func TestAnAccountCountsTheWaitForEarlierWrites(t *testing.T) {
	const budget = 120 * ms
	r := newRig(t, "kestrel")
	r.steady(9000, 0)
	r.flows = append(r.flows, flow{"use", 1000, 100, evenly("near:%d")})
	r.order("near:", wire.RosterChange{Responders: []string{"use"}, Budget: budget})
	r.run(10 * time.Second)
	alone := r.account("near:")
	if alone.Latency > budget || alone.Behind != "" || alone.OverBudget != "" {
		t.Fatalf("the only range that is written is explained as %+v", alone)
	}

	r.flows = append(r.flows, flow{"use", 0, 100, evenly("ent:%016d")})
	r.run(10 * time.Second)
	a, wide := r.account("near:"), r.account("ent:")
	if a.Latency < wide.Latency-ms || a.Wait < wide.Latency-ms {
		t.Errorf("beside writes that take %v, a range is explained as %+v", wide.Latency, a)
	}
	const cause = `behind earlier writes to the keys from the start up to "near:"`
	if !strings.Contains(a.OverBudget, cause) || !strings.Contains(a.Behind, cause) {
		t.Errorf("a strict budget that other writes break is explained as %+v", a)
	}
	if wide.Behind != "" {
		t.Errorf("the slowest range is explained as %+v", wide)
	}
}

// BenchmarkPlan times one plan on a full window, which the leader's loop waits for.
func BenchmarkPlan(b *testing.B) {
	r := newRig(b, "kestrel")
	r.steady(360_000, 2500)
	for _, region := range r.regions {
		r.flows = append(r.flows, flow{region, 40_000, 2500, evenly("match:" + region + ":%010d")})
	}
	r.run(Careful.Window)
	for b.Loop() {
		b.StopTimer()
		r.observe()
		b.StartTimer()
		r.Plan(r.now, r.Cluster)
	}
}
