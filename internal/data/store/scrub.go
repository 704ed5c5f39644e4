package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/pagesum"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// scrubRate is in bytes a second: a terabyte in about a day and a half.
	scrubRate = 8 << 20
	unpaced   = math.MaxInt64

	// scrubRest is the pause between two passes.
	scrubRest = time.Hour

	// scrubStride is how many bytes are checked before the place is saved.
	scrubStride = scrubRate
)

// scrub checks every block on the disk against its checksum, from the start and
// then again and again.
//
// Reads come from memory, so a bad block could otherwise lie unread until a peer
// needed it, and by then other disks might have gone bad too. The promises allow
// for one bad disk at a time, which is only reasonable if each is soon found.
func (s *Store) scrub() {
	for {
		s.scrubOnce()
		if !clock.Sleep(s.ctx, scrubRest) {
			return
		}
		s.must(s.retireWALs())
	}
}

func (s *Store) scrubOnce() {
	s.must(s.manifests.verify(s.options.FS))
	files, err := s.tableFiles()
	s.must(err)
	var unsaved int64
	for _, path := range s.inScrubOrder(files) {
		err := s.verifyFile(s.ctx, path, scrubRate)
		if err == nil {
			err = s.supplySums(path)
		}
		if s.ctx.Err() != nil {
			return
		}
		// A file may have been compacted or trimmed since it was listed.
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.must(fmt.Errorf("scrub %s: %w", path, err))
		}
		if info, err := s.options.FS.Stat(path); err == nil {
			unsaved += info.Size()
		}
		if unsaved >= scrubStride {
			unsaved = 0
			_ = s.folder.write(scrubbedName, []byte(s.scrubPlace(path))) // A failure costs only some reading after a restart.
		}
	}
	s.forgetUnreadable()
	s.scrubs.Add(1)
}

// inScrubOrder begins after the last file that is known to have been checked, so that a node which restarts
// often still comes to them all. It goes from new files to old ones, or new ones could keep it from the rest.
func (s *Store) inScrubOrder(files []string) []string {
	slices.SortFunc(files, func(a, b string) int { return strings.Compare(s.scrubPlace(b), s.scrubPlace(a)) })
	last, _ := s.folder.read(scrubbedName) // Any place will do.
	next := max(slices.IndexFunc(files, func(path string) bool { return s.scrubPlace(path) < string(last) }), 0)
	return slices.Concat(files[next:], files[:next])
}

// scrubPlace sorts by database, and then by the file's number.
func (s *Store) scrubPlace(path string) string {
	disk := s.options.FS
	return fmt.Sprintf("%s %024s", disk.PathBase(disk.PathDir(path)), disk.PathBase(path))
}

// retireWALs moves all that the write-ahead logs hold from memory to sorted files, where the
// scrub can check it. A quiet node would otherwise rely on the same unread bytes for months.
func (s *Store) retireWALs() error { return s.flushBuffersOver(0) }

// supplySums gives checksums to the pages of a file that an earlier release wrote, or that lost them in a power cut.
func (s *Store) supplySums(path string) error {
	file, err := pagesum.Open(s.options.FS, path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	if has, err := file.HasSums(); has || err != nil || s.Room() != machine.Ample {
		return err
	}
	paced := &pacedFile{File: file, pacer: pacer{ctx: s.ctx, rate: scrubRate}}
	save, err := s.summedFS().Adopt(path, io.NewSectionReader(paced, 0, math.MaxInt64))
	if err != nil {
		return err
	}
	state := s.acquireView().state
	defer state.release()
	if dir := s.options.FS.PathDir(path); dir != s.folder.path(logName) && dir != s.folder.path(stateName(state.generation)) {
		return nil // A snapshot has replaced that state, and a new file would fail the removal of its folder.
	}
	return save()
}

// tableFiles lists the sorted files of both databases.
func (s *Store) tableFiles() (paths []string, err error) {
	state := s.acquireView().state
	defer state.release()
	for name, db := range map[string]*pebble.DB{logName: s.log.db, stateName(state.generation): state.db} {
		levels, err := db.SSTables()
		if err != nil {
			return nil, err
		}
		for _, table := range slices.Concat(levels...) {
			paths = append(paths, s.folder.path(name, tableName(table)))
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

const tableSuffix = ".sst"

func tableName(table pebble.SSTableInfo) string { return table.BackingSSTNum.String() + tableSuffix }

// verifyFile checks every block of a sorted file, at so many bytes a second. Pebble checks its other files as it opens them.
func (s *Store) verifyFile(ctx context.Context, path string, rate int64) error {
	if !strings.HasSuffix(path, tableSuffix) {
		return nil
	}
	file, err := s.summedFS().Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(&pacedFile{File: file, pacer: pacer{ctx: ctx, rate: rate}})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	// With no cache in these options, every block comes from the file.
	reader, err := sstable.NewReader(ctx, readable, s.stateOptions(true).MakeReaderOptions())
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// A pacedFile is read in large pieces, and no faster than its rate.
type pacedFile struct {
	vfs.File
	pacer

	piece []byte
	start int64 // of the piece
}

func (f *pacedFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < f.start || offset+int64(len(p)) > f.start+int64(len(f.piece)) {
		if err := f.readPiece(offset, max(len(p), 64<<10)); err != nil {
			return 0, err
		}
	}
	n := copy(p, f.piece[offset-f.start:])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *pacedFile) readPiece(offset int64, size int) error {
	f.restAfter(len(f.piece))
	f.piece = slices.Grow(f.piece[:0], size)[:size]
	n, err := f.File.ReadAt(f.piece, offset)
	f.piece, f.start = f.piece[:n], offset
	if err != nil && err != io.EOF {
		return err
	}
	return f.ctx.Err()
}
