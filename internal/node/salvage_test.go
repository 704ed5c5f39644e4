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

func TestBackupFromAFolderRefusesALogThatIsCutShort(t *testing.T) {
	c := formed(t, "a")
	for i := range 20 {
		c.agree(fmt.Sprint("key", i), "a")
	}
	c.terminate("a")
	files, err := filepath.Glob(filepath.Join(c.path("a"), "data", "log", "*.log"))
	c.check(err)
	last := files[len(files)-1]
	info, err := os.Stat(last)
	c.check(err)
	c.check(os.Truncate(last, info.Size()/2))

	out, err := c.offline("backup", "folder", c.path("a"), c.path("rescued"))
	if err == nil || !strings.Contains(out, "lost writes") {
		t.Fatalf("a log that was cut short was passed over: %s", out)
	}
	out, err = c.offline("backup", "folder", "--skip-log", c.path("a"), c.path("rescued"))
	if err != nil || !strings.Contains(out, "lost its last writes") {
		t.Fatalf("with --skip-log: %v: %s", err, out)
	}
}
