package abuse

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	password = "the same for every user"

	// maxFiles is each node's limit on open files. It is low, so that one process can
	// hold more connections than the nodes can.
	maxFiles = 4096

	clientPort = 16401
	peerPort   = 17401
	adminPort  = 18401

	replicaPort  = 16501
	sentinelPort = 16601
)

// A cluster is three `perch serve` processes. Each has a loopback address of its own,
// drawn at random, so several runs can share a machine.
type cluster struct {
	t      *testing.T
	binary string
	dir    string
	tls    *tls.Config
	nodes  []*node
}

type node struct {
	name, host string
	process    *harness.Process

	// excused is set while an offence restarts the node. The victim leaves it alone.
	excused atomic.Bool

	baseline usage
}

// usage is what a node holds, and how often it has lost its lease.
type usage struct {
	sockets, goroutines, buffered, lapses int
}

func (n *node) address(port int) string { return fmt.Sprint(n.host, ":", port) }

func startCluster(t *testing.T, binary string, offenderWritesAll bool) *cluster {
	c := &cluster{t: t, binary: binary, dir: t.TempDir()}
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	for i := range 3 {
		c.nodes = append(c.nodes, &node{name: fmt.Sprint("n", i), host: fmt.Sprint(subnet, i+1)})
	}
	c.writeFiles(offenderWritesAll)
	t.Cleanup(c.stop)
	for _, n := range c.nodes {
		check(t, c.start(n))
	}
	form := exec.Command(binary, "init", "--config", c.configPath())
	form.Env = append(os.Environ(), "PERCH_USER=root", "PERCH_PASSWORD="+password)
	if out, err := form.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, n := range c.nodes {
		check(t, c.awaitReady(n, 30*time.Second))
	}
	time.Sleep(time.Second) // for the first roster to settle
	return c
}

func (c *cluster) configPath() string { return filepath.Join(c.dir, "cluster.toml") }

func (c *cluster) logPath(n *node) string { return filepath.Join(c.dir, n.name+".log") }

func (c *cluster) writeFiles(offenderWritesAll bool) {
	hash, err := access.HashPassword(password)
	check(c.t, err)
	offenderPrefix := "offender:"
	if offenderWritesAll {
		offenderPrefix = ""
	}
	file := &config.Cluster{Name: "abuse", Certs: filepath.Join(c.dir, "certs"), Users: []access.User{
		{Name: "root", PasswordHash: hash, Admin: []string{""}},
		{Name: "tenant", PasswordHash: hash, Admin: []string{"tenant:"}},
		{Name: "victim", PasswordHash: hash, Read: []string{""}, Write: []string{"victim:"}},
		{Name: "offender", PasswordHash: hash, Read: []string{""}, Write: []string{offenderPrefix}, Monitor: true},
	}}
	for _, n := range c.nodes {
		file.Nodes = append(file.Nodes, config.Node{
			Name: n.name, Region: "r-" + n.name, Voter: true,
			Client: n.address(clientPort), Peer: n.address(peerPort), Admin: n.address(adminPort),
			Replica: n.address(replicaPort), Sentinel: n.address(sentinelPort),
		})
	}
	check(c.t, os.WriteFile(c.configPath(), file.Marshal(), 0o600))
	_, err = certs.Make(file, false)
	check(c.t, err)
	c.tls, err = certs.ForClient(file)
	check(c.t, err)
}

func (c *cluster) start(n *node) error {
	cmd := exec.Command("sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, maxFiles), "sh", c.binary, "serve",
		"--config", c.configPath(), "--node", n.name, "--data", filepath.Join(c.dir, n.name), "--memory", fmt.Sprint(*memoryMiB, "MiB"))
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *nodeCores))
	p, err := harness.Start(cmd, c.logPath(n))
	if err != nil {
		return err
	}
	n.process = p
	go c.killIfFarTooLarge(p)
	return nil
}

// killIfFarTooLarge keeps a node that fails the test from taking the machine with it.
func (c *cluster) killIfFarTooLarge(p *harness.Process) {
	for ticks := time.Tick(50 * time.Millisecond); ; {
		select {
		case <-p.Exited:
			return
		case <-ticks:
		}
		if peak := peakMiB(p); peak > 4**memoryMiB {
			c.t.Errorf("a node was killed at %d MiB", peak)
			p.Kill()
			return
		}
	}
}

func (c *cluster) stop() {
	for _, n := range c.nodes {
		n.process.Kill()
		if *showLogs {
			log, _ := os.ReadFile(c.logPath(n))
			c.t.Logf("%s:\n%s", n.name, log)
		}
	}
}

// restart kills a node and starts it again. It fails the test unless the node is soon ready.
func (c *cluster) restart(n *node) {
	const patience = 5 * time.Second
	n.excused.Store(true)
	defer n.excused.Store(false)
	time.Sleep(requestTimeout) // for the victim's requests to end
	n.process.Kill()
	start := time.Now()
	err := c.start(n)
	if err == nil {
		err = c.awaitReady(n, patience)
	}
	if err != nil {
		c.t.Error(err)
		return
	}
	c.t.Logf("%s was ready %v after a restart", n.name, time.Since(start).Round(10*time.Millisecond))
	n.baseline.lapses = 0
}

func (c *cluster) awaitReady(n *node, patience time.Duration) error {
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		_, err := c.get(n, "/readyz")
		if err == nil {
			return nil
		}
		if time.Since(start) > patience {
			return fmt.Errorf("%s is not ready after %v: %w", n.name, patience, err)
		}
	}
}

// get asks the admin port as an operator's command would, on a new connection.
func (c *cluster) get(n *node, path string) (string, error) {
	request, err := http.NewRequest(http.MethodGet, "https://"+n.address(adminPort)+path, nil)
	if err != nil {
		return "", err
	}
	if path != "/readyz" {
		request.SetBasicAuth("root", password)
	}
	client := http.Client{Timeout: requestTimeout, Transport: &http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %s", response.Status, body)
	}
	return string(body), err
}

// client returns one that never retries, so that every failure is seen.
func (c *cluster) client(n *node, user string) *redis.Client {
	return redis.NewClient(&redis.Options{
		Addr: n.address(clientPort), TLSConfig: c.tls, Username: user, Password: password,
		Protocol: 2, DisableIdentity: true, MaxRetries: -1, DialerRetries: 1, PoolSize: 32, ContextTimeoutEnabled: true,
	})
}

func (c *cluster) usage(n *node) (usage, error) {
	metrics, err := c.get(n, "/metrics")
	if err != nil {
		return usage{}, err
	}
	client := c.client(n, "root")
	defer client.Close()
	info, err := client.Info(context.Background()).Result()
	if err != nil {
		return usage{}, err
	}
	u := usage{
		sockets:    countSockets(n.process),
		goroutines: number(metrics, "go_goroutines"),
		buffered:   number(metrics, "perch_client_buffer_bytes"),
		lapses:     number(info, "perch_lease_lapses"),
	}
	if min(u.sockets, u.goroutines, u.buffered, u.lapses) < 0 {
		return u, fmt.Errorf("a figure is missing: %+v", u)
	}
	return u, nil
}

func (c *cluster) markBaseline() {
	for _, n := range c.nodes {
		var err error
		n.baseline, err = c.usage(n)
		check(c.t, err)
	}
}

// checkFreed is for when all clients have gone.
func (c *cluster) checkFreed() {
	const slack = 30 // the store's goroutines come and go
	deadline := time.Now().Add(releaseTime)
	for _, n := range c.nodes {
		for ; ; time.Sleep(200 * time.Millisecond) {
			u, err := c.usage(n)
			growth := max(u.sockets-n.baseline.sockets, u.goroutines-n.baseline.goroutines)
			if err == nil && u.buffered == 0 && growth < slack {
				break
			}
			if time.Now().After(deadline) {
				c.t.Errorf("%s had %+v, and still has %+v (%v)", n.name, n.baseline, u, err)
				break
			}
		}
	}
}

func (c *cluster) checkNodes() {
	var peaks, lapses []int
	for _, n := range c.nodes {
		u, err := c.usage(n)
		if err != nil {
			c.t.Errorf("%s does not answer: %v", n.name, err)
			continue
		}
		peaks = append(peaks, peakMiB(n.process))
		lapses = append(lapses, u.lapses-n.baseline.lapses)
		if peakMiB(n.process) > *memoryMiB {
			c.t.Errorf("%s passed its --memory", n.name)
		}
		if u.lapses > n.baseline.lapses {
			c.t.Errorf("%s lost its lease", n.name)
		}
	}
	c.t.Logf("nodes: peak MiB %v of %d, lease lapses %v", peaks, *memoryMiB, lapses)
	c.t.Logf("machine: for each second on a processor, the nodes waited %.1f s for one", c.processorWait())
}

// processorWait tells whether other programs starved the nodes. It is near zero on an idle machine.
func (c *cluster) processorWait() float64 {
	var ran, waited float64
	for _, n := range c.nodes {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", n.process.Process.Pid))
		for _, thread := range threads {
			text, _ := os.ReadFile(thread) // it may have ended
			var running, waiting float64
			_, _ = fmt.Sscan(string(text), &running, &waiting)
			ran += running
			waited += waiting
		}
	}
	return waited / max(ran, 1)
}

// peakMiB returns the most that a process has had resident.
func peakMiB(p *harness.Process) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Process.Pid)) // it may have exited
	return number(string(status), "VmHWM") >> 10
}

func countSockets(p *harness.Process) (count int) {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.Process.Pid))
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); strings.HasPrefix(target, "socket:") {
			count++
		}
	}
	return count
}

// number returns the figure on the line that starts with name, or -1.
func number(text, name string) int {
	match := regexp.MustCompile(`(?m)^` + name + `[:\s]+([\d.e+]+)`).FindStringSubmatch(text)
	if match == nil {
		return -1
	}
	n, _ := strconv.ParseFloat(match[1], 64)
	return int(n)
}
