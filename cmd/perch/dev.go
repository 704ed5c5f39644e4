package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/geo"
)

const clocksUsage = "set the wall clocks by `TARGET=OFFSET`, as in all=behind,use=ahead,apn=-10ms; " +
	"ahead and behind are half the bound (default: spread over 80% of it)"

func addShareFlags(flags *pflag.FlagSet, opts *devcluster.Options) {
	flags.IntVar(&opts.Shares, "shares", 0, "cut the keys into so many shares, which the nodes of each region take in turn; it adds readers if there are too few")
	flags.BoolVar(&opts.WholeVoters, "whole-voters", false, "with --shares, give shares only to readers")
}

func newDevCommand() *cobra.Command {
	var opts devcluster.Options
	var geography string
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run five regions on this machine, with emulated distance",
		Long: `Run a cluster on this machine: a process and a data folder for each node, real
sockets, emulated distance and skewed clocks. Each region also gets an edge.
Ctrl-C stops it; its data survives.

The commands below break and mend a running one, and show what happens. Their
TARGET is a node (use-1), a region (use), "leader" or "all". An edge (use-edge)
can be paused, killed and restarted too.

` + linksHelp,
		Example: "  perch dev\n  perch dev pause leader --for 3s\n  perch dev cut apn\n  perch dev heal",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if opts.Geography, err = geo.Load(geography); err != nil {
				return err
			}
			if opts.Edges.Binary, err = os.Executable(); err != nil {
				return err
			}
			return runDev(cmd, opts)
		},
	}
	cmd.PersistentFlags().StringVar(&opts.Dir, "dir", "perch-dev", "the cluster's `folder`")
	flags := cmd.Flags()
	flags.StringVar(&geography, "geography", "kestrel", "kestrel, rough, wide, far, local (no distance), random-NUMBER or a TOML `file`")
	// devcluster.Options says when to use --readers, --shares, --whole-voters, --clock-daemon, --clocks and --no-sentinel.
	flags.IntVar(&opts.ReadersPerRegion, "readers", 0, "readers in each region, besides its voter")
	addShareFlags(flags, &opts)
	flags.IntVar(&opts.BasePort, "port", 6401, "the first client port; replica ports are 100 higher, sentinel ports 200, edges 300, peer ports 1000 and admin ports 2000 (0: free ports)")
	flags.DurationVar(&opts.MaxClockOffset, "max-clock-offset", 50*time.Millisecond, "the cluster file's promise about clocks (0: none)")
	flags.StringSliceVar(&opts.ClockDaemons, "clock-daemon", nil, "in place of that promise, use the running chronyd whose command port has this `address`")
	flags.StringSliceVar(&opts.Clocks, "clocks", nil, clocksUsage)
	flags.StringVar(&opts.Binary, "binary", "", "the perch `executable` that runs the nodes (default: this one)")
	// --no-sentinel lets the first release read the cluster file; there is no gain to measure. It is off because Sentinel
	// clients need those ports. Pass it only to compare with that release, as in journal/runs/reads-runs.md.
	flags.BoolVar(&opts.NoSentinel, "no-sentinel", false, "give the nodes no replica or sentinel ports, as an older --binary needs")
	declareNetwork(cmd, &opts)
	for _, fault := range devFaults {
		cmd.AddCommand(fault.command(&opts.Dir))
	}
	return cmd
}

func runDev(cmd *cobra.Command, opts devcluster.Options) error {
	ctx, out := cmd.Context(), cmd.OutOrStdout()
	_, _ = fmt.Fprintf(out, "Starting the %s regions in %s ...\n", opts.Geography.Name, opts.Dir)
	page, err := listenForPage(opts.BasePort)
	if err != nil {
		return err
	}
	cluster, err := startCluster(cmd, opts)
	if err != nil {
		if ctx.Err() != nil {
			return errors.New("interrupted before the cluster was ready")
		}
		return err
	}
	printDevCluster(out, cluster, opts.Geography)
	printDevHints(cmd, cluster, opts.Dir, page.Addr())
	var serving sync.WaitGroup
	serving.Go(func() { cluster.ServePage(ctx, page) })
	cluster.Watch(ctx, func(e devcluster.Event) {
		_, _ = fmt.Fprintf(out, "%s  %s %s\n", e.Time.Format("15:04:05.000"), e.Node, e.What)
	})
	_, _ = fmt.Fprintf(out, "\nStopping. The data stays in %s.\n", opts.Dir)
	serving.Wait()
	return cluster.Stop()
}

// listenForPage takes the port before the first admin port, or else any.
func listenForPage(basePort int) (net.Listener, error) {
	if basePort != 0 {
		if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", basePort+1999)); err == nil {
			return l, nil
		}
	}
	return net.Listen("tcp", "127.0.0.1:0")
}

func printDevCluster(out io.Writer, cluster *devcluster.Cluster, g *geo.Geography) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintf(table, "\nREGION\tNODE\tROLE\tREDIS\tSENTINEL\tSTATUS\tEDGE\tms to\t%s\n", strings.Join(g.Regions, "\t"))
	for i, n := range cluster.Config().Nodes {
		edge := "-"
		if edges := cluster.Edges(); i < len(edges) { // The regions' first nodes come first.
			edge = edges[i].Client
		}
		role := "reader"
		if n.Voter {
			role = "voter"
		} else if !n.Share.IsWhole() {
			role += " " + n.Share.String()
		}
		row := []string{n.Region, n.Name, role, n.Client, n.Sentinel, "http://" + n.Admin, edge, ""}
		for _, r := range g.Regions {
			row = append(row, fmt.Sprint(g.RoundTrip(n.Region, r).Milliseconds()))
		}
		_, _ = fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	_ = table.Flush()
}

func printDevHints(cmd *cobra.Command, cluster *devcluster.Cluster, dir string, page net.Addr) {
	nodes := cluster.Config().Nodes
	_, first, _ := net.SplitHostPort(nodes[0].Client)
	_, last, _ := net.SplitHostPort(nodes[len(nodes)-1].Client)
	dirFlag := ""
	if cmd.Flags().Changed("dir") {
		dirFlag = " --dir " + dir
	}
	_, _ = fmt.Fprintf(cmd.OutOrStdout(), `
Ready. Ctrl-C stops it. Watch it, and break it, at http://%s
Or in another terminal, try:
  redis-cli -p %s SET ban:42 cheating
  redis-cli -p %s GET ban:42
  %[4]s status --config %[5]s
  %[4]s dev pause leader --for 3s%[6]s

`, page, first, last, invocation(), cluster.ConfigPath(), dirFlag)
}

// invocation returns what the user types to run this program. Under go run, that
// is not the binary, which lies in a temporary folder or the build cache.
func invocation() string {
	if strings.Contains(os.Args[0], "go-build") {
		return "go run ./cmd/perch"
	}
	return os.Args[0]
}
