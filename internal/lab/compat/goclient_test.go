package compat

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/lab/devcluster"
)

// The client sits in use, which has a voter and a reader, as the other two regions do.
func startWithClient(t *testing.T) (*devcluster.Cluster, *client.Client) {
	cluster, addresses := startReaders(t, 1, 20, "use", "usw", "euw")
	c, err := client.New(t.Context(), client.Options{Addrs: addresses, Region: "use", Timeout: time.Minute})
	check(t, err)
	t.Cleanup(c.Close)
	return cluster, c
}

func TestGoClient(t *testing.T) {
	t.Parallel()
	cluster, c := startWithClient(t)
	t.Run("shares its work among its region's nodes", func(t *testing.T) { awaitUsers(t, c, "use-1", "use-2") })
	t.Run("loses and repeats nothing", func(t *testing.T) { countThroughFaults(t, cluster, c) })
	t.Run("honours contexts", func(t *testing.T) { giveUp(t, cluster, c) })
}

// awaitUsers waits until a long run of commands goes to the given nodes and no others.
func awaitUsers(t *testing.T, c *client.Client, nodes ...string) {
	t.Helper()
	var used map[string]int
	for end := time.Now().Add(patience); time.Now().Before(end); {
		used = map[string]int{}
		const commands = 256
		for range commands {
			info, err := c.Info(t.Context())
			check(t, err)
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

func countThroughFaults(t *testing.T, cluster *devcluster.Cluster, c *client.Client) {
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
		t.Logf("%s: the slowest write took %d ms, and the slowest read %d ms", what, write, read)
	}
	for _, f := range []struct {
		begin, end devcluster.Kind
		targets    string
	}{
		{devcluster.Pause, devcluster.Resume, "use-2 use-1 use"},
		{devcluster.Kill, devcluster.Restart, "use-2 use"},
		{devcluster.Terminate, devcluster.Restart, "use-2 use-1"},
		{devcluster.Cut, devcluster.Heal, "use-2 use"},
		{devcluster.Deafen, devcluster.Heal, "use-2"}, // its writes take effect, and it never hears so
	} {
		for target := range strings.FieldsSeq(f.targets) {
			goOn("calm")
			_, err := cluster.Apply(devcluster.Fault{Kind: f.begin, Target: target})
			check(t, err)
			goOn(string(f.begin) + " " + target)
			if target == "use-2" {
				awaitUsers(t, c, "use-1")
			}
			_, err = cluster.Apply(devcluster.Fault{Kind: f.end, Target: target})
			check(t, errors.Join(err, cluster.WaitReady(t.Context())))
		}
	}
	awaitUsers(t, c, "use-1", "use-2")
}

func giveUp(t *testing.T, cluster *devcluster.Cluster, c *client.Client) {
	check(t, cluster.Pause("all"))
	defer func() { check(t, cluster.Resume("all")) }()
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
}
