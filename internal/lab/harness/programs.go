// Package harness is for tests that run Perch as real processes. It builds the programs, finds
// ports for them, and starts them so that none outlives its test.
//
// A package that uses Programs needs this, or its own call of Main:
//
//	func TestMain(m *testing.M) { harness.Main(m) }
//
// A test that only wants a whole cluster passes Perch() to package devcluster.
package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// ProgramsVariable names a folder in which BuildCommand has already run. The CI sets it, so that all
// packages share one build. So does Programs, for tests that run themselves again in a child.
const ProgramsVariable = "PERCH_TEST_PROGRAMS"

// BuildCommand returns the command that puts perch and the examples in a folder.
func BuildCommand(dir string) []string {
	const module = "github.com/perchdb/perch"
	return []string{"go", "build", "-o", dir + string(filepath.Separator), module + "/cmd/perch", module + "/examples/..."}
}

// ownBuild is the folder that this process made, if any.
var ownBuild string

// Programs returns the folder that has perch and the examples. It builds them at most once.
var Programs = sync.OnceValue(func() string {
	if dir := os.Getenv(ProgramsVariable); dir != "" {
		return dir
	}
	var err error
	ownBuild, err = os.MkdirTemp("", "perch-programs")
	must(err)
	build := BuildCommand(ownBuild)
	if out, err := exec.Command(build[0], build[1:]...).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("cannot build the programs: %v\n%s", err, out))
	}
	must(os.Setenv(ProgramsVariable, ownBuild))
	return ownBuild
})

// Perch returns the path of the perch program.
func Perch() string { return filepath.Join(Programs(), "perch") }

// Main runs a package's tests, and then removes what Programs built for them.
func Main(m *testing.M) {
	m.Run()
	must(os.RemoveAll(ownBuild))
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
