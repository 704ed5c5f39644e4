package operate

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/lab/harness"
)

// buildNextRelease builds this source with one more feature level, which adds the command NEXTINCR.
func buildNextRelease(t *testing.T) (binary string) {
	return buildWith(t, map[string]string{"protocol/version": "version.go.txt", "data/kv": "kv.go.txt"})
}

// buildWith builds this source, with a file from testdata added to each of some packages.
func buildWith(t *testing.T, files map[string]string) (binary string) {
	added := map[string]string{}
	for pkg, file := range files {
		path, err := filepath.Abs(filepath.Join("../..", pkg, "a_next_release.go"))
		check(t, err)
		added[path] = filepath.Join("testdata", file)
	}
	text, err := json.Marshal(map[string]any{"Replace": added})
	check(t, err)
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	check(t, os.WriteFile(overlay, text, 0o600))
	binary = filepath.Join(t.TempDir(), "perch")
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", binary, "github.com/perchdb/perch/cmd/perch").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if out, err := exec.Command(binary, "version").CombinedOutput(); err != nil {
		t.Fatalf("the files in testdata no longer fit the source: %v: %s", err, out)
	}
	return binary
}

func (c *cluster) mustRefuseToRun(i int, reason string) {
	c.t.Helper()
	logged := len(c.log(i))
	c.start(i, harness.Perch())
	if c.awaitExit(i) == nil {
		c.t.Fatal("the old build exited as if all were well")
	}
	mustContain(c.t, c.log(i)[logged:], "this build of perch is too old: "+reason)
}

func TestAnUpgradeRollsUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds perch again")
	}
	t.Parallel()
	old, next := harness.Perch(), buildNextRelease(t)
	c := startCluster(t, 3)
	load := c.startLoad()
	restart := func(i int, binary string) {
		c.stop(i)
		c.start(i, binary)
		c.awaitReady()
		load.awaitProgress()
	}
	askNode := func(i int, args ...any) string { return ask(t, c.connect(c.file.Nodes[i].Client, "", ""), args...) }

	// Every node runs a script, so each must find the same commands.
	scriptFinds := func(want string) {
		t.Helper()
		askNode(0, "EVAL", `return redis.call('SET', KEYS[1], type(redis.pcall('NEXTINCR', KEYS[2])))`, 2, "found", "scripted")
		for i := range c.processes {
			mustContain(t, askNode(i, "GET", "found"), want)
		}
	}
	const anError, aNumber = "table", "number"

	restart(0, next)
	restart(1, next)
	mustContain(t, askNode(0, "NEXTINCR", "k"), "perch upgrade")
	scriptFinds(anError)
	c.awaitStatus("the old build still runs at n2")
	out, _ := c.perch("upgrade")
	mustContain(t, out, "is missing at n2")

	restart(2, next)
	c.awaitStatus("any node can still go back")
	mustContain(t, askNode(2, "NEXTINCR", "k"), "perch upgrade")
	c.processes[0].Kill()
	c.start(0, old)
	c.awaitReady()
	scriptFinds(anError)
	restart(0, next)

	mustContain(t, c.must("upgrade"), "the newest that its nodes have")
	for i := range c.processes {
		if reply := askNode(i, "ONCE", "first", "NEXTINCR", "k"); reply != "1" {
			t.Fatalf("after the upgrade, n%d answers %s", i, reply)
		}
	}
	scriptFinds(aNumber)

	c.processes[1].Kill()
	c.mustRefuseToRun(1, "the data folder is at feature level")
	c.start(1, next)
	c.awaitReady()
	c.stop(2)
	check(t, os.RemoveAll(c.path(2, "")))
	c.mustRefuseToRun(2, "the cluster, as n")
	c.start(2, next)
	c.awaitReady()
	scriptFinds(aNumber) // at a node that has its level from a snapshot
	load.awaitProgress()
	load.stop()
	c.awaitAll("no node has set data aside", func(n admin.NodeStatus) bool { return n.Ready && len(n.SetAside) == 0 })

	backup := filepath.Join(c.dir, "backup")
	c.must("backup", backup)
	restored := startNodes(t, 1)
	restored.awaitAll("it answers", func(n admin.NodeStatus) bool { return n.Error == "" })
	out, _ = restored.perch("restore", backup)
	mustContain(t, out, "this build of perch is too old: the backup is at feature level")
	restored.stop(0)
	restored.start(0, next)
	restored.awaitAll("it answers", func(n admin.NodeStatus) bool { return n.Error == "" })
	restored.must("restore", backup)
	restored.awaitAll("it is at the backup's level", func(n admin.NodeStatus) bool {
		return n.Ready && n.Level == n.Build.Newest && n.LevelInUse == n.Level
	})
}
