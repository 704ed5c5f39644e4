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

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/sys/clock"
)

// A devFault is one command that acts on a running `perch dev`.
type devFault struct {
	kind  devcluster.Kind
	args  string          // each word is a case in setFaultArg, and may have a default after "="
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
	{devcluster.Delay, "LINKS DURATION", devcluster.Heal, "Lengthen round trips, as in: delay leader 200ms"},
	{devcluster.ScaleDelays, "FACTOR", devcluster.Heal, "Multiply all round trips, as in: scale-delays 3"},
	{devcluster.Jitter, "LINKS DURATION", devcluster.Heal, "Set the most that chance adds to a trip, as in: jitter all 10ms"},
	{devcluster.Lose, "LINKS FRACTION", devcluster.Heal, "Lose packets at random, as in: lose apn 2%"},
	{devcluster.LoseBursts, "LINKS FRACTION", devcluster.Heal, "Lose packets in outages of 2 ms on average, as in: lose-bursts all 1%"},
	{devcluster.Blackout, "LINKS DURATION=50ms PERIOD=5s", devcluster.Heal, "Lose everything now and then, as in: blackout use/apn 50ms 5s"},
	{devcluster.Reorder, "LINKS FRACTION DURATION=10ms", devcluster.Heal, "Hold some packets, so that others pass, as in: reorder all 5% 30ms"},
	{devcluster.Duplicate, "LINKS FRACTION", devcluster.Heal, "Deliver some packets twice, as in: duplicate all 1%"},
	{devcluster.Narrow, "LINKS RATE QUEUE=100ms", devcluster.Heal, "Limit the bandwidth, and drop what would queue for too long, as in: narrow all 15Mbit"},
	{devcluster.BlockUDP, "LINKS", devcluster.Heal, "Let only TCP pass, as in: block-udp sae:all"},
	{devcluster.MTU, "LINKS BYTES", devcluster.Heal, "Lower the path's MTU, and tell senders by ICMP, as in: mtu sae 1280"},
	{devcluster.BlackHole, "LINKS BYTES", devcluster.Heal, "Lower it, and drop larger UDP packets without a word, as in: black-hole sae 1280"},
	{devcluster.Spikes, "DURATION PERIOD", devcluster.Heal, "Stall every link now and then, as in: spikes 50ms 10s"},
	{devcluster.SlowSync, "TARGET DURATION", devcluster.Heal, "Slow nodes' fsyncs, as in: slow-sync leader 500ms (Linux)"},
	{devcluster.Stutter, "TARGET DURATION PERIOD", devcluster.Heal, "Freeze nodes again and again, as in: stutter leader 300ms 1s"},
	{devcluster.Starve, "TARGET", devcluster.Heal, "Starve nodes of CPU (Linux)"},
	{devcluster.Heal, "", "", "End every network and slowness fault, but not those of the flags"},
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
	if len(args) > len(names) {
		return f, errors.New("too many arguments")
	}
	for i, name := range names {
		name, value, optional := strings.Cut(name, "=")
		if i < len(args) {
			value = args[i]
		} else if !optional {
			return f, fmt.Errorf("%s is missing", name)
		}
		if setFaultArg(&f, name, value) != nil {
			return f, fmt.Errorf("%q will not do as %s", value, name)
		}
	}
	return f, nil
}

func setFaultArg(f *devcluster.Fault, name, value string) (err error) {
	switch name {
	case "TARGET", "FROM", "LINKS":
		f.Target = value
	case "TO":
		f.To = value
	case "DURATION", "QUEUE":
		f.Length, err = time.ParseDuration(value)
	case "PERIOD":
		f.Period, err = time.ParseDuration(value)
	case "FACTOR":
		f.Factor, err = strconv.ParseFloat(value, 64)
	case "FRACTION":
		number, isPercent := strings.CutSuffix(value, "%")
		if f.Factor, err = strconv.ParseFloat(number, 64); isPercent {
			f.Factor /= 100
		}
	case "RATE":
		var unit string
		if f.Factor, unit, err = humanize.ParseSI(value); f.Factor != 0 && strings.TrimSuffix(unit, "/s") != "bit" {
			return errors.New("not in bits")
		}
	case "BYTES":
		f.Bytes, err = strconv.Atoi(value)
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
		target := strings.Join(nodes, ", ")
		if strings.ContainsAny(f.Target, "/:") {
			target = f.Target
		}
		s.print(">", string(f.Kind), target, f.To)
	}
	return nodes, err
}

func (s *faultShow) print(words ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, _ = fmt.Fprintf(s.out, "%7.3fs  %s\n", time.Since(s.start).Seconds(), strings.TrimSpace(strings.Join(words, " ")))
}
