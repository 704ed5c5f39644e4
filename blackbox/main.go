// Blackbox holds a Perch binary to the promises of its documents. It was written from those documents alone, and
// shares no code with the server or with perch verify, so that a misunderstanding in one is not repeated in the other.
//
//	go run . -perch ../perch -geography seven     start a cluster, break it under load, judge the record
//	go run . -cluster cluster.toml -duration 5m   the same clients and judge, while someone else does the breaking
//	go run . -history DIR/history.gz              judge a saved record again
package main

import (
	"context"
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
)

var (
	binary      = flag.String("perch", "", "the binary to start a cluster of")
	clusterFile = flag.String("cluster", "", "the file of a running cluster; log in with $PERCH_USER and $PERCH_PASSWORD")
	historyFile = flag.String("history", "", "a saved record to judge again")
	geoName     = flag.String("geography", "three", "with -perch: three, five, seven, pairs, thin or twenty")
	// -mix flushes also checks FLUSHALL; its gain was not measured. It is off because it deletes every key. Use it
	// only on a cluster whose data you can lose. See journal/runs/outside-check.md.
	mixName = flag.String("mix", "reads", "the traffic: reads, bulky, chases, or flushes, which deletes every key of the cluster")
	// -timeline adds the checks of promise 4 and of the real-time limits to a record made with -cluster. It is off
	// because only whoever caused the faults knows their times. Give it whenever you do. Its gain was not measured.
	// See journal/runs/outside-check.md.
	timeline  = flag.String("timeline", "", "with -history: a file of the faults that someone else injected; see learnFaults in attach.go")
	faultList = flag.String("faults", "", "with -perch: the faults to inject, in order, with commas (default: all, shuffled)")
	rounds    = flag.Int("rounds", 1, "with -perch: how many times to go through the faults")
	// The long faults outlast ONCE tokens: on 0.1, long-cut alone ran 4 tokens twice (journal/runs/outside-check-2.md).
	// They are off in a single round because each takes minutes. Set -long after a change to ONCE or to anything that
	// expires.
	long      = flag.Duration("long", 0, "with -perch: the length of long-pause, long-cut and long-outage (default: 3m to 10m); without -faults, they run only if this is set or -rounds is over 1")
	drift     = flag.Int("drift-ppm", 10000, "with -perch: how fast or slow clocks run; the promises allow 12500")
	firstPort = flag.Int("port", 10_000+rand.IntN(6_000), "with -perch: the nodes listen on free ports above this one")
	duration  = flag.Duration("duration", time.Minute, "with -cluster: how long the clients run")
	skew      = flag.Duration("skew", 500*time.Millisecond, "how early a key may expire, given the nodes' wall clocks")
	patience  = flag.Duration("patience", 90*time.Second, "how long a mended cluster may take to serve again")
	rate      = flag.Int("rate", 400, "commands a second on each node's open-loop connection")
	seed      = flag.Uint64("seed", rand.Uint64N(1e9), "decides the faults and the clients' choices")
	// -real-time makes a late answer fail the run; without it, lateness is only printed. There is no gain to measure.
	// It is off because a busy machine misses the limits by itself. Pass it on one with cores to spare. See
	// journal/runs/outside-check.md.
	realTime = flag.Bool("real-time", false, "fail on the limits of 1 s and 4 s too; needs a machine with cores to spare")
	dir      = flag.String("dir", "", "where the nodes' data, their logs and the record go (default: a new folder)")
)

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Println("FAIL:", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

func run(ctx context.Context) (err error) {
	if *historyFile != "" {
		h, err := loadHistory(*historyFile)
		if err == nil && *timeline != "" {
			err = h.learnFaults(*timeline)
		}
		if err != nil {
			return err
		}
		return report(h)
	}
	if *binary == "" && *clusterFile == "" {
		return errors.New("give -perch, -cluster or -history; see -help")
	}
	if *dir == "" {
		if *dir, err = os.MkdirTemp("", "blackbox"); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(*dir, 0o755); err != nil {
		return err
	}
	log.Printf("seed %d, folder %s", *seed, *dir)
	rec := newRecorder(*skew)
	if *clusterFile != "" {
		err = attach(ctx, rec)
	} else {
		err = startAndBreak(ctx, rec)
	}
	return errors.Join(err, rec.save(filepath.Join(*dir, "history.gz")), report(&rec.History))
}

func report(h *History) error {
	if h.Blind {
		h.printSilences()
	}
	if len(h.Stalls) > 0 {
		fmt.Println("The harness itself stood still for", strings.Join(h.Stalls, ", "))
	}
	if len(h.Logs) == 0 {
		return fmt.Errorf("no log was read, so nothing can be judged: %s", strings.Join(h.Upsets, "; "))
	}
	return judge(h).print(*realTime)
}

func startAndBreak(ctx context.Context, rec *recorder) error {
	geo, ok := geographies[*geoName]
	if !ok {
		return fmt.Errorf("no geography is called %q", *geoName)
	}
	c, err := newCluster(geo, rec)
	if err != nil {
		return err
	}
	defer c.kill(c.nodes...)
	if err := c.form(); err != nil {
		return err
	}
	rec.Alone = true
	load, err := startLoad(rec, targetsOf(c.nodes))
	if err != nil {
		return err
	}
	c.load = load
	c.ctx = ctx
	err = c.injectFaults(ctx)
	return errors.Join(err, load.finish(targetsOf(c.members())))
}

// sleep reports whether the whole time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// persist tries until it succeeds or the patience is used up.
func persist(try func() error) error {
	deadline := time.Now().Add(*patience)
	for {
		if err := try(); err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }
