package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/lab/bench"
	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/geo"
)

// benchFlags holds the command line of perch bench.
type benchFlags struct {
	load   bench.Options
	trials bench.TrialOptions
	dev    devcluster.Options

	config, geography, fault, cache string
	once, resilient                 bool
	loadOnly, json                  bool
}

func newBenchCommand() *cobra.Command {
	var b benchFlags
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Put a load on a cluster, check every answer and report latencies by region",
		Long: `Put an open-loop load on a cluster, check every answer and report latencies by
region. Without --config, it starts a cluster on this machine for the run. With
it, it overwrites keys that begin with ent:, ban: and match:.

The last line has the worst region's figures. See docs/benchmarking.md.

` + linksHelp,
		Example: `  perch bench
  perch bench --workload hot --client in-order --config perch-dev/cluster.toml
  perch bench --fault pause:leader:5s --trials 20 --reads 8000 --writes 1000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := b.complete(cmd); err != nil {
				return err
			}
			return b.run(cmd)
		},
	}
	b.declare(cmd)
	network := declareNetwork(cmd, &b.dev)
	for _, ownClusterOnly := range append(network, "fault", "readers", "shares", "whole-voters", "max-clock-offset", "clocks", "clock-daemon", "dir", "serve-arg") {
		cmd.MarkFlagsMutuallyExclusive("config", ownClusterOnly)
	}
	cmd.MarkFlagsMutuallyExclusive("load-only", "skip-load")
	cmd.MarkFlagsMutuallyExclusive("fault", "regions")
	cmd.MarkFlagsMutuallyExclusive("fault", "duration")
	return cmd
}

func (b *benchFlags) declare(cmd *cobra.Command) {
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&b.load.Workload, "workload", bench.Steady, "one of "+strings.Join(bench.Workloads, ", "))
	f.StringVar(&b.load.Kind, "client", bench.Tagged, "the `kind` of client: tagged, in-order, pool or shared; edge is a pool by way of perch edge, and edge:KIND any other")
	f.IntVar(&b.load.Clients, "clients", 0, "clients in all regions together (default: as few as will do; in players, one for 25,000 keys read a second)")
	f.StringVar(&b.cache, "cache", "", "the `size` of each edge's or tagged client's cache (default: 1GiB for an edge; 64MiB for a client in players, and otherwise 0)")
	f.Uint64Var(&b.load.Keys, "keys", 1_000_000, "keys to load")
	f.Float64Var(&b.load.Reads, "reads", 50_000, "keys read a second, in all regions together")
	f.Float64Var(&b.load.Writes, "writes", 0, "writes a second, in all regions together (default: one to 80 reads)")
	f.StringVar(&b.load.RegionalPrefix, "regional-prefix", "match:REGION:", "in regional, the `pattern` of each region's own prefix")
	f.Float64Var(&b.load.RegionalReads, "regional-reads", 0.1, "in regional, the `share` of a region's reads that go to that prefix")
	// bench.Options says when to use --mixed-pipelines, --hot-regions, --skew, --skip-load and --regions.
	f.Float64Var(&b.load.MixedPipelines, "mixed-pipelines", 0, "in regional, how often in a second another client in each region pipelines a write to a global key and one to a regional key")
	f.StringSliceVar(&b.load.HotRegions, "hot-regions", nil, "in hot, add a second range of hot keys, ent:near:, which only these `regions` read")
	f.StringVar(&b.load.Skew, "skew", "", "the `region` that brings 60% of the reads")
	f.DurationVar(&b.load.Duration, "duration", 30*time.Second, "how long to measure")
	f.DurationVar(&b.load.WarmUp, "warm-up", 5*time.Second, "how long the load runs before that")
	f.Uint64Var(&b.load.Seed, "seed", 0, "repeat the requests of an earlier run (default: a new one)")
	f.BoolVar(&b.load.SkipLoad, "skip-load", false, "use the keys that an earlier run loaded")
	// --load-only lets several generators share one loading, by --skip-load. It is off because it measures nothing.
	// Pass it once before such runs, as in journal/runs/full-load.md. For the time saved, see bench.Options.SkipLoad.
	f.BoolVar(&b.loadOnly, "load-only", false, "load the keys and stop")
	f.DurationVar(&b.load.LoadQueue, "load-queue", bulk.DefaultQueue, "how long loading may make writes wait; more is faster, and may cost a node its lease")
	f.StringSliceVar(&b.load.Regions, "regions", nil, "drive only these `regions`, while other generators drive the rest")
	// Output only: off for people, on for scripts. Nothing was measured, and no journal entry covers it.
	f.BoolVar(&b.json, "json", false, "print JSON, and the last line to standard error")
	f.DurationVar(&b.load.MaxLateness, "max-lateness", 0, "the generator's own p99 delay that voids a run (default 1ms; 10ms with --fault)")

	f.StringVar(&b.config, "config", "", "the cluster `file` of a running cluster")
	f.StringToStringVar(&b.load.Edges, "edges", nil, "with --config, the running edges, as in `use=127.0.0.1:6701,usw=…`")
	f.StringVar(&b.geography, "geography", "kestrel", "kestrel, rough, wide, far, local, random-NUMBER or a TOML `file`; with --config, it only gives the floors")
	// devcluster.Options says when to use --readers, --clocks and --clock-daemon.
	f.IntVar(&b.dev.ReadersPerRegion, "readers", 0, "readers in each region, besides its voter")
	addShareFlags(f, &b.dev)
	f.DurationVar(&b.dev.MaxClockOffset, "max-clock-offset", 50*time.Millisecond, "the cluster file's promise about clocks (0: none)")
	f.StringSliceVar(&b.dev.Clocks, "clocks", nil, clocksUsage)
	f.StringSliceVar(&b.dev.ClockDaemons, "clock-daemon", nil, "in place of that promise, use the running chronyd whose command port has this `address`")
	f.StringVar(&b.dev.Dir, "dir", "", "keep the cluster's data and logs in this `folder` (default: a temporary one)")
	f.StringArrayVar(&b.dev.ServeArgs, "serve-arg", nil, "an `argument` for each node's perch serve; may be repeated")

	// --fault measures how long writes stall, and gains no speed. It is off so that a plain run measures a healthy
	// cluster. Pass it after a change to takeovers or leases, and compare with journal/runs/fault-runs.md.
	f.StringVar(&b.fault, "fault", "", "run trials of `KIND[:TARGET][:DURATION]`; kinds: "+strings.Join(bench.FaultKinds(), ", "))
	f.IntVar(&b.trials.Count, "trials", 5, "how often to inject the fault")
	f.DurationVar(&b.trials.Calm, "calm", 3*time.Second, "how long the cluster must be undisturbed between trials")

	f.IntVar(&b.load.Client.ConnsPerNode, "connections", 0, "connections to each node for reads (default: 1 if tagged, 4 if in-order or shared; a pool has 80 for 20,000 reads a second)")
	f.DurationVar(&b.load.Client.Timeout, "timeout", 5*time.Second, "when a request counts as failed")
	// --once shows what tokens cost, and --resilient what an application sees in a fault. Both are off so that the
	// figures are the server's own (docs/benchmarking.md). Pass them to predict what the Go client gets.
	// journal/write-path.md has runs with --once, and journal/runs/full-load.md with --resilient; the gain of --resilient
	// over a plain run was not measured.
	f.BoolVar(&b.once, "once", false, "send writes under ONCE: in a session if the client is tagged, and otherwise each with a token")
	f.BoolVar(&b.resilient, "resilient", false, "retry, hedge and use other regions, as the Go client does by default")
}

// complete works out the options that depend on others, and checks them.
func (b *benchFlags) complete(cmd *cobra.Command) (err error) {
	given := cmd.Flags().Changed
	if !given("seed") {
		b.load.Seed = uint64(rand.Uint32())
	}
	if !given("writes") {
		b.load.Writes = b.load.Reads / 80
	}
	if !given("max-lateness") {
		b.load.MaxLateness = time.Millisecond
	}
	if b.fault != "" {
		if !given("max-lateness") {
			b.load.MaxLateness = 10 * time.Millisecond // stalls are hundreds
		}
		if b.trials.Fault, err = bench.ParseFault(b.fault); err != nil {
			return err
		}
	}
	if b.config == "" || given("geography") {
		if b.load.Geography, err = geo.Load(b.geography); err != nil {
			return err
		}
	}
	if err := b.completeCaches(); err != nil {
		return err
	}
	if b.load.Kind != bench.Tagged && b.resilient {
		return errors.New("--resilient needs --client tagged")
	}
	c := &b.load.Client
	c.DisableRetries, c.DisableHedging, c.DisableFallback = !b.resilient, !b.resilient, !b.resilient
	c.DisableOnce = !b.resilient && !b.once
	b.load.Progress = cmd.ErrOrStderr()
	b.load.OwnsProcess = true
	return b.load.Check()
}

// completeCaches decides where the caches are, if there are any.
func (b *benchFlags) completeCaches() (err error) {
	o := &b.load
	if way, kind, _ := strings.Cut(o.Kind, ":"); way == bench.Edge {
		o.ByEdge = true
		o.Kind = cmp.Or(kind, bench.Pool)
	}
	size, err := parseCacheSize(b.cache)
	switch {
	case err != nil:
		return err
	case o.ByEdge && b.config != "":
		if b.cache != "" {
			return errors.New("running edges have their own --cache: leave it out here")
		}
	case len(o.Edges) > 0:
		return errors.New("--edges needs --config and --client edge")
	case o.ByEdge:
		b.dev.Edges.Args = []string{"--cache", cmp.Or(b.cache, defaultEdgeCache)}
		b.dev.Edges.Binary, err = os.Executable()
	case o.Kind != bench.Tagged:
		if size > 0 {
			return errors.New("--cache needs --client tagged or edge")
		}
	case b.cache == "" && o.Workload == bench.Players:
		o.Cache = client.DefaultCacheSize
	default:
		o.Cache = size
	}
	return err
}

// A benchReport is the result of a plain run or of trials.
type benchReport interface {
	Tables() string
	Headline() string
	Err() error
}

func (b *benchFlags) run(cmd *cobra.Command) error {
	// The generator's heap is small and nearly still. Collecting it less often
	// keeps the collector out of the latencies.
	debug.SetGCPercent(400)
	cmd.PrintErrf("%s, %s client: %d keys, %.0f reads and %.0f writes a second, --seed %d\n",
		b.load.Workload, b.load.ClientName(), b.load.Keys, b.load.Reads, b.load.Writes, b.load.Seed)

	var report benchReport
	err := b.onCluster(cmd, func() error {
		measured, err := b.measure(cmd.Context())
		if err != nil || measured == nil {
			return err
		}
		report = measured
		return report.Err()
	})
	if report == nil {
		return err
	}
	return errors.Join(err, b.print(cmd, report))
}

// measure returns no report under --load-only.
func (b *benchFlags) measure(ctx context.Context) (benchReport, error) {
	switch {
	case b.loadOnly:
		return nil, bench.Preload(ctx, &b.load)
	case b.fault != "":
		return bench.RunTrials(ctx, &b.load, b.trials)
	}
	return bench.Run(ctx, &b.load)
}

// onCluster calls use with the running cluster, or with one started for it.
// A temporary folder is kept if anything goes wrong, for the sake of its logs.
func (b *benchFlags) onCluster(cmd *cobra.Command, use func() error) (err error) {
	ctx := cmd.Context()
	if b.config != "" {
		if b.load.Cluster, err = loadCluster(cmd, b.config); err != nil {
			return err
		}
		login, err := logIn(cmd, b.load.Cluster)
		if err != nil {
			return err
		}
		b.load.Client.Username, b.load.Client.Password, b.load.Client.TLS = login.User, login.Password, login.TLS
		b.load.Client.SendPassword = login.SendPassword
		return use()
	}
	if b.dev.Dir == "" {
		if b.dev.Dir, err = os.MkdirTemp("", "perch-bench-"); err != nil {
			return err
		}
		defer func() {
			if err == nil || ctx.Err() != nil {
				err = errors.Join(err, os.RemoveAll(b.dev.Dir))
			} else {
				err = fmt.Errorf("%w (the nodes' logs and data are in %s)", err, b.dev.Dir)
			}
		}()
	}
	b.dev.Geography = b.load.Geography
	cluster, err := startCluster(cmd, b.dev)
	if err != nil {
		return err
	}
	b.load.Cluster, b.trials.Cluster = cluster.Config(), cluster
	b.load.Traffic = cluster.Traffic
	b.load.Edges = map[string]string{}
	for _, edge := range cluster.Edges() {
		b.load.Edges[edge.Region] = edge.Client
	}
	return errors.Join(use(), cluster.Stop())
}

func (b *benchFlags) print(cmd *cobra.Command, report benchReport) error {
	if !b.json {
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "\n%s\n%s\n", report.Tables(), report.Headline())
		return err
	}
	defer cmd.PrintErrln(report.Headline())
	return printJSON(cmd, report)
}
