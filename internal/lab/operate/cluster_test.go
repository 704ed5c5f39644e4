package operate

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	patience     = 90 * time.Second // only ends a test that hangs
	rootPassword = "the password of root"
)

// A cluster is some `perch serve` processes, each with its own copy of the cluster file.
type cluster struct {
	t         *testing.T
	dir       string
	sockets   string // a folder whose name is short enough for them
	file      *config.Cluster
	processes []*harness.Process
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v until %s", patience, what)
		}
	}
}

func mustContain(t *testing.T, got any, want string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(got), want) {
		t.Fatalf("want %q in: %v", want, got)
	}
}

func hashOf(t *testing.T, password string) string {
	hash, err := access.HashPassword(password)
	check(t, err)
	return hash
}

// startNodes starts empty nodes. With users they also have root, and TLS.
func startNodes(t *testing.T, count int, users ...access.User) *cluster {
	tool.SkipIfShort(t) // before the program is built
	return startNodesOf(t, harness.Perch(), count, users...)
}

func startNodesOf(t *testing.T, binary string, count int, users ...access.User) *cluster {
	tool.SkipIfShort(t)
	c := &cluster{t: t, dir: t.TempDir(), file: &config.Cluster{Name: "operate"}, processes: make([]*harness.Process, count)}
	var err error
	c.sockets, err = os.MkdirTemp("", "")
	check(t, err)
	t.Cleanup(func() { check(t, os.RemoveAll(c.sockets)) })
	for i := range count {
		c.file.Nodes = append(c.file.Nodes, config.Node{
			Name: fmt.Sprint("n", i), Region: fmt.Sprint("r", i), Voter: true,
			Client: harness.FreeAddress(), Peer: harness.FreeAddress(), Admin: harness.FreeAddress(),
		})
	}
	if len(users) > 0 {
		c.file.Users = append(users, access.User{Name: "root", PasswordHash: hashOf(t, rootPassword), Admin: []string{""}})
		c.file.Certs = filepath.Join(c.dir, "certs")
		_, err := certs.Make(c.file, false)
		check(t, err)
	}
	t.Cleanup(func() {
		for i, p := range c.processes {
			p.Kill()
			if t.Failed() {
				t.Logf("the log of n%d:\n%s", i, c.log(i))
			}
		}
	})
	for i := range count {
		c.writeFile(i)
		c.start(i, binary)
	}
	return c
}

func startCluster(t *testing.T, count int, users ...access.User) *cluster {
	c := startNodes(t, count, users...)
	c.awaitAll("every node answers", func(n admin.NodeStatus) bool { return n.Error == "" })
	c.must("init")
	c.awaitReady()
	return c
}

func (c *cluster) path(i int, ending string) string {
	return filepath.Join(c.dir, c.file.Nodes[i].Name+ending)
}

func (c *cluster) control(name string) string { return filepath.Join(c.sockets, name) }

func (c *cluster) writeFile(i int) {
	check(c.t, os.WriteFile(c.path(i, ".toml"), c.file.Marshal(), 0o600))
}

func (c *cluster) log(i int) string { return textOf(c.path(i, ".log")) }

func textOf(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}

func (c *cluster) start(i int, binary string, environment ...string) {
	serve := exec.Command(binary, "serve", "--config", c.path(i, ".toml"), "--node", c.file.Nodes[i].Name, "--data", c.path(i, ""), "--memory", "512MiB")
	if binary == harness.Perch() {
		serve.Args = append(serve.Args, "--control", c.control(c.file.Nodes[i].Name))
	}
	serve.Env = append(os.Environ(), environment...)
	p, err := harness.Start(serve, c.path(i, ".log"))
	check(c.t, err)
	c.processes[i] = p
}

func (c *cluster) awaitExit(i int) error {
	c.t.Helper()
	select {
	case <-c.processes[i].Exited:
	case <-time.After(patience):
		c.t.Fatalf("n%d is still running", i)
	}
	return c.processes[i].Err
}

func (c *cluster) stop(i int) {
	c.t.Helper()
	check(c.t, c.processes[i].Signal(syscall.SIGTERM))
	check(c.t, c.awaitExit(i))
}

// perch runs an operator's command, and returns all that it has printed.
func (c *cluster) perch(args ...string) (string, error) {
	path := filepath.Join(c.dir, "operator.toml")
	check(c.t, os.WriteFile(path, c.file.Marshal(), 0o600))
	return c.run(append(args, "--config", path)...)
}

// run is perch for a command that takes no cluster file.
func (c *cluster) run(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, harness.Perch(), args...)
	cmd.Env = append(os.Environ(), "PERCH_USER=root", "PERCH_PASSWORD="+rootPassword)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (c *cluster) must(args ...string) string {
	c.t.Helper()
	out, err := c.perch(args...)
	if err != nil {
		c.t.Fatalf("perch %v: %v: %s", args, err, out)
	}
	return out
}

// awaitStatus allows for a node that is too busy to answer once.
func (c *cluster) awaitStatus(want string) {
	c.t.Helper()
	eventually(c.t, "perch status says: "+want, func() bool {
		out, _ := c.perch("status")
		return strings.Contains(out, want)
	})
}

func (c *cluster) awaitAll(what string, holds func(admin.NodeStatus) bool) {
	c.t.Helper()
	eventually(c.t, what, func() bool {
		out, _ := c.perch("status", "--json")
		var survey admin.Survey
		if json.Unmarshal([]byte(out), &survey) != nil {
			return false
		}
		return !slices.ContainsFunc(survey.Nodes, func(n admin.NodeStatus) bool { return !holds(n) })
	})
}

func (c *cluster) awaitReady() {
	c.t.Helper()
	c.awaitAll("every node is ready", func(n admin.NodeStatus) bool { return n.Ready })
}

// connect returns a stock client that retries nothing.
func (c *cluster) connect(address, user, password string) *redis.Client {
	trust, err := certs.ForClient(c.file)
	check(c.t, err)
	stock := redis.NewClient(&redis.Options{
		Addr: address, Username: user, Password: password, TLSConfig: trust,
		MaxRetries: -1, DialTimeout: patience, ReadTimeout: patience, PoolSize: 1,
	})
	c.t.Cleanup(func() { _ = stock.Close() })
	return stock
}

// ask returns a reply or an error as text. It outlasts the refusals of a starved node, so the command must bear repeating.
func ask(t *testing.T, stock *redis.Client, args ...any) (text string) {
	t.Helper()
	eventually(t, fmt.Sprint("there is an answer to ", args), func() bool {
		reply, err := stock.Do(t.Context(), args...).Result()
		text = fmt.Sprint(reply)
		if err != nil {
			text = err.Error()
		}
		code, _, _ := strings.Cut(text, " ")
		return !slices.Contains([]string{"TRYAGAIN", "LOADING", "NOLEASE", "UNKNOWN"}, code)
	})
	return text
}

// A load has a client in each region, which counts up its own key and reads it back. A write that
// is lost or applied twice shows in the next reply, and so does a stale read.
type load struct {
	t      *testing.T
	counts []atomic.Int64
	stop   func()
	tls    atomic.Pointer[tls.Config]
}

func (c *cluster) startLoad() *load {
	l := &load{t: c.t, counts: make([]atomic.Int64, len(c.file.Nodes))}
	options := client.Options{Timeout: time.Minute}
	for _, n := range c.file.Nodes {
		options.Addrs = append(options.Addrs, n.Client)
	}
	if c.file.Secure() {
		l.trust(c)
		options.CurrentTLS, options.Username, options.Password = l.tls.Load, "root", rootPassword
	}
	var stopped atomic.Bool
	var running sync.WaitGroup
	l.stop = func() {
		stopped.Store(true)
		running.Wait()
	}
	c.t.Cleanup(l.stop)
	for i, n := range c.file.Nodes {
		options.Region = n.Region
		counter, err := client.New(c.t.Context(), options)
		check(c.t, err)
		running.Go(func() {
			defer counter.Close()
			for !stopped.Load() && l.count(counter, i) {
				time.Sleep(time.Millisecond)
			}
		})
	}
	return l
}

// trust has the clients read the cluster's authorities.
func (l *load) trust(c *cluster) {
	trust, err := certs.ForClient(c.file)
	check(c.t, err)
	l.tls.Store(trust)
}

func (l *load) count(counter *client.Client, i int) (ok bool) {
	key := fmt.Sprint("count:", i)
	want := l.counts[i].Load() + 1
	got, err := counter.IncrBy(context.Background(), key, 1)
	if err != nil || got != want {
		l.t.Errorf("INCR %s gave %d and %v, not %d", key, got, err, want)
		return false
	}
	value, _, err := counter.Get(context.Background(), key)
	if err != nil || string(value) != fmt.Sprint(want) {
		l.t.Errorf("GET %s gave %s and %v, not %d", key, value, err, want)
		return false
	}
	l.counts[i].Store(want)
	return true
}

// awaitProgress returns once every client has had more answers.
func (l *load) awaitProgress() {
	l.t.Helper()
	for i := range l.counts {
		before := l.counts[i].Load()
		eventually(l.t, "the load goes on", func() bool { return l.t.Failed() || l.counts[i].Load() > before+10 })
	}
}
