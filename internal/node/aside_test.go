package node_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/admin"
)

// offline runs a command that takes no cluster file.
func (c *cluster) offline(args ...string) (string, error) {
	cmd := c.command(c.Context(), args...)
	cmd.Args = cmd.Args[:len(cmd.Args)-2]
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// restoredFrom makes a backup from a folder, which must not change, and restores it into a cluster of one.
func (c *cluster) restoredFrom(folder string, more ...string) *cluster {
	c.Helper()
	solo := emptyCluster(c.T, "solo")
	file, before := solo.path("rescued"), c.fingerprint(folder)
	if out, err := c.offline(slices.Concat([]string{"backup", "folder", folder}, more, []string{file})...); err != nil {
		c.Fatalf("%v: %s", err, out)
	}
	if c.fingerprint(folder) != before {
		c.Fatal("the backup changed", folder)
	}
	solo.start("solo")
	solo.must("restore", file)
	return solo
}

func (c *cluster) fingerprint(folder string) string {
	sum := sha256.New()
	c.check(filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		sum.Write(append(content, path...))
		return err
	}))
	return string(sum.Sum(nil))
}

func (c *cluster) metrics(name string) string {
	response, err := http.Get("http://" + c.node(name).Admin + "/metrics")
	c.check(err)
	text, err := io.ReadAll(response.Body)
	c.check(err)
	c.check(response.Body.Close())
	return string(text)
}

func setAside(count int) func(admin.NodeStatus) bool {
	return func(n admin.NodeStatus) bool { return n.Ready && len(n.SetAside) == count }
}

// Voter a has a write that a recovery on b's old disk goes on without.
func TestWriteThatARecoveryLostIsRescuedFromTheDataSetAside(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("kept", "a", "b", "c")
	c.kill("b")
	c.check(os.CopyFS(c.path("old"), os.DirFS(c.path("b"))))
	c.start("b")
	c.await(ready, "b")
	c.kill("c")
	for i := range 10 { // so that a has seen more chosen than the recovery keeps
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

	c.start("a")
	c.await(setAside(1), "a")
	c.expect("a", "0", "EXISTS", "lost9")
	first := filepath.Join(c.path("a"), "damaged")
	c.contains(c.must("status"), first)
	c.contains(c.log("a"), first)
	c.contains(c.metrics("a"), "perch_set_aside_folders 1\n")

	// More damage must not cost the first folder.
	c.kill("a")
	c.check(os.Remove(filepath.Join(c.path("a"), "data", "IDENTITY")))
	c.start("a")
	c.await(setAside(2), "a")
	solo := c.restoredFrom(first)
	solo.recall("kept", "solo")
	solo.recall("lost9", "solo")

	c.check(os.RemoveAll(first))
	c.await(setAside(1), "a")
}

func TestBackupFromAFolderOfTheFirstReleaseHasItsLog(t *testing.T) {
	c := firstReleaseCluster(t)
	c.restoredFrom(c.path("a")).answersAsFirstRelease("solo", "folders.json")

	// This is how that release set data aside.
	aside := filepath.Join(c.path("a"), "damaged")
	c.check(os.Rename(filepath.Join(c.path("a"), "data"), aside))
	c.check(os.WriteFile(filepath.Join(aside, "DAMAGED"), []byte("recovered by force"), 0o600))
	c.restoredFrom(aside).answersAsFirstRelease("solo", "folders.json")
}

func TestBackupFromAFolderWithADamagedLog(t *testing.T) {
	c := formed(t, "a")
	c.agree("kept", "a")
	c.must("backup", c.path("unused")) // so a has saved the write
	if out, err := c.offline("backup", "folder", c.path("a"), c.path("rescued")); err == nil || !strings.Contains(out, "in use") {
		t.Fatalf("a running node's folder was not refused: %s", out)
	}
	c.terminate("a")
	c.start("a") // which moves the state into table files
	c.await(ready, "a")
	c.terminate("a")
	c.damage(filepath.Join("a", "data", "log"))
	if out, err := c.offline("backup", "folder", c.path("a"), c.path("rescued")); err == nil || !strings.Contains(out, "--skip-log") {
		t.Fatalf("a damaged log was passed over: %s", out)
	}
	c.restoredFrom(c.path("a"), "--skip-log").recall("kept", "solo")
}

func TestSalvageTakesTheReaderThatHasTheMost(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "reader")
	c.file.Nodes[3].Voter = false
	c.writeFile()
	c.form()
	c.await(ready, c.names()...)
	c.kill("c")
	c.agree("late", "a", "reader")
	c.must("backup", "--node", "reader", c.path("unused")) // so it has saved the write
	c.kill("a", "b")
	c.contains(c.must("backup", "--salvage", c.path("last")), "from reader")
}

func TestSoleVoterKeepsItsDamagedDataWhateverTheFileLists(t *testing.T) {
	c := formed(t, "a")
	c.agree("kept", "a")
	c.eventually("a has noted the voters", func() bool {
		_, err := os.Stat(filepath.Join(c.path("a"), "data", "VOTERS"))
		return err == nil
	})
	c.terminate("a")
	c.describe("planned")
	c.damage("a")
	c.refuses("only voter", c.serveArgs("a")...)
}
