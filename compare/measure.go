package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/lab/bench"
)

// The peak reads the workload's entitlements, which are peakPercent of its keys. Each is
// spelt as peakPrefix and the twelve digits that redis-benchmark puts for __rand_int__.
// Both must agree with internal/lab/bench/keys.go, or absent keys would be read.
const (
	peakPrefix  = "ent:0000"
	peakPercent = 89
)

// The peak of writes goes to keys of its own, since its values cannot be checked.
const writtenPrefix = "put:0000"

var peakValue = (rand.Text() + rand.Text() + rand.Text())[:64]

type results struct {
	Seed    uint64   `json:"seed"`
	Regions []string `json:"regions"`
	Systems []result `json:"systems"`
}

type result struct {
	Name string `json:"name"`

	// These are in milliseconds, by region.
	ReadP99  []float64 `json:"read_p99,omitempty"`
	WriteP99 []float64 `json:"write_p99,omitempty"`
	PingP99  []float64 `json:"ping_p99,omitempty"`
	Void     bool      `json:"void,omitempty"` // the generator was late

	Steps []step `json:"steps,omitempty"` // of one server
	Peaks []peak `json:"peaks,omitempty"`
}

type peak struct {
	Cores        string `json:"cores"`
	Reader       string `json:"reader"`
	PerSecond    int    `json:"per_s"`
	PerCPUSecond int    `json:"per_cpu_s"`
}

// measure starts a system, has drive measure it, and stops it. It keeps the system's folder
// if anything goes wrong, for its logs.
func (s *setting) measure(ctx context.Context, k kind, drive func(context.Context, *system, *result) error) (r result, err error) {
	h := host{cores: s.serverCores}
	if h.dir, err = os.MkdirTemp("", "perch-compare-"); err != nil {
		return r, err
	}
	ctx, stop := context.WithCancel(ctx)
	r.Name = k.name
	log.Printf("%s: starting", k.name)
	sys, err := k.start(ctx, s, &h)
	if err == nil {
		err = drive(ctx, sys, &r)
	}
	stop()
	h.running.Wait()
	if err != nil {
		return r, fmt.Errorf("%w (its logs are in %s)", err, h.dir)
	}
	return r, os.RemoveAll(h.dir)
}

func (s *setting) drive(ctx context.Context, sys *system, r *result) error {
	load := s.loadFor(sys)
	log.Printf("%s: loading %d keys", r.Name, load.Keys)
	if load.Duration == 0 {
		if err := bench.Preload(ctx, &load); err != nil {
			return err
		}
	} else if err := r.measureLatency(ctx, &load); err != nil {
		return err
	}
	return s.measurePeaksUnderWrites(ctx, sys, r)
}

func (s *setting) loadFor(sys *system) bench.Options {
	load := s.load
	load.Cluster = sys.cluster
	load.Direct = sys.direct
	load.Client.DisableRetries = true
	load.Client.DisableHedging = true
	load.Client.DisableFallback = true
	load.Client.DisableOnce = true
	return load
}

func (s *setting) measurePeaksUnderWrites(ctx context.Context, sys *system, r *result) error {
	if s.peakTime == 0 {
		return nil
	}
	load := s.loadFor(sys)
	load.SkipLoad, load.Reads, load.WarmUp, load.Duration = true, 0, 0, 24*time.Hour
	writing, stop := context.WithCancel(ctx)
	stopped := make(chan error)
	go func() {
		_, err := bench.Run(writing, &load)
		stopped <- err
	}()
	err := s.measurePeaks(ctx, sys, r)
	stop()
	if failure := <-stopped; !errors.Is(failure, context.Canceled) {
		return errors.Join(err, fmt.Errorf("the writes stopped early: %w", failure))
	}
	return err
}

func (r *result) measureLatency(ctx context.Context, load *bench.Options) error {
	report, err := bench.Run(ctx, load)
	if err != nil {
		return err
	}
	log.Printf("%s: %s", r.Name, report.Headline())
	r.Void = report.Void
	round := func(l bench.Latency) float64 { return math.Round(float64(l.P99)*100) / 100 }
	for _, region := range report.Regions {
		if math.IsInf(round(region.Reads)+round(region.Writes), 1) {
			return fmt.Errorf("over 1%% of the requests in %s failed, so lower --reads or --writes: %v", region.Region, region.Errors)
		}
		r.ReadP99, r.WriteP99, r.PingP99 = append(r.ReadP99, round(region.Reads)), append(r.WriteP99, round(region.Writes)), append(r.PingP99, round(region.Ping))
	}
	return report.Err()
}

// measurePeaks charges the reads with all that their server does meanwhile, its part
// in the writes included.
func (s *setting) measurePeaks(ctx context.Context, sys *system, r *result) error {
	for _, cores := range s.cores {
		if out, err := exec.CommandContext(ctx, "taskset", "-apc", cores, strconv.Itoa(sys.pid)).CombinedOutput(); err != nil {
			return fmt.Errorf("taskset: %w: %s", err, out)
		}
		time.Sleep(1500 * time.Millisecond) // Go looks at its cores once a second
		for _, reader := range sys.readers {
			if err := s.measurePeak(ctx, sys, cores, reader, r); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *setting) measurePeak(ctx context.Context, sys *system, cores string, d driver, r *result) error {
	start := time.Now()
	before, err1 := cpuSeconds(sys.pid)
	done, err2 := d.run(ctx, s.load.Keys*peakPercent/100, s.peakTime)
	after, err3 := cpuSeconds(sys.pid)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	p := peak{cores, d.name, int(float64(done) / time.Since(start).Seconds()), int(float64(done) / (after - before))}
	log.Printf("%s: %+v", r.Name, p)
	r.Peaks = append(r.Peaks, p)
	return nil
}

func cpuSeconds(pid int) (float64, error) {
	const ticksPerSecond, userField, systemField = 100, 11, 12 // counted after the name
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0, err
	}
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	user, err1 := strconv.ParseFloat(fields[userField], 64)
	system, err2 := strconv.ParseFloat(fields[systemField], 64)
	return (user + system) / ticksPerSecond, errors.Join(err1, err2)
}
