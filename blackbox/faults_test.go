package main

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// Only the answers are judged here, since the machine may be busy. The simulator holds the limits on time.
func TestRealProcessesGiveRightAnswersThroughFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes about two minutes")
	}
	*dir = t.TempDir()
	*binary = filepath.Join(t.TempDir(), "perch")
	build := exec.CommandContext(t.Context(), "go", "build", "-o", *binary, "./cmd/perch")
	build.Dir = ".."
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("could not build perch: %v\n%s", err, output)
	}
	*seed = 1
	*rate = 60
	*faultList = "pause-leader,kill-region,cut-minority,wake-cut-off,terminate,empty-disk,old-disk-all,kill-all"
	if err := run(t.Context()); err != nil {
		t.Fatal(err)
	}
}
