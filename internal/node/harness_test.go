package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/sys/config"
)

// patience is only there to end a test that hangs.
const patience = time.Minute

var binary string

func TestMain(m *testing.M) {
	binary = harness.Perch()
	harness.Main(m)
}

// cluster is real processes on loopback, which a test starts one by one and
// operates through the real commands.
type cluster struct {
	*testing.T
	dir       string
	file      config.Cluster
	processes map[string]*harness.Process
	env       []string            // more for the commands
	flags     map[string][]string // for a node's serve, overriding the usual ones
	prelude   string              // for a shell to run before it becomes a node
}

// newCluster writes a file of voters, each in a region of its own.
func newCluster(t *testing.T, names ...string) *cluster {
	t.Parallel()
	return emptyCluster(t, names...)
}

// emptyCluster is newCluster for a test that already has one.
func emptyCluster(t *testing.T, names ...string) *cluster {
	tool.SkipIfShort(t)
	c := &cluster{T: t, dir: t.TempDir(), processes: map[string]*harness.Process{}, flags: map[string][]string{}}
	c.file.Name = fmt.Sprint("test-", rand.Uint32())
	for _, name := range names {
		c.describe(name)
	}
	t.Cleanup(func() {
		c.kill(c.names()...)
		for _, name := range c.names() {
			if t.Failed() {
				t.Logf("the log of %s:\n%s", name, c.log(name))
			}
		}
	})
	return c
}

// formed returns a cluster that takes writes.
func formed(t *testing.T, names ...string) *cluster {
	c := newCluster(t, names...)
	c.form()
	return c
}

func (c *cluster) form() {
	c.start(c.names()...)
	c.must("init")
}

func freeAddress() string { return harness.FreeAddress() }

// describe adds a voter to the file. Nodes that are running do not notice.
func (c *cluster) describe(name string) {
	c.file.Nodes = append(c.file.Nodes, config.Node{
		Name: name, Region: "near-" + name, Voter: true,
		Client: freeAddress(), Peer: freeAddress(), Admin: freeAddress(),
	})
	c.writeFile()
}

func (c *cluster) writeFile() { c.check(os.WriteFile(c.path("cluster.toml"), c.file.Marshal(), 0o644)) }

func (c *cluster) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) path(name string) string { return filepath.Join(c.dir, name) }

func (c *cluster) names() (names []string) {
	for _, n := range c.file.Nodes {
		names = append(names, n.Name)
	}
	return names
}

func (c *cluster) node(name string) config.Node {
	n, err := c.file.Node(name)
	c.check(err)
	return n
}

func (c *cluster) log(name string) string {
	text, _ := os.ReadFile(c.path(name + ".log"))
	return string(text)
}

func (c *cluster) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, binary, append(args, "--config", c.path("cluster.toml"))...)
	cmd.Env = append(os.Environ(), c.env...)
	return cmd
}

func (c *cluster) serveArgs(name string) []string {
	return []string{"serve", "--node", name, "--data", c.path(name), "--memory", "1GiB"}
}

// start returns once each node listens, or has ended.
func (c *cluster) start(names ...string) {
	for _, name := range names {
		cmd := c.command(context.Background(), c.serveArgs(name)...)
		cmd.Args = append(cmd.Args, c.flags[name]...)
		if c.prelude != "" {
			cmd.Path, cmd.Args = "/bin/sh", append([]string{"sh", "-c", c.prelude + `; exec "$@"`, "sh"}, cmd.Args...)
		}
		p, err := harness.Start(cmd, c.path(name+".log"))
		c.check(err)
		c.processes[name] = p
	}
	for _, name := range names {
		c.eventually(name+" listens or ends", func() bool { return c.hasEnded(name) || c.listens(name) })
	}
}

func (c *cluster) hasEnded(name string) bool {
	select {
	case <-c.processes[name].Exited:
		return true
	default:
		return false
	}
}

// listens tries the admin port, which a node opens after those for clients and peers.
func (c *cluster) listens(name string) bool {
	conn, err := net.Dial("tcp", c.node(name).Admin)
	if err != nil {
		return false
	}
	c.check(conn.Close())
	return true
}

func (c *cluster) kill(names ...string) {
	for _, name := range names {
		c.processes[name].Kill()
	}
}

func (c *cluster) signal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		c.check(c.processes[name].Process.Signal(signal))
	}
}

// pause returns once the nodes have stopped, which is not as soon as they are signalled.
func (c *cluster) pause(names ...string) {
	c.signal(syscall.SIGSTOP, names...)
	for _, name := range names {
		c.eventually("the node stops", func() bool {
			state, err := exec.Command("ps", "-o", "state=", "-p", fmt.Sprint(c.processes[name].Process.Pid)).Output()
			return err != nil || strings.HasPrefix(string(state), "T") // without ps, the signal must do
		})
	}
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			c.Fatalf("it never happened that %s", what)
		}
	}
}

func (c *cluster) terminate(name string) {
	c.Helper()
	c.signal(syscall.SIGTERM, name)
	if code := c.exitCode(name); code != 0 {
		c.Fatalf("%s exited with %d after SIGTERM", name, code)
	}
}

func (c *cluster) exitCode(name string) int {
	c.Helper()
	select {
	case <-c.processes[name].Exited:
	case <-time.After(patience):
		c.Fatalf("%s does not exit", name)
	}
	return c.processes[name].ProcessState.ExitCode()
}

// damage overwrites the files that describe a data folder's databases.
func (c *cluster) damage(name string) {
	c.check(filepath.WalkDir(c.path(name), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasPrefix(entry.Name(), "MANIFEST") {
			return err
		}
		return os.WriteFile(path, []byte(strings.Repeat("rot", 100)), 0o644)
	}))
}

func (c *cluster) run(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	out, err := c.command(ctx, args...).CombinedOutput()
	return string(out), err
}

func (c *cluster) must(args ...string) string {
	c.Helper()
	out, err := c.run(args...)
	if err != nil {
		c.Fatalf("perch %v: %v\n%s", args, err, out)
	}
	return out
}

func (c *cluster) refuses(why string, args ...string) {
	c.Helper()
	if out, err := c.run(args...); err == nil || !strings.Contains(out, why) {
		c.Fatalf("perch %v should fail with %q, but: %v\n%s", args, why, err, out)
	}
}

// recoverOnOldDisk checks that the command names the voter and that --yes is not enough. It then answers yes.
func (c *cluster) recoverOnOldDisk(voter string) {
	c.Helper()
	c.recoverDespite("another process has run under the name of " + voter + ",")
}

// recoverDespite expects a warning, which --yes must not pass.
func (c *cluster) recoverDespite(warning string) {
	c.Helper()
	c.refuses(warning, "recover", "--yes")
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	command := c.command(ctx, "recover")
	command.Stdin = strings.NewReader("yes\n")
	out, err := command.CombinedOutput()
	if before, _, _ := strings.Cut(string(out), "Type yes"); err != nil || !strings.Contains(before, warning) {
		c.Fatalf("perch recover: %v\n%s", err, out)
	}
}

func (c *cluster) survey() (s admin.Survey) {
	out, _ := c.command(c.Context(), "status", "--json").Output() // it fails while no node is up
	c.check(json.Unmarshal(out, &s))
	return s
}

// await waits until each of the named nodes gives a status that is good.
func (c *cluster) await(good func(admin.NodeStatus) bool, names ...string) {
	c.Helper()
	for end := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		found := map[string]bool{}
		for _, n := range c.survey().Nodes {
			found[n.Name] = n.Error == "" && good(n)
		}
		all := true
		for _, name := range names {
			all = all && found[name]
		}
		if all {
			return
		}
		if time.Now().After(end) {
			out, _ := c.run("status")
			c.Fatalf("gave up waiting for %v:\n%s", names, out)
		}
	}
}

func running(admin.NodeStatus) bool { return true }
func ready(n admin.NodeStatus) bool { return n.Ready }

// expect sends a command, and again for as long as it is certain to have had no effect.
func (c *cluster) expect(name, want string, args ...any) {
	c.Helper()
	client := redis.NewClient(&redis.Options{Addr: c.node(name).Client, ReadTimeout: patience, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	for end := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		reply, err := client.Do(c.Context(), args...).Result()
		refused := redis.HasErrorPrefix(err, "TRYAGAIN") || redis.HasErrorPrefix(err, "LOADING") || redis.HasErrorPrefix(err, "NOLEASE")
		if refused && time.Now().Before(end) {
			continue
		}
		if err != nil || fmt.Sprint(reply) != want {
			c.Fatalf("%v at %s: got %.200v, %v; want %.200s", args, name, reply, err, want)
		}
		return
	}
}

// agree writes a key at one node and reads it at all that are named.
func (c *cluster) agree(key string, names ...string) {
	c.Helper()
	c.expect(names[0], "OK", "SET", key, "of "+key)
	c.recall(key, names...)
}

func (c *cluster) recall(key string, names ...string) {
	c.Helper()
	for _, name := range names {
		c.expect(name, "of "+key, "GET", key)
	}
}
