package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/sys/clock"
)

// A devFault is one command that acts on a running `perch dev`.
type devFault struct {
	kind  devcluster.Kind
	args  string          // each word is a case in setFaultArg
	undo  devcluster.Kind // what --for does when the time is up, if anything
	short string
}

var devFaults = []devFault{
	{devcluster.Pause, "TARGET", devcluster.Resume, "Freeze nodes"},
	{devcluster.Resume, "TARGET", "", "Wake paused nodes"},
	{devcluster.Kill, "TARGET", devcluster.Restart, "Crash nodes with SIGKILL"},
	{devcluster.Terminate, "TARGET", devcluster.Restart, "Stop nodes with SIGTERM"},
	{devcluster.Restart, "TARGET", "", "Start nodes again, killing any that run"},
	{devcluster.Cut, "TARGET", devcluster.Heal, "Cut nodes off from the others; clients still reach them"},
	{devcluster.CutLink, "FROM TO", devcluster.Heal, "Cut the way from one target to another, but not back"},
	{devcluster.Deafen, "TARGET", devcluster.Heal, "Let nodes send but not receive"},
	{devcluster.Delay, "TARGET DURATION", devcluster.Heal, "Lengthen nodes' round trips, as in: delay leader 200ms"},
	{devcluster.ScaleDelays, "FACTOR", devcluster.Heal, "Multiply all round trips, as in: scale-delays 3"},
	{devcluster.Lose, "TARGET FRACTION", devcluster.Heal, "Lose some of nodes' packets, as in: lose apn 0.02"},
	{devcluster.Spikes, "DURATION PERIOD", devcluster.Heal, "Stall every link now and then, as in: spikes 50ms 10s"},
	{devcluster.SlowSync, "TARGET DURATION", devcluster.Heal, "Slow nodes' fsyncs, as in: slow-sync leader 500ms (Linux)"},
	{devcluster.Stutter, "TARGET DURATION PERIOD", devcluster.Heal, "Freeze nodes again and again, as in: stutter leader 300ms 1s"},
	{devcluster.Starve, "TARGET", devcluster.Heal, "Starve nodes of CPU (Linux)"},
	{devcluster.Heal, "", "", "End every network and slowness fault"},
}

func (d devFault) command(dir *string) *cobra.Command {
	show := faultShow{undo: d.undo}
	cmd := &cobra.Command{
		Use:   strings.TrimSpace(string(d.kind) + " " + d.args),
		Short: d.short,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if show.fault, err = d.parse(args); err != nil {
				return fmt.Errorf("%w; usage: %s", err, cmd.UseLine())
			}
			if show.cluster, err = devcluster.Attach(*dir); err != nil {
				return err
			}
			show.out = cmd.OutOrStdout()
			return errors.Join(show.run(cmd.Context()), show.cluster.Stop())
		},
	}
	if d.undo != "" {
		cmd.Flags().DurationVar(&show.length, "for", 0, fmt.Sprintf("%s after this long", d.undo))
	}
	cmd.Flags().DurationVar(&show.linger, "watch", 2*time.Second, "how long to go on showing what happens")
	return cmd
}

func (d devFault) parse(args []string) (devcluster.Fault, error) {
	f := devcluster.Fault{Kind: d.kind}
	names := strings.Fields(d.args)
	if len(args) != len(names) {
		return f, errors.New("wrong number of arguments")
	}
	for i, name := range names {
		if setFaultArg(&f, name, args[i]) != nil {
			return f, fmt.Errorf("%q is not a %s", args[i], strings.ToLower(name))
		}
	}
	return f, nil
}

func setFaultArg(f *devcluster.Fault, name, value string) (err error) {
	switch name {
	case "TARGET", "FROM":
		f.Target = value
	case "TO":
		f.To = value
	case "DURATION":
		f.Length, err = time.ParseDuration(value)
	case "PERIOD":
		f.Period, err = time.ParseDuration(value)
	case "FACTOR", "FRACTION":
		f.Factor, err = strconv.ParseFloat(value, 64)
	}
	return err
}

// A faultShow applies a fault, perhaps undoes it, and prints what follows.
type faultShow struct {
	cluster *devcluster.Cluster
	fault   devcluster.Fault
	undo    devcluster.Kind
	length  time.Duration // until the undo; zero for none
	linger  time.Duration

	mu    sync.Mutex // of out
	out   io.Writer
	start time.Time
}

func (s *faultShow) run(ctx context.Context) error {
	s.start = time.Now()
	nodes, err := s.apply(s.fault)
	if err != nil {
		return err
	}
	watching, stop := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	wg.Go(func() { s.cluster.Watch(watching, func(e devcluster.Event) { s.print(e.Node, e.What) }) })
	if s.length > 0 {
		clock.Sleep(ctx, s.length) // Ctrl-C undoes the fault early, but still undoes it
		undo := devcluster.Fault{Kind: s.undo, Target: s.fault.Target}
		if len(nodes) == 1 {
			undo.Target = nodes[0] // which may no longer be the leader
		}
		if _, err := s.apply(undo); err != nil {
			return err
		}
	}
	clock.Sleep(ctx, s.linger)
	return nil
}

func (s *faultShow) apply(f devcluster.Fault) ([]string, error) {
	nodes, err := s.cluster.Apply(f)
	if err == nil {
		s.print(">", string(f.Kind), strings.Join(nodes, ", "), f.To)
	}
	return nodes, err
}

func (s *faultShow) print(words ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, _ = fmt.Fprintf(s.out, "%7.3fs  %s\n", time.Since(s.start).Seconds(), strings.TrimSpace(strings.Join(words, " ")))
}
