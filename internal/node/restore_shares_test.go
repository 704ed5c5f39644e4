package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/share"
)

// splitCluster returns running, empty nodes with equal shares in one region. The first is the voter.
func splitCluster(t *testing.T, prepare func(*cluster), names ...string) *cluster {
	c := emptyCluster(t, names...)
	for i := range names {
		n := &c.file.Nodes[i]
		n.Share, _ = share.New(i+1, len(names))
		n.Voter, n.Region = i == 0, "here"
	}
	if c.writeFile(); prepare != nil {
		prepare(c)
	}
	c.start(names...)
	return c
}

func TestBackupsOfOldReleasesRestoreIntoShares(t *testing.T) {
	t.Parallel()
	for _, release := range []string{firstRelease, lastOfFormat3, lastOfFormat4, lastOfFormat5, firstOfFormat6} {
		t.Run(filepath.Base(release), func(t *testing.T) {
			t.Parallel()
			c := splitCluster(t, nil, "a", "b")
			c.must("restore", release+"backup.perch", "--scratch", c.dir)
			c.await(ready, "b")
			c.answersAsRecorded("b", release+"backup.json")
		})
	}
}

// Every write increments one of some counters. Those of the first round reach the full backup, and the rest only the kept log.
func TestScheduledBackupsOfSharesRestoreToAPositionWithOtherShares(t *testing.T) {
	t.Parallel()
	const counters = 60
	vault := t.TempDir()
	var key string
	count := func(c *cluster, name string, want func(counter int) int) {
		t.Helper()
		for i := range counters {
			c.expect(name, fmt.Sprint(want(i)), "INCR", fmt.Sprintf("n:%02d", i))
		}
	}
	whole := emptyCluster(t, "solo")
	whole.form()
	count(whole, "solo", func(int) int { return 1 })
	whole.must("backup", whole.path("first.perch"))

	c := splitCluster(t, func(c *cluster) { key = c.scheduleBackups(vault) }, "a", "b")
	c.must("restore", whole.path("first.perch"), "--scratch", c.dir)
	c.awaitBackups()
	count(c, "a", func(int) int { return 2 })
	c.awaitBackups()

	const reached = counters / 3 // of the second round
	point := []string{"--unsigned", "--key", key, "--scratch", c.dir, "--position", fmt.Sprint(counters + reached)}
	next := splitCluster(t, nil, "x", "y", "z")
	next.must(append([]string{"restore", vault}, point...)...)
	next.await(ready, "z")
	next.expect("z", fmt.Sprint(counters), "DBSIZE")
	count(next, "z", func(i int) int { return 2 + min(max(reached-i, 0), 1) })

	c.must("backup", c.path("second.perch"))
	c.mustOffline(append([]string{"export", "--prefix", "n:", c.path("then.jsonl"), "--from", vault}, point...)...)
	c.mustOffline("export", "--prefix", "n:", c.path("file.jsonl"), "--from", c.path("second.perch"))
	c.must("export", "--prefix", "n:", c.path("live.jsonl"))
	for name, want := range map[string]int{"then": reached, "file": counters, "live": counters} {
		text, err := os.ReadFile(c.path(name + ".jsonl"))
		c.check(err)
		if twos, all := strings.Count(string(text), `"value":"2"`), strings.Count(string(text), `"key"`); twos != want || all != counters {
			t.Errorf("the export %q has %d keys, and %d that were raised twice", name, all, twos)
		}
	}
}
