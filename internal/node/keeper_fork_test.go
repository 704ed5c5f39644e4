package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/vault"
)

// A node that was paused in an upload may store a segment after a forced recovery has lost that log.
func TestARestoreThatStopsInsideAForkIsRefused(t *testing.T) {
	c, to := newCluster(t, "a"), t.TempDir()
	key := c.formWithBackups(to)
	c.expect("a", "OK", "SET", "side", "kept")
	c.awaitBackups()
	c.awaitBackups()
	c.kill("a")

	text, err := os.ReadFile(key)
	c.check(err)
	private, err := age.ParseIdentities(strings.NewReader(string(text)))
	c.check(err)
	public, err := c.file.Backup.Recipients()
	c.check(err)
	v, err := vault.Open(to)
	c.check(err)
	catalogs, err := v.Catalogs(t.Context())
	c.check(err)
	chain := catalogs[0].Chain(catalogs[0].Fulls[0])

	// Join the log that follows the full backup into one segment.
	full, kept := chain[0], chain[len(chain)-1]
	kept.After = full.Last
	var log []wire.Entry
	for i, segment := range chain[1:] {
		entries, err := v.ReadSegment(t.Context(), segment, private)
		c.check(err)
		log = append(log, entries[chain[i].Last-segment.After:]...)
		c.check(v.Delete(t.Context(), []string{segment.Name()}))
	}
	c.check(v.WriteSegment(t.Context(), kept, log, public))

	command, err := kv.Encode([][]byte{[]byte("SET"), []byte("side"), []byte("lost")}, 0, wire.Time{})
	c.check(err)
	author := lineage.AuthorOf(wire.Ballot{Round: 99})
	extract := func(position int) (string, error) {
		out, err := c.offline("backup", "extract", to, filepath.Join(t.TempDir(), "file"), "--unsigned", "--key", key, "--position", fmt.Sprint(position))
		return string(out), err
	}
	for name, fork := range map[string]struct {
		after, last wire.Slot
		position    int
	}{
		"the lost segment is shorter":   {full.Last, kept.Last - 1, 1},
		"the lost segment is longer":    {full.Last, kept.Last + 1, 1},
		"it ends at the full backup":    {full.Last - 1, full.Last, 0},
		"it reaches across that backup": {full.Last - 1, full.Last + 1, 0},
	} {
		lost := kept
		lost.After = fork.after
		lost.Last = fork.last
		lost.Digest = lineage.Lineage{{Digest: full.Digest}}.Extend(lost.After+1, author).Digest(lost.Last)
		entries := append(slices.Clone(log), wire.Entry{})[:lost.Last-lost.After]
		for i := range entries {
			entries[i].Slot = lost.After + 1 + wire.Slot(i)
			entries[i].Author = author
			if strings.Contains(string(entries[i].Command), "kept") {
				entries[i].Command = command
			}
		}
		c.check(v.WriteSegment(t.Context(), lost, entries, public))
		if out, err := extract(fork.position); err == nil || !strings.Contains(out, "has a fork") || !strings.Contains(out, lost.Name()) {
			t.Errorf("%s: want a refusal that names %s, got:\n%s", name, lost.Name(), out)
		}
		c.check(v.Delete(t.Context(), []string{lost.Name()}))
	}
	if out, err := extract(1); err != nil {
		t.Errorf("with the lost side moved away: %v\n%s", err, out)
	}
}
