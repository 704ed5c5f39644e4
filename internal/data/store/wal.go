package store

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A write-ahead log has the manifest's blocks, and a longer header for each chunk:
//
//	checksum (4) | length (2) | kind (1) | the file's number (4) | synced offset (8)
//
// A database's first file has no synced offsets. A record is one batch.
const (
	shortWALHeader = 11
	longWALHeader  = 19
)

// Each batch of the log begins with a mark: random bytes that are drawn at each start, and kept in a file of their
// own. No user sees them. So they tell a batch from a user's value that was made to look like one.
const (
	markName   = logName + ".mark"
	markSize   = 16
	markOffset = 14 // in its batch: behind Pebble's header, a kind and a length
)

// freshCleaner deletes old files, and keeps Pebble from writing over an old write-ahead log. That would make syncs cheaper. But after
// a crash Pebble reads on past the true end, into users' old values, and replays any that looks like a batch. A flush would also free no space.
//
// Pebble has no option for this. It reuses no file if its cleaner has the hidden method of an archive.
type freshCleaner struct {
	pebble.DeleteCleaner
	likeAnArchive
}

type likeAnArchive struct{ pebble.ArchiveCleaner }

// growingFS has write-ahead logs take their space in steps.
type growingFS struct{ vfs.FS }

// walWrites is what Pebble calls its write-ahead logs.
const walWrites vfs.DiskWriteCategory = "pebble-wal"

func (f growingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || category != walWrites {
		return file, err
	}
	return &growingFile{File: file}, nil
}

// A growingFile takes the space that it is asked to, but only a step ahead of its writes. Pebble asks for the largest
// write buffer's, however small this one is, so a few of them could fill the disk. All of it at once would also
// hold up the first vote, by 36 ms on a file system that clears what it hands out.
//
// While its syncs are many and small, it also writes zeros ahead. A sync of bytes that replace
// those changes no metadata, and takes half as long. Pebble reads zeros as the end of a crashed log.
type growingFile struct {
	vfs.File
	written, zeroed, taken, wanted int64

	// credit is how many zeros the syncs so far would have been worth, less the bytes that they wrote.
	credit int64
}

const (
	zerosPerSync = 32 << 10 // that take as long to write as they save
	minCredit    = 64 * zerosPerSync
)

var zeros [256 << 10]byte

func (f *growingFile) SyncData() error {
	f.credit = min(f.credit+zerosPerSync, 2*minCredit)
	return f.File.SyncData()
}

func (f *growingFile) Preallocate(offset, length int64) error {
	f.wanted = offset + length
	return nil
}

func (f *growingFile) Write(p []byte) (int, error) {
	const step = 1 << 20
	f.written += int64(len(p))
	if f.taken < min(f.written, f.wanted) {
		end := min(f.written+step, f.wanted)
		_ = f.File.Preallocate(f.taken, end-f.taken) // Pebble ignores this error too. The write will tell.
		f.taken = end
	}
	f.credit = max(f.credit-int64(len(p)), 0)
	if f.credit >= minCredit && f.zeroed <= f.written {
		f.zeroAhead()
	}
	return f.File.Write(p)
}

// zeroAhead at most doubles a small file, and keeps to the space that it has taken, if it takes any.
func (f *growingFile) zeroAhead() {
	size := min(max(f.written, zerosPerSync), int64(len(zeros)))
	if f.wanted > 0 {
		size = max(min(size, f.taken-f.written), 0)
	}
	n, _ := f.WriteAt(zeros[:size], f.written) // An error costs only speed.
	f.zeroed = f.written + int64(n)
}

func (f growingFS) Unwrap() vfs.FS { return f.FS }

// drawMark is for a log that has just been opened, and has yet to write a batch of its own.
func (f folder) drawMark() ([]byte, error) {
	mark := make([]byte, markSize)
	_, _ = rand.Read(mark) // It never fails.
	return mark, f.write(markName, mark)
}

// walChunks describes each kind of chunk.
var walChunks = [256]struct {
	header      int
	beginsBatch bool
}{
	5: {shortWALHeader, true}, 6: {shortWALHeader, true}, 7: {shortWALHeader, false}, 8: {shortWALHeader, false},
	9: {longWALHeader, true}, 10: {longWALHeader, true}, 11: {longWALHeader, false}, 12: {longWALHeader, false},
}

// checkLogWAL finds damage that Pebble would take for a torn write, and drop with all the writes after it.
//
// Each batch of the log is synced before the next is written. So a crash can tear only the last, and a bad
// chunk that another batch follows is damage. Pebble is strict about all files but the newest. In that one
// it goes by the synced offsets of later blocks, which miss the last block, and lag far behind large batches.
func (f folder) checkLogWAL() error {
	name, number, err := f.newestWAL(logName)
	if name == "" {
		return err // checkHasWAL judges a database that has none.
	}
	mark, err := f.read(markName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // Earlier releases wrote none.
		return err
	}
	file, err := f.fs.Open(f.path(name))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.

	walk := walWalk{number: uint32(number), mark: mark, bad: -1}
	block := make([]byte, manifestBlock)
	for start := 0; ; start += len(block) {
		n, err := io.ReadFull(file, block)
		if walk.findsLaterBatch(block[:n], start) {
			return fmt.Errorf("%s has a bad record at byte %d, and later writes behind it", name, walk.bad)
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (f folder) newestWAL(database string) (name string, number uint64, _ error) {
	files, err := f.fs.List(f.path(database))
	if err != nil {
		return "", 0, err
	}
	for _, file := range files {
		digits, isWAL := strings.CutSuffix(file, ".log")
		if n, err := strconv.ParseUint(digits, 10, 64); isWAL && err == nil && n >= number {
			name = f.fs.PathJoin(database, file)
			number = n
		}
	}
	return name, number, nil
}

// A walWalk goes through one file, a block at a time. Earlier releases reused files,
// so what follows the last batch may be the chunks of a file with a lower number.
type walWalk struct {
	number uint32
	mark   []byte
	bad    int // the offset of the first bad chunk, or -1

	// rest is what the last block had behind its first bad chunk. A batch may begin there whose mark ends in the next.
	rest []byte
}

// findsLaterBatch reports whether a batch begins in this block, behind a bad chunk. start is the block's offset.
func (w *walWalk) findsLaterBatch(block []byte, start int) bool {
	if w.hasSplitMark(block) {
		return true
	}
	w.rest = nil
	for at := 0; !isPadding(block[at:]); {
		end, beginsBatch := w.chunkAt(block, at)
		if end == 0 {
			if w.bad < 0 {
				w.bad = start + at
			}
			w.rest = slices.Clone(block[at+1:])
			return w.hasMarkedBatch(w.rest)
		}
		if beginsBatch && w.bad >= 0 {
			return true
		}
		at = end
	}
	return false
}

// isPadding reports whether the rest of a block is zeros, too few for a chunk.
func isPadding(rest []byte) bool {
	return len(rest) < shortWALHeader || len(rest) < longWALHeader && len(bytes.TrimLeft(rest, "\x00")) == 0
}

// hasMarkedBatch searches the rest of a block behind a bad chunk, whose length cannot be trusted. That may hold users' values.
func (w *walWalk) hasMarkedBatch(rest []byte) bool {
	if len(w.mark) != markSize {
		return false
	}
	for from := 0; ; from++ {
		found := bytes.Index(rest[from:], w.mark)
		if found < 0 {
			return false
		}
		from += found
		for _, header := range []int{shortWALHeader, longWALHeader} {
			if _, beginsBatch := w.chunkAt(rest, from-markOffset-header); beginsBatch {
				return true
			}
		}
	}
}

// hasSplitMark looks for a batch that begins in the last bytes of rest, and goes on at the start of this block.
func (w *walWalk) hasSplitMark(block []byte) bool {
	end, _ := w.chunkAt(block, 0)
	if end == 0 || len(w.mark) != markSize {
		return false
	}
	header := walChunks[block[chunkHeader-1]].header
	for before := range markOffset + markSize {
		firstEnd, beginsBatch := w.chunkAt(w.rest, len(w.rest)-before-header)
		if !beginsBatch || firstEnd != len(w.rest) {
			continue
		}
		batch := slices.Concat(w.rest[firstEnd-before:], block[header:end])
		if len(batch) > markOffset && bytes.HasPrefix(batch[markOffset:], w.mark) {
			return true
		}
	}
	return false
}

// chunkAt returns an end of zero, unless there is a good chunk of this file.
func (w *walWalk) chunkAt(block []byte, at int) (end int, beginsBatch bool) {
	if at < 0 || at+shortWALHeader > len(block) || binary.LittleEndian.Uint32(block[at+chunkHeader:]) != w.number {
		return 0, false
	}
	kind := walChunks[block[at+chunkHeader-1]]
	end = chunkEnd(block, at) + kind.header - chunkHeader
	if kind.header == 0 || !checksOut(block, at, end) {
		return 0, false
	}
	return end, kind.beginsBatch
}
