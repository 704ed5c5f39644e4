package store

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/perchdb/perch/internal/sys/cpucache"
)

// A ref stands for a change while a set is sorted. To compare two keys would cost two cache misses.
// So it carries a word of its key: the next seven bytes, and then how many were left, or 8 for more than seven.
type ref struct {
	word     uint64
	at       uint32 // in the block
	replaced bool   // a later change has the same key
}

const (
	refSize   = int(unsafe.Sizeof(ref{}))
	wordBytes = 7
)

const (
	// A change is asked for so many refs before its turn.
	lookAhead = 16

	// These are how many bytes of it: for its key, and for all of it.
	usualKey    = changeHeader + 24
	usualChange = 112
)

func fetchChange(block []byte, r ref, size int) {
	cpucache.Fetch(block[r.at:min(int(r.at)+size, len(block))])
}

func wordOf(rest []byte) uint64 {
	if len(rest) > wordBytes {
		return binary.BigEndian.Uint64(rest)&^0xff | (wordBytes + 1)
	}
	var word [8]byte
	word[wordBytes] = byte(copy(word[:], rest))
	return binary.BigEndian.Uint64(word[:])
}

// sortRefs sorts by key, and marks all but the last of each key as replaced. The keys have
// their first depth bytes in common. scratch is at least as long as refs.
func sortRefs(block []byte, refs, scratch []ref, depth int) {
	depth += commonPrefix(block, refs, depth)
	following := refs[:cap(refs)] // Most calls are for a few refs, and the next is for those behind them.
	for i := range refs {
		if i+lookAhead < len(following) {
			fetchChange(block, following[i+lookAhead], usualKey)
		}
		refs[i].word = wordOf(keyAt(block, refs[i].at)[depth:])
	}
	sortByWord(refs, scratch)
	for len(refs) > 0 {
		count := 1
		for count < len(refs) && refs[count].word == refs[0].word {
			count++
		}
		if goesOn := byte(refs[0].word) > wordBytes; goesOn && count > 1 {
			sortRefs(block, refs[:count], scratch, depth+wordBytes)
		} else {
			for i := range count - 1 {
				refs[i].replaced = true
			}
		}
		refs = refs[count:]
	}
}

// commonPrefix returns how many more bytes all the keys have in common.
func commonPrefix(block []byte, refs []ref, depth int) int {
	prefix := keyAt(block, refs[0].at)[depth:]
	for i := 1; i < len(refs) && len(prefix) > 0; i++ {
		key := keyAt(block, refs[i].at)[depth:]
		if bytes.HasPrefix(key, prefix) {
			continue
		}
		same := 0
		for same < len(key) && key[same] == prefix[same] {
			same++
		}
		prefix = prefix[:same]
	}
	return len(prefix)
}

// sortByWord keeps refs with the same word in their order. It is a radix sort: see journal/gathered-saves.md.
func sortByWord(refs, scratch []ref) {
	const few = 48
	if len(refs) <= few {
		for i := range refs {
			for j := i; j > 0 && refs[j].word < refs[j-1].word; j-- {
				refs[j], refs[j-1] = refs[j-1], refs[j]
			}
		}
		return
	}
	var differing uint64
	for i := range refs {
		differing |= refs[i].word ^ refs[0].word
	}
	from, to := refs, scratch[:len(refs)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(differing>>shift) != 0 {
			sortByByte(from, to, shift)
			from, to = to, from
		}
	}
	copy(refs, from)
}

func sortByByte(from, to []ref, shift int) {
	var next [256]int
	for i := range from {
		next[byte(from[i].word>>shift)]++
	}
	start := 0
	for value, count := range next {
		next[value] = start
		start += count
	}
	for _, r := range from {
		value := byte(r.word >> shift)
		to[next[value]] = r
		next[value]++
	}
}
