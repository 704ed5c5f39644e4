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
	"runtime"
	"slices"
	"strconv"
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

	usualCores = 4

	// clusterCores is for a package whose tests start clusters of real processes. Each such test
	// keeps most of a core busy, and much more while its nodes start. So fewer run at once than there are cores.
	clusterCores   = 6
	clustersAtOnce = 4
)

// plan returns all jobs. Those that take longest come first, so that none of them is left for the end.
func plan(modules []string) ([]*job, error) {
	readme, err := readmeCommand()
	if err != nil {
		return nil, err
	}
	packages, err := listPackages()
	if err != nil {
		return nil, err
	}
	jobs := []*job{{
		lane: "readme", name: readme, command: []string{"sh", "-c", readme},
		// It runs several packages' clusters at once, so it leaves half of its cores to them.
		cores: clusterCores, env: []string{"GOMAXPROCS=" + strconv.Itoa(usualCores)},
	}}
	for _, p := range packages {
		switch p.path() {
		case simulatorPackage:
			// A simulated run has one goroutine, so the race detector can only find what runs share.
			// A few seeds show that.
			jobs = append(jobs, p.test("race", "-race", "-short", "-run=TestSeeds|TestR9"))
			jobs = append(jobs, p.test("simulator", "-timeout=5h"))
		case mutantsPackage:
			jobs = append(jobs, p.test("mutants"), p.test("race", "-race", "-short"))
		default:
			jobs = append(jobs, p.test("tests"), p.test("race", "-race", "-short"))
		}
	}
	for _, dir := range modules {
		if dir == toolsModule || strings.Contains(dir, "testdata") {
			continue
		}
		if dir != "." {
			jobs = append(jobs, &job{lane: "tests", name: dir, cores: clusterCores, command: goTest(dir, "./...")})
		}
		lint := `linter=$(go tool -n -modfile=tools/go.mod golangci-lint) && cd "$0" && "$linter" run`
		jobs = append(jobs,
			&job{lane: "lint", name: "golangci-lint " + dir, cores: usualCores, command: []string{"sh", "-c", lint, dir}},
			&job{lane: "lint", name: "vet " + dir, cores: usualCores, command: []string{"go", "-C", dir, "vet", "./..."}},
		)
	}
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(rank(a), rank(b)) })
	return jobs, nil
}

// slowJobs take three minutes or more. The list affects only the order.
var slowJobs = []string{"race: internal/data/kv", "race: internal/lab/sim", "race: internal/peer/datagram"}

func rank(j *job) int {
	switch {
	case j.lane == "readme" || slices.Contains(slowJobs, j.String()):
		return 0
	case j.cores == clusterCores:
		return 1
	}
	return 2
}

// preparations fetch and compile what the jobs need. The jobs themselves have no network, and few cores.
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
		add("programs", harness.BuildCommand(programs)...)
		add("compile", "go", "list", "-export", "-test", "./...")
	}
	if needed("race") {
		add("compile for races", "go", "list", "-race", "-export", "-test", "./...")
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
	ImportPath                string
	TestGoFiles, XTestGoFiles []string
	TestImports, XTestImports []string
}

func (p goPackage) path() string { return strings.TrimPrefix(p.ImportPath, module) }

func (p goPackage) testFiles() int { return len(p.TestGoFiles) + len(p.XTestGoFiles) }

func (p goPackage) test(lane string, flags ...string) *job {
	j := &job{lane: lane, name: p.path(), cores: usualCores, command: goTest(".", append(flags, p.ImportPath)...)}
	if slices.Contains(slices.Concat(p.TestImports, p.XTestImports), module+harnessPackage) {
		j.cores = clusterCores
		j.command = append(j.command, fmt.Sprint("-parallel=", min(clustersAtOnce, runtime.GOMAXPROCS(0))))
	}
	return j
}

// listPackages returns the packages that have tests, those with the most files of tests first.
func listPackages() (packages []goPackage, err error) {
	out, err := output("go", "list", "-json=ImportPath,TestGoFiles,XTestGoFiles,TestImports,XTestImports", "./...")
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(bytes.NewReader(out)); decoder.More(); {
		var p goPackage
		if err := decoder.Decode(&p); err != nil {
			return nil, err
		}
		if p.testFiles() > 0 {
			packages = append(packages, p)
		}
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
