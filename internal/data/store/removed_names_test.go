package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A backup's header has room for only some of them.
func TestARestoreKeepsEveryRemovedName(t *testing.T) {
	var removed []wire.NodeID
	for i := range 1000 {
		removed = append(removed, wire.NodeID(fmt.Sprint("node-", i)))
	}
	source := start(t, testOptions(vfs.NewMem()))
	source.put("key", []byte("value"))
	source.queued.Checkpoint.Removed = removed
	source.save()
	file := source.backUp(backup.Place{})

	inHeader := removed[990:]
	for level, want := range map[wire.Level][]wire.NodeID{version.Mended: inHeader, version.Revised: removed[1:]} {
		first := wire.Checkpoint{Cluster: 2, Members: []wire.Member{{Node: removed[0], Voter: true}}, Removed: inHeader}
		first.Levels.Active = level
		staged, err := start(t, testOptions(vfs.NewMem())).StageBackup(t.Context(), bytes.NewReader(file), backup.Place{}, first)
		must(t, err)
		if got := staged.Checkpoint.Removed; !slices.Equal(got, want) {
			t.Errorf("at level %d it keeps %d names, want %d", level, len(got), len(want))
		}
	}
}
