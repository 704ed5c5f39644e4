package compat

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/harness"
)

// newMortalGroup returns a process group that ends with the test, even if another test panics and no cleanup runs.
// The harness's tether holds only a child, and a successor is a grandchild.
func newMortalGroup(t *testing.T) int {
	leader := exec.Command("sh", "-c", "read -r line; kill -KILL 0")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	lifeline, err := leader.StdinPipe()
	check(t, err)
	check(t, leader.Start())
	t.Cleanup(func() { _, _ = lifeline.Close(), leader.Wait() })
	return leader.Process.Pid
}

// The test stands in for systemd, which learns of each new edge by its socket for notices.
func TestANewEdgeTakesOverThePortOfAnOldOne(t *testing.T) {
	skipIfShort(t)
	_, nodes := startCluster(t, 0, "use")
	dir, address, adminPort := t.TempDir(), harness.FreeAddress(), harness.FreeAddress()
	path := filepath.Join(dir, "s")
	expectAllPorts := func() {
		t.Helper()
		if reply := connect(t, "unix", path).do("PING"); reply.head != "+PONG" {
			t.Fatalf("PING at the Unix socket got %v", reply)
		}
		await(t, "the edge is ready", func() bool {
			answer, err := http.Get("http://" + adminPort + "/readyz")
			return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
		})
	}
	notices, err := net.ListenPacket("unixgram", filepath.Join(dir, "notify"))
	check(t, err)
	defer notices.Close()
	check(t, notices.SetDeadline(time.Now().Add(patience)))
	mainProcess := func() (pid int) {
		notice := make([]byte, 100)
		n, _, err := notices.ReadFrom(notice)
		check(t, err)
		_, err = fmt.Sscanf(string(notice[:n]), "MAINPID=%d", &pid)
		check(t, err)
		return pid
	}
	program, log := filepath.Join(dir, "perch"), filepath.Join(dir, "edge.log")
	install := func(target string) {
		_ = os.Remove(program)
		check(t, os.Symlink(target, program))
	}
	install(harness.Perch())
	cmd := exec.Command(program, "edge", "--listen", address, "--listen", "unix:"+path, "--admin", adminPort, "--nodes", nodes[0])
	cmd.Env = append(os.Environ(), "NOTIFY_SOCKET="+notices.LocalAddr().String())
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: newMortalGroup(t)}
	old, err := harness.Start(cmd, log)
	check(t, err)
	defer old.Kill()
	mainProcess()

	// One pipeline is under way, and is sent to its end after the change.
	sender, err := net.Dial("tcp", address)
	check(t, err)
	defer sender.Close()
	_, err = io.WriteString(sender, "INCR n\r\nINCR")
	check(t, err)

	broken, err := exec.LookPath("false")
	check(t, err)
	mute := filepath.Join(dir, "mute") // It fails at its last step, when it says where it listens.
	check(t, os.WriteFile(mute, fmt.Appendf(nil, "#!/bin/sh\nexec '%s' \"$@\" 1</dev/null\n", harness.Perch()), 0o700))
	for i, release := range []string{broken, mute} {
		install(release)
		check(t, old.Signal(syscall.SIGUSR2))
		await(t, "a broken release has failed to take over", func() bool {
			text, _ := os.ReadFile(log)
			return strings.Count(string(text), "no new edge has taken over") > i
		})
		expectAllPorts()
	}

	install(harness.Perch())
	check(t, old.Signal(syscall.SIGUSR2))
	successor := mainProcess()
	for range 100 { // None finds the port closed.
		if reply := connect(t, "tcp", address).do("PING"); reply.head != "+PONG" {
			t.Fatalf("PING got %v", reply)
		}
	}
	_, err = io.WriteString(sender, " n\r\nQUIT\r\n")
	check(t, err)
	if replies, err := io.ReadAll(bufio.NewReader(sender)); string(replies) != ":1\r\n:2\r\n+OK\r\n" {
		t.Errorf("the pipeline got %q, %v", replies, err)
	}
	check(t, old.Wait())
	expectAllPorts()
	if reply := connect(t, "tcp", address).do("INCR", "n"); reply.head != ":3" {
		t.Errorf("the new edge replies %v", reply)
	}

	check(t, syscall.Kill(successor, syscall.SIGTERM))
	await(t, "the port is closed", func() bool {
		socket, err := net.Dial("tcp", address)
		if err == nil {
			_ = socket.Close()
		}
		return err != nil
	})
}
