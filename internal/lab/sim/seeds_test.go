package sim

import (
	"bufio"
	"bytes"
	"cmp"
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	seedFlag  = flag.Uint64("seed", 0, "run only this seed or trial, and print its faults, logs and final status")
	seedsFlag = flag.Int("seeds", 0, "how many seeds to run (default 300; 1000 if CI is set; 1 with -short; 40 on under four cores without -timeout)")
	// It is off because those trials take half as long again as all else here (journal/ci.md). Pass it before a release,
	// and after a change to takeovers, feeds or the judging of nodes.
	allFlag   = flag.Bool("all", false, "play what the CI does, and the costly trials and seeds that it leaves out")
	firstFlag = flag.Uint64("first", 1, "the first seed")
	// Output only, and long: pass it to trace one failing seed. Nothing was measured, and no journal entry covers it.
	messagesFlag = flag.Bool("messages", false, "with -seed, also print every message and client request")
)

// effort chooses how many runs a test gets: one with -short. The smaller numbers run the first of the
// same seeds, against the same limits.
func effort(few, usual, ci int) int {
	switch {
	case testing.Short():
		return 1
	case os.Getenv("CI") != "" || *allFlag:
		return ci
	case hurried():
		return few
	}
	return usual
}

// orAll returns how many runs of a costly test the CI plays, unless -all asks for them all.
func orAll(ci, all int) int {
	if *allFlag {
		return all
	}
	return ci
}

// takesLong leaves a test out of -short. It is for one that costs over about 1 s of CPU even with one seed.
func takesLong(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("it takes long")
	}
}

// hurried reports whether a small machine has only Go's default limit, which the usual runs would come near.
// With any other -timeout, such as that of .ci/run or of the mutants, it plays them all.
func hurried() bool {
	return runtime.GOMAXPROCS(0) < 4 && flag.Lookup("test.timeout").Value.String() == "10m0s"
}

func traceWriter(t *testing.T) io.Writer {
	out := bufio.NewWriter(os.Stdout)
	t.Cleanup(func() { _ = out.Flush() })
	return out
}

// cores has a token for each run in progress. Tests are parallel too, and a run for
// each core in each of them would fill the memory. Tests take turns, a seed at a time. So with
// a high -parallel, those with a few long seeds end early, and the sweeps keep all cores busy to the end.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// playAll plays count seeds on all cores, or only the one given by -seed.
func playAll(t *testing.T, first uint64, count int, play func(seed uint64, trace io.Writer) Result) []Result {
	t.Helper()
	if *seedFlag != 0 {
		result := play(*seedFlag, traceWriter(t))
		if result.Err != nil {
			t.Errorf("seed %d: %v", *seedFlag, result.Err)
		}
		return []Result{result}
	}
	results := make([]Result, count)
	var group errgroup.Group
	var failing atomic.Bool
	for i := range results {
		cores <- struct{}{}
		if failing.Load() && flag.Lookup("test.failfast").Value.String() == "true" {
			<-cores
			break
		}
		seedsPlayed.Add(1)
		group.Go(func() error {
			defer func() { <-cores }()
			results[i] = play(first+uint64(i), nil)
			failing.CompareAndSwap(false, results[i].Err != nil)
			return results[i].Err
		})
	}
	if group.Wait() == nil {
		return results
	}
	failed := 0
	for i, result := range results {
		if result.Err != nil {
			failed++
			reason, _, _ := strings.Cut(result.Err.Error(), "\n")
			t.Logf("seed %d: %.250s", first+uint64(i), reason)
		}
	}
	t.Errorf("%d of %d seeds failed; to read one: go test ./internal/lab/sim -run '%s' -v -seed N", failed, count, t.Name())
	return results
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	const usual = 300
	sweepSeeds(t, effort(40, usual, 1000), usual, Chaos, rareSituations...)
}

// pastFailures has, by test, the seeds that have ever failed. sweepSeeds plays them, unless -short. A change to the
// protocol moves a seed's draws, so each cause has a scenario too.
var pastFailures = map[string][]uint64{
	"TestOldSideSeeds":                                {187, 231},
	"TestDisputeSeeds":                                {80, 5100137, 5309613},
	"TestSeeds":                                       {321, 402},
	"TestMinoritySeeds":                               {27081299, 27082742},
	"TestRecoverySeeds":                               {374, 709, 11778, 16140},
	"TestLossyRecoverySeeds":                          {467},
	"TestSeedsAfterALossyRecovery":                    {248},
	"TestSeedsThatRecoverAChangeOfVoters":             {166, 214, 259},
	"TestSeedsThatRecoverFromAnyMajority":             {160},
	"TestSeedsThatRecoverFromAnyMajorityAfterChanges": {1080142, 27040421, 27060756},
	"TestEpisodes/old_disk_and_members":               {1802, 27044947, 27091080},
	"TestEpisodes/old_disk":                           {103918, 27031758},
	"TestOperatorSeeds":                               {54, 80, 158, 162, 398, 412, 1090356, 27051434, 27051992, 31000316, 31000830, 5417650},
}

// sweepSeeds plays seeds, and logs the probes that they hit. If it played enough, it demands some.
func sweepSeeds(t *testing.T, count, enough int, play func(uint64, io.Writer, bool) Result, mustReach ...string) {
	results := playAll(t, *firstFlag, cmp.Or(*seedsFlag, count), func(seed uint64, trace io.Writer) Result { return play(seed, trace, *messagesFlag) })
	if *seedFlag == 0 && !testing.Short() {
		for _, seed := range pastFailures[t.Name()] {
			playAll(t, seed, 1, func(seed uint64, trace io.Writer) Result { return play(seed, trace, false) })
		}
	}
	probes := map[string]int{}
	var simulated time.Duration
	for _, result := range results {
		simulated += result.Elapsed
		for name, hits := range result.Probes {
			probes[name] += hits
		}
	}
	t.Logf("%d seeds, %v of simulated time", len(results), simulated.Round(time.Second))
	for _, name := range slices.Sorted(maps.Keys(probes)) {
		t.Logf("%9d %s", probes[name], name)
	}
	for _, name := range mustReach {
		if len(results) >= enough && probes[name] == 0 {
			t.Errorf("no seed reached %q: teach the faults to reach it", name)
		}
	}
}

// rareSituations are those that the seeds must reach. A promise in pages and a return
// after a forced recovery have scenarios instead, which check their own probes.
var rareSituations = []string{
	"the loop went on beside its applier", "a key was read from disk", "a disk was backlogged",
	"local answered", "held answered", "forwarded answered", "forwarded read refused", "stream read", "keys scanned",
	"no-op chosen", "stamped write chosen", "roster change chosen", "member change chosen", "rejoin chosen",
	"roster change in a promised tail", "member change in a promised tail",
	"voters went from 3 to 2", "voters went from 2 to 1", "voters went from 1 to 2", "voters went from 2 to 3",
	"write refused behind another",
	"a write waited for room", "batch chosen", "stamped batch chosen", "batch in a promised tail",
	"clock bound changed", "fault repeated at the leader", "read excused for a clock that cannot be noticed",
	"feed rewound", "log sent through a peer", "log trimmed under a peer", "snapshot installed",
	"ONCE write too old", "no memory for a token", "long reply not kept",
	"writes passed on after a handover", "left gracefully", "halted on removal",
	"disk damaged", "disk damaged after a membership change", "restart from disks", "recovered by the operator",
}

func TestASeedReplaysExactly(t *testing.T) {
	readsDigests(t)
	playAll(t, 1, effort(12, 12, 12), func(seed uint64, _ io.Writer) Result {
		var first, second bytes.Buffer
		quiet, traced := Chaos(seed, nil, false), Chaos(seed, &first, false)
		if again := Chaos(seed, &second, false); again.Digest != traced.Digest || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d ran in two different ways", seed)
		}
		if quiet.Digest != traced.Digest {
			t.Errorf("tracing changed the run of seed %d", seed)
		}
		return Result{}
	})
}
