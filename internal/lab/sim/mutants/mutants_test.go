package mutants

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

// A mutant is the protocol without one guard.
type mutant struct {
	name    string
	test    string // that must then fail, as "package.TestName" or "package.TestName/subtest"
	failure failure
	patches []patch
}

// A failure is a way to fail, as the simulator words it.
type failure struct{ name, pattern string }

var (
	wrongAnswer = failure{"wrong answer", `s: (violation|wrong answer):`}
	fork        = failure{"fork", `s: (the log forks|checkpoints differ|the saved states of)`}
	noProgress  = failure{"no progress", `s: (no progress:|\S+ halted, though)`}
	timing      = failure{"timing limit", `s: too (slow|soon):`}
	stall       = failure{"stall", `s: (no progress|too slow):`} // whether a request also times out is chance
	unbounded   = failure{"growth without bound", `s: unbounded:`}
	crash       = failure{"panic", `s: panic in `}

	// A guard that another one backs up, or that only a race between goroutines needs,
	// is held by its own package's tests.
	unitTest = failure{"failed assertion", `--- FAIL`}
)

// mutate puts some mutants in the tree.
func (tr *tree) mutate(t *testing.T, mutants []mutant) {
	tr.muteAssertions()
	for _, m := range mutants {
		test, _, _ := strings.Cut(m.test, "/")
		if tr.functions[test] == nil {
			t.Errorf("%s: there is no test %s any more", m.name, test)
		}
		if err := tr.add(m); err != nil {
			t.Errorf("%s: %v; point its patch in table_test.go at where the guard is now", m.name, err)
		}
	}
}

func TestEveryPatchStillMatches(t *testing.T) { load(t).mutate(t, table) }

func TestEveryRuleHasAMutant(t *testing.T) {
	for rule := 1; rule <= 17; rule++ {
		if !slices.ContainsFunc(table, func(m mutant) bool { return strings.HasPrefix(m.name, fmt.Sprintf("R%d/", rule)) }) {
			t.Errorf("R%d has none", rule)
		}
	}
}

func TestMutants(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds and runs the simulator's tests again")
	}
	tr := load(t)
	var chosen []mutant
	// Parallel subtests go on only once all have begun. So the build has just the mutants that -run matches.
	binaries := t.TempDir()
	build := sync.OnceValue(func() error {
		tr.mutate(t, chosen)
		return tr.build(binaries, packagesOf(chosen))
	})
	unbroken := map[string]func() (string, error){}
	for _, m := range tr.choose(t, table) {
		if unbroken[m.test] == nil {
			unbroken[m.test] = sync.OnceValues(func() (string, error) { return tr.run(binaries, m.test, "") })
		}
		passes := unbroken[m.test]
		t.Run(m.name, func(t *testing.T) {
			chosen = append(chosen, m)
			t.Parallel()
			if err := build(); err != nil {
				if m.name == chosen[0].name {
					t.Fatal(err)
				}
				t.SkipNow()
			}
			if m.simulated() {
				// The simulator's own tests play the same seeds with the guard, and a seed decides its run.
				// One seed that fails in the named way is enough, and the first that fails usually does.
				out, err := tr.run(binaries, m.test, m.name, "-test.failfast")
				if len(m.reasons(out)) > 0 || err == nil || m.searches() {
					m.judge(t, out, err)
					return
				}
			} else if *unbrokenFlag {
				if out, err := passes(); err != nil {
					t.Fatalf("%s fails even with the guard: %v\n%s", m.test, err, out)
				}
			}
			out, err := tr.run(binaries, m.test, m.name)
			m.judge(t, out, err)
		})
	}
}

// packagesOf returns the names of the packages that have the mutants' tests.
func packagesOf(mutants []mutant) (packages []string) {
	for _, m := range mutants {
		if pkg, _, _ := strings.Cut(m.test, "."); !slices.Contains(packages, pkg) {
			packages = append(packages, pkg)
		}
	}
	return packages
}

func (m mutant) simulated() bool { return strings.HasPrefix(m.test, "sim.") }

// searches reports whether the mutant's test has so many seeds that it must end at the first that fails.
func (m mutant) searches() bool { return m.test == "sim.TestSeeds" || m.test == "sim.TestDaemonSeeds" }

// reasons returns the lines of a test's output that show the mutant's failure.
func (m mutant) reasons(out string) []string {
	return regexp.MustCompile(`.*`+m.failure.pattern+`.*`).FindAllString(out, -1)
}

func (m mutant) judge(t *testing.T, out string, err error) {
	reasons := m.reasons(out)
	switch {
	case err == nil:
		t.Errorf("%s passes without the guard", m.test)
	case len(reasons) == 0:
		t.Errorf("%s fails without the guard, but not with a %s:\n%s", m.test, m.failure.name, out)
	default:
		t.Logf("%s, %d times, first:%.200s", m.failure.name, len(reasons), reasons[0])
	}
}

// run runs one test with one mutant, or with none.
func (tr *tree) run(binaries, test, chosen string, flags ...string) (output string, err error) {
	pkg, name, _ := strings.Cut(test, ".")
	// The time-out only ends a test that hangs.
	command := exec.Command(filepath.Join(binaries, pkg+".test"), "-test.timeout=5m", "-test.run=^"+strings.ReplaceAll(name, "/", "$/^")+"$")
	command.Args = append(command.Args, flags...)
	command.Dir = tr.folders[pkg]
	command.Env = append(os.Environ(), chosenMutant+"="+chosen, "GOMAXPROCS=1")
	if (mutant{test: test}).simulated() {
		command.Args = append(command.Args, "-test.timeout=30m") // It may need minutes of CPU, and has the lowest priority.
		command.Env = append(command.Env, "CI=true")             // Some mutants fail only in a seed that the CI adds.
	}
	out, err := command.CombinedOutput()
	return string(out), err
}
