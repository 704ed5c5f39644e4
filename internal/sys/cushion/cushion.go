// Package cushion holds some of a disk for one process, and gives it to that process's writes when the disk is full.
//
// Free space belongs to whoever writes first. Ten nodes on one file system all see the same free bytes,
// and each would count on them for its last writes. Space that a node has preallocated is its own, so
// nobody has to know how many others there are.
package cushion

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pieces is how many files hold the space. Others can take whatever is released, so it goes a piece at a time.
const Pieces = 4

// Neighbours may have taken all of a process's pieces. They release their own in turn, and free space as they flush.
// So an operation waits for that, for 3 s in all.
const wait, maxWaits = 20 * time.Millisecond, 150

// An FS is a file system with a cushion. An operation that finds the disk full releases a piece and
// is tried again, until none is left. A failed sync is never tried again, since the kernel may have dropped its pages.
type FS struct {
	vfs.FS
	path string // The pieces are path.1, path.2 and so on.

	mu sync.Mutex
	// Invariant: this process has preallocated the first held pieces. An earlier one may have left more.
	held     int
	releases atomic.Uint64
}

// New takes no space yet, but can release the pieces that an earlier process has left at path.
func New(fs vfs.FS, path string) *FS { return &FS{FS: fs, path: path} }

// Unwrap implements vfs.FS.
func (c *FS) Unwrap() vfs.FS { return c.FS }

func (c *FS) piece(number int) string { return fmt.Sprint(c.path, ".", number) }

// Grow takes one more piece of the given size, unless it has them all.
func (c *FS) Grow(size int64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == Pieces {
		return nil
	}
	if err := Preallocate(c.FS, c.piece(c.held+1), size); err != nil {
		return err
	}
	c.held++
	return nil
}

// IsWhole reports whether the cushion has all of its pieces.
func (c *FS) IsWhole() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held == Pieces
}

// Preallocate takes blocks for a file but leaves its length zero, so a copy of the folder is no larger.
func Preallocate(fs vfs.FS, path string, size int64) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, size), file.Close())
}

// release reports whether any piece has gone since releases had the given value.
// So writers that meet a full disk together give up one piece, and not one each.
func (c *FS) release(seen uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.releases.Load() != seen {
		return true
	}
	for number := Pieces; number > 0; number-- {
		if _, err := c.Stat(c.piece(number)); err == nil && c.Remove(c.piece(number)) == nil {
			c.held = min(c.held, number-1)
			c.releases.Add(1)
			return true
		}
	}
	return false
}

func (c *FS) retry(operation func() error) error {
	for waits := 0; ; {
		seen := c.releases.Load()
		err := operation()
		switch {
		case err == nil || !IsFull(err):
			return err
		case c.release(seen):
		case seen > 0 && waits < maxWaits:
			waits++
			time.Sleep(wait)
		default:
			return err
		}
	}
}

// IsFull reports whether an operation failed for want of space.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (c *FS) open(operation func() (vfs.File, error)) (opened vfs.File, err error) {
	if err := c.retry(func() error { opened, err = operation(); return err }); err != nil {
		return nil, err
	}
	return file{opened, c}, nil
}

// Create implements vfs.FS.
func (c *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return c.open(func() (vfs.File, error) { return c.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (c *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return c.open(func() (vfs.File, error) { return c.FS.OpenReadWrite(name, category, options...) })
}

// MkdirAll implements vfs.FS.
func (c *FS) MkdirAll(dir string, mode os.FileMode) error {
	return c.retry(func() error { return c.FS.MkdirAll(dir, mode) })
}

// Link implements vfs.FS.
func (c *FS) Link(old, name string) error {
	return c.retry(func() error { return c.FS.Link(old, name) })
}

// Rename implements vfs.FS.
func (c *FS) Rename(old, name string) error {
	return c.retry(func() error { return c.FS.Rename(old, name) })
}

type file struct {
	vfs.File
	cushion *FS
}

// Write goes on from where a full disk cut it short.
func (f file) Write(p []byte) (written int, err error) {
	err = f.cushion.retry(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}

func (f file) WriteAt(p []byte, offset int64) (written int, err error) {
	err = f.cushion.retry(func() error { written, err = f.File.WriteAt(p, offset); return err })
	return written, err
}
