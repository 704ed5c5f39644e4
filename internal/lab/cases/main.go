// Cases runs a list of benchmarks against one or more perch binaries in turn, each run on a
// fresh `perch dev`, and prints one line for each run. See journal/details/benchmarks.md.
//
//	go run ./internal/lab/cases -perch ./perch -cases internal/lab/cases/reads.txt ./perch-old ./perch
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// A session is one use of the program.
type session struct {
	generator string   // the binary that runs `perch dev` and `perch bench`
	binaries  []string // that run the nodes
	dir       string
	repeats   int

	runs   atomic.Int64
	failed atomic.Int64
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "cases:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	var s session
	flag.StringVar(&s.generator, "perch", "./perch", "the `binary` that emulates the distances and generates the load, in every run")
	file := flag.String("cases", "", "the `file` of cases")
	only := flag.String("only", "", "run only the cases whose names match this regular `expression`")
	flag.IntVar(&s.repeats, "repeats", 1, "runs of each case with each binary")
	flag.StringVar(&s.dir, "dir", "", "the `folder` for each run's report and logs (default: a new temporary one)")
	parallel := flag.Int("parallel", 1, "cases to run side by side, each on cores of its own (needs taskset)")
	cores := flag.String("cores", "", "the `range` of cores to divide among them, such as 8-31 (default: all)")
	forGenerator := flag.Int("generator-cores", 2, "how many of a case's cores only its generator uses (0: it shares them all)")
	flag.Parse()
	s.binaries = flag.Args()
	if len(s.binaries) == 0 {
		s.binaries = []string{s.generator}
	}
	if *file == "" {
		return errors.New("give -cases FILE, and then the binaries to compare; see -help")
	}
	cases, err := readCases(*file, *only)
	if err != nil {
		return err
	}
	slots := []slot{{}}
	if *parallel != 1 || *cores != "" {
		if slots, err = divideCores(*cores, runtime.NumCPU(), *parallel, *forGenerator); err != nil {
			return err
		}
	}
	if s.dir == "" {
		if s.dir, err = os.MkdirTemp("", "perch-cases-"); err != nil {
			return err
		}
	}
	fmt.Printf("# %d cases; reports and logs are in %s\n", len(cases), s.dir)
	return s.runAll(ctx, cases, slots)
}

func readCases(file, only string) ([]benchCase, error) {
	wanted, err := regexp.Compile(only)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	cases, err := parseCases(string(text))
	return slices.DeleteFunc(cases, func(c benchCase) bool { return !wanted.MatchString(c.name) }), err
}

// runAll keeps all of a case's runs on the same cores, and alternates the binaries.
func (s *session) runAll(ctx context.Context, cases []benchCase, slots []slot) error {
	waiting := make(chan benchCase, len(cases))
	for _, c := range cases {
		waiting <- c
	}
	close(waiting)
	var workers sync.WaitGroup
	for _, cores := range slots {
		workers.Go(func() {
			for c := range waiting {
				for _, binary := range slices.Repeat(s.binaries, s.repeats) {
					if ctx.Err() != nil {
						return
					}
					fmt.Println(s.runOne(ctx, c, binary, cores))
				}
			}
		})
	}
	workers.Wait()
	if n := s.failed.Load(); n > 0 {
		return fmt.Errorf("%d of %d runs failed or had a wrong answer", n, s.runs.Load())
	}
	return ctx.Err()
}

// A slot is the cores of one run, as taskset spells them. Empty means any.
type slot struct{ cluster, generator string }

func divideCores(span string, available, count, forGenerator int) ([]slot, error) {
	first := 0
	last := available - 1
	if span != "" {
		if _, err := fmt.Sscanf(span, "%d-%d", &first, &last); err != nil {
			return nil, fmt.Errorf("-cores %s is not a range such as 8-31", span)
		}
	}
	if count < 1 || forGenerator < 0 {
		return nil, errors.New("-parallel must be positive, and -generator-cores not negative")
	}
	each := (last - first + 1) / count
	if each <= forGenerator {
		return nil, fmt.Errorf("%d cores for each case leave none for its cluster: lower -parallel or -generator-cores", each)
	}
	slots := make([]slot, count)
	for i := range slots {
		start := first + i*each
		end := start + each
		slots[i].cluster = fmt.Sprintf("%d-%d", start, end-forGenerator-1)
		slots[i].generator = slots[i].cluster
		if forGenerator > 0 {
			slots[i].generator = fmt.Sprintf("%d-%d", end-forGenerator, end-1)
		}
	}
	return slots, nil
}
