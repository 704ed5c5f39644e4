package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// scrubRate is in bytes a second: a terabyte in about a day and a half.
	scrubRate = 8 << 20

	// scrubRest is the pause between two passes.
	scrubRest = time.Hour
)

// scrub checks every block on the disk against its checksum, from the start and
// then again and again.
//
// Reads come from memory, so a bad block could otherwise lie unread until a peer
// needed it, and by then other disks might have gone bad too. The promises allow
// for one bad disk at a time, which is only reasonable if each is soon found.
func (s *Store) scrub() {
	for {
		files, err := s.tableFiles()
		s.must(err)
		for _, path := range files {
			if err := s.scrubFile(path); s.ctx.Err() != nil {
				return
			} else if err != nil {
				s.must(fmt.Errorf("scrub %s: %w", path, err))
			}
		}
		s.forgetUnreadable()
		s.scrubs.Add(1)
		if !clock.Sleep(s.ctx, scrubRest) {
			return
		}
	}
}

// tableFiles lists the files that both databases consist of, but for those that
// Pebble reads whole whenever it opens.
func (s *Store) tableFiles() (paths []string, err error) {
	state := s.acquireView().state
	defer state.release()
	for name, db := range map[string]*pebble.DB{logName: s.log.db, stateName(state.generation): state.db} {
		levels, err := db.SSTables()
		if err != nil {
			return nil, err
		}
		for _, table := range slices.Concat(levels...) {
			paths = append(paths, s.folder.path(name, table.BackingSSTNum.String()+".sst"))
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

func (s *Store) scrubFile(path string) error {
	file, err := s.options.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // It has been compacted or trimmed since it was listed.
	} else if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(&pacedFile{File: file, ctx: s.ctx})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	// With no cache in these options, every block comes from the file.
	reader, err := sstable.NewReader(s.ctx, readable, s.stateOptions(true).MakeReaderOptions())
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// A pacedFile is read no faster than scrubRate.
type pacedFile struct {
	vfs.File
	ctx  context.Context
	owed time.Duration
}

func (f *pacedFile) ReadAt(p []byte, offset int64) (int, error) {
	const worthSleeping = 10 * time.Millisecond
	if f.owed += time.Duration(len(p)) * time.Second / scrubRate; f.owed >= worthSleeping {
		if !clock.Sleep(f.ctx, f.owed) {
			return 0, f.ctx.Err()
		}
		f.owed = 0
	}
	return f.File.ReadAt(p, offset)
}
