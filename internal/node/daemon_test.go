package node_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/lab/chronytest"
	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/tool"
)

// victim is the node whose clock goes wrong. It has a chronyd to itself.
const victim = "sae-1"

// timedCluster is kestrel, with clock_source = "daemon" and real chronyds. All the while,
// clients at every node increment one key and read it. A read is stale if it shows less than
// any reply that came before it was sent.
type timedCluster struct {
	*testing.T
	*devcluster.Cluster
	server, own *chronytest.Daemon
	flagsFile   string // more flags for the victim's next start

	mu      sync.Mutex
	highest int64
	waits   map[string][]time.Duration // of reads, by node
}

func startTimedCluster(t *testing.T) *timedCluster {
	tool.SkipIfShort(t)
	c := &timedCluster{T: t, server: chronytest.Start(t, chronytest.Serve...), waits: map[string][]time.Duration{}}
	shared := chronytest.Start(t, chronytest.Follow(c.server.NTPPort)).Address
	c.own = chronytest.Start(t, chronytest.Follow(c.server.NTPPort))

	wrapper := filepath.Join(t.TempDir(), "perch")
	c.flagsFile = wrapper + ".flags"
	c.write(c.flagsFile, "")
	c.write(wrapper, fmt.Sprintf("#!/bin/sh\ncase \"$*\" in serve*'--node %s'*) set -- \"$@\" $(cat %s);; esac\nexec %s \"$@\"\n", victim, c.flagsFile, binary))

	var err error
	c.Cluster, err = devcluster.Start(t.Context(), devcluster.Options{
		Binary: wrapper, Dir: t.TempDir(), NoSlowSync: true, ServeArgs: []string{"--memory", "1GiB"},
		ClockDaemons: []string{shared, shared, shared, c.own.Address, shared},
	})
	if err != nil {
		t.Fatal(err)
	}
	var clients sync.WaitGroup
	t.Cleanup(func() {
		clients.Wait()
		_ = c.Stop()
	})
	for _, n := range c.Config().Nodes {
		if (n.Name == victim) != (n.ClockDaemon == c.own.Address) {
			t.Fatalf("%s has the wrong daemon", n.Name)
		}
		for _, command := range []string{"INCR", "INCR", "GET"} {
			clients.Go(func() { c.repeat(t.Context(), n.Name, n.Client, command) })
		}
	}
	return c
}

func (c *timedCluster) write(path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o755); err != nil {
		c.Fatal(err)
	}
}

func (c *timedCluster) repeat(ctx context.Context, name, address, command string) {
	client := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		c.mu.Lock()
		least := c.highest
		c.mu.Unlock()
		start := time.Now()
		value, err := client.Do(ctx, command, "k").Int64()
		took := time.Since(start)
		if err != nil {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		if value < least {
			c.Errorf("%s at %s gave %d, after another reply had %d", command, name, value, least)
			return
		}
		c.mu.Lock()
		c.highest = max(c.highest, value)
		if command == "GET" {
			c.waits[name] = append(c.waits[name], took)
		}
		c.mu.Unlock()
	}
}

func (c *timedCluster) status(args ...string) []byte {
	out, _ := exec.Command(binary, append([]string{"status", "--config", c.ConfigPath()}, args...)...).Output()
	return out
}

// awaitVictim waits until every other node has a bound, and the victim's clock is as wanted.
func (c *timedCluster) awaitVictim(wanted func(admin.Clock) bool) {
	c.Helper()
	for end := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		var s admin.Survey
		_ = json.Unmarshal(c.status("--json"), &s)
		unwanted := func(n admin.NodeStatus) bool {
			if n.Name == victim {
				return !n.Ready || !wanted(n.Clock)
			}
			return !n.Ready || !tight(n.Clock)
		}
		if len(s.Nodes) > 0 && !slices.ContainsFunc(s.Nodes, unwanted) {
			return
		}
		if time.Now().After(end) {
			c.Fatalf("gave up waiting:\n%s", c.status())
		}
	}
}

func tight(c admin.Clock) bool { return c.Fault == "" && c.ErrorMS < 10 }

func fault(text string) func(admin.Clock) bool {
	return func(c admin.Clock) bool { return strings.Contains(c.Fault, text) }
}

// measure returns, for each node, the share of a while that its reader spent in reads of over 10 ms.
func (c *timedCluster) measure(what string) map[string]float64 {
	const lasts = 2 * time.Second
	c.mu.Lock()
	clear(c.waits)
	before := c.highest
	c.mu.Unlock()
	time.Sleep(lasts)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.highest == before || len(c.waits) < len(c.Config().Nodes) {
		c.Fatalf("%s: %d writes were acknowledged, and %d nodes answered reads", what, c.highest-before, len(c.waits))
	}
	shares, text := map[string]float64{}, ""
	for _, name := range slices.Sorted(maps.Keys(c.waits)) {
		waits := slices.Sorted(slices.Values(c.waits[name]))
		for _, wait := range waits {
			if wait > 10*time.Millisecond {
				shares[name] += float64(wait) / float64(lasts)
			}
		}
		text += fmt.Sprintf(", %s %.1f", name, waits[len(waits)*99/100].Seconds()*1000)
	}
	c.Logf("%s: %d writes; read p99 in ms%s", what, c.highest-before, text)
	return shares
}

func (c *timedCluster) restartVictim(flags string) {
	c.write(c.flagsFile, flags)
	if err := c.Restart(victim); err != nil {
		c.Fatal(err)
	}
}

// -idle also checks that a poor clock slows only its own node's reads; there is no gain to measure. It is off
// because on a busy machine reports are late, and reads wait for that at every node. Pass it on an idle one. The
// simulator holds the same rule whatever the machine is doing. See journal/bugs/weakened-tests.md.
var idleFlag = flag.Bool("idle", false, "the machine is otherwise idle, so that real times can be compared")

func TestClocksFromRealDaemons(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes most of a minute")
	}
	t.Parallel()
	c := startTimedCluster(t)
	c.awaitVictim(tight)
	c.measure("good clocks")

	c.own.Restart(chronytest.Follow(chronytest.OddServer(t, -90*time.Millisecond, 100*time.Millisecond)))
	c.awaitVictim(func(c admin.Clock) bool { return c.ErrorMS > 90 && c.ErrorMS < 150 })
	shares := c.measure("a poor clock")
	for name, share := range shares {
		if *idleFlag && name != victim && share > shares[victim]/2 {
			t.Errorf("a poor clock at %s slowed the reads at %s too: %v", victim, name, shares)
		}
	}
	t.Logf("\n%s", c.status())

	c.own.Stop()
	c.awaitVictim(fault("does not answer"))
	c.measure("a stopped daemon")

	c.own.Restart()
	c.awaitVictim(fault("not synchronised"))
	c.measure("an unsynchronised daemon")

	c.own.Restart(chronytest.Follow(chronytest.OddServer(t, -100*time.Millisecond, 0)))
	c.awaitVictim(fault("disagrees"))
	c.measure("a daemon whose source is wrong")

	// chronyd cannot see these steps, and goes on saying that the clock is right.
	c.own.Restart(chronytest.Follow(c.server.NTPPort))
	for _, step := range []string{"-1h", "1h"} {
		c.restartVictim("--clock-step-after 6s --clock-offset " + step)
		c.awaitVictim(func(c admin.Clock) bool { return c.Fault == "" || strings.Contains(c.Fault, "of late") })
		c.awaitVictim(fault("of late"))
		c.measure("a step of " + step)
	}
}
