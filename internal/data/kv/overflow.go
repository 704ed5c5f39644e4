package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// The log's quota keeps tokens within the memory of the smallest node. But a node that restarts with
// less memory, or joins with less, inherits tokens from a larger quota, and may forget none early (R16).
// It leaves the oldest on the disk, where they are saved anyway under their slots, and keeps only an
// overflow index that leads there. No reply depends on where a token is kept.

// TokenRoom says where a machine may keep tokens. The zero value keeps them all in memory.
type TokenRoom struct {
	Memory int64 // for tokens and their replies

	// Scratch, if set, returns an empty file that goes away when it is closed.
	Scratch func() (*os.File, error)
}

const (
	// A cell of an index is the upper half of a token's hash, and the lower half of its slot.
	// Live tokens are never 2³² slots apart. An empty cell is zero.
	cellSize = 8

	// Cells are read in blocks of so many. A search seldom needs two.
	cellsPerRead = 32

	maxIndexBytes = 32 << 20

	// savedStride is how far ahead to look for a saved token, so that few need a look.
	savedStride = 1024
)

// overflow finds the tokens that have left the memory.
type overflow struct {
	room TokenRoom

	// indexes are hash tables of one size, oldest first. The last is in memory, and takes
	// new tokens if open is set. The others are full, and are in scratch files if possible.
	indexes []*tokenIndex
	open    []byte

	through wire.Slot // no later token or reply has left the memory
	saved   wire.Slot // the disk is known to have the tokens through this slot

	inherited wire.Slot // the last token that was loaded, if they did not all fit

	cells [cellsPerRead * cellSize]byte // scratch
}

type tokenIndex struct {
	cells io.ReaderAt
	count int
	last  wire.Slot // the highest in it
	sums  []uint32  // of each block, if the cells are in a file
}

// read fills cells with the block that starts at a cell.
func (x *tokenIndex) read(cells []byte, first int) error {
	if _, err := x.cells.ReadAt(cells, int64(first*cellSize)); err != nil {
		return err
	}
	if x.sums != nil && crc32.ChecksumIEEE(cells) != x.sums[first/cellsPerRead] {
		return errors.New("the disk has returned other bytes than were written")
	}
	return nil
}

func (o *overflow) cellCount() int {
	return max(int(min(o.room.Memory/8, maxIndexBytes)/cellSize), 8)
}

// tag returns the part of a hash that a cell holds. It is never zero.
func tag(hash uint64) uint64 { return hash>>32 | 1 }

func (o *overflow) add(hash uint64, slot wire.Slot) {
	size := o.cellCount()
	if o.open == nil {
		o.open = make([]byte, size*cellSize)
		o.indexes = append(o.indexes, &tokenIndex{cells: bytes.NewReader(o.open)})
	}
	i := int(hash % uint64(size))
	for binary.LittleEndian.Uint64(o.open[i*cellSize:]) != 0 {
		i = (i + 1) % size
	}
	binary.LittleEndian.PutUint64(o.open[i*cellSize:], tag(hash)<<32|uint64(uint32(slot)))
	index := o.indexes[len(o.indexes)-1]
	index.count++
	index.last = max(index.last, slot)
	if index.count >= size/4*3 {
		o.moveToFile(index)
		o.open = nil
	}
}

// moveToFile leaves the open index in memory if the disk cannot take it.
func (o *overflow) moveToFile(index *tokenIndex) {
	if o.room.Scratch == nil {
		return
	}
	file, err := o.room.Scratch()
	if err != nil {
		return
	}
	if _, err := file.Write(o.open); err != nil {
		_ = file.Close() // nothing in it is needed
		return
	}
	index.cells = file
	for block := range slices.Chunk(o.open, cellsPerRead*cellSize) {
		index.sums = append(index.sums, crc32.ChecksumIEEE(block))
	}
}

// candidates returns the slots after the horizon whose tokens may have a hash.
func (o *overflow) candidates(hash uint64, horizon wire.Slot) (slots []wire.Slot) {
	size := o.cellCount()
	for _, index := range o.indexes {
		for i, ended := int(hash%uint64(size)), false; !ended; i %= size {
			first := i - i%cellsPerRead
			cells := o.cells[:min(cellsPerRead, size-first)*cellSize]
			if err := index.read(cells, first); err != nil {
				// To go on without the token could apply a write twice.
				panic(fmt.Sprintf("cannot read the index of ONCE tokens: %v", err))
			}
			for cells = cells[(i-first)*cellSize:]; len(cells) > 0 && !ended; cells = cells[cellSize:] {
				cell := binary.LittleEndian.Uint64(cells)
				slot := index.last - wire.Slot(uint32(index.last)-uint32(cell))
				if cell>>32 == tag(hash) && slot > horizon {
					slots = append(slots, slot)
				}
				ended = cell == 0
				i++
			}
		}
	}
	return slots
}

// dropThrough gives up the indexes whose tokens are all behind the horizon.
func (o *overflow) dropThrough(horizon wire.Slot) {
	if len(o.indexes) > 0 && o.indexes[len(o.indexes)-1].last <= horizon {
		o.open = nil
	}
	o.indexes = slices.DeleteFunc(o.indexes, func(index *tokenIndex) bool {
		if index.last > horizon {
			return false
		}
		if file, ok := index.cells.(io.Closer); ok {
			_ = file.Close() // nothing in it is needed
		}
		return true
	})
}

// shed moves the oldest tokens out of the memory while they take more than limit, as far as they are saved.
// Long replies go first, since they need no index.
func (t *tokens) shed(limit int64) {
	o := &t.overflow
	for t.size() > limit {
		if kept, ok := t.long.oldest(); ok && t.mayLeave(kept.slot) {
			o.through = max(o.through, kept.slot)
			t.long.sweepOne(kept.slot)
			continue
		}
		kept, ok := t.known.oldest()
		if !ok || !t.mayLeave(kept.slot) {
			return
		}
		if kept.slot > t.settled {
			o.through = max(o.through, kept.slot)
			o.add(indexHash(kept.token), kept.slot)
		}
		t.known.sweepOne(kept.slot)
	}
}

// limit returns how much of the tokens may be in memory. That is far less until those that
// did not fit at the start have expired, since the node then has other leftovers to work off.
func (t *tokens) limit() int64 {
	switch o := &t.overflow; {
	case o.room.Memory == 0:
		return math.MaxInt64
	case o.inherited > t.settled:
		return o.room.Memory / 8
	default:
		return o.room.Memory
	}
}

func (t *tokens) size() int64 { return t.known.size + t.long.size }

// noteLoaded follows each token that is read from the disk.
func (t *tokens) noteLoaded(slot wire.Slot) {
	o := &t.overflow
	o.saved = max(o.saved, slot)
	if o.inherited == 0 && t.size() <= t.limit() {
		return
	}
	if o.inherited == 0 {
		// All of them are saved, so this empties the queues. Their indexes would stay large.
		t.shed(0)
		t.known = newTokenQueue()
		t.long = newTokenQueue()
	}
	o.inherited = max(o.inherited, slot)
	t.shed(t.limit())
}

// mayLeave reports whether the token of a slot is forgotten, or is on the disk.
func (t *tokens) mayLeave(slot wire.Slot) bool {
	o := &t.overflow
	for _, from := range [...]wire.Slot{slot + savedStride, slot} {
		if slot <= max(o.saved, t.settled) {
			break
		}
		// A checkpoint that has a later slot's record has this one's too.
		scanRecords(t.state, recordRetry, uint64(from), func(number uint64, _ []byte) bool {
			o.saved = wire.Slot(number)
			return false
		})
	}
	return slot <= max(o.saved, t.settled)
}

// findOnDisk is find, for the tokens that have left the memory.
func (t *tokens) findOnDisk(token []byte, hash uint64, horizon wire.Slot) (reply []byte, found bool) {
	for _, slot := range t.overflow.candidates(hash, horizon) {
		if reply, found = t.savedReply(slot, token); found {
			return reply, true
		}
	}
	return nil, false
}

// savedReply returns the reply for a repeat, if the disk has the token under a slot.
func (t *tokens) savedReply(slot wire.Slot, token []byte) (reply []byte, found bool) {
	read := func(kind byte, header int) {
		scanRecords(t.state, kind, uint64(slot), func(number uint64, record []byte) bool {
			saved, rest, _ := cutField(record[header:])
			if number == uint64(slot) && bytes.Equal(saved, token) {
				reply = bytes.Clone(rest)
				found = true
			}
			return false
		})
	}
	if read(recordRetry, retryHeaderSize); !found {
		read(recordToken, 0)
	}
	if found && len(reply) == 0 {
		return replyNotKept, true
	}
	return reply, found
}
