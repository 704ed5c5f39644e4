package client_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/bubble/cluster"
	"github.com/perchdb/perch/internal/lab/tool"
)

// The client sits in use, which has a voter and a reader, as the other two regions do.
const voter, reader = "use-1", "use-4"

func TestGoClient(t *testing.T) {
	for name, play := range map[string]func(*testing.T, *cluster.Cluster, *client.Client){
		"shares its work among its region's nodes": func(t *testing.T, _ *cluster.Cluster, c *client.Client) { awaitUsers(t, c, voter, reader) },
		"loses and repeats nothing":                countThroughFaults,
		"honours contexts":                         giveUp,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				regions := []string{"use", "usw", "euw"}
				nodes := cluster.Start(t, cluster.Options{Voters: regions, Readers: regions, RoundTrip: 20 * time.Millisecond})
				play(t, nodes, nodes.Client(client.Options{Region: "use", Timeout: time.Minute}))
			})
		})
	}
}

// awaitUsers waits until a long run of commands goes to the given nodes and no others.
func awaitUsers(t *testing.T, c *client.Client, nodes ...string) {
	t.Helper()
	var used map[string]int
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		used = map[string]int{}
		const commands = 256
		for range commands {
			info, err := c.Info(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			used[info["perch_node"]]++
		}
		fair := len(used) == len(nodes)
		for _, node := range nodes {
			fair = fair && used[node] >= commands/len(nodes)/2
		}
		if fair {
			return
		}
	}
	t.Fatalf("commands went to %v, not to %v", used, nodes)
}

// A counter is raised by one goroutine, which so knows what each answer must be.
type counter struct {
	rounds                    atomic.Int64
	slowestWrite, slowestRead atomic.Int64
}

func (n *counter) run(ctx context.Context, t *testing.T, c *client.Client, key string) {
	timed := func(slowest *atomic.Int64, do func()) {
		start := time.Now()
		do()
		slowest.Store(max(slowest.Load(), time.Since(start).Milliseconds()))
	}
	for want := int64(1); ctx.Err() == nil && !t.Failed(); want = n.rounds.Add(1) + 1 {
		timed(&n.slowestWrite, func() {
			if got, err := c.IncrBy(t.Context(), key, 1); got != want || err != nil {
				t.Errorf("increment %d of %s gave %d, %v", want, key, got, err)
			}
		})
		timed(&n.slowestRead, func() {
			if got, _, err := c.Get(t.Context(), key); string(got) != strconv.FormatInt(want, 10) || err != nil {
				t.Errorf("after increment %d, %s is %q, %v", want, key, got, err)
			}
		})
	}
}

func countThroughFaults(t *testing.T, nodes *cluster.Cluster, c *client.Client) {
	tool.SkipIfShort(t)
	counters := make([]counter, 16)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for i := range counters {
		running.Go(func() { counters[i].run(ctx, t, c, "count:"+strconv.Itoa(i)) })
	}
	// While a fault lasts, every counter must go on: a client that waited for the node would not.
	goOn := func(what string) {
		var write, read int64
		for i := range counters {
			n := &counters[i]
			for goal := n.rounds.Load() + 3; n.rounds.Load() < goal && !t.Failed(); {
				time.Sleep(time.Millisecond)
			}
			write, read = max(write, n.slowestWrite.Swap(0)), max(read, n.slowestRead.Swap(0))
		}
		if t.Logf("%s: the slowest write took %d ms, and the slowest read %d ms", what, write, read); max(write, read) > 1000 {
			t.Error("that is over a second")
		}
	}
	restart := each((*cluster.Node).Start)
	heal := func([]*cluster.Node) { nodes.Network.Heal() }
	cutOff := func(cut func(from, to *bubble.Host)) func([]*cluster.Node) {
		return func(side []*cluster.Node) {
			for _, other := range nodes.Nodes {
				if !slices.Contains(side, other) {
					each(func(n *cluster.Node) { cut(other.Host, n.Host) })(side)
				}
			}
		}
	}
	for _, f := range []struct {
		name       string
		begin, end func([]*cluster.Node)
		targets    string
	}{
		{"freeze", each(func(n *cluster.Node) { n.Host.Freeze() }), each(func(n *cluster.Node) { n.Host.Thaw() }), "use-4 use-1 use"},
		{"crash", each((*cluster.Node).Crash), restart, "use-4 use"},
		{"stop", each((*cluster.Node).Stop), restart, "use-4 use-1"},
		{"cut", cutOff(nodes.Network.Cut), heal, "use-4 use"},
		{"deafen", cutOff(nodes.Network.CutOneWay), heal, "use-4"}, // its writes take effect, and it never hears so
	} {
		for target := range strings.FieldsSeq(f.targets) {
			struck := slices.DeleteFunc(slices.Clone(nodes.Nodes), func(n *cluster.Node) bool { return n.Name != target && n.Region != target })
			goOn("calm")
			f.begin(struck)
			goOn(f.name + " " + target)
			if target == reader {
				awaitUsers(t, c, voter)
			}
			f.end(struck)
			nodes.AwaitHealth()
		}
	}
	awaitUsers(t, c, voter, reader)
}

func each(do func(*cluster.Node)) func([]*cluster.Node) {
	return func(nodes []*cluster.Node) {
		for _, n := range nodes {
			do(n)
		}
	}
}

func giveUp(t *testing.T, nodes *cluster.Cluster, c *client.Client) {
	for _, n := range nodes.Nodes {
		n.Host.Freeze()
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := c.Set(ctx, "late", nil); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, client.ErrUnknown) {
		t.Errorf("a write past its deadline gave %v", err)
	}
	ctx, cancel = context.WithCancel(t.Context())
	time.AfterFunc(100*time.Millisecond, cancel)
	if _, _, err := c.Get(ctx, "late"); !errors.Is(err, context.Canceled) || errors.Is(err, client.ErrUnknown) {
		t.Errorf("a cancelled read gave %v", err)
	}
	if took := time.Since(began); took != 200*time.Millisecond {
		t.Errorf("the two took %v", took)
	}
}
