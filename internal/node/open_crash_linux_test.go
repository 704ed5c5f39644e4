package node_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// SIGABRT makes the runtime write its report, as a panic does.
func TestANodeThatCrashesWithAFullPipeForItsLogExits(t *testing.T) {
	knownbug.Shows(t, "crashed-node-hangs-on-a-full-log-pipe", "the process is still there", func(t *testing.T) {
		c := newCluster(t, "a")
		c.logToPipe()
		c.fillPipe()
		c.start("a")
		c.signal(syscall.SIGABRT, "a")
		select {
		case <-c.processes["a"].Exited:
		case <-time.After(3 * time.Second):
			t.Error("the process is still there")
		}
	})
}
