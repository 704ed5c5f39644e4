package window

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/cpucache"
	"github.com/perchdb/perch/internal/sys/flat"
)

// Bulky is the size from which a half keeps only a key's last record. So to rewrite one
// large value again and again neither turns the window over, nor saves each version.
const Bulky = 1 << 10

// An entry is one change:
//
//	tagInline | size | key | size | record
//	tagBulky  | size | key | 8    | the record's hash:64
const (
	tagInline byte = iota
	tagBulky
)

// A half's size is that of its entries and bulky records, and these for what finds them in memory. They decide results.
const (
	costOfEntry = 40
	costOfBulky = 64
	costOfMark  = 16
)

// Blocks and shards keep the applier from copying all of a half as that grows.
const (
	blockBits = 16
	shardBits = 8
)

// A half has every change of some consecutive slots.
type half struct {
	size      int
	marks     []Mark // in order
	lastFound int    // among those; a batch's commands usually share one

	blocks [][]byte                      // of entries
	index  [1 << shardBits]flat.Map[int] // by hash, the place of the last entry
	twins  map[string]int                // likewise, for keys whose hash another has taken since
	bulky  map[string][]byte             // Its records never change.

	spareBlocks [][]byte

	spill       *spill // has what came before all that
	spilled     int    // the size then
	unspillable int    // what it held when the disk last refused it
}

// held is about how much of its size is in memory.
func (h *half) held() int { return h.size - h.spilled }

// drop frees what the garbage collector would not. A nil half has none of that.
func (h *half) drop() {
	if h != nil {
		h.spill.close()
	}
}

// successor returns an empty half with the memory of one that is dropped, if it will probably reach about the same size.
// To grow each half anew would rehash every key twice, and leave 250 bytes of garbage for each write.
func (h *half) successor(likelySize int) *half {
	h.drop()
	next := new(half)
	if h.held() > 2*likelySize {
		return next
	}
	next.index, next.marks = h.index, h.marks[:0]
	for i := range next.index {
		next.index[i].Clear()
	}
	next.spareBlocks = slices.DeleteFunc(h.blocks, func(block []byte) bool { return cap(block) < 1<<blockBits })
	return next
}

// memory is about what the half keeps alive.
func (h *half) memory() int { return h.held() + len(h.spareBlocks)<<blockBits + h.spill.memory() }

func (h *half) nextBlock() []byte {
	last := len(h.spareBlocks) - 1
	if last < 0 {
		return make([]byte, 0, min(4*h.size, 1<<blockBits))
	}
	block := h.spareBlocks[last]
	h.spareBlocks[last], h.spareBlocks = nil, h.spareBlocks[:last]
	return block[:0]
}

func appendEntry(dst, key, record []byte) []byte {
	tag := tagInline
	if len(record) >= Bulky {
		tag, record = tagBulky, binary.BigEndian.AppendUint64(nil, xxh3.Hash(record))
	}
	dst = append(binary.AppendUvarint(append(dst, tag), uint64(len(key))), key...)
	return append(binary.AppendUvarint(dst, uint64(len(record))), record...)
}

// cutEntry takes only what appendEntry has made.
func cutEntry(b []byte) (key, record, rest []byte) {
	key, rest = cutField(b[1:])
	record, rest = cutField(rest)
	return key, record, rest
}

func cutField(b []byte) (field, rest []byte) {
	size, n := binary.Uvarint(b)
	end := n + int(size)
	return b[n:end:end], b[end:]
}

func (h *half) indexOf(hash uint64) *flat.Map[int] { return &h.index[hash>>(64-shardBits)] }

// at returns the bytes from a place on. Blocks are counted from 1, so that no place is zero.
func (h *half) at(place int) []byte { return h.blocks[place>>blockBits-1][place&(1<<blockBits-1):] }

func (h *half) warmEntry(burst *cpucache.Burst, hash uint64, size int) {
	if place := h.indexOf(hash).Get(hash); place != 0 {
		entry := h.at(place)
		cpucache.Add(burst, entry[:min(len(entry), size)])
	}
}

func (h *half) keyAt(place int) []byte {
	key, _ := cutField(h.at(place)[1:])
	return key
}

// placeOf returns that of a key's last entry in memory, or zero. It compares whole keys, since a client can make two with one hash.
func (h *half) placeOf(key []byte, hash uint64) int {
	place := h.indexOf(hash).Get(hash)
	if place != 0 && !bytes.Equal(h.keyAt(place), key) {
		place = h.twins[string(key)]
	}
	return place
}

func (h *half) find(key []byte, hash uint64) (record []byte, found bool) {
	var entry []byte
	if place := h.placeOf(key, hash); place != 0 {
		entry = h.at(place)
	} else if entry, found = h.spill.get(kindEntry, key); !found {
		return nil, false
	}
	if entry[0] == tagBulky {
		record, _ = h.bulkyOf(key)
		return record, true
	}
	_, record, _ = cutEntry(entry)
	return record, true
}

func (h *half) bulkyOf(key []byte) (record []byte, found bool) {
	if record, found = h.bulky[string(key)]; found {
		return record, true
	}
	return h.spill.get(kindBulky, key)
}

// lastEntries visits the last entry of each key in memory.
func (h *half) lastEntries(yield func(key, entry []byte) bool) {
	for i, block := range h.blocks {
		for at := 0; at < len(block); {
			key, _, rest := cutEntry(block[at:])
			end := len(block) - len(rest)
			if h.placeOf(key, gate.Hash(key)) == (i+1)<<blockBits|at && !yield(key, block[at:end]) {
				return
			}
			at = end
		}
	}
}

// add copies an entry.
func (h *half) add(entry []byte, hash uint64) {
	h.size += costOfEntry + len(entry)
	if n := len(h.blocks); n == 0 || len(entry) > cap(h.blocks[n-1])-len(h.blocks[n-1]) {
		h.blocks = append(h.blocks, h.nextBlock())
	}
	block := &h.blocks[len(h.blocks)-1]
	place := len(h.blocks)<<blockBits | len(*block)
	*block = append(*block, entry...)
	const ahead = 512
	if end := len(*block) + ahead; end <= cap(*block) {
		cpucache.FetchToWrite((*block)[max(end-len(entry), 0):end])
	}
	if old := h.indexOf(hash).Put(hash, place); old != 0 && !bytes.Equal(h.keyAt(old), h.keyAt(place)) {
		if h.twins == nil {
			h.twins = map[string]int{}
		}
		h.twins[string(h.keyAt(old))] = old
	}
}

// setBulky copies a record, and returns its key.
func (h *half) setBulky(key, record []byte) string {
	if h.bulky == nil {
		h.bulky = map[string][]byte{}
	}
	name := string(key)
	old, found := h.bulkyOf(key)
	if _, isHeld := h.bulky[name]; found && !isHeld {
		h.spilled -= len(old) + costOfBulky + len(key)
	}
	if h.size += len(record) - len(old); !found {
		h.size += costOfBulky + len(key)
	}
	h.bulky[name] = bytes.Clone(record)
	return name
}

func (h *half) mark(slot wire.Slot, digest uint64) {
	h.size += costOfMark
	h.marks = append(h.marks, Mark{slot, uint32(digest)})
}

func (h *half) hasMark(mark Mark) bool {
	if len(h.marks) == 0 || mark.Slot < h.marks[0].Slot {
		return h.spill.hasMark(mark)
	}
	if h.lastFound >= len(h.marks) || h.marks[h.lastFound].Slot != mark.Slot {
		h.lastFound, _ = slices.BinarySearchFunc(h.marks, mark.Slot, func(m Mark, slot wire.Slot) int { return cmp.Compare(m.Slot, slot) })
	}
	return h.lastFound < len(h.marks) && h.marks[h.lastFound] == mark
}
