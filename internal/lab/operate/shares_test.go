package operate

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/config"
)

// listReader gives region r0 another reader in the file, and returns its number.
func (c *cluster) listReader(part string) int {
	i := len(c.file.Nodes)
	c.file.Nodes = append(c.file.Nodes, config.Node{
		Name: fmt.Sprint("n", i), Region: "r0", Client: harness.FreeAddress(), Peer: harness.FreeAddress(), Admin: harness.FreeAddress(),
	})
	c.processes = append(c.processes, nil)
	c.startWithShare(i, part)
	return i
}

func (c *cluster) startWithShare(i int, part string) {
	var err error
	c.file.Nodes[i].Share, err = share.Parse(part)
	check(c.t, err)
	for j := range c.file.Nodes {
		c.writeFile(j)
	}
	c.start(i, harness.Perch())
}

// countEverywhere raises each counter once, at the nodes in turn, and then reads them all at every node.
func (c *cluster) countEverywhere(counters []any, want int) {
	c.t.Helper()
	for i, n := range c.file.Nodes {
		stock := c.connect(n.Client, "", "")
		for k := i; k < len(counters); k += len(c.file.Nodes) {
			if got := ask(c.t, stock, "ONCE", fmt.Sprint(k, ":", want), "INCR", counters[k]); got != fmt.Sprint(want) {
				c.t.Fatalf("INCR %s at %s gave %s, not %d", counters[k], n.Name, got, want)
			}
		}
	}
	c.expectCounters(counters, want)
}

func (c *cluster) expectCounters(counters []any, want int) {
	c.t.Helper()
	all := "[" + strings.TrimSpace(strings.Repeat(fmt.Sprint(want, " "), len(counters))) + "]"
	for _, n := range c.file.Nodes {
		stock := c.connect(n.Client, "", "")
		if got := ask(c.t, stock, append([]any{"MGET"}, counters...)...); got != all {
			c.t.Fatalf("%s has the counters %s, not all %d", n.Name, got, want)
		}
		if got := strings.Count(ask(c.t, stock, "KEYS", "cold:*"), "cold:"); got != len(counters) {
			c.t.Fatalf("%s lists %d of %d counters", n.Name, got, len(counters))
		}
	}
}

// runAlone is for a command that takes no cluster file.
func runAlone(args ...string) (string, error) {
	out, err := exec.Command(harness.Perch(), args...).CombinedOutput()
	return string(out), err
}

func TestARunningClusterTurnsSharesOnAndSplitsOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	var counters []any
	for i := range 60 {
		counters = append(counters, fmt.Sprint("cold:", i))
	}
	c.countEverywhere(counters, 1)
	load := c.startLoad()

	first := c.listReader("1/2")
	out, _ := c.perch("member", "add", "n3")
	mustContain(t, out, "run perch shares enable")
	c.must("shares", "enable")
	mustContain(t, c.must("member", "add", "n3"), `add a reader there for each of the shares ["2/2"]`)
	c.listReader("2/2")
	c.must("member", "add", "n4")
	c.awaitReady()
	c.countEverywhere(counters, 2)

	// One half of the first share goes to a new node. The old one takes the other half only once it is emptied.
	c.listReader("2/4")
	c.must("member", "add", "n5")
	c.stop(first)
	c.awaitStatus("have n3 running")
	c.startWithShare(first, "1/4")
	c.awaitStatus(`n3 stores the share "1/2", and this file gives it "1/4"`)
	c.stop(first)
	check(t, os.RemoveAll(c.path(first, "")))
	c.start(first, harness.Perch())
	c.awaitReady()
	c.expectCounters(counters, 2)
	c.countEverywhere(counters, 3)
	mustContain(t, strings.Join(strings.Fields(c.must("shares", "show")), " "), "r0 all 2 n0 r0 2/2 2 n4 r0 1/4 2 n3 r0 2/4 2 n5")
	load.awaitProgress()
	load.stop()

	for _, p := range c.processes {
		p.Kill()
	}
	backup := filepath.Join(c.dir, "backup")
	out, _ = runAlone("backup", "folder", c.path(3, ""), c.path(4, ""), backup)
	mustContain(t, out, "name the folder of a node that stores those too")
	for i, folders := range [][]int{{3, 0, 1}, {3, 4, 5}} { // with a whole node, and of shares that add up
		backup := fmt.Sprint(backup, i)
		if out, err := runAlone("backup", "folder", c.path(folders[0], ""), c.path(folders[1], ""), c.path(folders[2], ""), backup); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		restored := startNodes(t, 1)
		restored.listReader("2/3")
		restored.must("restore", backup)
		restored.awaitReady()
		restored.countEverywhere(counters, 4)
	}
}
