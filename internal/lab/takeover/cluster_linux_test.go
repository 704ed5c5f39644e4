package takeover

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	clientPort = 16400
	peerPort   = 17400
	adminPort  = 18400

	// patience is for all that must happen in the end, however busy the machine is.
	patience = 2 * time.Minute
)

// A node is a `perch serve` process, named after its region.
type node struct {
	name    string
	address string // for clients
	logPath string
	process *os.Process
	client  *redis.Client
	command []string
	kill    func() // returns when the process has gone
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("gave up waiting for %s after %v", what, time.Since(start))
		}
	}
}

func TestMain(m *testing.M) { harness.Main(m) }

func perchBinary() string {
	if *binaryPath != "" {
		return *binaryPath
	}
	return harness.Perch()
}

// startCluster returns one voter in each region, once all have leases.
func startCluster(t *testing.T, binary string, g *geo.Geography) (nodes []*node) {
	dir := t.TempDir()
	var file string
	for i, name := range g.Regions {
		file = filepath.Join(dir, name+".toml")
		check(t, os.WriteFile(file, clusterFile(g, i).Marshal(), 0o600))
		n := &node{name: name, address: fmt.Sprint("127.0.0.1:", clientPort+i), logPath: filepath.Join(dir, name+".log")}
		n.start(t, exec.Command(binary, "serve", "--insecure", "--config", file, "--node", name, "--data", filepath.Join(dir, name), "--memory", "1GiB"))
		nodes = append(nodes, n)
	}
	await(t, "the cluster to form", func() bool {
		err := exec.Command(binary, "init", "--insecure", "--config", file).Run()
		return err == nil || nodes[0].info(t, "perch_leader") != ""
	})
	for _, n := range nodes {
		await(t, "a lease at "+n.name, func() bool { return n.info(t, "perch_lease") == "held" })
	}
	return nodes
}

// clusterFile returns the cluster as one of its nodes sees it.
func clusterFile(g *geo.Geography, seenBy int) *config.Cluster {
	file := &config.Cluster{Name: "wan", MaxClockOffset: 50 * time.Millisecond}
	for i, region := range g.Regions {
		file.Nodes = append(file.Nodes, config.Node{
			Name: region, Region: region, Voter: true,
			Client: fmt.Sprint("127.0.0.1:", clientPort+i), Peer: peerAddress(seenBy, i), Admin: fmt.Sprint("127.0.0.1:", adminPort+i),
		})
	}
	return file
}

func (n *node) start(t *testing.T, cmd *exec.Cmd) {
	n.command = cmd.Args
	n.launch(t)
	n.client = redis.NewClient(&redis.Options{Addr: n.address, Protocol: 2, DisableIdentity: true, MaxRetries: -1, ReadTimeout: 10 * time.Second})
	t.Cleanup(func() {
		_ = n.client.Close()
		n.kill()
		if *showLogs {
			t.Logf("%s:\n%s", n.name, n.log())
		}
	})
}

// launch starts the node's process, for the first time or after kill.
func (n *node) launch(t *testing.T) {
	p, err := harness.Start(exec.Command(n.command[0], n.command[1:]...), n.logPath)
	check(t, err)
	n.process = p.Process
	wanted, dismiss := context.WithCancel(t.Context())
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		if err := p.Wait(); wanted.Err() == nil {
			t.Errorf("%s exited by itself (%v):\n%s", n.name, err, n.log())
		}
	}()
	n.kill = func() {
		dismiss()
		p.Kill()
		<-exited
	}
}

func (n *node) log() string {
	text, _ := os.ReadFile(n.logPath) // start has made it
	return string(text)
}

// ballots returns how often the node has moved to another leader.
func (n *node) ballots() int {
	return len(regexp.MustCompile("msg=following").FindAllString(n.log(), -1))
}

// info returns one field of INFO, or "" if the node does not answer.
func (n *node) info(t *testing.T, field string) string {
	match := regexp.MustCompile(field + `:(\S*)`).FindStringSubmatch(n.client.Info(t.Context()).Val())
	if match == nil {
		return ""
	}
	return match[1]
}

// findLeader returns a node that says that it leads.
func findLeader(t *testing.T, nodes []*node) (index int) {
	await(t, "a leader", func() bool {
		index = slices.IndexFunc(nodes, func(n *node) bool { return n.info(t, "perch_leader") == n.name })
		return index >= 0
	})
	return index
}
