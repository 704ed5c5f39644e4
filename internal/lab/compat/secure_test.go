package compat

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/lab/wan"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	secureUser     = "game"
	narrowUser     = "shop" // It has only the keys of the stock clients' drivers.
	securePassword = "correct-horse-battery-staple"
)

// A secureCluster has TLS and passwords, which a development cluster lacks. Region use has
// three nodes. Each node has a file of its own, which leads to its peers by way of a delay.
type secureCluster struct {
	t         *testing.T
	dir       string
	file      *config.Cluster
	processes map[string]*harness.Process
}

func startSecureCluster(t *testing.T) *secureCluster {
	tool.SkipIfShort(t)
	c := &secureCluster{t: t, dir: t.TempDir(), processes: map[string]*harness.Process{}}
	hash, err := access.HashPassword(securePassword)
	check(t, err)
	c.file = &config.Cluster{Name: "secure", Certs: filepath.Join(c.dir, "certs"), Users: []access.User{
		{Name: secureUser, PasswordHash: hash, Write: []string{""}},
		{Name: narrowUser, PasswordHash: hash, Write: stockClients},
		{Name: "viewer", PasswordHash: hash, Read: []string{"a"}},
		{Name: "counter", PasswordHash: hash, Write: []string{"n"}},
		{Name: "root", PasswordHash: hash, Admin: []string{""}},
	}}
	for _, name := range []string{"use-1", "use-2", "use-3", "usw-1", "euw-1"} {
		c.describe(name, name[4] == '1')
	}
	c.writeFiles()
	t.Cleanup(func() {
		for _, p := range c.processes {
			_ = p.Wait() // the end of the test's context has killed it
		}
		showLogsOnFailure(t, c.dir)
	})
	for _, n := range c.file.Nodes {
		check(t, c.Restart(n.Name))
	}
	c.operate("init")
	return c
}

// describe adds a node to the file, and makes its certificate.
func (c *secureCluster) describe(name string, voter bool) {
	t := c.t
	c.file.Nodes = append(c.file.Nodes, config.Node{
		Name: name, Region: name[:3], Voter: voter,
		Client: harness.FreeAddress(), Replica: harness.FreeAddress(), Sentinel: harness.FreeAddress(), Peer: harness.FreeAddress(), Admin: harness.FreeAddress(),
	})
	_, err := certs.Make(c.file, false)
	check(t, err)
}

// operate runs an operator's command.
func (c *secureCluster) operate(args ...string) {
	args = append(args, "--config", filepath.Join(c.dir, "cluster.toml"))
	cmd := exec.CommandContext(c.t.Context(), harness.Perch(), args...)
	cmd.Env = append(os.Environ(), "PERCH_USER=root", "PERCH_PASSWORD="+securePassword)
	if out, err := cmd.CombinedOutput(); err != nil {
		c.t.Fatalf("perch %s: %v: %s", args, err, out)
	}
}

func (c *secureCluster) writeFiles() {
	geography, err := geo.Load("kestrel")
	check(c.t, err)
	check(c.t, os.WriteFile(filepath.Join(c.dir, "cluster.toml"), c.file.Marshal(), 0o644))
	for _, from := range c.file.Nodes {
		own := *c.file
		own.Nodes = slices.Clone(own.Nodes)
		for i, to := range own.Nodes {
			if to.Region != from.Region {
				own.Nodes[i].Peer, err = wan.Distant(c.t.Context(), geography, from.Region, to.Region, to.Peer)
				check(c.t, err)
			}
		}
		check(c.t, os.WriteFile(filepath.Join(c.dir, from.Name+".toml"), own.Marshal(), 0o644))
	}
}

func (c *secureCluster) authority() string { return filepath.Join(c.file.Certs, "ca.crt") }

// Restart starts a node that is not running, and returns when it listens.
func (c *secureCluster) Restart(name string) error {
	node, err := c.file.Node(name)
	if err != nil {
		return err
	}
	data := filepath.Join(c.dir, name)
	serve := exec.CommandContext(c.t.Context(), harness.Perch(), "serve",
		"--config", data+".toml", "--node", name, "--data", data, "--memory", "1GiB")
	p, err := harness.Start(serve, data+".log")
	if err != nil {
		return err
	}
	c.processes[name] = p
	return connect(c.t, "tcp", node.Sentinel).Close()
}

func (c *secureCluster) Terminate(name string) error {
	if err := c.processes[name].Process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	return c.processes[name].Wait()
}

func (c *secureCluster) Pause(name string) error {
	return c.processes[name].Process.Signal(syscall.SIGSTOP)
}

func (c *secureCluster) Resume(name string) error {
	return c.processes[name].Process.Signal(syscall.SIGCONT)
}
