package node_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/api/bulk"
)

// restoreAlone empties a node, and restores a backup onto it as a cluster of one.
func (c *cluster) restoreAlone(name, backup string) {
	c.kill(name)
	c.check(os.RemoveAll(c.path(name)))
	all := c.file.Nodes
	c.file.Nodes = append(all[:0:0], c.node(name))
	c.writeFile()
	c.start(name)
	c.must("restore", backup)
	c.file.Nodes = all
	c.writeFile()
}

func (c *cluster) tick(name string) int64 {
	tick, err := c.redis(name).Do(c.Context(), "LASTTICK").Int64()
	c.check(err)
	return tick
}

// A restore takes the log's time back. A reader of the lost cluster still answers with the later time.
func TestClientWritesToARestoredClusterBesideALeftoverNode(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for four ticks")
	}
	c := newCluster(t, "a", "leftover")
	c.file.Nodes[1].Voter = false
	c.writeFile()
	c.form()
	c.must("backup", c.path("monday"))
	future := c.tick("a") + 4
	c.eventually("the log's time has moved on", func() bool { return c.tick("leftover") >= future })
	c.pause("leftover") // A restore refuses a node that its old cluster is calling.
	c.restoreAlone("a", c.path("monday"))
	c.signal(syscall.SIGCONT, "leftover")
	if leftover, restored := c.tick("leftover"), c.tick("a"); leftover <= restored {
		t.Fatalf("the leftover node is at tick %d, which is not ahead of the restored cluster's %d", leftover, restored)
	}

	options := client.Options{Addrs: []string{c.node("a").Client, c.node("leftover").Client}, Region: "near-a", Timeout: 5 * time.Second}
	app, err := client.New(t.Context(), options)
	c.check(err)
	defer app.Close()
	for want := range int64(50) {
		if got, err := app.IncrBy(t.Context(), "n", 1); got != want+1 || err != nil {
			t.Fatalf("increment %d gave %d, %v", want+1, got, err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// The backup is taken while an import overwrites keys. The import gets further, and stops.
func TestImportDistrustsAPlaceThatARestoreHasLost(t *testing.T) {
	const keys = 20_000
	lines := func(from, to int, value string) string {
		var text strings.Builder
		for i := from; i < to; i++ {
			fmt.Fprintf(&text, "key%05d\t%s%0200d\n", i, value, 0)
		}
		return text.String()
	}
	c := formed(t, "a")
	importing := func(input string) {
		cmd := c.command(t.Context(), "import", "--place", c.path("place"))
		cmd.Stdin = strings.NewReader(input)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	importing(lines(0, keys, "old"))

	// The command reads all of a pipe before it writes, so this run is the importer without its check.
	cluster, err := client.New(t.Context(), client.Options{Addrs: []string{c.node("a").Client}, Timeout: patience})
	c.check(err)
	input, pipe := io.Pipe()
	first := make(chan error, 1)
	go func() {
		im := bulk.Import{Link: bulk.Over(cluster), Input: input, PlaceFile: c.path("place"), Progress: func(int64) {}}
		_, _, err := im.Run(t.Context())
		cluster.Close()
		first <- err
	}()
	c.eventually("the import has advanced the fence", func() bool {
		_, err := os.Stat(c.path("place"))
		return err == nil
	})
	c.must("backup", c.path("monday"))
	_, err = pipe.Write([]byte(lines(0, keys/2, "new") + "a bad line\n"))
	c.check(err)
	c.check(pipe.Close())
	if err := <-first; err == nil || !strings.Contains(err.Error(), "line 10001") {
		t.Fatalf("the import met a bad line with %v", err)
	}

	c.restoreAlone("a", c.path("monday"))
	importing(lines(0, keys, "new"))
	for _, key := range []string{"key00000", "key09999", "key19999"} {
		c.expect("a", "new", "GETRANGE", key, 0, 2)
	}
}

func TestBackupFromSeveralFoldersHasWhatAnyHas(t *testing.T) {
	c := newCluster(t, "a", "early", "late")
	for i := 1; i < 3; i++ {
		c.file.Nodes[i].Voter = false
		c.file.Nodes[i].Region = "near-a"
	}
	c.writeFile()
	c.form()
	c.agree("first", "a", "early")
	c.kill("early")
	c.agree("second", "a", "late")
	c.must("backup", "--node", "late", c.path("unused")) // so it has saved the write
	c.terminate("late")
	solo := c.restoredFrom(c.path("early"), c.path("late"))
	solo.recall("second", "solo")

	solo.kill("solo")
	out, err := c.offline("backup", "folder", c.path("late"), solo.path("solo"), c.path("mixed"))
	if err == nil || !strings.Contains(out, "different clusters") {
		t.Fatalf("two clusters were mixed: %s", out)
	}
}

func isHeard(p admin.Peer) bool { return !p.Silent }

func TestInitAndRestoreRefuseAnEmptiedMemberOfARunningCluster(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.must("backup", c.path("monday"))
	c.kill("a")
	c.check(os.RemoveAll(c.path("a")))
	all := c.file.Nodes
	defer func() { c.file.Nodes = all }() // so that all are stopped
	c.file.Nodes = all[:1]
	c.writeFile()
	c.start("a")
	c.await(func(n admin.NodeStatus) bool { return slices.ContainsFunc(n.Peers, isHeard) }, "a")
	c.refuses("running cluster", "init")
	c.refuses("running cluster", "restore", c.path("monday"))
}

// This follows step 3 of "Lose the majority" in docs/operations.md, with the new nodes at the old addresses.
func TestRestoreNamesTheSurvivorThatIsInTheWay(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("ban", "a", "b", "c")
	c.must("backup", "--node", "c", c.path("first")) // so c has saved the write
	c.kill("a", "b")
	c.await(func(n admin.NodeStatus) bool { return !n.Ready }, "c")
	c.must("backup", "--salvage", c.path("last"))
	c.check(os.RemoveAll(c.path("a")))
	all := c.file.Nodes
	defer func() { c.file.Nodes = all }() // so that all are stopped
	c.file.Nodes = all[:1]
	c.writeFile()
	c.start("a")
	c.await(func(n admin.NodeStatus) bool { return slices.ContainsFunc(n.Peers, isHeard) }, "a")
	c.refuses("stop c, keep the data", "restore", c.path("last"))

	c.terminate("c")
	c.eventually("the restore is accepted", func() bool {
		_, err := c.run("restore", c.path("last"))
		return err == nil
	})
	c.recall("ban", "a")
}

// staging returns what perch restore sends to each voter.
func (c *cluster) staging(backup string) []byte {
	content, err := os.ReadFile(backup)
	c.check(err)
	return append([]byte(c.stagingOrder(backup)+"\n"), content...)
}

// Another node has refused the restore, so this one never gets the order. The operator lets the old cluster go on.
func TestAStagedBackupDoesNotKeepANodeFromRejoining(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.must("backup", c.path("monday"))
	c.agree("later", "a", "b", "c")
	c.kill("c")
	c.check(os.RemoveAll(c.path("c")))
	c.pause("a")
	c.pause("b")
	c.start("c")
	c.await(running, "c")
	c.request(http.MethodPut, "c", "/restore", c.staging(c.path("monday")))
	c.signal(syscall.SIGCONT, "a")
	c.signal(syscall.SIGCONT, "b")
	c.await(func(n admin.NodeStatus) bool { return n.Ready }, "c")
	c.recall("later", "c")
}

func TestARepeatedRestoreWaitsForTheTransferOfAnInterruptedOne(t *testing.T) {
	old := formed(t, "solo")
	old.agree("first", "solo")
	old.must("backup", old.path("monday"))
	c := emptyCluster(t, "a", "b", "c")
	c.start(c.names()...)
	c.await(running, c.names()...)

	staging := c.staging(old.path("monday"))
	interrupted, err := net.Dial("tcp", c.node("b").Admin)
	c.check(err)
	defer func() { _ = interrupted.Close() }()
	_, err = fmt.Fprintf(interrupted, "PUT /restore HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", c.node("b").Admin, len(staging), staging[:len(staging)-1])
	c.check(err)
	c.eventually("the transfer has begun", func() bool {
		states, err := filepath.Glob(filepath.Join(c.path("b"), "data", "state-*"))
		return err == nil && len(states) > 1
	})

	repeat := c.command(t.Context(), "restore", old.path("monday"))
	notes, err := repeat.StderrPipe()
	c.check(err)
	c.check(repeat.Start())
	var said []string
	for lines := bufio.NewScanner(notes); lines.Scan(); {
		said = append(said, lines.Text())
		if strings.Contains(lines.Text(), "already taking") {
			_ = interrupted.Close()
		}
	}
	if err := repeat.Wait(); err != nil {
		t.Fatalf("%v: %q", err, said)
	}
	c.recall("first", c.names()...)
}
