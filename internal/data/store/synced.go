package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const syncedName = "SYNCED"

// A syncedFile counts the batches that the log has synced. It is written after each sync, before any vote rests on that.
//
// Damage to the log's last batch leaves just what a crash in that write could have left, and Pebble drops the batch
// in both cases. Only this count shows that the batch had been whole, and so may have been acknowledged.
type syncedFile struct {
	file vfs.File

	// isDurable is set on a sole voter, which pays a second sync for each batch. Elsewhere
	// a power cut may set the count back, and other voters have what the log lacks.
	isDurable atomic.Bool
}

func (f folder) openSynced() (*syncedFile, error) {
	file, err := f.fs.OpenReadWrite(f.path(syncedName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := syncDir(f.fs, f.path()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &syncedFile{file: file}, nil
}

// set writes over the last count. All counts have one length, and lie within one sector.
func (s *syncedFile) set(batches uint64) error {
	if _, err := s.file.WriteAt(withChecksum(fmt.Appendf(nil, "%020d", batches)), 0); err != nil {
		return err
	}
	if s.isDurable.Load() {
		return s.file.SyncData()
	}
	return nil
}

// syncedBatches returns how many batches the log must have. A count that is damaged, or that
// an earlier release did not write, shows no loss.
func (f folder) syncedBatches() (uint64, error) {
	text, err := f.read(syncedName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	line, _, _ := bytes.Cut(text, []byte("\n"))
	if !bytes.Equal(text, withChecksum(line)) {
		return 0, nil
	}
	return strconv.ParseUint(string(line), 10, 64)
}
