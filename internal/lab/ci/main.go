// Command ci runs everything that a change must pass. Start it with .ci/run.
//
// The work is a list of jobs, each one command, in these lanes:
//
//	readme     the README's test command, on four cores
//	tests      each package's tests in full, and those of the other modules
//	race       each package's short tests, under the race detector
//	mutants    the test of the tests
//	simulator  every seed
//	lint       go vet and the linter, on every module
//
// Many tests go by real time, and fail if they wait long for a core. So each job gets cores of its
// own, and a network of its own. The simulator, which could use any number of cores, starts with
// a quarter of them, and gets the others as the last jobs end. A machine with under eight cores
// runs one job at a time. See journal/ci.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/lab/harness"
)

// outputDir has each job's log, and the programs that the tests share.
const outputDir = "bin/ci-output"

func main() {
	log.SetFlags(0)
	only := flag.String("only", "", "run only the jobs whose names match this regular `expression`")
	flag.Parse()
	start := time.Now()

	modules, err := listModules()
	must(err)
	all, err := plan(modules)
	must(err)
	jobs, err := choose(all, flag.Args(), *only)
	must(err)

	programs, err := filepath.Abs(filepath.Join(outputDir, "programs"))
	must(err)
	must(os.RemoveAll(outputDir))
	must(os.MkdirAll(programs, 0o755))
	must(os.Setenv(harness.ProgramsVariable, programs))
	must(os.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -count=1")) // No result comes from Go's cache.

	setup := preparations(modules, programs, jobs)
	runAll(usableCores(), setup, jobs)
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
func runAll(cores []int, setup, jobs []*job) {
	const minCores = 8
	if len(cores) < minCores {
		together(nil, setup)
		isolate := canIsolate()
		for _, j := range jobs {
			j.run(nil, isolate)
		}
		return
	}

	var running sync.WaitGroup
	defer running.Wait()
	var simulator *job
	var itsCores []int
	if i := slices.IndexFunc(jobs, func(j *job) bool { return j.lane == "simulator" }); i >= 0 {
		simulator = jobs[i]
		share := len(cores) / 4
		simulator.env = []string{fmt.Sprint("GOMAXPROCS=", len(cores))}
		itsCores, cores = slices.Clone(cores[:share]), cores[share:]
		running.Go(simulator.start(itsCores, false))
	}

	together(cores, setup)
	isolate := canIsolate()
	free := make(chan int, len(cores))
	release := func(cores []int) {
		for _, core := range cores {
			free <- core
		}
	}
	release(cores)
	for _, j := range jobs {
		if j == simulator {
			continue
		}
		var taken []int
		for range min(j.cores, len(cores)) {
			taken = append(taken, <-free)
		}
		running.Go(func() {
			j.run(taken, isolate)
			release(taken)
		})
	}
	if simulator != nil {
		for range cores {
			itsCores = append(itsCores, <-free)
			simulator.moveTo(itsCores)
		}
	}
}

func together(cores []int, jobs []*job) {
	var running sync.WaitGroup
	for _, j := range jobs {
		running.Go(j.start(cores, false))
	}
	running.Wait()
}

// canIsolate reports whether a job can have a network of its own. Without one, tests still
// reserve their ports from each other.
func canIsolate() bool {
	command := inOwnNetwork([]string{"true"})
	err := exec.Command(command[0], command[1:]...).Run()
	if err != nil {
		log.Printf("the jobs share one network, since they cannot have a namespace: %v", err)
	}
	return err == nil
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
