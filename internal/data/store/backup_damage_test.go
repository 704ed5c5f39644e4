package store

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A node stages each chunk before it reaches the file's checksum, so it may trip over the damage first.
func TestEveryFlippedBitInABackupIsReportedAsDamage(t *testing.T) {
	source := start(t, testOptions(vfs.NewMem()))
	source.fill(8, 4)
	source.save()
	var file bytes.Buffer
	must(t, source.WriteBackup(t.Context(), &file, backup.Place{}, noHead))

	target := start(t, testOptions(vfs.NewMem()))
	header := bytes.Index(file.Bytes(), []byte("}\n"))
	for i := header; i < file.Len(); i++ {
		flipped := slices.Clone(file.Bytes())
		flipped[i] ^= 4
		_, err := target.StageBackup(t.Context(), bytes.NewBuffer(flipped), backup.Place{}, wire.Checkpoint{})
		if err == nil || !strings.Contains(err.Error(), "the backup is damaged") {
			t.Errorf("with a bit of byte %d flipped: %v", i, err)
		}
	}
}
