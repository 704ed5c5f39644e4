package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/node"
)

// Each of these commands is a few bytes of log, and makes a megabyte to be saved.
func TestSmallWritesToALargeValueStayWithinMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes gigabytes")
	}
	c := formed(t, "a")
	c.expect("a", "OK", "SET", "large", strings.Repeat("v", 1<<20))
	client := redis.NewClient(&redis.Options{Addr: c.node("a").Client, ReadTimeout: patience, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	pipeline := client.Pipeline()
	for range 3000 {
		pipeline.SetRange(t.Context(), "large", 0, "x")
	}
	_, _ = pipeline.Exec(t.Context()) // some may be refused, or time out

	if peak := c.peakKiB("a"); peak > 1<<20 {
		t.Errorf("with --memory 1GiB, it took %d MiB", peak>>10)
	}
}

// Long replies are the quickest way to fill the memory for tokens. On a slow machine, some
// may expire before the restart.
func TestARestartWithLessMemoryStaysWithinIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several hundred megabytes")
	}
	c := newCluster(t, "a")
	c.flags["a"] = []string{"--memory", "12GiB"}
	c.form()
	value := strings.Repeat("v", 1<<20)
	c.expect("a", "OK", "SET", "large", value)
	for token := range 260 {
		c.expect("a", value, "ONCE", token, "GETEX", "large")
	}
	c.terminate("a")
	c.flags["a"] = leastMemory
	c.start("a")
	c.await(ready, "a")
	c.demandLeastMemory("a")
}

// The store's write buffers grow with the memory, and a start reads all that they held.
func TestACleanStopLeavesNoWriteBuffersForASmallerNode(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several hundred megabytes")
	}
	shrinkAfterWrites(t, func(c *cluster, name string) {
		c.terminate(name)
		files, err := filepath.Glob(filepath.Join(c.path(name), "data", "*", "*.log"))
		c.check(err)
		for _, file := range files {
			if info, err := os.Stat(file); err != nil || info.Size() > 8<<20 {
				t.Errorf("%s is left for the next start: %v", file, err)
			}
		}
	})
}

func TestACrashLeavesNoWriteBuffersForASmallerNode(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several hundred megabytes")
	}
	shrinkAfterWrites(t, func(c *cluster, name string) {
		c.fillWriteBuffer(name)
		c.kill(name)
	})
}

// Only a stalled disk leaves several buffers full. A longer file stands in for them.
func TestAStartThatWouldPassItsMemorySaysHowMuchItNeeds(t *testing.T) {
	c := formed(t, "a")
	c.expect("a", "OK", "SET", "k", "v")
	c.kill("a")
	files, err := filepath.Glob(filepath.Join(c.path("a"), "data", "log", "*.log"))
	c.check(err)
	c.check(os.Truncate(files[len(files)-1], 4*64<<20))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	out, err := c.command(ctx, append(c.serveArgs("a"), leastMemory...)...).CombinedOutput()
	advice := regexp.MustCompile(`start it once with (--memory \d+MiB)`).FindSubmatch(out)
	if err == nil || advice == nil {
		t.Fatalf("the start gave %v: %s", err, out)
	}
	c.flags["a"] = strings.Fields(string(advice[1]))
	c.start("a")
	c.await(ready, "a")
	c.terminate("a")
	c.flags["a"] = leastMemory
	c.start("a")
	c.expect("a", "v", "GET", "k")
}

func TestTheSmallestNodeStaysWithinItsMemoryUnderWrites(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes several hundred megabytes")
	}
	c := newCluster(t, "a")
	c.flags["a"] = leastMemory
	c.form()
	client, value := c.redis("a"), strings.Repeat("v", 8000)
	for round := range 400 {
		pipeline := client.Pipeline()
		for i := range 250 {
			pipeline.Set(t.Context(), fmt.Sprint(round, ":", i), value, 0)
		}
		_, _ = pipeline.Exec(t.Context()) // some may be refused, or time out
		c.demandLeastMemory("a")
	}
}

// fillWriteBuffer writes until one write buffer of the log is nearly full, which the size of its file shows.
func (c *cluster) fillWriteBuffer(name string) {
	for range 128 {
		files, err := filepath.Glob(filepath.Join(c.path(name), "data", "log", "*.log"))
		c.check(err)
		if len(files) == 0 {
			c.Fatal("the log has no write-ahead files")
		}
		for _, file := range files {
			if info, err := os.Stat(file); err == nil && info.Size() > 56<<20 {
				return
			}
		}
		c.expect(name, "OK", "SET", 0, strings.Repeat("v", 1<<20))
	}
	c.Skip("this disk is too small for write buffers of the full size")
}

func shrinkAfterWrites(t *testing.T, stop func(c *cluster, name string)) {
	c := newCluster(t, "a")
	c.flags["a"] = []string{"--memory", "12GiB"}
	c.form()
	for key := range 115 {
		c.expect("a", "OK", "SET", key%5, strings.Repeat("v", 1<<20))
	}
	stop(c, "a")
	c.flags["a"] = leastMemory
	c.start("a")
	c.await(ready, "a")
	c.demandLeastMemory("a")
}

var leastMemory = []string{"--memory", fmt.Sprint(node.MinMemory>>20, "MiB")}

func (c *cluster) demandLeastMemory(name string) {
	c.Helper()
	if peak := c.peakKiB(name); peak > node.MinMemory>>10 {
		c.Fatalf("with %v, it took %d MiB", leastMemory, peak>>10)
	}
}

// peakKiB returns the most memory that a running node has had.
func (c *cluster) peakKiB(name string) (peak int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.processes[name].Process.Pid))
	c.check(err)
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(line, &peak)
	c.check(err)
	return peak
}
