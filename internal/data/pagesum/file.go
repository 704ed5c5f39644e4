package pagesum

import (
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A File is an open sorted file. Its reads return only what was written there, or pebble.ErrCorruption.
//
// It keeps one sheet in memory, which suits those who read in order. For reads at random, see Load.
type File struct {
	vfs.File
	disk vfs.FS
	path string
	size int64 // zero if the first sheet says nothing
	next int64 // where Read goes on

	loaded []byte // all sheets, with zeros for any that failed its seal
	last   atomic.Pointer[numberedSheet]
}

type numberedSheet struct {
	sheet
	number int64
}

// Open takes the file system that lies under an FS.
func Open(disk vfs.FS, path string, options ...vfs.OpenOption) (*File, error) {
	opened, err := disk.Open(path, options...)
	if err != nil {
		return nil, err
	}
	f := &File{File: opened, disk: disk, path: path}
	if err := f.checkSize(); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return f, nil
}

func (f *File) checkSize() error {
	first, err := f.sheet(0)
	if first == nil {
		return err
	}
	f.size = first.fileSize()
	info, err := f.Stat()
	if err == nil && info.Size() != f.size {
		return damaged(f.path, "has %d bytes, but was written with %d", info.Size(), f.size)
	}
	return err
}

// LoadSize returns how much memory Load needs, or zero if there is nothing to load.
func (f *File) LoadSize() int {
	pages := (f.size + PageSize - 1) / PageSize
	sheets := (pages + pagesPerSheet - 1) / pagesPerSheet
	return int(pages*sumSize + sheets*(sheetHeader+sumSize))
}

// Load keeps all checksums in the caller's memory, so that Check never waits for the disk. No read may be in progress.
func (f *File) Load(memory []byte) error {
	if _, err := f.readSums(memory, 0); err != nil {
		return err
	}
	var number int64
	for stored := range slices.Chunk(memory, sheetSize) {
		if unseal(stored, f.path, number) == nil {
			clear(stored)
		}
		number++
	}
	f.loaded = memory
	return nil
}

// HasSums reports whether every page has a checksum.
func (f *File) HasSums() (bool, error) {
	for number := int64(0); number*pagesPerSheet*PageSize < f.size; number++ {
		if s, err := f.sheet(number); s.fileSize() == 0 {
			return false, err
		}
	}
	return f.size > 0, nil
}

func (f *File) sheet(number int64) (sheet, error) {
	if f.loaded != nil {
		return f.loaded[number*sheetSize:], nil
	}
	if last := f.last.Load(); last != nil && last.number == number {
		return last.sheet, nil
	}
	stored := make([]byte, sheetSize)
	n, err := f.readSums(stored, number*sheetSize)
	if err != nil {
		return nil, err
	}
	s := unseal(stored[:n], f.path, number)
	f.last.Store(&numberedSheet{s, number})
	return s, nil
}

// readSums opens the companion each time, so that a sorted file takes only one descriptor.
func (f *File) readSums(p []byte, offset int64) (int, error) {
	sums, err := f.disk.Open(companionOf(f.path))
	if IsLost(err) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	n, err := sums.ReadAt(p, offset)
	if errors.Is(err, io.EOF) || IsLost(err) {
		err = nil
	}
	return n, errors.Join(err, sums.Close())
}

// Span returns what must be read to check a range within the file.
func (f *File) Span(offset int64, size int) (start int64, length int) {
	start = offset - offset%PageSize
	end := offset + int64(size)
	if end < f.size {
		end = min((end+PageSize-1)/PageSize*PageSize, f.size)
	}
	return start, int(end - start)
}

// Check is for a Span that the caller has read by other means.
func (f *File) Check(pages []byte, offset int64) error {
	if f.size == 0 {
		return nil
	}
	for page := range slices.Chunk(pages, PageSize) {
		if offset >= f.size {
			return damaged(f.path, "has grown beyond the %d bytes that it was written with", f.size)
		}
		s, err := f.sheet(offset / PageSize / pagesPerSheet)
		if err != nil {
			return err
		}
		if !s.allows(page, offset) {
			return damaged(f.path, "has a page at byte %d that was not written there", offset)
		}
		offset += PageSize
	}
	return nil
}

// Read is for Pebble's copies, on a file system without hard links.
func (f *File) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.next)
	f.next += int64(n)
	return n, err
}

const maxPiece = 1 << 20

var pieces = sync.Pool{New: func() any { return new([]byte) }}

// ReadAt reads and checks all the pages that p touches.
func (f *File) ReadAt(p []byte, offset int64) (n int, _ error) {
	if f.size == 0 {
		return f.File.ReadAt(p, offset)
	}
	piece := pieces.Get().(*[]byte)
	defer pieces.Put(piece)
	for n < len(p) {
		at := offset + int64(n)
		if at >= f.size {
			return n, io.EOF
		}
		start, length := f.Span(at, len(p)-n)
		length = int(min(int64(length), maxPiece, f.size-start))
		*piece = slices.Grow(*piece, length)
		pages := (*piece)[:length]
		if err := f.readPages(pages, start); err != nil {
			return n, err
		}
		n += copy(p[n:], pages[at-start:])
	}
	return n, nil
}

func (f *File) readPages(pages []byte, offset int64) error {
	n, err := f.File.ReadAt(pages, offset)
	switch {
	case n == len(pages):
		return f.Check(pages, offset)
	case errors.Is(err, io.EOF):
		return damaged(f.path, "has shrunk below the %d bytes that it was written with", f.size)
	}
	return err
}
