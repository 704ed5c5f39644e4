package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A busy machine only makes it slower.
func TestAPacedBackupIsNoFasterThanItsRate(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.fill(400, 16<<10)
	var file bytes.Buffer
	must(t, d.WritePacedBackup(t.Context(), &file, noHead, time.Millisecond))
	file.Reset()
	began := time.Now()
	must(t, d.WritePacedBackup(t.Context(), &file, noHead, time.Hour))
	if rate := float64(file.Len()) / time.Since(began).Seconds(); rate > 1.1*minBackupRate || file.Len() < 4<<20 {
		t.Fatalf("%d bytes went at %.0f a second", file.Len(), rate)
	}
}
