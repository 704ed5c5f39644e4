// Compare runs one workload and geography against Perch, etcd, Valkey and Kvrocks on this
// machine, and draws the charts. It is a module of its own, so that Perch does not
// depend on etcd. It needs Linux, taskset, valkey-server, valkey-benchmark and kvrocks.
//
//	go run -C compare . --out ../journal/runs/charts
//
// With one-node as its first argument, it measures single servers instead: see onenode.go.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/perchdb/perch/internal/lab/bench"
	"github.com/perchdb/perch/internal/lab/geo"
)

// A setting is what all systems have in common.
type setting struct {
	geography      *geo.Geography
	load           bench.Options // without the cluster
	cores          []string      // each a list for taskset
	peakTime       time.Duration
	maxClockOffset time.Duration // Perch's
	serverCores    string        // a list for taskset, if servers are to start on those alone
	perch          string        // the binary, if it is not to be built
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == "etcd" { // this program is etcd's binary too
		etcdmain.Main(os.Args[1:])
		return
	}
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	compare := run
	if len(os.Args) > 1 && os.Args[1] == "one-node" {
		compare = runOneNode
	}
	if err := compare(ctx); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	s := setting{load: bench.Options{Workload: bench.Steady, WarmUp: 3 * time.Second, MaxLateness: time.Millisecond, Seed: uint64(rand.Uint32())}}
	flag.Uint64Var(&s.load.Keys, "keys", 1_000_000, "keys to load")
	flag.Float64Var(&s.load.Reads, "reads", 10_000, "keys read a second while latency is measured; all systems must be able to carry it")
	flag.Float64Var(&s.load.Writes, "writes", 125, "writes a second, throughout")
	flag.DurationVar(&s.load.Duration, "duration", 30*time.Second, "how long to measure latency (0: do not)")
	flag.DurationVar(&s.peakTime, "peak", 10*time.Second, "how long to measure each peak read rate (0: do not)")
	flag.StringVar(&s.perch, "perch", "", "the perch `binary` (default: build this checkout's)")
	flag.DurationVar(&s.maxClockOffset, "max-clock-offset", time.Millisecond, "how far apart Perch's clocks may be")
	geography := flag.String("geography", "kestrel", "kestrel, wide, far or a TOML `file`")
	cores := flag.String("cores", "0 0-3", "the sets of cores on which to measure a server's peak")
	only := flag.String("systems", "perch etcd valkey kvrocks", "the systems to run")
	out := flag.String("out", "charts", "the `folder` for results.json and the charts")
	// Output only: pass it after a change to the charts, to save a run (not measured). No journal entry covers it.
	redraw := flag.Bool("redraw", false, "run nothing, and draw the results.json that is there")
	flag.Parse()
	if *redraw {
		return drawSaved(*out)
	}
	s.cores = strings.Fields(*cores)
	if s.geography, err = geo.Load(*geography); err != nil {
		return err
	}
	results := results{Regions: s.geography.Regions, Seed: s.load.Seed}
	for _, name := range strings.Fields(*only) {
		k, err := findKind(systems, name)
		if err != nil {
			return err
		}
		r, err := s.measure(ctx, k, s.drive)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		results.Systems = append(results.Systems, r)
	}
	return results.save(*out)
}

func (r *results) save(dir string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	fmt.Printf("%s\n", text)
	if err := errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(filepath.Join(dir, "results.json"), append(text, '\n'), 0o644)); err != nil {
		return err
	}
	return r.draw(dir)
}

func drawSaved(dir string) error {
	var r results
	text, err := os.ReadFile(filepath.Join(dir, "results.json"))
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err != nil {
		return err
	}
	return r.draw(dir)
}
