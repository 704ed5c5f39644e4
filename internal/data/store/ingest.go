package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// incomingPrefix begins the name of a sorted file that Pebble has not yet taken.
	incomingPrefix = "incoming"

	// Pebble never makes an ingestion wait for compactions, and each one deepens the first level, which
	// a read of the disk must go through. So beyond the easy depth, a set waits for each layer too many.
	waitPerLayerAndMiB = time.Millisecond
)

// writeSet gives Pebble a set and its checkpoint, atomically.
func (s *Store) writeSet(d *stateDB, set *changeSet) error {
	fill := func(w changeWriter) error {
		if err := set.writeTo(w); err != nil {
			return err
		}
		return w.put(change{checkpointKey, codec.AppendCheckpoint(nil, set.checkpoint)})
	}
	var err error
	if int64(set.size) < s.options.memtableSize()/4 {
		// Scans may cut sets short many times a second, and each would add a layer of files.
		err = d.commit(pebble.NoSync, set.logBatches, func(batch *pebble.Batch) error { return fill(batchWriter{batch}) })
	} else {
		tooDeep := d.depth() - s.options.easyDepth()
		clock.Sleep(s.ctx, time.Duration(tooDeep*(set.size>>20))*waitPerLayerAndMiB)
		files := s.newFileWriter(d)
		err = d.ingest(files, set.logBatches, fill)
		s.fences.Store(new(files.cutter.made))
	}
	if err != nil {
		return fmt.Errorf("save the state: %w", err)
	}
	d.noteSaved(set.checkpoint, &set.garbage, set.mayFreeSpace)
	return nil
}

type batchWriter struct{ *pebble.Batch }

func (b batchWriter) put(c change) error {
	if c.value == nil {
		return b.Delete(c.key, nil)
	}
	return b.Set(c.key, c.value, nil)
}

func (b batchWriter) drop(r pebble.KeyRange) error { return b.DeleteRange(r.Start, r.End, nil) }

// A fileWriter writes a set as sorted files that do not overlap.
//
// It ends a file where a flush would, and around each range that is dropped. So the new
// records of the stream overlap nothing, and Pebble puts their files straight into its last level.
type fileWriter struct {
	store  *Store
	state  *stateDB
	first  int // the number of its first file
	paths  []string
	cutter cutter // for Data

	file    *sstable.Writer // nil between files
	end     []byte          // the file takes only keys before this, unless it is nil
	room    int64           // for so many more bytes of records
	isRange bool            // the file drops a range, and so must take all that is in it
}

func (s *Store) newFileWriter(d *stateDB) *fileWriter {
	return &fileWriter{store: s, state: d, cutter: cutter{state: d, width: s.options.fenceWidth(), old: s.currentFences()}}
}

func (w *fileWriter) put(c change) error {
	if !w.takes(c.key) {
		if err := w.startFile(); err != nil {
			return err
		}
		w.end = endOfKind(c.key)
		w.cutter.begin(c.key)
	}
	w.cutter.size += int64(len(c.key) + len(c.value))
	w.room -= int64(len(c.key) + len(c.value))
	if c.value == nil {
		return w.file.Delete(c.key)
	}
	return w.file.Set(c.key, c.value)
}

func (w *fileWriter) takes(key []byte) bool {
	if w.file == nil || w.end != nil && bytes.Compare(key, w.end) >= 0 {
		return false
	}
	if machine.Space(key[0]) == machine.Data {
		return w.cutter.takes(key)
	}
	return w.room > 0 || w.isRange
}

func (w *fileWriter) drop(r pebble.KeyRange) error {
	if err := w.startFile(); err != nil {
		return err
	}
	w.end, w.isRange = r.End, true
	return w.file.DeleteRange(r.Start, r.End)
}

func (w *fileWriter) startFile() (err error) {
	if err := w.endFile(); err != nil {
		return err
	}
	path := w.state.incomingPath(w.first + len(w.paths))
	w.paths = append(w.paths, path)
	w.room, w.isRange = w.store.options.fileSize(), false
	w.file, err = w.state.createTable(w.state.options.FS, path)
	return err
}

// endFile syncs the file.
func (w *fileWriter) endFile() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return file.Close()
}

// finish moves all the files into the database at once, durably.
func (w *fileWriter) finish() error {
	if err := w.endFile(); err != nil {
		return err
	}
	return w.state.db.Ingest(context.Background(), w.paths)
}

func (d *stateDB) incomingPath(number int) string {
	return d.folder.path(stateName(d.generation), fmt.Sprint(incomingPrefix, "-", number, ".sst"))
}

// createTable starts a sorted file like those of the first level. With the last level's options, Pebble would ignore its deletions.
func (d *stateDB) createTable(disk vfs.FS, path string) (*sstable.Writer, error) {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// Writing back as it goes keeps one large sync from delaying the log's.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	options := d.options.MakeWriterOptions(0, d.db.TableFormat())
	if d.getsLoneFiles { // They go to the last level as they are, so they need its smaller filters.
		options.FilterPolicy = d.options.Levels[len(d.options.Levels)-1].FilterPolicy
	}
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), nil
}

// removeIncoming clears away the files of a set that a crash interrupted.
func (f folder) removeIncoming(database string) error {
	names, err := f.fs.List(f.path(database))
	for _, name := range names {
		if strings.HasPrefix(name, incomingPrefix) {
			err = errors.Join(err, f.fs.Remove(f.path(database, name)))
		}
	}
	return err
}
