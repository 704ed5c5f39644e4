package store

import (
	"errors"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failFastFS reports a failed write or sync before Pebble hears of it. Pebble meets one in
// a write-ahead log with a panic, at times under a lock that makes it impossible to
// recover, and an operator should get a sentence and not a stack. It also panics if the last steps
// of its Open fail, by when a compaction may be running. Those close, rename and list files.
type failFastFS struct {
	vfs.FS
	store *Store
}

// check passes the error on, in case Fatal only ends the goroutine that calls it.
func (f failFastFS) check(err error) error {
	if fatal := f.store.options.Fatal; err != nil && fatal != nil {
		var report sync.WaitGroup
		report.Go(func() { fatal(f.store.failure(err)) })
		report.Wait()
	}
	return err
}

func (f failFastFS) watch(file vfs.File, err error) (vfs.File, error) {
	if f.check(err) != nil {
		return nil, err
	}
	return failFastFile{file, f}, nil
}

func (f failFastFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.watch(f.FS.Create(name, category))
}

// OpenDir may fail for a folder that is missing, which is for Open to diagnose.
func (f failFastFS) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return failFastFile{dir, f}, nil
}

func (f failFastFS) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) { // as in OpenDir
		return nil, err
	}
	return names, f.check(err)
}

func (f failFastFS) Rename(old, name string) error { return f.check(f.FS.Rename(old, name)) }

func (f failFastFS) Unwrap() vfs.FS { return f.FS }

type failFastFile struct {
	vfs.File
	fs failFastFS
}

func (f failFastFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.fs.check(err)
}

func (f failFastFile) Close() error    { return f.fs.check(f.File.Close()) }
func (f failFastFile) Sync() error     { return f.fs.check(f.File.Sync()) }
func (f failFastFile) SyncData() error { return f.fs.check(f.File.SyncData()) }

func (f failFastFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.fs.check(err)
}
