// Package tool decides whether a test runs: it may need a program that Go does not bring, such as
// redis-cli, or take too long for -short.
package tool

import (
	"os"
	"os/exec"
	"testing"
)

// Need returns the path of a program. If it is not installed, the test ends as in Missing.
func Need(t testing.TB, program string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	if err != nil {
		Missing(t, program)
	}
	return path
}

// Missing skips the test. In CI it fails the test, since a skip there would go unnoticed.
func Missing(t testing.TB, what string) {
	t.Helper()
	end := t.Skipf
	if os.Getenv("CI") != "" {
		end = t.Fatalf
	}
	end("%s is not installed; .ci/run shows how to get it", what)
}
