package node_test

import (
	"bufio"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// In these tests SIGABRT makes the runtime write its report, as a panic does.

func TestANodeThatCrashesWithAFullPipeForItsLogExits(t *testing.T) {
	c := newCluster(t, "a")
	c.logToPipe()
	c.fillPipe()
	c.start("a")
	c.signal(syscall.SIGABRT, "a")
	c.exitCode("a")
}

func TestANodeThatCrashesWithAFullSocketForItsLogExits(t *testing.T) {
	c := newCluster(t, "a")
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	c.check(err)
	for err == nil {
		err = unix.Send(ends[1], []byte("\n"), unix.MSG_DONTWAIT)
	}
	socket := os.NewFile(uintptr(ends[1]), "log")
	defer func() { _, _ = socket.Close(), unix.Close(ends[0]) }()
	cmd := c.command(t.Context(), c.serveArgs("a")...)
	cmd.Stderr = socket
	c.check(cmd.Start())
	c.eventually("it listens", func() bool { return c.listens("a") })
	c.check(cmd.Process.Signal(syscall.SIGABRT))
	defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() != 2 {
		t.Errorf("it did not exit by itself: %v", err)
	}
}

func TestTheReportOfACrashReachesAPipeWithRoom(t *testing.T) {
	c := newCluster(t, "a")
	lines := bufio.NewScanner(c.logToPipe())
	c.start("a")
	c.signal(syscall.SIGABRT, "a")
	for lines.Scan() {
		if strings.Contains(lines.Text(), "SIGABRT: abort") {
			return
		}
	}
	t.Errorf("the log has no report: %v", lines.Err())
}
