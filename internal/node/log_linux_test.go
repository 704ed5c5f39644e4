package node_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// logToPipe has the nodes that start from now on log to a pipe, and returns its reading end.
func (c *cluster) logToPipe() *os.File {
	c.check(unix.Mkfifo(c.path("pipe"), 0o600))
	reader, err := os.OpenFile(c.path("pipe"), os.O_RDONLY|unix.O_NONBLOCK, 0)
	c.check(err)
	c.Cleanup(func() { _ = reader.Close() })
	c.prelude = "exec 2>" + c.path("pipe")
	return reader
}

func (c *cluster) fillPipe() {
	fd, err := unix.Open(c.path("pipe"), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	c.check(err)
	for err == nil {
		_, err = unix.Write(fd, []byte("\n"))
	}
	c.check(unix.Close(fd))
}

func (c *cluster) hasDroppedLogLines(name string) bool {
	response, err := http.Get(fmt.Sprintf("http://%s/metrics", c.node(name).Admin))
	c.check(err)
	defer func() { _ = response.Body.Close() }()
	metrics, err := io.ReadAll(response.Body)
	c.check(err)
	return regexp.MustCompile(`(?m)^perch_log_lines_dropped_total [1-9]`).Match(metrics)
}

func TestANodeStartsServesAndStopsWithAFullPipeForItsLog(t *testing.T) {
	c := newCluster(t, "a")
	c.logToPipe()
	c.fillPipe()
	c.form()
	c.agree("key", "a")
	c.terminate("a")

	c.flags["a"] = []string{"--memory", "1"}
	c.start("a")
	if code := c.exitCode("a"); code != 1 {
		t.Fatalf("a node that cannot start exited with %d", code)
	}
}

func TestANodeOutlivesTheReaderOfItsLogAndItsTerminal(t *testing.T) {
	c := newCluster(t, "a")
	reader := c.logToPipe()
	c.start("a")
	c.await(running, "a")
	c.check(reader.Close())
	c.signal(syscall.SIGHUP, "a")
	c.signal(syscall.SIGTTOU, "a")
	c.must("init")
	c.agree("key", "a")
	c.eventually("dropped lines are counted", func() bool { return c.hasDroppedLogLines("a") })
	c.terminate("a")
}

func TestANodeCountsTheLogLinesThatAFullDiskRefuses(t *testing.T) {
	c := newCluster(t, "a")
	c.prelude = "exec 2>/dev/full"
	c.form()
	c.agree("key", "a")
	c.eventually("dropped lines are counted", func() bool { return c.hasDroppedLogLines("a") })
}

func TestANodesLastLinesAreWritten(t *testing.T) {
	c := formed(t, "a")
	c.terminate("a")
	c.flags["a"] = []string{"--memory", "1"}
	c.start("a")
	c.exitCode("a")
	if log := c.log("a"); !strings.Contains(log, "msg=stopped\nperch: --memory is") {
		t.Fatalf("the log is:\n%s", log)
	}
}
