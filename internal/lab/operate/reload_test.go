package operate

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/certs"
)

const (
	oldPassword = "the first password"
	newPassword = "the second password"

	tookAll     = "reloaded the"
	tookNothing = "reloaded nothing"
)

// hangUp sends SIGHUP, and waits until the log says what came of it.
func hangUp(t *testing.T, p *harness.Process, logPath, want string) {
	t.Helper()
	logged := len(textOf(logPath))
	check(t, p.Signal(syscall.SIGHUP))
	eventually(t, "the process has answered SIGHUP", func() bool { return strings.Contains(textOf(logPath)[logged:], "reloaded") })
	mustContain(t, textOf(logPath)[logged:], want)
}

func (c *cluster) reload(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.writeFile(i)
		hangUp(c.t, c.processes[i], c.path(i, ".log"), tookAll)
	}
}

type edge struct {
	*harness.Process
	address, logPath string
}

// startEdge gives it the certificate of a node.
func (c *cluster) startEdge() edge {
	e := edge{address: harness.FreeAddress(), logPath: filepath.Join(c.dir, "edge.log")}
	file := func(name string) string { return filepath.Join(c.file.Certs, name) }
	cmd := exec.Command(harness.Perch(), "edge", "--listen", e.address, "--ca", file("ca.crt"), "--cert", file("node-n0.crt"), "--key", file("node-n0.key"))
	cmd.Args = append(cmd.Args, "--control", c.control("edge"))
	for _, n := range c.file.Nodes {
		cmd.Args = append(cmd.Args, "--nodes", n.Client)
	}
	var err error
	e.Process, err = harness.Start(cmd, e.logPath)
	check(c.t, err)
	c.t.Cleanup(e.Kill)
	c.awaitLogin(e.address, "root", rootPassword, "PONG")
	return e
}

func (c *cluster) awaitLogin(address, user, password, want string) {
	c.t.Helper()
	eventually(c.t, "a login gets "+want, func() bool {
		stock := c.connect(address, user, password)
		defer func() { _ = stock.Close() }()
		return strings.Contains(ask(c.t, stock, "PING"), want)
	})
}

func TestPasswordsAndCertificatesChangeUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, access.User{Name: "game", PasswordHash: hashOf(t, oldPassword), Write: []string{"game:"}})
	game, first := &c.file.Users[0], c.file.Nodes[0].Client
	edge := c.startEdge()
	load := c.startLoad()

	game.SecondPasswordHash = hashOf(t, newPassword)
	good := c.file.Marshal()
	withoutUsers, _, _ := bytes.Cut(good, []byte("[[user]]"))
	for _, bad := range [][]byte{nil, withoutUsers, bytes.Replace(good, []byte("'operate'"), []byte("'other'"), 1), append(good, "admn = 1"...)} {
		check(t, os.WriteFile(c.path(0, ".toml"), bad, 0o600))
		hangUp(t, c.processes[0], c.path(0, ".log"), tookNothing)
	}
	c.awaitStatus(`unknown field "user.admn"`)
	c.writeFile(0)
	keyPath := filepath.Join(c.file.Certs, "node-n0.key")
	check(t, os.Rename(keyPath, keyPath+".away"))
	hangUp(t, c.processes[0], c.path(0, ".log"), tookNothing)
	hangUp(t, edge.Process, edge.logPath, tookNothing)
	check(t, os.Rename(keyPath+".away", keyPath))
	c.awaitLogin(first, "game", newPassword, "WRONGPASS")

	c.reload(0)
	c.awaitStatus("differ in their users, between [n0] and [n1 n2]")
	c.reload(1, 2)
	for _, address := range []string{first, edge.address} {
		c.awaitLogin(address, "game", oldPassword, "PONG")
		c.awaitLogin(address, "game", newPassword, "PONG")
	}
	game.PasswordHash, game.SecondPasswordHash = game.SecondPasswordHash, ""
	c.reload(0, 1, 2)
	for _, address := range []string{first, edge.address} {
		c.awaitLogin(address, "game", oldPassword, "WRONGPASS")
		c.awaitLogin(address, "game", newPassword, "PONG")
	}
	load.awaitProgress()

	// A new authority: all trust both, all show its certificates, and all trust only it.
	next := *c.file
	next.Certs = t.TempDir()
	_, err := certs.Make(&next, false)
	check(t, err)
	install := func(name, more string) {
		check(t, os.WriteFile(filepath.Join(c.file.Certs, name), []byte(textOf(filepath.Join(next.Certs, name))+more), 0o600))
	}
	reloadAll := func() {
		c.reload(0, 1, 2)
		hangUp(t, edge.Process, edge.logPath, tookAll)
		load.awaitProgress()
	}
	install("ca.crt", textOf(filepath.Join(c.file.Certs, "ca.crt")))
	load.trust(c)
	reloadAll()
	for _, n := range c.file.Nodes {
		install("node-"+n.Name+".crt", "")
		install("node-"+n.Name+".key", "")
	}
	c.awaitStatus("its certificates have changed since it read them")
	reloadAll()
	install("ca.crt", "")
	reloadAll()

	c.stop(1) // so that its peers must shake hands again
	c.start(1, harness.Perch())
	c.awaitAll("all is well", func(n admin.NodeStatus) bool { return n.Ready && n.Files.Problem == "" })
	load.awaitProgress()
	c.file.Users = append(c.file.Users, access.User{Name: "added", PasswordHash: game.PasswordHash})
	c.reload(0, 1, 2)
	c.awaitLogin(edge.address, "added", newPassword, "PONG") // which takes new connections on both sides
}
