package main

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/perchdb/perch/internal/sys/hangup"
)

const hangUpEarly = "PERCH_TEST_HANG_UP_EARLY"

// The signal goes to this very thread, so it has arrived before main begins.
var wasHungUp = os.Getenv(hangUpEarly) != "" && syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGHUP) == nil

func TestAHangUpBeforeMainReloadsAServerAndEndsAnyOtherCommand(t *testing.T) {
	if wasHungUp {
		<-hangup.Signals()
		return
	}
	for command, survives := range map[string]bool{"serve": true, "edge": true, "restore edge": false} {
		args := append([]string{"-test.run=" + t.Name(), "-test.timeout=1m"}, strings.Fields(command)...)
		child := exec.CommandContext(t.Context(), os.Args[0], args...)
		child.Env = append(os.Environ(), hangUpEarly+"=1")
		hangup.Signals() // Under nohup the child would otherwise inherit an ignored signal.
		if out, err := child.CombinedOutput(); (err == nil) != survives {
			t.Errorf("%s ended with %v:\n%s", command, err, out)
		}
	}
}
