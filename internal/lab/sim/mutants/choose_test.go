package mutants

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	filesFlag  = flag.String("files", "", "run only the mutants whose patch or test is in these files or folders, with commas between")
	sinceFlag  = flag.String("since", "", "run only the mutants whose patch, test or row is in a file that has changed since this `commit`")
	testsFlag  = flag.String("tests", "", "run only the mutants whose test, as package.TestName, matches this regular `expression`")
	exceptFlag = flag.String("except", "^$", "leave out the mutants whose test matches this regular `expression`")

	// A test that always failed would kill every mutant. The CI turns this off, since its other lanes
	// run the same tests. That halves the mutants' time outside the simulator: see journal/ci.md.
	unbrokenFlag = flag.Bool("unbroken", true, "first run each test outside the simulator with its guard")
)

const repository = internal + "/.."

// choose returns the mutants that the flags ask for.
func (tr *tree) choose(t *testing.T, all []mutant) []mutant {
	tests, err := regexp.Compile(*testsFlag)
	must(t, err)
	except, err := regexp.Compile(*exceptFlag)
	must(t, err)
	paths := strings.FieldsFunc(*filesFlag, func(r rune) bool { return r == ',' })
	for _, path := range paths {
		_, err := os.Stat(filepath.Join(repository, path))
		must(t, err)
	}
	if *sinceFlag != "" {
		base := git(t, "merge-base", *sinceFlag, "HEAD")[0]
		paths = slices.Concat(paths, git(t, "diff", "--name-only", base), git(t, "ls-files", "--others", "--exclude-standard"))
	}
	everywhere := *filesFlag == "" && *sinceFlag == ""
	return slices.DeleteFunc(slices.Clone(all), func(m mutant) bool {
		return !tests.MatchString(m.test) || except.MatchString(m.test) || !everywhere && !tr.touches(m, paths)
	})
}

// touches reports whether a mutant's patches, test or row lie under some paths of the repository.
func (tr *tree) touches(m mutant, paths []string) bool {
	test, _, _ := strings.Cut(m.test, "/")
	functions := []string{test}
	for _, p := range m.patches {
		functions = append(functions, p.in)
	}
	return slices.ContainsFunc(paths, func(path string) bool {
		path, _ = filepath.Abs(filepath.Join(repository, path)) // load has found the working folder.
		if f := tr.files[path]; f != nil && f.pkg == "mutants" {
			return strings.Contains(f.text, `{"`+m.name+`"`)
		}
		return slices.ContainsFunc(functions, func(name string) bool {
			fn := tr.functions[name]
			return fn != nil && strings.HasPrefix(fn.path+"/", path+"/")
		})
	})
}

func git(t *testing.T, args ...string) (lines []string) {
	command := exec.Command("git", args...)
	command.Dir, command.Stderr = repository, os.Stderr
	out, err := command.Output()
	must(t, err)
	return strings.Fields(string(out))
}

func TestMutantsAreChosenByTheirFiles(t *testing.T) {
	tr := load(t)
	m := mutant{"R1/drift", "sim.TestSeeds", wrongAnswer, []patch{{in: "lease.Grantor.Grant"}}}
	for path, want := range map[string]bool{
		"internal/protocol/lease":                true,
		"internal/protocol/lea":                  false,
		"internal/lab/sim/seeds_test.go":         true,
		"internal/lab/sim/world.go":              false,
		"internal/lab/sim/mutants/table_test.go": true,
		"internal/lab/sim/mutants/work_test.go":  false,
	} {
		if got := tr.touches(m, []string{path}); got != want {
			t.Errorf("%s: got %v, want %v", path, got, want)
		}
	}
}
