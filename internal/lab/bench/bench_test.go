package bench

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/sys/config"
)

func startFake(t *testing.T) (*fakeserver.Cluster, *Options) {
	cluster := fakeserver.Start(t, "a", "b", "c")
	return cluster, &Options{
		RegionalPrefix: "match:REGION:", RegionalReads: 0.1,
		Cluster: &cluster.Config, Workload: Steady, Seed: 1, Keys: minKeys, Reads: 6000, Writes: 1500,
		Duration: 400 * time.Millisecond, MaxLateness: time.Minute,
		Client: client.Options{DisableRetries: true, DisableHedging: true, DisableFallback: true, DisableOnce: true},
	}
}

func run(t *testing.T, opts *Options) *Report {
	t.Helper()
	r, err := Run(t.Context(), opts)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := json.Marshal(r); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestWorkloadsPassOnAnHonestCluster(t *testing.T) {
	_, opts := startFake(t)
	for i, workload := range []string{Regional, Hot, Steady, Steady, Sessions} {
		opts.Workload, opts.SkipLoad = workload, i == 1 || i == 2
		r := run(t, opts)
		if r.Err() != nil || !strings.HasPrefix(r.Headline(), workload+" read_p99_ms=") || !strings.Contains(r.Headline(), " failed=0 ") {
			t.Fatal(r.Tables(), r.Headline())
		}
		for _, region := range r.Regions {
			if region.ReadBacks.Count == 0 || region.Ping.Count == 0 || (region.RegionalWrites.Count > 0) != (workload == Regional) {
				t.Fatal(r.Tables())
			}
		}
	}
}

// A write that outlived its run could land after the next one has loaded its keys, and be taken for a stale value.
func TestARunLeavesNoWriteOnItsWay(t *testing.T) {
	cluster, opts := startFake(t)
	opts.Duration, opts.Client.Timeout = 100*time.Millisecond, time.Minute
	var ended atomic.Bool
	var late atomic.Int64
	for _, node := range cluster.Nodes {
		node.SetHook(func(args []string, run func() string) string {
			if args[0] == "SET" {
				time.Sleep(2 * time.Millisecond) // so that writes queue
				if ended.Load() {
					late.Add(1)
				}
			}
			return run()
		})
	}
	run(t, opts)
	ended.Store(true)
	time.Sleep(50 * time.Millisecond)
	if n := late.Load(); n > 0 {
		t.Errorf("%d writes took effect after the run", n)
	}
}

func TestARegionsPacersAreCountedTogether(t *testing.T) {
	defer func(usual float64) { pacerCapacity = usual }(pacerCapacity)
	pacerCapacity = 600 // which makes four in each region
	_, opts := startFake(t)
	r := run(t, opts)
	for _, region := range r.Regions {
		if r.Err() != nil || region.ReadsPerSecond < opts.Reads/3/2 || region.WritesPerSecond < opts.Writes/3/2 {
			t.Fatal(r.Tables())
		}
	}
}

func TestGeneratorsShareACluster(t *testing.T) {
	_, opts := startFake(t)
	opts.SkipLoad = true
	if _, err := Run(t.Context(), opts); err == nil || !strings.Contains(err.Error(), "--skip-load") {
		t.Fatalf("without keys, got %v", err)
	}
	opts.SkipLoad = false
	if err := Preload(t.Context(), opts); err != nil {
		t.Fatal(err)
	}
	var generators sync.WaitGroup
	for i, region := range []string{"a", "b", "c", "c"} {
		opts := *opts
		opts.Regions, opts.SkipLoad, opts.Seed = []string{region}, true, uint64(i)
		generators.Go(func() {
			if r, err := Run(t.Context(), &opts); err != nil || r.Err() != nil || len(r.Regions) != 1 {
				t.Errorf("got %+v, %v", r, err)
			}
		})
	}
	generators.Wait()
}

func TestCatchesADishonestNode(t *testing.T) {
	var cache sync.Map
	for name, tc := range map[string]struct {
		command string
		lie     fakeserver.Hook
		want    error
	}{
		"caches reads": {"GET", func(args []string, run func() string) string {
			reply, _ := cache.LoadOrStore(args[1], run())
			return reply.(string)
		}, errStale},
		"loses keys":   {"GET", func([]string, func() string) string { return fakeserver.Null }, errStaleAbsence},
		"drops writes": {"SET", func([]string, func() string) string { return "+OK\r\n" }, errStale},
		"garbles values": {"MGET", func(_ []string, run func() string) string {
			reply := []byte(run())
			reply[len(reply)-3]++
			return string(reply)
		}, errNeverWritten},
		"applies refused writes": {"SET", func(_ []string, run func() string) string { run(); return "-TRYAGAIN\r\n" }, errVoidWrite},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, opts := startFake(t)
			if err := Preload(t.Context(), opts); err != nil {
				t.Fatal(err)
			}
			cluster.Nodes[1].SetHook(func(args []string, run func() string) string {
				if args[0] != tc.command || strings.HasSuffix(args[1], "099") || strings.HasSuffix(args[1], "889") {
					return run() // also for the keys by which a loading is recognized
				}
				return tc.lie(args, run)
			})
			opts.SkipLoad = true
			r := run(t, opts)
			if !strings.Contains(r.Tables(), tc.want.Error()) || !strings.HasPrefix(r.Headline(), "WRONG") || r.Err() == nil {
				t.Fatal(r.Tables(), r.Headline())
			}
		})
	}
}

func TestRefusalsAreInfinitelySlowAndLatenessVoids(t *testing.T) {
	cluster, opts := startFake(t)
	var reads atomic.Int64
	cluster.Nodes[2].SetHook(func(args []string, run func() string) string {
		if args[0] == "GET" && reads.Add(1)%10 == 0 {
			return "-NOLEASE cut off\r\n"
		}
		return run()
	})
	opts.MaxLateness = 0
	r := run(t, opts)
	if !strings.HasPrefix(r.Headline(), "VOID steady read_p99_ms=inf ") || r.Regions[0].Reads.Failed > 0 || math.IsInf(float64(r.Regions[2].Reads.P50), 1) {
		t.Fatal(r.Tables(), r.Headline())
	}
}

// pausable pauses the nodes of a fake cluster. It has no other faults.
type pausable struct {
	Faults
	*fakeserver.Cluster
}

func (p pausable) node(name string) *fakeserver.Node {
	return p.Nodes[slices.IndexFunc(p.Nodes, func(n *fakeserver.Node) bool { return n.Name == name })]
}
func (p pausable) Pause(name string) error  { p.node(name).Pause(); return nil }
func (p pausable) Resume(name string) error { p.node(name).Resume(); return nil }

func TestTrials(t *testing.T) {
	cluster, opts := startFake(t)
	cluster.Nodes[2].SetHook(func(args []string, run func() string) string {
		if args[0] == "SET" {
			return "-TRYAGAIN\r\n"
		}
		return run()
	})
	fault, err := ParseFault("pause:responder:200ms")
	if err != nil {
		t.Fatal(err)
	}
	r, err := RunTrials(t.Context(), opts, TrialOptions{Cluster: pausable{Cluster: cluster}, Fault: fault, Count: 2, Calm: 2 * pollPeriod})
	if err != nil || r.Err() != nil {
		t.Fatal(err, r)
	}
	t.Log(r.Tables(), r.Headline())
	// The failing region counts in the first trial. In the second it is the stopped one.
	first, second := r.Trials[0], r.Trials[1]
	if first.Target != "b-1" || first.FailedWrites == 0 || second.Target != "c-2" || second.FailedWrites != 0 || r.Worst.FailedWrites != first.FailedWrites {
		t.Fail()
	}
}

func TestFaultTargets(t *testing.T) {
	c := cast{leader: "b1", backup: "c1", trial: 1, nodes: []config.Node{
		{Name: "a1", Region: "a", Voter: true}, {Name: "b1", Region: "b", Voter: true}, {Name: "b2", Region: "b"}, {Name: "c1", Region: "c", Voter: true},
	}}
	for spec, want := range map[string]string{
		"pause": "b1", "pause:leader+backup:2s": "b1+c1", "kill:responder": "b2", "kill:b": "b1+b2", "cut:leader": "b",
		"cutlink": "a1+c1", "cutlink:leader+a": "b1+a1", "rolling:1s": "b1", "scale:10s": "",
		"flood": "error", "scale:leader": "error", "pause:nobody": "error", "cutlink:leader": "error", "pause:leader:soon": "error",
	} {
		var targets []string
		f, err := ParseFault(spec)
		if err == nil {
			_, targets, err = f.resolve(c)
		}
		if got := strings.Join(targets, "+"); (err != nil) != (want == "error") || err == nil && got != want {
			t.Errorf("%s: got %q, %v; want %s", spec, got, err, want)
		}
	}
}

func ms(n int) instant { return instant(n) * instant(time.Millisecond) }

func TestTrialFigures(t *testing.T) {
	// A write every 10 ms takes 200 ms. Those in flight at the fault are
	// answered 700 ms after it, and one fails.
	e := episode{began: ms(2000), held: ms(2005), ended: ms(7000)}
	for _, wakingStall := range []int{200, 500} {
		var writes timeline
		for due := 0; due < 9000; due += 10 {
			answered := ms(due + 200)
			switch {
			case due == 3000:
				answered = never
			case due > 1800 && due < 2500:
				answered = ms(2700)
			case due >= 7000:
				answered = max(answered, ms(7000+wakingStall))
			}
			writes = append(writes, timedWrite{ms(due), answered})
		}
		var got Trial
		got.addWrites(writes, 0, e)
		if got.UsualStall != 200 || got.Stall != 890 || got.Resume != 700 || got.WakingStall != Millis(wakingStall) ||
			(got.SecondStalls == 1) != (wakingStall == 500) || got.FailedWrites != 1 || int(got.SettledP99) != 200 {
			t.Errorf("%+v", got)
		}
	}
}

func TestLocalAgainOutlastsARestartAndARelapse(t *testing.T) {
	var n watchedNode
	for at, counts := range [][2]string{{"900", "70"}, {"0", "1"}, {"1", "1"}, {"2", "2"}, {"3", "2"}, {"4", "2"}, {"5", "2"}} {
		n.add(ms(500*at), map[string]string{"perch_lease": "held", "perch_reads_local": counts[0], "perch_reads_forwarded": counts[1]})
	}
	if got, last := n.localAgain(0), n.samples[6].counters; got != ms(2000) || last[readsLocal] != 905 || last[readsForwarded] != 72 {
		t.Fatalf("local at %v, with counters %v", got.since(0), last)
	}
}

func TestFloors(t *testing.T) {
	for name, want := range map[string]Millis{"kestrel": 265, "wide": 320} {
		g, err := geo.Load(name)
		if err != nil {
			t.Fatal(err)
		}
		opts := &Options{Geography: g, Cluster: new(config.Cluster)}
		for _, region := range g.Regions {
			opts.Cluster.Nodes = append(opts.Cluster.Nodes, config.Node{Region: region, Voter: true})
		}
		if got := newLayout(opts, nil).bestFloor(); got != want {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}

func TestSteadyHasItsStatedMix(t *testing.T) {
	const requests = 200_000
	w, rng := newWorkload(&Options{Workload: Steady, Keys: 1_000_000}, nil), rand.New(rand.NewPCG(1, 1))
	reads := map[key]float64{}
	var byFamily [firstRegional]float64
	var total, bansFound float64
	for range requests {
		for _, k := range w.nextRead(nil, 0, rng) {
			total++
			reads[k]++
			byFamily[k.family()]++
			if k.family() == bans && k.preloaded() {
				bansFound++
			}
		}
	}
	near := func(what string, got, want float64) {
		if math.Abs(got/want-1) > 0.02 {
			t.Errorf("%s: got %.4f, want %.4f", what, got, want)
		}
	}
	near("requests for each key", requests/total, w.requestsPerKey())
	near("entitlements", byFamily[entitlements]/total, 0.6)
	near("bans", byFamily[bans]/total, 0.3)
	near("absent bans", 1-bansFound/byFamily[bans], 0.99)
	near("the hottest key", reads[entitlements.key(0)]/byFamily[entitlements], 1/15.26)
}
