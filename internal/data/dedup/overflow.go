package dedup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// The log's quota keeps tokens within the memory of the smallest node. But a node that restarts with
// less memory, or joins with less, inherits tokens from a larger quota, and may forget none early (R16).
// It leaves the oldest on the disk, where they are saved anyway, and keeps only an
// overflow index that leads there. No reply depends on where a token is kept.

const (
	// A cell of an index is the upper half of a token's hash, and the lower half of its record's slot.
	// Live tokens are never 2³² slots apart. An empty cell is zero.
	cellSize = 8

	// Cells are read in blocks of so many. A search seldom needs two.
	cellsPerRead = 32

	maxIndexBytes = 32 << 20
)

// overflow finds the tokens that have left the memory.
type overflow struct {
	room Room

	// indexes are hash tables of one size, oldest first. The last is in memory, and takes
	// new tokens if open is set. The others are full, and are in scratch files if possible.
	indexes []*diskIndex
	open    []byte

	through   wire.Slot // the tokens of the records through this slot have left the memory, and no others
	inherited wire.Slot // about the last record that was loaded, if they did not all fit

	cells [cellsPerRead * cellSize]byte // scratch
}

type diskIndex struct {
	cells io.ReaderAt
	count int
	last  wire.Slot // the highest in it
	sums  []uint32  // of each block, if the cells are in a file
}

// read fills cells with the block that starts at a cell.
func (x *diskIndex) read(cells []byte, first int) error {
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
		o.indexes = append(o.indexes, &diskIndex{cells: bytes.NewReader(o.open)})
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
func (o *overflow) moveToFile(index *diskIndex) {
	if o.room.Scratch == nil || o.room.CanSpare != nil && !o.room.CanSpare(int64(len(o.open))) {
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
	for _, index := range o.indexes {
		size := o.cellCount()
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
	o.indexes = slices.DeleteFunc(o.indexes, func(index *diskIndex) bool {
		if index.last > horizon {
			return false
		}
		if file, ok := index.cells.(io.Closer); ok {
			_ = file.Close() // nothing in it is needed
		}
		return true
	})
}

// exceeds reports whether the tokens in memory take more than they may, beside so many other bytes.
//
// That is far less until those that did not fit at the start have expired, since the node then has other leftovers to work off.
func (t *tokens) exceeds(others int64) bool {
	limit := t.overflow.room.Memory
	if limit == 0 || t.added == t.dropped {
		return false
	}
	if t.overflow.inherited > t.horizon {
		limit /= 8
	}
	return t.size()+others > limit
}

// inherit says that the records through a slot have been loaded, and do not fit.
func (t *tokens) inherit(slot wire.Slot) { t.overflow.inherited = slot }

// shed moves the oldest tokens out of the memory if they take too much. It goes by the saved
// records, which have the queue's tokens in the queue's order. So no token leaves before it is saved.
func (t *tokens) shed(others int64) {
	if !t.exceeds(others) {
		return
	}
	o := &t.overflow
	const maxMargin = 64 << 10 // so that few writes need a look at the disk
	others += min(o.room.Memory/64, maxMargin)
	t.saved(max(o.through, t.horizon)+1, func(slot wire.Slot, record []byte) bool {
		for r := (recordReader{rest: record}); r.next(); {
			if r.kind == itemToken {
				o.add(indexHash(&r.Token), slot)
				t.dropFirst(&r.Token)
			}
		}
		o.through = slot
		return t.exceeds(others)
	})
}

func (t *tokens) dropFirst(expected *Fingerprint) {
	first, _, end := tokenAt(&t.queue, t.queue.head)
	if first != *expected {
		panic("the saved ONCE tokens are not those in memory")
	}
	t.queue.dropBefore(end)
	t.dropped++
}

// findOnDisk is find, for the tokens that have left the memory.
func (t *tokens) findOnDisk(token *Fingerprint, hash uint64) (reply []byte, found bool) {
	for _, slot := range t.overflow.candidates(hash, t.horizon) {
		if reply, found = t.savedReply(slot, *token); found {
			return reply, true
		}
	}
	return nil, false
}

// savedReply looks for a token in the record of a slot.
func (t *tokens) savedReply(slot wire.Slot, token Fingerprint) (reply []byte, found bool) {
	t.saved(slot, func(_ wire.Slot, record []byte) bool {
		for r := (recordReader{rest: record}); r.next(); {
			if r.kind == itemToken && r.Token == token {
				reply = bytes.Clone(r.reply)
				found = true
			}
		}
		return false
	})
	return reply, found
}
