package bench

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/lab/tool"
)

// forStockKinds runs a test for each stock kind, on a loaded cluster of its own.
func forStockKinds(t *testing.T, test func(*testing.T, *fakeserver.Cluster, *Options)) {
	for _, kind := range []string{InOrder, Pool, Shared} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			cluster, opts := startFake(t)
			opts.Kind = kind
			opts.Workload = Regional // whose keys include the others'
			if err := Preload(t.Context(), opts); err != nil {
				t.Fatal(err)
			}
			opts.Workload = Steady
			opts.SkipLoad = true
			test(t, cluster, opts)
		})
	}
}

func TestStockKindsPassOnAnHonestCluster(t *testing.T) {
	forStockKinds(t, func(t *testing.T, cluster *fakeserver.Cluster, opts *Options) {
		var commands atomic.Int64
		node := cluster.Nodes[1]
		node.SetHook(func(args []string, run func() string) string {
			if args[0] != "INFO" {
				commands.Add(1)
			}
			return run()
		})
		taggedBefore := node.Commands.Load()
		opts.Workload = Regional
		r := run(t, opts)
		if line := r.Headline(); !strings.Contains(line, " failed=0 client="+opts.Kind+" ") {
			t.Fatal(r.Tables(), line)
		}
		for _, region := range r.Regions {
			if min(region.ReadBacks.Count, region.Ping.Count, region.RegionalWrites.Count) == 0 {
				t.Fatal(r.Tables())
			}
		}
		// Only the monitor and the search for loaded keys use TAGGED.
		if tagged := node.Commands.Load() - taggedBefore; tagged > commands.Load()/10 {
			t.Errorf("%d tagged commands among %d", tagged, commands.Load())
		}
	})
}

func TestStockKindsCatchADishonestNode(t *testing.T) {
	tool.SkipIfShort(t)
	type lie = func(cache *sync.Map, args []string, run func() string) string
	for name, tc := range map[string]struct {
		command string
		lie     lie
		want    error
	}{
		"caches reads": {"GET", func(cache *sync.Map, args []string, run func() string) string {
			reply, _ := cache.LoadOrStore(args[1], run())
			return reply.(string)
		}, errStale},
		"answers with another key": {"GET", func(cache *sync.Map, _ []string, run func() string) string {
			reply := run()
			if reply == fakeserver.Null {
				return reply
			}
			first, _ := cache.LoadOrStore("", reply)
			return first.(string)
		}, errNeverWritten},
		"drops writes": {"SET", func(*sync.Map, []string, func() string) string { return "+OK\r\n" }, errStale},
		"applies refused writes": {"SET", func(_ *sync.Map, _ []string, run func() string) string {
			run()
			return "-TRYAGAIN\r\n"
		}, errVoidWrite},
	} {
		t.Run(name, func(t *testing.T) {
			forStockKinds(t, func(t *testing.T, cluster *fakeserver.Cluster, opts *Options) {
				var cache sync.Map
				cluster.Nodes[1].SetHook(func(args []string, run func() string) string {
					if args[0] != tc.command {
						return run()
					}
					return tc.lie(&cache, args, run)
				})
				r := run(t, opts)
				if !strings.Contains(r.Tables(), tc.want.Error()) || !strings.HasPrefix(r.Headline(), "WRONG") {
					t.Fatal(r.Tables(), r.Headline())
				}
			})
		})
	}
}

// A write whose fate the client cannot know is no wrong answer, nor is a late reply.
func TestStockKindsDoNotBlameLostOrLateReplies(t *testing.T) {
	forStockKinds(t, func(t *testing.T, cluster *fakeserver.Cluster, opts *Options) {
		var writes, reads atomic.Int64
		cluster.Nodes[1].SetHook(func(args []string, run func() string) string {
			reply := run()
			// The load starts before the timing does, so on a busy machine the first late reply is not counted.
			if args[0] == "MGET" && reads.Add(1)%40 == 3 {
				time.Sleep(250 * time.Millisecond)
			}
			if args[0] != "SET" {
				return reply
			}
			switch writes.Add(1) % 40 {
			case 10:
				return fakeserver.HangUp
			case 20, 30:
				return "-UNKNOWN no answer in time\r\n"
			}
			return reply
		})
		opts.Client.Timeout = 100 * time.Millisecond
		r := run(t, opts)
		if b := r.Regions[1]; r.Err() != nil || b.Writes.Failed == 0 || b.Reads.Failed == 0 {
			t.Fatal(r.Tables())
		}
	})
}

// Each kind must show the waits that define it. One node takes half a second over one command.
func TestWhoWaitsBehindASlowCommand(t *testing.T) {
	const delay = 500 * time.Millisecond
	for slow, delaysReads := range map[string]map[string]bool{
		"SET":  {Shared: true},
		"MGET": {Shared: true, InOrder: true, Pool: true}, // the pool has one connection
	} {
		t.Run(slow, func(t *testing.T) {
			forStockKinds(t, func(t *testing.T, cluster *fakeserver.Cluster, opts *Options) {
				var once sync.Once
				var stalled atomic.Bool
				var readsMeanwhile, pingsMeanwhile atomic.Int64
				cluster.Nodes[1].SetHook(func(args []string, run func() string) string {
					switch {
					case args[0] == slow:
						once.Do(func() {
							stalled.Store(true)
							time.Sleep(delay)
							stalled.Store(false)
						})
					case !stalled.Load():
					case args[0] == "GET":
						readsMeanwhile.Add(1)
					case args[0] == "PING":
						pingsMeanwhile.Add(1)
					}
					return run()
				})
				opts.Client.ConnsPerNode = 1
				r := run(t, opts)
				want := delaysReads[opts.Kind]
				if waited := readsMeanwhile.Load() == 0; waited != want || pingsMeanwhile.Load() == 0 {
					t.Errorf("%d reads and %d PINGs went past", readsMeanwhile.Load(), pingsMeanwhile.Load())
				}
				if want && r.Regions[1].Reads.P50 < millis(delay/10) {
					t.Error("the wait was not counted\n", r.Tables())
				}
			})
		})
	}
}

func TestARegionHasItsStatedConnections(t *testing.T) {
	for _, tc := range []struct {
		kind  string
		reads float64 // in each of three regions
		want  int
	}{{InOrder, 4000, 4}, {InOrder, 400_000, 4}, {InOrder, 800_000, 4}, {Shared, 4000, 4}, {Pool, 20_000, 80}, {Pool, 400_000, 1600}} {
		_, opts := startFake(t)
		opts.Kind = tc.kind
		opts.Reads = 3 * tc.reads
		regions, _ := opts.regions()
		l := &load{opts: opts, regions: regions, driven: []int{0}, workload: newWorkload(opts, regions)}
		l.addLane(0)
		newPacers(l, l.streams())
		got := 0
		for _, ln := range l.lanes {
			s := &stockClient{}
			s.opts.Addrs = opts.addrs("a")
			l.layOut(s, ln)
			for _, c := range s.conns {
				if c.idle != nil {
					c.idle()
				}
			}
			switch reads := s.byClass[uncontendedReads].(type) {
			case *pipelines:
				got += len(reads.conns)
			case *pool:
				got += len(reads.free)
			}
		}
		if got != tc.want {
			t.Errorf("%s at %.0f reads: %d connections in %d lanes, want %d", tc.kind, tc.reads, got, len(l.lanes), tc.want)
		}
	}
}

func TestSpoolNeverWaitsAndKeepsOrder(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer func() { _ = listener.Close() }()
	near, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	defer func() { _ = near.Close() }()
	far, err := listener.Accept()
	must(err)
	defer func() { _ = far.Close() }()
	s, err := newSpool(near.(*net.TCPConn))
	must(err)

	sent := make([]byte, 32<<20) // more than the kernel buffers
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	for rest := sent; len(rest) > 0; rest = rest[1<<16:] {
		_, err := s.Write(rest[:1<<16])
		must(err)
	}
	received := make([]byte, len(sent))
	_, err = io.ReadFull(far, received)
	must(err)
	if !bytes.Equal(sent, received) {
		t.Fatal("the bytes arrived out of order")
	}
}

func TestOnlyTheHotRegionsReadTheSecondRange(t *testing.T) {
	cluster, opts := startFake(t)
	opts.Kind = InOrder
	opts.Workload = Hot
	opts.HotRegions = []string{"a", "c"}
	var nearbyReads [3]atomic.Int64
	for i, node := range cluster.Nodes {
		node.SetHook(func(args []string, run func() string) string {
			if args[0] == "GET" && strings.HasPrefix(args[1], "ent:near:") {
				nearbyReads[i].Add(1)
			}
			return run()
		})
	}
	r := run(t, opts)
	for i, region := range r.Regions {
		reads := nearbyReads[i].Load()
		if r.Err() != nil || region.RegionalWrites.Count == 0 || (reads == 0) != (region.Region == "b") {
			t.Fatal(region.Region, reads, r.Tables())
		}
	}
}

func TestMixedPipelinesAreTimedApart(t *testing.T) {
	_, opts := startFake(t)
	opts.Workload = Regional
	opts.Writes = 0
	opts.MixedPipelines = 200
	r := run(t, opts)
	for _, region := range r.Regions {
		if mixed := region.MixedWrites; mixed.Count == 0 || mixed.Count%2 != 0 || mixed.Failed+region.Writes.Count > 0 {
			t.Fatal(r.Tables())
		}
	}
	if r.Err() != nil {
		t.Fatal(r.Err())
	}
}

func TestStockKindsGiveEachWriteATokenOfItsOwn(t *testing.T) {
	forStockKinds(t, func(t *testing.T, _ *fakeserver.Cluster, opts *Options) {
		opts.Client.DisableOnce = false
		r := request{load: &load{opts: opts}}
		if sent := r.beginWrite(new(client.Command), "SET").AppendTo(nil); !bytes.HasPrefix(sent, []byte("*3\r\n$4\r\nONCE\r\n")) {
			t.Errorf("a write begins with %q", sent)
		}
		if err := run(t, opts).Err(); err != nil { // A token that came twice would lose a write.
			t.Error(err)
		}
	})
}
