package operate

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/sys/access"
)

// startAsUnit returns when `systemctl start` would.
func (c *cluster) startAsUnit(i int) {
	c.t.Helper()
	path := c.control("systemd")
	systemd, err := net.ListenPacket("unixgram", path)
	check(c.t, err)
	defer func() { _, _ = systemd.Close(), os.Remove(path) }()
	c.start(i, harness.Perch(), "NOTIFY_SOCKET="+path)
	check(c.t, systemd.SetDeadline(time.Now().Add(patience)))
	for message := make([]byte, 4096); ; {
		size, _, err := systemd.ReadFrom(message)
		check(c.t, err)
		if slices.Contains(strings.Split(string(message[:size]), "\n"), "READY=1") {
			return
		}
	}
}

// Each of the two signs must be enough by itself. Writes go on while each voter is down, so the other two are a majority.
func TestARollingRestartKeepsTheMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	load := c.startLoad()
	for i := range c.processes {
		c.stop(i)
		load.awaitProgress()
		c.startAsUnit(i)
	}
	for i, n := range c.file.Nodes {
		eventually(t, n.Name+" can stop", func() bool {
			_, err := c.perch("status", "--can-stop", n.Name)
			return err == nil
		})
		c.processes[i].Kill()
		load.awaitProgress()
		if out, err := c.perch("status", "--can-stop", c.file.Nodes[(i+1)%3].Name); err == nil {
			t.Fatalf("with %s down: %s", n.Name, out)
		}
		c.start(i, harness.Perch())
	}
}

func TestCheckAndReloadFailOnABadFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, access.User{Name: "game", PasswordHash: hashOf(t, oldPassword), Write: []string{"game:"}})
	c.startEdge()
	fails := func(want string, args ...string) {
		t.Helper()
		if out, err := c.run(args...); err == nil || !strings.Contains(out, want) {
			t.Errorf("perch %v: got %v and %q, and want a failure with %q", args, err, out, want)
		}
	}
	reloadNode, reloadEdge := []string{"reload", "--control", c.control("n0")}, []string{"reload", "--control", c.control("edge")}
	checkNode := []string{"check", "--config", c.path(0, ".toml"), "--node", "n0"}

	c.file.Users[0].PasswordHash = hashOf(t, newPassword)
	c.writeFile(0)
	for _, args := range [][]string{checkNode, reloadNode, reloadEdge} {
		if out, err := c.run(args...); err != nil {
			t.Fatalf("perch %v: %v: %s", args, err, out)
		}
	}
	mustContain(t, ask(t, c.connect(c.file.Nodes[0].Client, "game", newPassword), "PING"), "PONG")

	check(t, os.WriteFile(filepath.Join(c.file.Certs, "node-n0.key"), []byte("half a key"), 0o600))
	fails("n0", checkNode...)
	fails("reloaded nothing", reloadNode...)
	fails("reloaded nothing", reloadEdge...)

	check(t, os.WriteFile(c.path(0, ".toml"), []byte("[[node"), 0o600))
	fails("n0.toml", checkNode[:3]...)
	fails("n0.toml", reloadNode...)
	c.stop(0)
	fails("a node or an edge that runs", reloadNode...)
}
