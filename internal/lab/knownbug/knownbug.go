// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// Write the test as if the bug were fixed, and wrap its body:
//
//	func TestFullDiskKeepsServing(t *testing.T) {
//		knownbug.Shows(t, "one-user-fills-every-disk", "no space left", func(t *testing.T) {
//			...
//		})
//	}
//
// The name is that of journal/bugs/NAME.md, which the README's known issues must link to.
// The body runs in a child process, so it may also show its bug by crashing. To see it fail as
// an ordinary test, set PERCH_KNOWN_BUGS=fail.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Set this variable to "fail" while you work on an open bug, to see its test fail in the ordinary way. It is unset
// so that CI passes. There is no gain to measure, and no journal entry covers it.
const variable = "PERCH_KNOWN_BUGS"

// Shows passes only if body fails with output that matches the regular expression symptom.
// So it fails once the bug is gone, and also if body starts to fail for another reason.
func Shows(t *testing.T, bug, symptom string, body func(*testing.T)) {
	t.Helper()
	if os.Getenv(variable) == "fail" {
		body(t)
		return
	}
	child := exec.Command(os.Args[0], arguments(t)...)
	child.Env = append(os.Environ(), variable+"=fail")
	child.WaitDelay = 10 * time.Second // a body that crashes may leave processes that hold the pipe
	output, err := child.CombinedOutput()

	var exit *exec.ExitError
	switch {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("the test of the open bug %s was skipped:\n%s", bug, output)
	case err == nil:
		t.Fatalf("the bug %s no longer shows: make this an ordinary test, and take the bug out of the README's known issues", bug)
	case !errors.As(err, &exit):
		t.Fatalf("cannot run the test of %s: %v", bug, err)
	case !regexp.MustCompile(symptom).Match(output):
		t.Fatalf("the test of %s failed, but not with %q:\n%s", bug, symptom, output)
	}
	t.Logf("the open bug %s shows, as expected:\n%s", bug, output)
}

// arguments are the flags with which this test binary runs t alone.
func arguments(t *testing.T) []string {
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(levels, "/"), fmt.Sprint("-test.short=", testing.Short())}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	return args
}
