package node_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestABackupFromFoldersUsesTheLogBesideADamagedState(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("early", "a", "b", "c")
	c.terminate("b")
	c.agree("late", "a")
	c.terminate("a")
	c.kill("c")
	c.start("a") // which puts all of its state into sorted files
	c.await(running, "a")
	c.kill("a")

	for _, name := range []string{"blocks", "manifest"} {
		c.check(os.CopyFS(c.path(name), os.DirFS(filepath.Join(c.path("a"), "data"))))
	}
	c.damage(filepath.Join("manifest", "state-0"))
	files, err := filepath.Glob(filepath.Join(c.path("blocks"), "state-0", "*.sst"))
	c.check(err)
	for _, path := range files {
		content, err := os.ReadFile(path)
		c.check(err)
		content[0] ^= 1
		c.check(os.WriteFile(path, content, 0o600))
	}

	stranger := emptyCluster(t, "b")
	stranger.form()
	stranger.terminate("b")
	for _, name := range []string{"blocks", "manifest"} {
		restored := c.restoredFrom(c.path(name), c.path("b"))
		restored.recall("early", "solo")
		restored.recall("late", "solo")

		out, _ := c.offline("backup", "folder", c.path(name), c.path("alone"))
		c.contains(out, "name the folder of another node too")
		out, _ = c.offline("backup", "folder", c.path(name), stranger.path("b"), c.path("mixed"))
		c.contains(out, "different clusters")
	}
}
