package node_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The files here were written by the first release, and are never made again. They hold
// strings, hashes, sets, deadlines, ONCE tokens, watches and transactions, both in the saved
// state and in an unsettled tail of the log. See make.py.
const firstRelease = "testdata/first-release/"

// firstReleaseCluster returns three stopped voters with the first release's data folders.
func firstReleaseCluster(t *testing.T) *cluster {
	c := newCluster(t, "a", "b", "c")
	c.file.Name = "first-release"
	c.writeFile()
	if out, err := exec.Command("tar", "-xzf", firstRelease+"folders.tar.gz", "--no-same-owner", "-C", c.dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return c
}

// answersAsFirstRelease repeats recorded commands, and expects the recorded replies.
func (c *cluster) answersAsFirstRelease(name, record string) {
	c.Helper()
	text, err := os.ReadFile(firstRelease + record)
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

func TestDataFoldersOfTheFirstReleaseOpen(t *testing.T) {
	c := firstReleaseCluster(t)
	c.start(c.names()...)
	c.await(ready, c.names()...)
	c.agree("after", "b", "a", "c")
	c.answersAsFirstRelease("b", "folders.json")
}

func TestBackupOfTheFirstReleaseRestores(t *testing.T) {
	c := newCluster(t, "solo")
	c.start("solo")
	c.must("restore", firstRelease+"backup.perch")
	c.answersAsFirstRelease("solo", "backup.json")
}
