package pagesum

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	sortedSuffix    = ".sst"
	companionSuffix = ".sums"
)

func isSorted(path string) bool { return strings.HasSuffix(path, sortedSuffix) }

func companionOf(path string) string { return strings.TrimSuffix(path, sortedSuffix) + companionSuffix }

// IsCompanion reports whether a file has the checksums of a sorted one.
func IsCompanion(path string) bool { return strings.HasSuffix(path, companionSuffix) }

// IsLost reports whether an error in reading a companion means that it says nothing. Others, such as a lack of descriptors, may pass.
func IsLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// An FS gives each sorted file a companion, which it links and removes with that file. Pebble renames no sorted file.
type FS struct{ vfs.FS }

// Unwrap implements vfs.FS.
func (f FS) Unwrap() vfs.FS { return f.FS }

// Open returns a File for a sorted file.
func (f FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !isSorted(path) {
		return f.FS.Open(path, options...)
	}
	file, err := Open(f.FS, path, options...)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Create writes a sorted file's companion once that is closed.
func (f FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || !isSorted(path) {
		return file, err
	}
	return &newFile{File: file, fs: f, path: path}, nil
}

// A newFile is only appended to, synced and closed.
type newFile struct {
	vfs.File
	fs     FS
	path   string
	summer summer
}

func (f *newFile) Write(p []byte) (int, error) {
	_, _ = f.summer.Write(p) // It never fails. It goes first, as Pebble's files may change what they are given.
	return f.File.Write(p)
}

func (f *newFile) Close() error {
	if err := f.File.Close(); err != nil {
		return err
	}
	return f.fs.writeCompanion(f.path, f.summer.sheets(f.path), true)
}

// Adopt makes the companion of a sorted file from its content, which it takes on trust.
func (f FS) Adopt(path string, content io.Reader) (save func() error, _ error) {
	var s summer
	if _, err := io.Copy(&s, content); err != nil {
		return nil, err
	}
	return func() error { return f.writeCompanion(path, s.sheets(path), true) }, nil
}

// writeCompanion leaves the folder's sync to the caller, which makes one for the sorted file.
func (f FS) writeCompanion(path string, sheets []byte, isDurable bool) error {
	file, err := f.FS.Create(companionOf(path), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(sheets); err == nil && isDurable {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// Link seals a copy of the companion for the new name. One in another folder is for an image, which outlasts no power cut, and is not synced.
func (f FS) Link(old, path string) error {
	if err := f.FS.Link(old, path); err != nil || !isSorted(path) {
		return err
	}
	sums, err := f.FS.Open(companionOf(old))
	if IsLost(err) {
		return f.removeCompanion(path)
	} else if err != nil {
		return err
	}
	all, err := io.ReadAll(sums)
	if err := errors.Join(err, sums.Close()); err != nil && !IsLost(err) {
		return err
	}
	var sheets []byte
	for stored := range slices.Chunk(all, sheetSize) {
		s := unseal(stored, old, int64(len(sheets)/sheetSize))
		if s == nil {
			break
		}
		sheets = s.appendSealed(sheets, path)
	}
	return f.writeCompanion(path, sheets, f.PathDir(old) == f.PathDir(path))
}

// Remove implements vfs.FS.
func (f FS) Remove(path string) error {
	if err := f.removeCompanion(path); err != nil {
		return err
	}
	return f.FS.Remove(path)
}

func (f FS) removeCompanion(path string) error {
	if !isSorted(path) {
		return nil
	}
	return f.removeIfThere(companionOf(path))
}

func (f FS) removeIfThere(path string) error {
	if err := f.FS.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// RemoveOrphans removes the companions that a crash, or an earlier release, has left without a sorted file.
func (f FS) RemoveOrphans(dir string) error {
	names, err := f.List(dir)
	wanted := map[string]bool{}
	for _, name := range names {
		if isSorted(name) {
			wanted[companionOf(name)] = true
		}
	}
	for _, name := range names {
		if IsCompanion(name) && !wanted[name] {
			err = errors.Join(err, f.removeIfThere(f.PathJoin(dir, name)))
		}
	}
	return err
}
