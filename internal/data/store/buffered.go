package store

import (
	"bufio"
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// bufferedFS writes sorted files in large pieces. Pebble would make a system call for
// each block of 4 KiB, and those were two fifths of the cost of a compaction.
type bufferedFS struct{ vfs.FS }

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

func (b bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	buffer := writeBuffers.Get().(*bufio.Writer)
	buffer.Reset(file)
	return &bufferedFile{file, buffer}, nil
}

func (b bufferedFS) Unwrap() vfs.FS { return b.FS }

// A bufferedFile is only appended to, synced and closed.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }

func (f *bufferedFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

// SyncTo only starts the disk on what the file has so far, unless it says otherwise.
func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length - int64(f.buffer.Buffered()))
	return false, err
}

func (f *bufferedFile) Close() error {
	err := errors.Join(f.buffer.Flush(), f.File.Close())
	writeBuffers.Put(f.buffer)
	f.buffer = nil
	return err
}
