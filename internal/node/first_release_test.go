package node_test

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/admin"
)

// The files here were written by b12bfda, the first release, and are never made again. They hold
// strings, hashes, sets, deadlines, ONCE tokens, watches and transactions, both in the saved
// state and in an unsettled tail of the log. See make.py.
const firstRelease = "testdata/first-release/"

// These were written in the same way by 580e070, the last release with disk format 3. They also
// hold entries that would have another result if they were logged today.
const lastOfFormat3 = "testdata/580e070/"

// And these by 9c4e987, the only release with disk format 4.
const lastOfFormat4 = "testdata/9c4e987/"

// And these by 4277865, the only release with disk format 5.
const lastOfFormat5 = "testdata/4277865/"

// And these by 6106633, the first with disk format 6. They also hold batches, large collections, sessions and scripts.
const firstOfFormat6 = "testdata/6106633/"

// firstReleaseCluster returns three stopped voters with the first release's data folders.
func firstReleaseCluster(t *testing.T) *cluster { return clusterOfRelease(t, firstRelease) }

func clusterOfRelease(t *testing.T, release string) *cluster {
	return clusterOfArchive(t, release, "folders.tar.gz")
}

func clusterOfArchive(t *testing.T, release, archive string) *cluster {
	c := newCluster(t, "a", "b", "c")
	c.file.Name = filepath.Base(release)
	c.writeFile()
	if out, err := exec.Command("tar", "-xzf", release+archive, "--no-same-owner", "-C", c.dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return c
}

// answersAsFirstRelease repeats recorded commands, and expects the recorded replies.
func (c *cluster) answersAsFirstRelease(name, record string) {
	c.Helper()
	c.answersAsRecorded(name, firstRelease+record)
}

func (c *cluster) answersAsRecorded(name, record string) {
	c.Helper()
	text, err := os.ReadFile(record)
	c.check(err)
	var exchanges []struct{ Command, Reply string }
	c.check(json.Unmarshal(text, &exchanges))
	for _, e := range exchanges {
		var args []any
		for word := range strings.FieldsSeq(e.Command) {
			args = append(args, word)
		}
		c.expect(name, e.Reply, args...)
	}
}

func TestDataFoldersOfTheFirstReleaseOpen(t *testing.T) { foldersOpen(t, firstRelease) }

func TestBackupOfTheFirstReleaseRestores(t *testing.T) { restoreRelease(t, firstRelease) }

func TestDataFoldersOf580e070Open(t *testing.T) { foldersOpen(t, lastOfFormat3) }

func TestBackupOf580e070RestoresAndCannotGoBack(t *testing.T) {
	restoresAndCannotGoBack(t, lastOfFormat3, 3)
}

func restoreRelease(t *testing.T, release string) *cluster {
	c := newCluster(t, "solo")
	c.start("solo")
	c.must("restore", release+"backup.perch")
	c.answersAsRecorded("solo", release+"backup.json")
	return c
}

func restoresAndCannotGoBack(t *testing.T, release string, formatOfRelease int) {
	c := restoreRelease(t, release)
	c.must("backup", c.path("new.perch"))
	file, err := admin.CheckBackup(t.Context(), c.path("new.perch"), io.Discard)
	c.check(err)
	if format := file.Header.DiskFormat; format <= formatOfRelease {
		t.Errorf("a new backup has disk format %d, which %s accepts", format, filepath.Base(release))
	}
}

func TestDataFoldersOf9c4e987Open(t *testing.T) { foldersOpen(t, lastOfFormat4) }

func TestBackupOf9c4e987RestoresAndCannotGoBack(t *testing.T) {
	restoresAndCannotGoBack(t, lastOfFormat4, 4)
}

func TestDataFoldersOf4277865Open(t *testing.T) { foldersOpen(t, lastOfFormat5) }

func foldersOpen(t *testing.T, release string) {
	for name, archive := range map[string]string{"crash": "folders.tar.gz", "clean stop": "stopped.tar.gz"} {
		t.Run(name, func(t *testing.T) {
			c := clusterOfArchive(t, release, archive)
			c.start(c.names()...)
			c.await(ready, c.names()...)
			c.agree("after", "b", "a", "c")
			c.answersAsRecorded("b", release+"folders.json")
		})
	}
}

func TestBackupOf4277865RestoresAndCannotGoBack(t *testing.T) {
	restoresAndCannotGoBack(t, lastOfFormat5, 5)
}

func TestDataFoldersOf6106633Open(t *testing.T) { foldersOpen(t, firstOfFormat6) }

func TestBackupOf6106633Restores(t *testing.T) { restoreRelease(t, firstOfFormat6) }
