package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/perchdb/perch/internal/data/pagesum"
)

// MaxTried is the largest block, and so the largest value, that Ask takes. A larger one would keep its caller too long.
const MaxTried = 16 << 10

// A version is what one file has for a key. Its answer is Unknown if that is nothing.
type version struct {
	answer   Answer
	sequence pebble.SeqNum
}

// A blockReader has the memory for reading one block at a time.
type blockReader struct {
	pages, stored, plain, key []byte
	decoder                   colblk.DataBlockDecoder
	rows                      colblk.DataBlockIter
}

var blockReaders = sync.Pool{New: func() any { return new(blockReader) }}

// find appends the value of the key's newest version, if that is Present.
func (f *file) find(dst, key []byte, limit int, fetch fetch) ([]byte, version, error) {
	handle, ok := f.index.find(key)
	if !ok {
		return dst, version{}, nil
	}
	r := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(r)
	if answer, err := fetch(r, f, handle); answer != Present || err != nil {
		return dst, version{answer: answer}, err
	}
	data, err := r.unpack(f, handle)
	if err != nil {
		return dst, version{}, err
	}
	return r.search(f.schema, data, dst, key, limit)
}

func (r *blockReader) makeRoom(handle block.Handle) {
	size := int(handle.Length + block.TrailerLen)
	r.stored = slices.Grow(r.stored[:0], size)[:size]
}

// read is a fetch that waits.
func (r *blockReader) read(f *file, handle block.Handle) (Answer, error) {
	r.makeRoom(handle)
	_, err := f.ReadAt(r.stored, int64(handle.Offset))
	return Present, err
}

// try is a fetch from the system's cache. It leaves any failure of the disk for a read that waits to find again.
func (r *blockReader) try(f *file, handle block.Handle) (Answer, error) {
	if f.alwaysWaits.Load() {
		return OnDisk, nil
	}
	start, length := f.pagesOf(handle)
	r.pages = slices.Grow(r.pages[:0], length)[:length]
	n, err := readCached(f.Fd(), r.pages, start)
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		f.alwaysWaits.Store(true)
		return OnDisk, nil
	case err != nil && err != syscall.EAGAIN:
		return OnDisk, nil
	case n < length:
		return Coming, nil
	}
	if err := r.takeFrom(r.pages, f, handle); err != nil {
		return Unknown, err
	}
	if size, err := r.plainSize(); err != nil || size > MaxTried {
		return OnDisk, nil
	}
	return Present, nil
}

// pagesOf returns the whole pages in which a block lies.
func (f *file) pagesOf(handle block.Handle) (start int64, length int) {
	return f.Span(int64(handle.Offset), int(handle.Length+block.TrailerLen))
}

// takeFrom is for pages that have come by another way than the file's ReadAt, and so are yet to be checked.
func (r *blockReader) takeFrom(pages []byte, f *file, handle block.Handle) error {
	lead := handle.Offset % pagesum.PageSize
	r.makeRoom(handle)
	copy(r.stored, pages[lead:])
	return f.Check(pages, int64(handle.Offset-lead))
}

func (f *file) check(stored []byte, handle block.Handle) error {
	if err := block.ValidateChecksum(f.checksum, stored, handle); err != nil {
		return fmt.Errorf("read %s: %w", f.path, err)
	}
	return nil
}

func compressionOf(stored []byte) block.CompressionIndicator {
	return block.CompressionIndicator(stored[len(stored)-block.TrailerLen])
}

func (r *blockReader) body() []byte { return r.stored[:len(r.stored)-block.TrailerLen] }

func (r *blockReader) plainSize() (int, error) {
	switch compression := compressionOf(r.stored); compression {
	case block.NoCompressionIndicator:
		return len(r.body()), nil
	case block.SnappyCompressionIndicator, block.MinLZCompressionIndicator:
		return block.DecompressedLen(compression, r.body())
	default:
		return 0, fmt.Errorf("a block has the unknown compression %d", uint8(compression))
	}
}

func (r *blockReader) unpack(f *file, handle block.Handle) ([]byte, error) {
	if err := f.check(r.stored, handle); err != nil {
		return nil, err
	}
	compression := compressionOf(r.stored)
	if compression == block.NoCompressionIndicator {
		return r.body(), nil
	}
	size, err := r.plainSize()
	if err != nil {
		return nil, err
	}
	r.plain = slices.Grow(r.plain[:0], size)[:size]
	return r.plain, block.DecompressInto(compression, r.body(), r.plain)
}

// search needs no reader for values outside the block. Pebble moves only older versions
// there, and a seek in the block that the index names ends at some key's newest.
func (r *blockReader) search(schema *colblk.KeySchema, data, dst, key []byte, limit int) ([]byte, version, error) {
	r.decoder.Init(schema, data)
	r.rows.InitOnce(schema, pebble.DefaultComparer, nil)
	if err := r.rows.Init(&r.decoder, block.NoTransforms); err != nil {
		return dst, version{}, err
	}
	r.key = append(r.key[:0], key...) // so that the caller's may stay on its stack
	row := r.rows.SeekGE(r.key, 0)
	if row == nil || !bytes.Equal(row.K.UserKey, key) {
		return dst, version{}, nil
	}
	switch row.Kind() {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		value := row.InPlaceValue()
		return append(dst, value[:min(len(value), limit)]...), version{Present, row.SeqNum()}, nil
	case pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized, pebble.InternalKeyKindSingleDelete:
		return dst, version{answer: Absent}, nil
	default:
		return dst, version{}, fmt.Errorf("a key has a version of the unknown kind %v", row.Kind())
	}
}
