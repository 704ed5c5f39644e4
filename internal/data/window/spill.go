package window

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"io"
	"math"
	"os"
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// The log keeps a half within the memory of the smallest member. But a node that joins with less memory, or restarts with
// less, inherits larger halves, and must know all of them. So a half that outgrows its node's Room moves what it has to a
// scratch file, and goes on empty. No result depends on where a change is kept.

// Room says where this node may keep the window. The zero value keeps all of it in memory.
type Room struct {
	Half int // the memory for each half

	// Scratch returns an empty file that goes away when it is closed.
	Scratch func() (*os.File, error)

	// CanSpare, if set, is asked before that grows. Only writes end a spill, so it must never be what gets them refused.
	CanSpare func(bytes int64) bool
}

// A spill is a hash table in a file that is only appended to. Each bucket is a chain of items, newest first:
//
//	the previous item's place:32 | hash:32 | name's size:32 | value's size:32 | sum of name and value:32 | sum of the header:32 | name | value
//
// A name is a kind, and then a key or a slot. A nil spill is empty.
type spill struct {
	file    *os.File
	size    int64
	seed    maphash.Seed
	buckets []bucket
	marks   []wire.Slot // the first of each item of kindMarks, in order
}

type bucket struct {
	last   uint32 // the place of its newest item, or zero
	filter uint32 // has the bits of each of its items, so that few misses read the file
}

const (
	kindEntry byte = iota
	kindBulky
	kindMarks
)

const (
	itemHeader = 24
	placeUnit  = 8 // Places count these, from 1.

	marksPerItem = 256

	// The largest half has about four million keys.
	bucketCount = 1 << 19
	bucketBytes = 8 * bucketCount
)

var errDamaged = errors.New("the disk has returned other bytes than were written")

// fit spills a half that takes more than its room. If the disk cannot take it, it stays in memory until it has grown by as much again.
func (h *half) fit(room Room) {
	if room.Scratch == nil || h.held() < h.unspillable+room.Half {
		return
	}
	if room.CanSpare != nil && !room.CanSpare(int64(h.held())) {
		h.unspillable = h.held()
		return
	}
	if h.spill == nil {
		if file, err := room.Scratch(); err == nil {
			h.spill = &spill{file: file, seed: maphash.MakeSeed(), buckets: make([]bucket, bucketCount)}
		}
	}
	if h.spill == nil || h.spill.take(h) != nil {
		h.unspillable = h.held()
		return
	}
	*h = half{size: h.size, spilled: h.size, spill: h.spill}
}

// take adds all that a half has in memory. If it fails, nothing has changed.
func (s *spill) take(h *half) error {
	next := *s
	next.buckets, next.marks = slices.Clone(s.buckets), slices.Clip(s.marks)
	out := bufio.NewWriterSize(io.NewOffsetWriter(s.file, s.size), 1<<blockBits)
	for key, entry := range h.lastEntries {
		next.add(out, kindEntry, key, entry)
	}
	for key, record := range h.bulky {
		next.add(out, kindBulky, []byte(key), record)
	}
	for marks := range slices.Chunk(h.marks, marksPerItem) {
		var value []byte
		for _, mark := range marks {
			value = appendMark(value, mark)
		}
		next.add(out, kindMarks, slotKey(marks[0].Slot), value)
		next.marks = append(next.marks, marks[0].Slot)
	}
	if err := out.Flush(); err != nil || next.size/placeUnit >= math.MaxUint32 {
		return errors.Join(errors.New("the file is full"), err, s.file.Truncate(s.size))
	}
	*s = next
	return nil
}

// add leaves any error with the writer.
func (s *spill) add(out *bufio.Writer, kind byte, key, value []byte) {
	b, hash, bits := s.locate(kind, key)
	sum := crc32.Update(crc32.Update(crc32.ChecksumIEEE([]byte{kind}), crc32.IEEETable, key), crc32.IEEETable, value)
	head := out.AvailableBuffer()
	for _, field := range [...]uint32{b.last, hash, uint32(1 + len(key)), uint32(len(value)), sum} {
		head = binary.LittleEndian.AppendUint32(head, field)
	}
	head = append(binary.LittleEndian.AppendUint32(head, crc32.ChecksumIEEE(head)), kind)
	size := len(head) + len(key) + len(value)
	padding := make([]byte, -size&(placeUnit-1))
	for _, part := range [...][]byte{head, key, value, padding} {
		_, _ = out.Write(part)
	}
	b.last, b.filter = uint32(s.size/placeUnit+1), b.filter|bits
	s.size += int64(size + len(padding))
}

// locate goes by a seed of its own, so that no client can make a long chain.
func (s *spill) locate(kind byte, key []byte) (_ *bucket, hash, bits uint32) {
	h := maphash.Bytes(s.seed, key) + uint64(kind)
	return &s.buckets[h%bucketCount], uint32(h >> 32), 1<<(h>>20&31) | 1<<(h>>25&31) | 1<<(h>>30&31)
}

// get returns a copy of the newest value.
func (s *spill) get(kind byte, key []byte) (value []byte, found bool) {
	if s == nil {
		return nil, false
	}
	b, hash, bits := s.locate(kind, key)
	if b.filter&bits != bits {
		return nil, false
	}
	head := make([]byte, itemHeader)
	field := func(i int) uint32 { return binary.LittleEndian.Uint32(head[4*i:]) }
	for place := b.last; place != 0; place = field(0) {
		at := int64(place-1) * placeUnit
		s.read(head, at)
		mustMatch(head[:itemHeader-4], field(5))
		if field(1) != hash {
			continue
		}
		item := make([]byte, field(2)+field(3))
		s.read(item, at+itemHeader)
		mustMatch(item, field(4))
		if name := item[:field(2)]; name[0] == kind && bytes.Equal(name[1:], key) {
			return item[len(name):], true
		}
	}
	return nil, false
}

func (s *spill) read(dst []byte, at int64) {
	if _, err := s.file.ReadAt(dst, at); err != nil {
		cannotRead(err)
	}
}

func mustMatch(b []byte, sum uint32) {
	if crc32.ChecksumIEEE(b) != sum {
		cannotRead(errDamaged)
	}
}

// cannotRead stops the node, which would fork if it went on without a change. Its next start loads the saved window again.
func cannotRead(err error) {
	panic(fmt.Sprintf("cannot read the window of recent writes from its scratch file: %v", err))
}

func (s *spill) hasMark(mark Mark) bool {
	if s == nil {
		return false
	}
	next, _ := slices.BinarySearch(s.marks, mark.Slot+1)
	if next == 0 {
		return false
	}
	marks, _ := s.get(kindMarks, slotKey(s.marks[next-1]))
	wanted := appendMark(nil, mark)
	for kept := range slices.Chunk(marks, len(wanted)) {
		if bytes.Equal(kept, wanted) {
			return true
		}
	}
	return false
}

func slotKey(slot wire.Slot) []byte { return binary.BigEndian.AppendUint64(nil, uint64(slot)) }

func appendMark(dst []byte, mark Mark) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, uint64(mark.Slot)), mark.Digest)
}

func (s *spill) memory() int {
	if s == nil {
		return 0
	}
	return bucketBytes
}

func (s *spill) close() {
	if s != nil {
		_ = s.file.Close() // nothing in it is needed
	}
}
