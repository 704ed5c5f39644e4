package powercut

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	cuts = 3

	// patience is only there to end a test that hangs.
	patience = time.Minute
)

type load struct{ writers, writesPerCut, keptPercent int } // of the blocks that were not synced

var (
	heavy = load{48, 2000, 0}

	// Syncs of a few writes each have the log written over zeros, and a sole voter keep a copy of each.
	light = load{2, 150, 50}
)

func TestASoleVoterKeepsItsWritesThroughPowerCuts(t *testing.T) { cutUnderLoad(t, heavy, "a") }

func TestASoleVoterKeepsSmallBatchesThroughPowerCuts(t *testing.T) { cutUnderLoad(t, light, "a") }

func TestThreeVotersKeepTheirWritesThroughPowerCuts(t *testing.T) {
	cutUnderLoad(t, heavy, "a", "b", "c")
}

func TestThreeVotersKeepSmallBatchesThroughPowerCuts(t *testing.T) {
	cutUnderLoad(t, light, "a", "b", "c")
}

func cutUnderLoad(t *testing.T, l load, names ...string) {
	if testing.Short() {
		t.Skip("it restarts a cluster three times")
	}
	t.Parallel()
	c := newCluster(t, names)
	c.load = l
	c.start()
	c.check(admin.NewClient(&c.file, access.Login{}, io.Discard).Init(t.Context()))
	c.awaitService()
	var acknowledged []string
	for cut := range cuts {
		acknowledged = append(acknowledged, c.writeAndCut(cut)...)
		c.start()
		c.awaitService()
		c.expect(acknowledged)
	}
}

type cluster struct {
	*testing.T
	load
	file      config.Cluster
	path      string
	processes []*harness.Process
	clients   []*redis.Client
}

func newCluster(t *testing.T, names []string) *cluster {
	c := &cluster{T: t, path: filepath.Join(t.TempDir(), "cluster.toml")}
	c.file.Name = "powercut"
	for _, name := range names {
		c.file.Nodes = append(c.file.Nodes, config.Node{
			Name: name, Region: "near-" + name, Voter: true,
			Client: harness.FreeAddress(), Peer: harness.FreeAddress(), Admin: harness.FreeAddress(),
		})
	}
	c.check(os.WriteFile(c.path, c.file.Marshal(), 0o600))
	t.Cleanup(func() {
		for _, name := range names {
			if text, _ := os.ReadFile(c.logOf(name)); t.Failed() {
				t.Logf("the log of %s:\n%s", name, text)
			}
		}
	})
	return c
}

func (c *cluster) logOf(name string) string { return filepath.Join(filepath.Dir(c.path), name+".log") }

func (c *cluster) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) start() {
	c.processes, c.clients = nil, nil
	for _, n := range c.file.Nodes {
		process, err := harness.Start(exec.Command(os.Args[0], nodeCommand, c.path, n.Name, strconv.Itoa(c.keptPercent)), c.logOf(n.Name))
		c.check(err)
		client := redis.NewClient(&redis.Options{Addr: n.Client, PoolSize: c.writers, ReadTimeout: patience, MaxRetries: -1})
		c.Cleanup(func() {
			process.Kill()
			_ = client.Close()
		})
		c.processes = append(c.processes, process)
		c.clients = append(c.clients, client)
	}
}

func (c *cluster) retry(try func() error) {
	c.Helper()
	err := try()
	for end := time.Now().Add(patience); err != nil && time.Now().Before(end); err = try() {
		time.Sleep(20 * time.Millisecond)
	}
	c.check(err)
}

func (c *cluster) awaitService() {
	for _, client := range c.clients {
		c.retry(func() error { return client.Set(c.Context(), "probe", 1, 0).Err() })
	}
}

func valueOf(key string) string { return strings.Repeat(key, 64) }

// writeAndCut cuts the power while all writers are at work. It returns the keys that were acknowledged, up to the last moment.
func (c *cluster) writeAndCut(cut int) (acknowledged []string) {
	var mu sync.Mutex
	var writing sync.WaitGroup
	defer writing.Wait()
	ctx, stop := context.WithCancel(c.Context())
	defer stop()
	for writer := range c.writers {
		writing.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				key := fmt.Sprint(cut, ":", writer, ":", i)
				if c.clients[writer%len(c.clients)].Set(ctx, key, valueOf(key), 0).Err() == nil {
					mu.Lock()
					acknowledged = append(acknowledged, key)
					mu.Unlock()
				}
			}
		})
	}
	c.retry(func() error {
		mu.Lock()
		defer mu.Unlock()
		if len(acknowledged) < c.writesPerCut {
			return fmt.Errorf("only %d writes were acknowledged", len(acknowledged))
		}
		return nil
	})
	for _, p := range c.processes {
		c.check(p.Process.Signal(cutSignal))
	}
	for _, p := range c.processes {
		if <-p.Exited; !p.ProcessState.Success() {
			c.Fatalf("a node ended with %v", p.ProcessState)
		}
	}
	stop()
	writing.Wait()
	return acknowledged
}

func (c *cluster) expect(acknowledged []string) {
	for n, client := range c.clients {
		for keys := range slices.Chunk(acknowledged, 200) {
			var values []any
			c.retry(func() (err error) {
				values, err = client.MGet(c.Context(), keys...).Result()
				return err
			})
			for i, key := range keys {
				if values[i] != valueOf(key) {
					c.Fatalf("lost write: at %s, %s is %.20v", c.file.Nodes[n].Name, key, values[i])
				}
			}
		}
	}
}
