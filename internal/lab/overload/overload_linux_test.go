package overload

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/harness"
)

var (
	geography = flag.String("geography", "kestrel", "as for perch dev")
	firstCore = flag.Int("first-core", 0, "the first of the cores that the nodes get")
	cores     = flag.Int("cores", 1, "cores for each node")
	memory    = flag.Int("memory", 512, "each node's --memory, in MiB")
	hostDir   = flag.String("host", "", "internal: host a cluster in this folder")
	// Output only: pass it to look into a failure. Nothing was measured, and no journal entry covers it.
	showLogs = flag.Bool("logs", false, "print the nodes' logs")
)

// A scenario's rate is well within what one core for each node can carry.
type scenario struct {
	name        string
	command     string
	size, keys  int
	connections int // to each node
	rate        float64
	deaf        int // further connections to each node, which ask for values and never read them

	// A generator with a few cores cannot serve five crowds: it would be overloaded before the nodes were.
	oneNode bool
}

func BenchmarkOverload(b *testing.B) {
	for _, s := range []scenario{
		{name: "reads", command: "GET", size: 64, keys: 10_000, connections: 64, rate: 1_500_000},
		{name: "crowd", command: "GET", size: 64, keys: 10_000, connections: 2000, rate: 20_000, oneNode: true},
		{name: "crowds", command: "GET", size: 64, keys: 10_000, connections: 2000, rate: 100_000},
		{name: "writes", command: "SET", size: 64, keys: 1_000_000, connections: 32, rate: 20_000},
		{name: "large-reads", command: "GET", size: 256 << 10, keys: 100, connections: 32, rate: 2000, deaf: 500},
		{name: "large-reads-alone", command: "GET", size: 256 << 10, keys: 100, connections: 32, rate: 2000},
		{name: "large-writes", command: "SET", size: 256 << 10, keys: 2000, connections: 32, rate: 30},
	} {
		b.Run(s.name, func(b *testing.B) { s.run(b, startCluster(b, harness.Perch())) })
	}
}

func (s scenario) run(b *testing.B, c *cluster) {
	l := s.prepare(b, c)
	l.setRate(s.rate)
	time.Sleep(time.Second)
	normal := l.sample(2 * time.Second)
	if normal.answered < 0.85*s.rate-2*math.Sqrt(s.rate) { // a low rate is uneven by chance
		b.Fatalf("void: of an ordinary %.0f/s, only %.0f/s were answered", s.rate, normal.answered)
	}
	peak := findPeak(l, s.rate)

	l.setRate(3 * peak)
	time.Sleep(time.Second)
	over := l.sample(12 * time.Second)
	l.setRate(s.rate)
	recovery := recoveryTime(l, normal)
	fmt.Printf("%s: peak %.0f/s; at three times that, %.0f/s (%.0f%%) in %v, and %.0f/s refused; normal (%v) after %v; %d MiB; %d lapses, %d ballots\n",
		s.name, peak, over.answered, 100*over.answered/peak, over.latency.Round(time.Millisecond), over.failed,
		normal.latency.Round(100*time.Microsecond), recovery, c.mostMemory()>>10, c.growth("perch_lease_lapses"), c.growth("perch_ballot"))
	if over.answered < 0.8*peak || recovery > 5*time.Second || c.mostMemory()>>10 > *memory ||
		c.growth("perch_lease_lapses")+c.growth("perch_ballot") > 0 || l.broken.Load() > 0 {
		b.Errorf("missed, with %d connections broken", l.broken.Load())
	}
}

func (s scenario) prepare(b *testing.B, c *cluster) *load {
	l := &load{command: s.command, keys: s.keys, start: time.Now(), value: strings.Repeat("v", s.size)}
	if s.command == "GET" {
		pipeline := c.clients[0].Pipeline()
		for key := range s.keys {
			if pipeline.Set(b.Context(), strconv.Itoa(key), l.value, 0); pipeline.Len()*(s.size+1000) > 2<<20 || key == s.keys-1 {
				_, err := pipeline.Exec(b.Context())
				check(b, err)
			}
		}
		l.value = ""
	}
	b.Cleanup(l.close)
	for _, n := range c.Config().Nodes {
		for range s.deaf {
			conn, err := net.Dial("tcp", n.Client)
			check(b, err)
			b.Cleanup(func() { _ = conn.Close() })
			_, err = conn.Write([]byte(strings.Repeat("MGET 1 2 3 4 5 6 7 8\r\n", 100)))
			check(b, err)
		}
	}
	nodes := c.Config().Nodes
	if s.oneNode {
		nodes = nodes[:1]
	}
	for range s.connections {
		for _, n := range nodes {
			check(b, l.connect(n.Client))
		}
	}
	return l
}

// findPeak raises the rate until the answers have twice failed to keep up, and returns
// the best rate of answers.
func findPeak(l *load, rate float64) (peak float64) {
	for misses := 0; misses < 2; {
		rate *= 1.4
		l.setRate(rate)
		time.Sleep(step)
		got := l.sample(2 * time.Second).answered
		if peak = max(peak, got); got < 0.85*rate {
			misses++
		}
	}
	return peak
}

// recoveryTime returns how long it takes until a whole second has no failure and
// about the normal latency.
func recoveryTime(l *load, normal sample) time.Duration {
	const second, limit = int(time.Second / step), int(20 * time.Second / step)
	first := int(time.Since(l.start)/step) + 1
	for i := range limit {
		time.Sleep(time.Until(l.start.Add(time.Duration(first+i+second+1) * step)))
		if got := l.between(first+i, first+i+second); got.failed == 0 && got.answered > normal.answered/2 && got.latency < normal.latency*5/4+2*time.Millisecond {
			return time.Duration(i+1) * step
		}
	}
	return time.Duration(limit) * step
}

type cluster struct {
	*devcluster.Cluster
	b       *testing.B
	clients []*redis.Client
	began   map[string]int
}

// TestMain also serves as the cluster's host, which must be a process of its own: the
// emulated network would otherwise wait in line behind the generator's goroutines.
func TestMain(m *testing.M) {
	if flag.Parse(); *hostDir == "" {
		harness.Main(m)
	} else if err := host(*hostDir, flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

// host runs a cluster until its input ends, and gives each node cores of its own.
func host(dir, binary string) error {
	g, err := geo.Load(*geography)
	if err != nil {
		return err
	}
	script := "#!/bin/sh\nfor node; do :; done\ncase $node in\n" // Its name is its last argument.
	for i, region := range g.Regions {
		first := *firstCore + i**cores
		script += fmt.Sprintf("%s-1) exec taskset -c %d-%d %s \"$@\";;\n", region, first, first+*cores-1, binary)
	}
	opts := devcluster.Options{
		Binary: dir + "-pinned", Dir: dir, Geography: g, NoSlowSync: true,
		ServeArgs: []string{"--memory", fmt.Sprint(*memory, "MiB")},
	}
	if *showLogs {
		opts.Log = os.Stdout
	}
	if err := os.WriteFile(opts.Binary, fmt.Appendf(nil, "%sesac\nexec %s \"$@\"\n", script, binary), 0o755); err != nil {
		return err
	}
	c, err := devcluster.Start(context.Background(), opts)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	return errors.Join(err, c.Stop())
}

func startCluster(b *testing.B, binary string) *cluster {
	dir := b.TempDir()
	cmd := exec.Command(os.Args[0], append(slices.Clone(os.Args[1:]), "-host", dir, binary)...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	input, err := cmd.StdinPipe()
	check(b, errors.Join(err, cmd.Start()))
	b.Cleanup(func() { check(b, errors.Join(input.Close(), cmd.Wait())) })
	c := &cluster{b: b, began: map[string]int{}}
	for end := time.Now().Add(time.Minute); c.Cluster == nil; time.Sleep(step) {
		if c.Cluster, err = devcluster.Attach(dir); time.Now().After(end) {
			check(b, err)
		}
	}
	b.Cleanup(func() { check(b, c.Stop()) })
	for _, n := range c.Config().Nodes {
		client := redis.NewClient(&redis.Options{Addr: n.Client, ReadTimeout: time.Minute})
		c.clients = append(c.clients, client)
		b.Cleanup(func() { _ = client.Close() })
	}
	time.Sleep(2 * time.Second) // for the ballots of the start to end
	for _, field := range []string{"perch_lease_lapses", "perch_ballot"} {
		c.began[field] = c.growth(field)
	}
	return c
}

// growth returns how much a field of INFO has grown since the start, at all nodes together.
func (c *cluster) growth(field string) (sum int) {
	for _, client := range c.clients {
		sum += c.number(client.Info(c.b.Context()).Val(), field)
	}
	return sum - c.began[field]
}

// mostMemory returns the most that any node has had resident, in KiB.
func (c *cluster) mostMemory() (most int) {
	for _, client := range c.clients {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.number(client.Info(c.b.Context()).Val(), "process_id")))
		check(c.b, err)
		most = max(most, c.number(string(status), "VmHWM"))
	}
	return most
}

func (c *cluster) number(text, field string) int {
	match := regexp.MustCompile(field + `:\s*(\d+)`).FindStringSubmatch(text)
	if match == nil {
		c.b.Fatalf("no %s in %q", field, text)
	}
	n, err := strconv.Atoi(match[1])
	check(c.b, err)
	return n
}

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
