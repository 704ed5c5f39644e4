package node_test

import (
	"crypto/rand"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

const fillValueSize = 128 << 10

// fill writes so many MiB that do not compress, over and over the given number of keys,
// and returns what those hold.
func (c *cluster) fill(name string, mebibytes, keys int) map[string]string {
	data := map[string]string{}
	for i := range mebibytes << 20 / fillValueSize {
		key, value := fmt.Sprint("key:", i%keys), make([]byte, fillValueSize)
		_, _ = rand.Read(value) // It never fails.
		data[key] = string(value)
		c.overwrite(name, key, data[key])
	}
	return data
}

// holds checks a node's own copy of the data.
func (c *cluster) holds(name string, data map[string]string) {
	c.Helper()
	c.await(ready, name)
	for key, value := range data {
		c.expect(name, value, "GET", key)
	}
}

func (c *cluster) files(name, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.path(name), "data", pattern))
	c.check(err)
	return paths
}

func TestLogStaysBoundedAndALaggardTakesASnapshot(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	for _, name := range c.names() {
		c.flags[name] = []string{"--log-retention", "4MiB", "--memory", "256MiB"}
	}
	c.form()
	c.terminate("c")
	data := c.fill("a", 48, 8)
	for _, name := range []string{"a", "b"} {
		c.eventually("the log is trimmed", func() bool {
			var size int64
			for _, path := range c.files(name, "log/*") {
				if info, err := os.Stat(path); err == nil {
					size += info.Size()
				}
			}
			return size < 12<<20
		})
	}
	c.start("c")
	c.holds("c", data)
	c.contains(c.log("c"), "installed a snapshot")
}

// No connection lasts for the whole snapshot, so one that began anew would never end.
func TestBrokenSnapshotResumes(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	inlets := c.addInlets()
	c.form()
	data := c.fill("a", 8, 64)
	c.kill("c")
	c.check(os.RemoveAll(c.path("c")))
	inlets["a"].allowance.Store(1 << 20)
	inlets["b"].allowance.Store(1 << 20)
	c.start("c")
	c.holds("c", data)
	if a, b := inlets["a"].breaks.Load(), inlets["b"].breaks.Load(); a+b < 8 {
		t.Fatalf("the snapshot broke only %d and %d times", a, b)
	}
}

func TestSnapshotThatTricklesIsTakenFromAnotherPeer(t *testing.T) {
	if testing.Short() {
		t.Skip("the node waits for half a minute")
	}
	c := newCluster(t, "a", "b", "c")
	inlets := c.addInlets()
	c.form()
	data := c.fill("a", 2, 16)
	c.kill("c")
	c.check(os.RemoveAll(c.path("c")))
	for _, in := range inlets {
		in.trickles.Store(true)
		in.allowance.Store(1 << 20)
	}
	c.start("c")
	c.eventually("a snapshot trickles", func() bool { return inlets["a"].breaks.Load()+inlets["b"].breaks.Load() > 0 })
	for _, in := range inlets {
		if in.breaks.Load() == 0 {
			in.allowance.Store(math.MaxInt64)
		}
	}
	c.holds("c", data)
}

// Nothing but the scrub reads an old part of the log.
func TestUnreadDamageIsFoundAndRepaired(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.flags["c"] = []string{"--memory", "256MiB"}
	c.form()
	data := c.fill("a", 8, 64)
	c.holds("c", data)
	c.terminate("c")
	oldest := c.files("c", "log/*.sst")[0]
	content, err := os.ReadFile(oldest)
	c.check(err)
	content[len(content)/2] ^= 1
	c.check(os.WriteFile(oldest, content, 0o644))
	c.start("c")
	c.eventually("c is repaired", func() bool { return strings.Contains(c.log("c"), "installed a snapshot") })
	c.contains(c.log("c"), "scrub "+oldest)
	c.holds("c", data)
}

func TestTornTailIsMadeGood(t *testing.T) {
	c := formed(t, "a", "b", "c")
	data := c.fill("a", 1, 8)
	c.holds("c", data)
	c.kill("c")
	for _, path := range c.files("c", "*/*.log") {
		c.check(os.Truncate(path, 3*fillValueSize/2))
	}
	c.start("c")
	c.holds("c", data)
	c.kill("a")
	c.agree("new", "b", "c")
}

func TestClientsCannotTakeTheDisksDescriptors(t *testing.T) {
	const limit = 512
	c := newCluster(t, "a", "b", "c")
	c.prelude, c.flags["a"] = fmt.Sprint("ulimit -n ", limit), []string{"--log-retention", "1MiB"}
	c.form()
	for range 2 * limit {
		conn, err := net.Dial("tcp", c.node("a").Client)
		c.check(err)
		defer func() { _ = conn.Close() }()
	}
	c.fill("b", 4, 8)
	select {
	case <-c.processes["a"].Exited:
		t.Fatal("a has stopped")
	default:
	}
}

func TestANodeRefusesTooLowALimitOnOpenFiles(t *testing.T) {
	c := newCluster(t, "a")
	c.prelude = "ulimit -n 256"
	c.start("a")
	if code := c.exitCode("a"); code != 1 {
		t.Fatalf("a exited with %d", code)
	}
	c.contains(c.log("a"), "ulimit -n")
}

// overwrite sets a key that nobody else writes, and so can repeat a write of unknown
// outcome under the same token.
func (c *cluster) overwrite(name, key, value string) {
	c.Helper()
	c.writeOnce(name, "SET", key, value)
}

func (c *cluster) writeOnce(name string, args ...any) {
	c.Helper()
	client, token := c.redis(name), rand.Text()
	defer func() { _ = client.Close() }()
	c.eventually("a write is acknowledged", func() bool {
		err := client.Do(c.Context(), append([]any{"ONCE", token}, args...)...).Err()
		if _, answered := err.(redis.Error); !answered {
			c.check(err)
		}
		return err == nil
	})
}
