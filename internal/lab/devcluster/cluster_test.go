package devcluster

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/wan"
	"github.com/perchdb/perch/internal/sys/config"
)

// A slow machine can only make things later. So what must happen is given a
// long time, and what must not happen is watched for a short one.
const (
	patience = 30 * time.Second
	glance   = 150 * time.Millisecond
)

func testOptions(dir string) Options {
	g, err := geo.Load("local")
	if err != nil {
		panic(err)
	}
	g.Regions = g.Regions[:3] // use, usw, euw
	return Options{Dir: dir, Geography: g}
}

func start(t *testing.T, opts Options) *Cluster {
	t.Helper()
	c, err := Start(t.Context(), opts)
	must(t, err)
	t.Cleanup(func() { _ = c.Stop() })
	return c
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustFail(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("got error %v, want one with %q", err, want)
	}
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw that %s", what)
		}
	}
}

// ask calls a fake node's admin port, and reports whether it said yes in time.
func ask(c *Cluster, node, path string, timeout time.Duration) (body string, ok bool) {
	n, _ := c.Config().Node(node)
	client := http.Client{Timeout: timeout, Transport: adminClient.Transport}
	resp, err := client.Get("http://" + n.Admin + path)
	if err != nil {
		return "", false
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	return string(text), err == nil && resp.StatusCode == http.StatusOK
}

func answers(t *testing.T, c *Cluster, node, path string) string {
	t.Helper()
	body, ok := ask(c, node, path, patience)
	if !ok {
		t.Fatalf("%s failed %s: %s", node, path, body)
	}
	return body
}

func fallsSilent(t *testing.T, c *Cluster, node, path string) {
	t.Helper()
	eventually(t, node+" fails "+path, func() bool {
		_, ok := ask(c, node, path, glance)
		return !ok
	})
}

func TestFolderOutlivesCluster(t *testing.T) {
	opts := testOptions(t.TempDir())
	var log strings.Builder
	opts.Log = &log
	first := start(t, opts)
	_, err := Start(t.Context(), opts)
	mustFail(t, err, "a cluster is running")
	must(t, first.Stop())
	if !strings.Contains(log.String(), "usw-1 | serving\n") {
		t.Errorf("the log is %q", log.String())
	}

	must(t, os.Remove(first.dir.formed())) // as if interrupted just after init
	second := start(t, opts)
	if !reflect.DeepEqual(first.Config(), second.Config()) {
		t.Errorf("%+v became %+v", first.Config(), second.Config())
	}
	must(t, second.Stop())

	taken, err := net.Listen("tcp", first.Config().Nodes[1].Peer)
	must(t, err)
	defer taken.Close()
	_, err = Start(t.Context(), opts)
	mustFail(t, err, "usw-1 cannot have its port")

	opts.ReadersPerRegion = 1
	_, err = Start(t.Context(), opts)
	mustFail(t, err, "other regions, readers or shares")
}

func TestCrashesAreReported(t *testing.T) {
	opts := testOptions(t.TempDir())
	c := start(t, opts)
	ask(c, "usw-1", "/crash", patience)
	eventually(t, "usw-1 exited", c.driver.(*host).nodes[1].isDown)
	must(t, c.Restart("usw-1"))
	mustFail(t, c.Stop(), "panic: as asked")

	opts.ServeArgs = []string{"--no-such-flag"}
	_, err := Start(t.Context(), opts)
	mustFail(t, err, "no-such-flag")
}

func TestProcessFaultsOverControlSocket(t *testing.T) {
	dir := t.TempDir()
	_, err := Attach(dir)
	mustFail(t, err, "no cluster is running")
	owner := start(t, testOptions(dir))
	c, err := Attach(dir)
	must(t, err)

	must(t, c.Pause("leader"))
	fallsSilent(t, c, "use-1", "/healthz")
	must(t, setLeader(c.dir, "euw-1"))
	if leader, err := c.Leader(); leader != "euw-1" {
		t.Fatalf("the leader is %q, %v", leader, err)
	}
	must(t, c.Resume("leader")) // the one that was paused
	before := answers(t, c, "use-1", "/pid")

	must(t, c.Stutter("use", time.Hour, 2*time.Hour))
	fallsSilent(t, c, "use-1", "/healthz")
	must(t, c.Pause("use"))
	must(t, c.Heal())
	fallsSilent(t, c, "use-1", "/healthz")
	must(t, c.Terminate("use"))
	must(t, c.Kill("usw"))
	mustFail(t, c.Pause("usw"), "not running")
	mustFail(t, c.Kill("mars"), "name a node (use-1")
	mustFail(t, c.Lose("all", 1), "use cut")

	must(t, c.Restart("all"))
	must(t, c.WaitReady(t.Context()))
	if answers(t, c, "use-1", "/pid") == before {
		t.Error("use-1 is the same process")
	}
	must(t, c.Stop())
	answers(t, owner, "usw-1", "/healthz")
	must(t, owner.Stop())
}

func TestNetworkFaultsPickTheirLinks(t *testing.T) {
	opts := testOptions(t.TempDir())
	opts.ReadersPerRegion = 1
	c := start(t, opts)
	must(t, c.Cut("use"))
	fallsSilent(t, c, "use-2", "/ping?euw-1")
	fallsSilent(t, c, "euw-1", "/ping?use-1")
	answers(t, c, "use-1", "/ping?use-2")
	answers(t, c, "usw-1", "/ping?euw-2")
	must(t, c.Heal())
	answers(t, c, "use-2", "/ping?euw-1")

	must(t, c.Deafen("use-1"))
	must(t, c.CutLink("usw-1", "euw-2"))
	for r, conditions := range c.driver.(*host).network.Conditions() {
		if want := r.To == "use-1" || r == (wan.Route{From: "usw-1", To: "euw-2"}); want != conditions.Cut {
			t.Errorf("%v: cut should be %v", r, want)
		}
	}
}

func TestWatch(t *testing.T) {
	c := start(t, testOptions(t.TempDir()))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	script := []struct {
		event string
		then  func() error
	}{
		{"use-1 is the leader", func() error { return c.Kill("use-1") }},
		{"use-1 is down", func() error { return setLeader(c.dir, "usw-1") }},
		{"usw-1 is the leader", func() error { return c.Restart("use-1") }},
		{"use-1 holds a lease", func() error { cancel(); return nil }},
	}
	c.Watch(ctx, func(e Event) {
		if len(script) > 0 && script[0].event == e.Node+" "+e.What {
			must(t, script[0].then())
			script = script[1:]
		}
	})
	if len(script) > 0 {
		t.Errorf("never saw that %s", script[0].event)
	}
}

func TestNodesDieWithTheirHost(t *testing.T) {
	dir := t.TempDir()
	host := exec.Command(os.Args[0], "host", "--data", dir)
	_, err := host.StdinPipe()
	must(t, err)
	out, err := host.StdoutPipe()
	must(t, err)
	must(t, host.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	must(t, err)
	c, err := Attach(dir)
	must(t, err)
	must(t, c.Pause("use-1"))
	must(t, host.Process.Kill())
	_, _ = host.Wait(), c.Stop()
	eventually(t, "all ports are free", func() bool { return checkPorts(c.Config().Nodes) == nil })
	must(t, start(t, testOptions(dir)).Stop())
}

func TestEveryGeographyGetsASoundPlacement(t *testing.T) {
	regions := strings.Split("abcdefghij", "")
	for i := range regions {
		c := config.Cluster{Nodes: nameNodes(regions[:i+1], 2)}
		if _, err := c.CheckPlacement(); err != nil {
			t.Errorf("%d regions: %v", i+1, err)
		}
	}
}

func TestClustersThatStartTogetherShareNoPort(t *testing.T) {
	var first, second reservation
	defer first.release()
	defer second.release()
	nodes := nameNodes([]string{"a", "b", "c"}, 0)
	if err := first.takeFree(nodes); err != nil {
		t.Fatal(err)
	}
	if second.take(nodes[2:]) == nil {
		t.Error("a second cluster got the ports of one that has yet to bind them")
	}
}

func TestClocksStayWithinTheBound(t *testing.T) {
	for _, bound := range []time.Duration{time.Millisecond, 49 * time.Millisecond, maxSkew, time.Second} {
		var offsets []time.Duration
		for i := range 15 {
			args := clockArgs(i, bound)
			offset, err := time.ParseDuration(args[1])
			must(t, err)
			offsets = append(offsets, offset)
			if bound < maxSkew && args[3] != "0" {
				t.Errorf("a drift of %s would break a bound of %v", args[3], bound)
			}
		}
		if spread := slices.Max(offsets) - slices.Min(offsets); spread == 0 || spread > min(bound, maxSkew) {
			t.Errorf("under a bound of %v, clocks are %v apart", bound, spread)
		}
	}
}
