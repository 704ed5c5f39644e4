package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/lab/harness"
)

const (
	module           = "github.com/perchdb/perch/"
	simulatorPackage = "internal/lab/sim"
	mutantsPackage   = "internal/lab/sim/mutants"
	harnessPackage   = "internal/lab/harness"

	// toolsModule has the linter, so that its dependencies are not ours.
	toolsModule = "tools"

	// spareCores marks a job that nothing can starve. It runs at idle priority, on every core.
	spareCores = 0

	// A package's tests run on usualThreads. Most of them sleep, or end in seconds, so they count for fewer cores.
	usualThreads = 4
	usualCores   = 3

	// clusterThreads is for the nodes that tests start. Such a test keeps about 0.6 cores busy, and counts for one.
	clusterThreads = 6
)

// plan returns all jobs for a machine. Those that take longest come first, so that none of them is left for the end.
func plan(modules []string, cores int, allTrials bool) ([]*job, error) {
	readme, err := readmeCommand()
	if err != nil {
		return nil, err
	}
	packages, err := listPackages()
	if err != nil {
		return nil, err
	}
	threads := func(n int) []string { return []string{fmt.Sprint("GOMAXPROCS=", min(n, cores))} }
	parallel := func(n int) string { return fmt.Sprint("-parallel=", n) }
	few, many := min(usualThreads, cores), max(min(usualThreads, cores), cores/4)

	jobs := []*job{{lane: "readme", name: readme, cores: few, env: threads(usualThreads), command: []string{"sh", "-c", readme}}}
	for _, p := range packages {
		add := func(lane string, cores int, env []string, flags ...string) *job {
			command := goTest(".", append([]string{p.ImportPath}, flags...)...)
			jobs = append(jobs, &job{lane: lane, name: p.path(), cores: cores, env: env, command: command})
			return jobs[len(jobs)-1]
		}
		switch p.path() {
		case simulatorPackage:
			// A simulated run has one goroutine, so the race detector can only find what runs share.
			// A few seeds show that.
			add("race", usualCores, threads(usualThreads), "-race", "-short", "-run=TestSeeds")
			// It limits its runs by itself, and orders them best if all its tests have begun.
			add("simulator", spareCores, nil, "-timeout=5h", parallel(1<<16), fmt.Sprint("-all=", allTrials))
		case mutantsPackage:
			// The other lanes run each mutant's test with its guard.
			add("mutants", spareCores, nil, `-tests=^sim\.`, parallel(max(few, cores/2))).name += " of the simulator"
			add("mutants", many, threads(many), `-except=^sim\.`, "-unbroken=false", parallel(many)).name += " of the rest"
		default:
			var tests *job
			switch {
			case !p.startsClusters():
				tests = add("tests", usualCores, threads(usualThreads))
			case p.testFiles() < 20:
				tests = add("tests", few, threads(clusterThreads), parallel(few))
			default:
				tests = add("tests", many, threads(clusterThreads), parallel(many))
			}
			if p.hasGoroutines {
				tests.repeats = p.sameIfShort
				add("race", usualCores, threads(usualThreads), "-race", "-short")
			}
		}
	}
	for _, dir := range modules {
		if dir == toolsModule || strings.Contains(dir, "testdata") {
			continue
		}
		if dir != "." {
			jobs = append(jobs, &job{lane: "tests", name: dir, cores: few, env: threads(clusterThreads), command: goTest(dir, "./...")})
		}
		lint := `linter=$(go tool -n -modfile=tools/go.mod golangci-lint) && cd "$0" && "$linter" run`
		jobs = append(jobs,
			&job{lane: "lint", name: "golangci-lint " + dir, cores: spareCores, env: threads(many), command: []string{"sh", "-c", lint, dir}},
			&job{lane: "lint", name: "vet " + dir, cores: spareCores, env: threads(many), command: []string{"go", "-C", dir, "vet", "./..."}},
		)
	}
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(rank(a), rank(b)) })
	return jobs, nil
}

// slowJobs take over a minute, and start no real clusters. The list affects only the order.
// Under the race detector, a package with bubbles has one thread.
var slowJobs = []string{
	"race: internal/data/store", "race: internal/lab/bubble/cluster", "race: internal/lab/bubble/search", "race: client",
	"race: internal/api/edge", "race: internal/api/server", "race: internal/lab/compat",
	"tests: internal/data/kv", "tests: internal/data/store", "tests: internal/peer/datagram",
}

// rank puts the jobs with the most cores first: a larger one would hold up those behind it while it waited.
func rank(j *job) int {
	if slices.Contains(slowJobs, j.String()) {
		return -usualThreads
	}
	return -j.cores
}

// avoidRepeats has the jobs skip what the readme lane runs, if that is among them.
// Each run of a test that goes by real time is a chance for a busy machine to fail it.
func avoidRepeats(jobs []*job) {
	if !slices.ContainsFunc(jobs, func(j *job) bool { return j.lane == "readme" }) {
		return
	}
	for _, j := range jobs {
		if len(j.repeats) > 0 {
			j.command = append(j.command, "-skip=^("+strings.Join(j.repeats, "|")+")$")
		}
	}
}

// preparations fetch and compile what the jobs need. The jobs themselves have no network, and few threads.
func preparations(modules []string, programs string, jobs []*job) (setup []*job) {
	add := func(name string, command ...string) {
		setup = append(setup, &job{lane: "setup", name: name, command: command})
	}
	needed := func(lanes ...string) bool {
		return slices.ContainsFunc(jobs, func(j *job) bool { return slices.Contains(lanes, j.lane) })
	}
	for _, dir := range modules {
		if dir != toolsModule {
			add("download "+dir, "go", "-C", dir, "mod", "download")
		}
	}
	if needed("readme", "tests", "race") {
		add("install", "bash", ".ci/install")
		// Side by side, each would compile the same libraries.
		add("compile", append([]string{"sh", "-c", `go list -export -test ./... >/dev/null && exec "$@"`, "sh"}, harness.BuildCommand(programs)...)...)
	}
	if needed("race") {
		command := []string{"go", "list", "-race", "-export", "-test"}
		for _, j := range jobs {
			if j.lane == "race" {
				command = append(command, module+j.name)
			}
		}
		add("compile for races", command...)
	}
	if needed("lint") {
		add("linter", "go", "tool", "-modfile=tools/go.mod", "golangci-lint", "version")
	}
	return setup
}

// goTest returns a command whose time-out only ends a test that hangs.
func goTest(dir string, args ...string) []string {
	return append([]string{"go", "-C", dir, "test", "-json", "-vet=off", "-timeout=30m"}, args...)
}

func readmeCommand() (string, error) {
	text, err := os.ReadFile("README.md")
	if err != nil {
		return "", err
	}
	command := regexp.MustCompile(`(?m)^go test [^#\n]*`).Find(text)
	if command == nil {
		return "", errors.New("no line of README.md starts with `go test`")
	}
	return string(bytes.TrimSpace(command)), nil
}

// listModules returns the folder of each Go module.
func listModules() (dirs []string, err error) {
	out, err := output("git", "ls-files", "--cached", "--others", "--exclude-standard", "go.mod", "*/go.mod")
	for file := range strings.FieldsSeq(string(out)) {
		dirs = append(dirs, filepath.Dir(file))
	}
	return dirs, err
}

// A goPackage has the fields of `go list`.
type goPackage struct {
	ImportPath, Dir           string
	TestGoFiles, XTestGoFiles []string
	TestImports, XTestImports []string

	source
}

func (p goPackage) path() string { return strings.TrimPrefix(p.ImportPath, module) }

func (p goPackage) testFiles() int { return len(p.TestGoFiles) + len(p.XTestGoFiles) }

func (p goPackage) startsClusters() bool {
	return slices.Contains(slices.Concat(p.TestImports, p.XTestImports), module+harnessPackage)
}

// listPackages returns the packages that have tests, those with the most files of tests first.
func listPackages() (packages []goPackage, err error) {
	out, err := output("go", "list", "-json=ImportPath,Dir,TestGoFiles,XTestGoFiles,TestImports,XTestImports", "./...")
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(bytes.NewReader(out)); decoder.More(); {
		var p goPackage
		if err := decoder.Decode(&p); err != nil {
			return nil, err
		}
		if p.testFiles() == 0 {
			continue
		}
		if p.source, err = readSource(p.Dir); err != nil {
			return nil, err
		}
		packages = append(packages, p)
	}
	slices.SortStableFunc(packages, func(a, b goPackage) int { return cmp.Compare(b.testFiles(), a.testFiles()) })
	return packages, nil
}

func output(command ...string) ([]byte, error) {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", strings.Join(command, " "), err)
	}
	return out, nil
}
