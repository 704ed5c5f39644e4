package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// liveManifests knows what has been written to each manifest that is open. Pebble reads one
// only at a start or for an image, and by its content alone one that is cut short looks merely torn.
type liveManifests struct {
	byPath sync.Map // of manifestSum
}

type manifestSum struct {
	size int64
	crc  uint32
}

// verify compares the files with what was written. Pebble may append to them meanwhile.
func (m *liveManifests) verify(disk vfs.FS) error {
	for key, sum := range m.byPath.Range {
		err := sum.(manifestSum).verify(disk, key.(string))
		if _, isStillOpen := m.byPath.Load(key); isStillOpen && err != nil {
			return err
		}
	}
	return nil
}

func (want manifestSum) verify(disk vfs.FS, path string) error {
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is gone", pebble.ErrCorruption, path)
	} else if err != nil {
		return err
	}
	hash := crc32.NewIEEE()
	size, err := io.Copy(hash, io.LimitReader(file, want.size))
	if got := (manifestSum{size, hash.Sum32()}); err == nil && got != want {
		err = fmt.Errorf("%w: %s is not as it was written", pebble.ErrCorruption, path)
	}
	return errors.Join(err, file.Close())
}

// manifestFS keeps a liveManifests up to date.
type manifestFS struct {
	vfs.FS
	live *liveManifests
}

func (m manifestFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(m.PathBase(path), "MANIFEST-") {
		return file, err
	}
	return &manifestFile{File: file, live: m.live, path: path}, nil
}

func (m manifestFS) Unwrap() vfs.FS { return m.FS }

type manifestFile struct {
	vfs.File
	live *liveManifests
	path string
	sum  manifestSum
}

func (f *manifestFile) Write(p []byte) (int, error) {
	next := manifestSum{f.sum.size + int64(len(p)), crc32.Update(f.sum.crc, crc32.IEEETable, p)}
	n, err := f.File.Write(p)
	if err == nil {
		f.sum = next
		f.live.byPath.Store(f.path, next)
	}
	return n, err
}

func (f *manifestFile) Close() error {
	f.live.byPath.Delete(f.path)
	return f.File.Close()
}
