package bench

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestAnExactLoadChecksEveryAnswer(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	for _, kind := range []string{Tagged, InOrder, Pool, Shared} {
		t.Run(kind, func(t *testing.T) {
			cluster, opts := startFake(t)
			opts.Kind = kind
			opts.OwnsProcess = true
			opts.Reads, opts.Writes = 1500, 300
			opts.Client.Timeout = time.Minute
			if r := run(t, opts); r.Err() != nil || r.Regions[0].Reads.Count == 0 || !strings.Contains(r.Headline(), " failed=0 ") {
				t.Fatal(r.Tables(), r.Headline())
			}

			opts.SkipLoad = true
			l, err := startLoad(t.Context(), opts)
			if err != nil {
				t.Fatal(err)
			}
			defer l.stop()
			if !l.exact || len(l.pacers) != len(l.regions) {
				t.Fatalf("exact: %t, with %d pacers", l.exact, len(l.pacers))
			}
			cluster.Nodes[1].SetHook(func(args []string, run func() string) string {
				if args[0] == "GET" {
					return fakeserver.Null
				}
				return run()
			})
			for start, wrong := time.Now(), int64(0); wrong == 0; time.Sleep(time.Millisecond) {
				if time.Since(start) > time.Minute {
					t.Fatal("no lost key was noticed")
				}
				l.mu.Lock()
				wrong = l.wrong.Count
				l.mu.Unlock()
			}
		})
	}
}
