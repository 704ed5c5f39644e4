package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
)

// A write-ahead log has the manifest's blocks, and a longer header for each chunk:
//
//	checksum (4) | length (2) | kind (1) | the file's number (4) | synced offset (8)
//
// A database's first file has no synced offsets. A record is one batch, which begins with its sequence number.
const (
	shortWALHeader = 11
	longWALHeader  = 19
	sequenceSize   = 8
)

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
	file, err := f.fs.Open(f.path(name))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.

	walk := walWalk{number: uint32(number), bad: -1}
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

// A walWalk goes through one file, a block at a time. Files are reused, so what
// follows the last batch may be the chunks of a file with a lower number.
type walWalk struct {
	number uint32
	bad    int // the offset of the first bad chunk, or -1

	// The last batch before that: its sequence number, or zero, and its offset.
	sequence   uint64
	sequenceAt int
}

// findsLaterBatch reports whether a batch begins in this block, behind a bad chunk. start is the block's offset.
func (w *walWalk) findsLaterBatch(block []byte, start int) bool {
	for at := 0; !isPadding(block[at:]); {
		c, ok := w.chunkAt(block, at)
		switch {
		case !ok && w.bad >= 0:
			return false
		case !ok:
			w.bad = start + at
			return w.searchRest(block, start, at+1)
		case c.beginsBatch && w.bad >= 0:
			return true
		case c.sequence != 0:
			w.sequence = c.sequence
			w.sequenceAt = start + at
		}
		at = c.end
	}
	return false
}

// isPadding reports whether the rest of a block is zeros, too few for a chunk.
func isPadding(rest []byte) bool {
	return len(rest) < shortWALHeader || len(rest) < longWALHeader && len(bytes.TrimLeft(rest, "\x00")) == 0
}

// searchRest tries every offset, since the bad chunk's length cannot be trusted. So it also reads
// users' values, which may look like chunks. A true batch must go on from the last sequence number,
// and that grows by less than one for each byte.
func (w *walWalk) searchRest(block []byte, start, from int) bool {
	for at := from; at < len(block); at++ {
		c, ok := w.chunkAt(block, at)
		if !ok || c.sequence == 0 {
			continue
		}
		if w.sequence == 0 || c.sequence-w.sequence <= uint64(start+at-w.sequenceAt) {
			return true
		}
	}
	return false
}

type walChunk struct {
	end         int
	beginsBatch bool
	sequence    uint64 // zero unless it begins a batch, and is long enough to hold this
}

// chunkAt finds only a good chunk of this file.
func (w *walWalk) chunkAt(block []byte, at int) (c walChunk, ok bool) {
	if at+shortWALHeader > len(block) || binary.LittleEndian.Uint32(block[at+chunkHeader:]) != w.number {
		return c, false
	}
	kind := walChunks[block[at+chunkHeader-1]]
	c = walChunk{end: chunkEnd(block, at) + kind.header - chunkHeader, beginsBatch: kind.beginsBatch}
	if kind.header == 0 || !checksOut(block, at, c.end) {
		return c, false
	}
	if payload := block[at+kind.header : c.end]; c.beginsBatch && len(payload) >= sequenceSize {
		c.sequence = binary.LittleEndian.Uint64(payload)
	}
	return c, true
}
