package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/verify"
)

func newVerifyCommand() *cobra.Command {
	var (
		opts                  verify.Options
		dev                   devcluster.Options
		configPath, geography string
	)
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Run a cluster under load and faults, and check each of the five promises",
		Long: `Verify records what clients in every region send and get, follows the log at
every voter, reads everything back, and gives a verdict on each promise. It
exits 0 only if every check finished and found nothing.

Clients send tagged commands, untagged pipelines of reads and writes, and ONCE
writes that they repeat at other nodes. A pipeline must take effect in the order
sent, and none of its writes behind one that was refused. Every read, KEYS, SCAN
and DBSIZE among them, must show a prefix of the log that never shrinks.

By default it starts a cluster on this machine, with a caching edge in each region,
and injects faults into both. With --config it injects none,
and leaves keys that begin with "verify:" in that cluster.

Faults: ` + strings.Join(verify.FaultNames(), ", ") + ".",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if opts.Duration <= 0 || opts.Rate <= 0 || opts.Load < 0 {
				return errors.New("--duration and --rate must be above zero, and --load not below")
			}
			if !cmd.Flags().Changed("seed") {
				opts.Seed = uint64(rand.Uint32())
			}
			if !cmd.Flags().Changed("long-faults") && slices.Equal(opts.Faults, []string{"all"}) && configPath == "" {
				opts.LongFaults = verify.DefaultLongFaults(opts.Duration, opts.Seed)
			}
			opts.Progress = cmd.ErrOrStderr()
			if configPath != "" {
				return verifyRunning(cmd, opts, configPath)
			}
			return verifyOwn(cmd, opts, dev, geography)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&configPath, "config", "", "check the running cluster of this cluster `file`")
	flags.DurationVar(&opts.Duration, "duration", 3*time.Minute, "how long to send traffic")
	flags.Uint64Var(&opts.Seed, "seed", 0, "seed of the faults and the traffic (default: random)")
	flags.IntVar(&opts.Rate, "rate", 1000, "recorded requests a second")
	flags.IntVar(&opts.Load, "load", 5000, "further requests a second, not recorded")
	flags.StringVar(&opts.Dir, "out", "perch-verify", "`folder` for the timeline and, after a failure, the history and the nodes' logs and data")
	flags.StringSliceVar(&opts.Faults, "faults", []string{"all"}, "`kinds` of fault, or all, or none")
	// For when to use it, see verify.Options.LongFaults.
	flags.DurationVar(&opts.LongFaults, "long-faults", 0,
		"after --duration, pause a node for this long and then cut one off for as long; 3m outlasts every ONCE token (default: 3m to 10m in a run of 30m or more with all faults)")
	flags.Bool("edges", true, "give each region a caching edge, with a slewed clock and clients of its own")
	flags.BoolVar(&opts.EdgeFaults, "edge-faults", false, "freeze, cut off and kill the edges (default: unless --faults is none)")
	flags.StringVar(&geography, "geography", "kestrel", "a geography's name or `file`, as for perch dev")
	flags.IntVar(&dev.ReadersPerRegion, "readers", 1, "readers in each region")
	addShareFlags(flags, &dev)
	flags.DurationVar(&dev.MaxClockOffset, "max-clock-offset", 50*time.Millisecond, "as for perch dev")
	// For when to use it, see devcluster.Options.ClockDaemons.
	flags.StringSliceVar(&dev.ClockDaemons, "clock-daemon", nil, "in place of that promise, use the running chronyd whose command port has this `address`")
	for _, name := range []string{"faults", "long-faults", "edges", "edge-faults", "geography", "readers", "shares", "whole-voters", "max-clock-offset", "clock-daemon"} {
		cmd.MarkFlagsMutuallyExclusive("config", name)
	}
	return cmd
}

func verifyRunning(cmd *cobra.Command, opts verify.Options, configPath string) error {
	cluster, err := loadCluster(cmd, configPath)
	if err != nil {
		return err
	}
	if opts.Login, err = logIn(cmd, cluster); err != nil {
		return err
	}
	opts.Nodes, opts.Faults = cluster.Nodes, nil
	return runVerify(cmd, opts)
}

func verifyOwn(cmd *cobra.Command, opts verify.Options, dev devcluster.Options, geography string) (err error) {
	if slices.Contains(opts.Faults, "split-share") && dev.Shares < 2 {
		return errors.New("the fault split-share needs --shares 2 or more")
	}
	switch strings.Join(opts.Faults, ",") {
	case "all":
		opts.Faults = verify.FaultNames()
	case "none":
		opts.Faults = nil
	}
	if err := verify.CheckFaultNames(opts.Faults); err != nil {
		return err
	}
	if dev.Geography, err = geo.Load(geography); err != nil {
		return err
	}
	harms := len(opts.Faults) > 0 || opts.LongFaults > 0
	if harms && len(dev.Geography.Regions) < 3 {
		return errors.New("the promises cover faults only with three regions or more; use another geography, or --faults none")
	}
	if err := os.MkdirAll(opts.Dir, 0o755); err != nil {
		return err
	}
	if dev.Dir, err = os.MkdirTemp(opts.Dir, "cluster-"); err != nil {
		return err
	}
	if edges, _ := cmd.Flags().GetBool("edges"); edges {
		dev.Edges.Harsh = true
		if dev.Edges.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if !cmd.Flags().Changed("edge-faults") {
		opts.EdgeFaults = len(opts.Faults) > 0
	}
	cluster, err := devcluster.Start(cmd.Context(), dev)
	if err != nil {
		return err
	}
	opts.Nodes, opts.Cluster = cluster.Config().Nodes, cluster
	opts.Edges = cluster.Edges()
	opts.Perch = func(args ...string) error { return runOperatorCommand(cmd.Context(), cluster.ConfigPath(), args) }
	if err := errors.Join(runVerify(cmd, opts), cluster.Stop()); err != nil {
		return fmt.Errorf("%w; the nodes' logs and data are in %s", err, dev.Dir)
	}
	return os.RemoveAll(dev.Dir)
}

// runOperatorCommand runs this executable as an operator would.
func runOperatorCommand(ctx context.Context, configPath string, args []string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if output, err := exec.CommandContext(ctx, self, slices.Concat(args, []string{"--config", configPath})...).CombinedOutput(); err != nil {
		return fmt.Errorf("perch %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(output))
	}
	return nil
}

func runVerify(cmd *cobra.Command, opts verify.Options) error {
	cmd.PrintErrf("seed %d, %d nodes, %v\n", opts.Seed, len(opts.Nodes), opts.Duration)
	report, err := verify.Run(cmd.Context(), opts)
	if report == nil {
		return err
	}
	_, printErr := fmt.Fprint(cmd.OutOrStdout(), "\n", report)
	if !report.Passed() {
		err = errors.Join(errors.New("the run did not pass"), err)
	}
	return errors.Join(err, printErr)
}
