package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// crashedWithAWriteOnlyInTheLog returns a stopped node a, whose saved state lacks the key "logged".
func crashedWithAWriteOnlyInTheLog(t *testing.T) *cluster {
	c := formed(t, "a")
	c.agree("saved", "a")
	c.terminate("a")
	state := filepath.Join(c.path("a"), "data", "state-0")
	c.check(os.CopyFS(c.path("state"), os.DirFS(state)))
	c.start("a")
	c.agree("logged", "a")
	c.kill("a")
	c.check(os.RemoveAll(state))
	c.check(os.Rename(c.path("state"), state))
	return c
}

func TestSkipLogStillUsesTheGoodLogs(t *testing.T) {
	c := crashedWithAWriteOnlyInTheLog(t)
	c.check(os.CopyFS(c.path("bad"), os.DirFS(c.path("a"))))
	c.damage(filepath.Join("bad", "data", "log"))
	c.restoredFrom(c.path("bad"), c.path("a"), "--skip-log").recall("logged", "solo")
}

// halveLog cuts off half of what the newest write-ahead log holds, not counting the zeros ahead of that.
func (c *cluster) halveLog(name string) {
	files, err := filepath.Glob(filepath.Join(c.path(name), "data", "log", "*.log"))
	c.check(err)
	last := files[len(files)-1]
	content, err := os.ReadFile(last)
	c.check(err)
	c.check(os.Truncate(last, int64(len(strings.TrimRight(string(content), "\x00"))/2)))
}

func TestBackupFromAFolderRefusesALogThatIsCutShort(t *testing.T) {
	c := formed(t, "a")
	for i := range 20 {
		c.agree(fmt.Sprint("key", i), "a")
	}
	c.terminate("a")
	c.halveLog("a")

	out, err := c.offline("backup", "folder", c.path("a"), c.path("rescued"))
	if err == nil || !strings.Contains(out, "lost writes") {
		t.Fatalf("a log that was cut short was passed over: %s", out)
	}
	out, err = c.offline("backup", "folder", "--skip-log", c.path("a"), c.path("rescued"))
	if err != nil || !strings.Contains(out, "lost its last writes") {
		t.Fatalf("with --skip-log: %v: %s", err, out)
	}
}

// It cannot get the lost writes back, and must not answer as if they had never been made.
func TestASoleVoterWhoseLogIsCutShortDoesNotServe(t *testing.T) {
	c := formed(t, "a")
	for i := range 20 {
		c.agree(fmt.Sprint("key", i), "a")
	}
	c.terminate("a")
	c.halveLog("a")
	for range 2 {
		c.refuses("lost writes that were synced; a is the only voter", c.serveArgs("a")...)
	}
	c.restoredFrom(c.path("a"), "--skip-log").recall("key19", "solo")
}

// Voter a has more of the log than b, but b has what was written after a recovery on an old disk.
func TestBackupsOfAForkedClusterTakeTheSideThatWentOn(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("kept", "a", "b", "c")
	c.kill("b")
	c.check(os.CopyFS(c.path("old"), os.DirFS(c.path("b"))))
	c.start("b")
	c.await(ready, "b")
	c.kill("c")
	for i := range 100 {
		c.agree(fmt.Sprint("lost", i), "a")
	}
	c.must("backup", "--node", "a", c.path("unused")) // so a has saved the writes
	c.terminate("a")
	c.kill("b")
	c.check(os.RemoveAll(c.path("b")))
	c.check(os.Rename(c.path("old"), c.path("b")))
	c.start("b", "c")
	c.await(running, "b", "c")
	c.recoverOnOldDisk("b")
	c.agree("later", "b")
	c.must("backup", "--node", "b", c.path("unused too"))
	c.kill("c")
	c.terminate("b")

	out, err := c.offline("backup", "folder", c.path("a"), c.path("b"), c.path("mixed"))
	if err == nil || !strings.Contains(out, "went on with the log in "+c.path("b")+",") {
		t.Errorf("the side was not named: %s", out)
	}
	c.start("a", "b")
	c.await(running, "a", "b")
	c.contains(c.must("backup", "--salvage", c.path("last")), "from b of")
}
