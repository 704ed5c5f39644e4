package catalog

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	// filterName fixes the form of a filter, and its hash.
	filterName = "fullfilter.rocksdb.BuiltinBloomFilter"

	lineSize       = 64
	lineBits       = 8 * lineSize
	filterTailSize = 5
)

// A filter is a file's Bloom filter, as it is stored. All of a key's bits are in one line.
//
//	| line | line | … | bits for each key:8 | lines:32 | the block's trailer |
//
// Pebble's own test hashes the key again for each file, and waits for each line in turn.
// A lookup passes a dozen filters, so it hashes once here, and fetches their lines together.
//
// The zero filter excludes nothing.
type filter struct {
	memory region
	lines  uint32
	bits   uint8
}

// parseFilter fails if the block has another form.
func parseFilter(stored region) (_ filter, ok bool) {
	size := len(stored) - block.TrailerLen - filterTailSize
	if size <= 0 || compressionOf(stored) != block.NoCompressionIndicator {
		return filter{}, false
	}
	f := filter{stored, binary.LittleEndian.Uint32(stored[size+1:]), stored[size]}
	return f, int(f.lines)*lineSize == size
}

// firstBit is not zero if the key's first bit is set. Its caller need not wait for the memory before it goes on to the next filter.
func (f *filter) firstBit(hash uint32) byte {
	if f.lines == 0 {
		return 1
	}
	return bitOf(f.lineOf(hash), hash)
}

func (f *filter) mayHave(hash uint32) bool {
	if f.lines == 0 {
		return true
	}
	line := f.lineOf(hash)
	step := hash<<15 | hash>>17
	for i := range uint32(f.bits) {
		if bitOf(line, hash+i*step) == 0 {
			return false
		}
	}
	return true
}

func (f *filter) lineOf(hash uint32) []byte { return f.memory[int(hash%f.lines)*lineSize:][:lineSize] }

func bitOf(line []byte, position uint32) byte { return line[position%lineBits/8] >> (position % 8) & 1 }

// filterHash is the hash that the files' format prescribes. It takes the last few bytes as signed.
func filterHash(key []byte) uint32 {
	const start, factor = 0xbc9f1d34, 0xc6a4a793
	hash := start ^ uint32(len(key))*factor
	for ; len(key) >= 4; key = key[4:] {
		hash = (hash + binary.LittleEndian.Uint32(key)) * factor
		hash ^= hash >> 16
	}
	if len(key) == 0 {
		return hash
	}
	for i, b := range key {
		hash += uint32(int8(b)) << (8 * i)
	}
	hash *= factor
	return hash ^ hash>>24
}
