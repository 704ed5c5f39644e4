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
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/lab/bench"
	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/sys/config"
)

// A oneNode sets single servers side by side on the same cores, with no distance, and no
// gateway in the way but etcd's. So it shows what a server's own writes do to its reads, which the
// round trips of the other comparison would hide. Keep this program off the server's cores:
//
//	taskset -c 4-11 go run -C compare . one-node --cores 0-3 --systems "perch valkey"
type oneNode struct {
	setting
	steps     int
	memory    string // Perch's bound
	ioThreads int    // Valkey's
}

// A step is one stretch of load. Its times are in milliseconds.
type step struct {
	Reads    bench.Latency `json:"reads"`
	Ping     bench.Latency `json:"ping"`
	Writes   bench.Latency `json:"writes"`
	Lateness bench.Millis  `json:"lateness_p99_ms"`
	KeysRead float64       `json:"keys_read_per_s"`
	Cores    float64       `json:"cores"` // that the server kept busy
	Lapses   int64         `json:"lease_lapses"`
}

func runOneNode(ctx context.Context) error {
	var o oneNode
	o.geography = &geo.Geography{Regions: []string{"here"}}
	o.load = bench.Options{Workload: bench.Steady, WarmUp: time.Second, MaxLateness: time.Millisecond, OwnsProcess: true}
	flags := flag.NewFlagSet("one-node", flag.ExitOnError)
	flags.Uint64Var(&o.load.Keys, "keys", 10_000_000, "keys to load")
	flags.Float64Var(&o.load.Reads, "reads", 100_000, "keys read a second while latency is measured")
	flags.Float64Var(&o.load.Writes, "writes", 25_000, "writes a second, throughout")
	flags.StringVar(&o.load.Kind, "client", bench.InOrder, "in-order, pool or shared; or tagged, for Perch alone")
	flags.IntVar(&o.load.Client.ConnsPerNode, "connections", 0, "connections for reads (default: as in perch bench)")
	flags.IntVar(&o.steps, "steps", 6, "how often to measure latency")
	flags.DurationVar(&o.load.Duration, "duration", 10*time.Second, "how long a step is")
	flags.DurationVar(&o.peakTime, "peak", 0, "how long to measure each peak rate of reads or writes (0: do not)")
	flags.StringVar(&o.serverCores, "cores", "0-3", "the server's cores")
	flags.StringVar(&o.perch, "perch", "", "the perch `binary` (default: build this checkout's)")
	flags.StringVar(&o.memory, "memory", "16GiB", "Perch's bound on its memory")
	flags.IntVar(&o.ioThreads, "io-threads", 1, "Valkey's threads, the main one included")
	only := flags.String("systems", "perch valkey", "the systems to run: perch, valkey, valkey-aof, kvrocks or etcd")
	asJSON := flags.Bool("json", false, "print every step, as JSON")
	_ = flags.Parse(os.Args[2:]) // it exits on an error
	o.cores = []string{o.serverCores}
	for _, name := range strings.Fields(*only) {
		k, err := findKind(o.kinds(), name)
		if err != nil {
			return err
		}
		r, err := o.measure(ctx, k, o.drive)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if !*asJSON {
			fmt.Print(r.summary())
		} else if err := json.NewEncoder(os.Stdout).Encode(r); err != nil {
			return err
		}
	}
	return nil
}

func (o *oneNode) kinds() []kind {
	threads := []string{"--io-threads", strconv.Itoa(o.ioThreads)}
	return []kind{
		{"Perch", o.startPerch},
		{"Valkey", slices.Concat(valkey, threads).startAlone},
		{"Valkey-AOF", slices.Concat(durableValkey, threads).startAlone},
		{"Kvrocks", kvrocks.startAlone},
		{"etcd", startEtcd},
	}
}

// startAlone gives the server a gateway that only loads the keys.
func (r redisServer) startAlone(ctx context.Context, _ *setting, h *host) (*system, error) {
	sys, address, err := r.spawn(ctx, h)
	if err != nil {
		return nil, err
	}
	sys.direct = address
	const loaders = 16
	return sys, addRedisGateway(ctx, sys.cluster, "here", address, loaders)
}

func (o *oneNode) startPerch(ctx context.Context, _ *setting, h *host) (*system, error) {
	binary, err := o.perchBinary(ctx, h)
	if err != nil {
		return nil, err
	}
	client, err1 := freeAddress()
	peer, err2 := freeAddress()
	admin, err3 := freeAddress()
	cluster := &config.Cluster{Name: "one", Nodes: []config.Node{{Name: "only", Region: "here", Client: client, Peer: peer, Admin: admin, Voter: true}}}
	file := filepath.Join(h.dir, "cluster.toml")
	if err := errors.Join(err1, err2, err3, os.WriteFile(file, cluster.Marshal(), 0o644)); err != nil {
		return nil, err
	}
	sys := &system{cluster: cluster, direct: client, readers: redisReaders(client), writer: redisWriter(client)}
	sys.pid, err = h.spawn(ctx, "server", nil, binary, "serve", "--config", file, "--node", "only", "--data", "data", "--memory", o.memory)
	if err != nil {
		return nil, err
	}
	return sys, await(ctx, func(ctx context.Context) error {
		return exec.CommandContext(ctx, binary, "init", "--config", file).Run()
	})
}

func (o *oneNode) drive(ctx context.Context, sys *system, r *result) error {
	load := o.loadFor(sys)
	if sys.direct == "" {
		load.Kind = bench.Tagged // a gateway answers in any order
	}
	log.Printf("%s: loading %d keys", r.Name, load.Keys)
	if err := bench.Preload(ctx, &load); err != nil {
		return err
	}
	load.SkipLoad = true
	for range o.steps {
		load.Seed = uint64(rand.Uint32())
		s, err := measureStep(ctx, sys, &load)
		if err != nil {
			return err
		}
		r.Steps = append(r.Steps, s)
	}
	if err := o.measurePeaksUnderWrites(ctx, sys, r); err != nil || o.peakTime == 0 {
		return err
	}
	return o.measurePeak(ctx, sys, o.serverCores, sys.writer, r)
}

func measureStep(ctx context.Context, sys *system, load *bench.Options) (step, error) {
	start := time.Now()
	before, err1 := cpuSeconds(sys.pid)
	report, err2 := bench.Run(ctx, load)
	after, err3 := cpuSeconds(sys.pid)
	if err := errors.Join(err1, err2, err3); err != nil {
		return step{}, err
	}
	log.Print(report.Headline())
	r := report.Regions[0]
	return step{
		Reads: r.Reads, Ping: r.Ping, Writes: r.Writes, Lateness: report.Lateness,
		KeysRead: r.ReadsPerSecond, Cores: (after - before) / time.Since(start).Seconds(), Lapses: r.LeaseLapses,
	}, report.Err()
}

// summary gives each figure's median over the steps, and its range.
func (r *result) summary() string {
	var b strings.Builder
	figure := func(name string, of func(step) float64) {
		var values []float64
		for _, s := range r.Steps {
			values = append(values, of(s))
		}
		slices.Sort(values)
		last := len(values) - 1
		fmt.Fprintf(&b, " %s %.2f (%.2f-%.2f),", name, (values[last/2]+values[len(values)/2])/2, values[0], values[last])
	}
	b.WriteString(r.Name + ":")
	if len(r.Steps) > 0 {
		figure("read p50", func(s step) float64 { return float64(s.Reads.P50) })
		figure("p99", func(s step) float64 { return float64(s.Reads.P99) })
		figure("p99.9", func(s step) float64 { return float64(s.Reads.P999) })
		figure("PING p99", func(s step) float64 { return float64(s.Ping.P99) })
		figure("write p99", func(s step) float64 { return float64(s.Writes.P99) })
		figure("generator late", func(s step) float64 { return float64(s.Lateness) })
		figure("million keys a second", func(s step) float64 { return s.KeysRead / 1e6 })
		figure("cores", func(s step) float64 { return s.Cores })
		figure("lapses", func(s step) float64 { return float64(s.Lapses) })
	}
	for _, p := range r.Peaks {
		fmt.Fprintf(&b, " %s %d a second and %d a CPU-second,", p.Reader, p.PerSecond, p.PerCPUSecond)
	}
	return strings.TrimSuffix(b.String(), ",") + "\n"
}
