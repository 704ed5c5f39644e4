// Command ci runs everything that a change must pass. Start it with .ci/run.
//
// The work is a list of jobs, each one command, in these lanes:
//
//	readme     the README's test command
//	tests      each package's tests in full, but for those with goroutines that readme runs in full
//	race       the short tests of each package with goroutines, under the race detector
//	mutants    the test of the tests
//	simulator  its seeds and trials
//	lint       go vet and the linter, on every module
//
// Many tests go by real time, and fail if they wait long for a core. So only as many jobs run at once
// as the cores can serve, each in a network of its own. The simulator, its mutants and the linter
// run beside them at idle priority, and use whatever time they leave. A machine with under
// eight cores runs one job at a time. See journal/ci.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/perchdb/perch/internal/lab/harness"
)

// outputDir has each job's log, and the programs that the tests share.
const outputDir = "bin/ci-output"

func main() {
	log.SetFlags(0)
	only := flag.String("only", "", "run only the jobs whose names match this regular `expression`")
	every := flag.Bool("all", false, "also play the trials that the simulator leaves out of the CI")
	flag.Parse()
	start := time.Now()

	modules, err := listModules()
	must(err)
	cores := runtime.GOMAXPROCS(0)
	all, err := plan(modules, cores, *every)
	must(err)
	jobs, err := choose(all, flag.Args(), *only)
	must(err)
	avoidRepeats(jobs)

	programs, err := filepath.Abs(filepath.Join(outputDir, "programs"))
	must(err)
	must(os.RemoveAll(outputDir))
	must(os.MkdirAll(programs, 0o755))
	must(os.Setenv(harness.ProgramsVariable, programs))
	must(os.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -count=1")) // No result comes from Go's cache.

	setup := preparations(modules, programs, jobs)
	runAll(cores, setup, jobs)
	if !report(os.Stdout, slices.Concat(setup, jobs), time.Since(start)) {
		os.Exit(1)
	}
}

// choose returns the jobs of some lanes, or of all if none is named, whose names match a pattern.
func choose(all []*job, lanes []string, only string) ([]*job, error) {
	pattern, err := regexp.Compile(only)
	if err != nil {
		return nil, err
	}
	for _, lane := range lanes {
		if !slices.ContainsFunc(all, func(j *job) bool { return j.lane == lane }) {
			return nil, fmt.Errorf("there is no lane %q", lane)
		}
	}
	var jobs []*job
	for _, j := range all {
		inLane := len(lanes) == 0 || slices.Contains(lanes, j.lane)
		if inLane && pattern.MatchString(j.name) {
			jobs = append(jobs, j)
		}
	}
	if len(jobs) == 0 {
		return nil, fmt.Errorf("no job matches %q", only)
	}
	return jobs, nil
}

// runAll runs the setup's jobs together, and then the others in their order, as cores come free.
// The simulator needs no setup, so it starts at once.
func runAll(cores int, setup, jobs []*job) {
	const minCores = 8
	if cores < minCores {
		together(setup)
		isolate := wrapper(inOwnNetwork)
		for _, j := range jobs {
			j.start(isolate)()
		}
		return
	}

	var running sync.WaitGroup
	defer running.Wait()
	idle := wrapper(atIdlePriority)
	startIdle := func(beforeSetup bool) {
		for _, j := range jobs {
			if j.cores == spareCores && (j.lane == "simulator") == beforeSetup {
				running.Go(j.start(idle))
			}
		}
	}
	startIdle(true)
	together(setup)
	startIdle(false)

	isolate := wrapper(inOwnNetwork)
	free := semaphore.NewWeighted(int64(cores))
	for _, j := range jobs {
		if taken := int64(min(j.cores, cores)); taken != spareCores {
			must(free.Acquire(context.Background(), taken))
			running.Go(func() {
				defer free.Release(taken)
				j.start(isolate)()
			})
		}
	}
}

func together(jobs []*job) {
	var running sync.WaitGroup
	for _, j := range jobs {
		running.Go(j.start(nil))
	}
	running.Wait()
}

// These go before a command. Without the first, tests still reserve their ports from each other.
// Without the second, the simulator still takes the lowest of the ordinary priorities.
var (
	inOwnNetwork   = []string{"unshare", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh"}
	atIdlePriority = []string{"chrt", "--idle", "0"}
)

// wrapper returns those words, or none if they do not work here.
func wrapper(words []string) []string {
	if err := exec.Command(words[0], slices.Concat(words[1:], []string{"true"})...).Run(); err != nil {
		log.Printf("the jobs run without %s: %v", words[0], err)
		return nil
	}
	return words
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
