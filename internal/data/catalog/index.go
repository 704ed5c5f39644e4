package catalog

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/perchdb/perch/internal/sys/cpucache"
)

// An index names the one block of a file that may have a key. It takes about 16 bytes for a block.
//
// Each block but the last has a separator, which is no less than its keys, and less than those that
// begin in the next block. A separator is kept in three parts, so that a search mostly compares numbers:
//
//	| the prefix that all share | head: 7 bytes | tail |
type index struct {
	prefix []byte
	marks  []mark // one for each block, and one more for where the last block and tail end
	tails  []byte
	guides []uint64 // the head of every marksPerGuide-th mark, so that a search mostly stays in the processor's cache
	memory region   // has the guides, the marks and the tails
}

type mark struct {
	head         uint64
	tail, offset uint32 // where the tail and the block begin
}

const (
	marksPerGuide = 16
	guideSize     = 8

	headSize = 7
	markSize = int(unsafe.Sizeof(mark{}))
)

// cutHead ends the head with a length, which tells a short key from one that goes on with zeros.
func cutHead(key []byte) (head uint64, tail []byte) {
	var word [headSize + 1]byte
	taken := copy(word[:headSize], key)
	word[headSize] = byte(taken)
	return binary.BigEndian.Uint64(word[:]), key[taken:]
}

// newIndex takes a separator for each block, and where each ends. The first begins at zero.
func newIndex(separators [][]byte, ends []uint32) (x index, err error) {
	if len(ends) == 0 {
		return x, nil
	}
	separators = separators[:len(ends)-1]
	x.prefix = bytes.Clone(sharedPrefix(separators))
	guides := (len(separators) + marksPerGuide - 1) / marksPerGuide
	marksEnd := guides*guideSize + (len(ends)+1)*markSize
	size := marksEnd
	for _, separator := range separators {
		size += max(len(separator)-len(x.prefix)-headSize, 0)
	}
	if x.memory, err = newRegion(size); err != nil {
		return x, err
	}
	x.guides = unsafe.Slice((*uint64)(unsafe.Pointer(&x.memory[0])), guides)
	x.marks = unsafe.Slice((*mark)(unsafe.Pointer(&x.memory[guides*guideSize])), len(ends)+1)
	x.tails = x.memory[marksEnd:marksEnd]
	for i, end := range ends {
		if i < len(separators) {
			head, tail := cutHead(separators[i][len(x.prefix):])
			x.marks[i].head = head
			x.tails = append(x.tails, tail...)
		}
		x.marks[i+1] = mark{tail: uint32(len(x.tails)), offset: end}
	}
	for i := range x.guides {
		x.guides[i] = x.marks[i*marksPerGuide].head
	}
	return x, nil
}

func sharedPrefix(sorted [][]byte) []byte {
	if len(sorted) == 0 {
		return nil
	}
	prefix := sorted[0]
	for !bytes.HasPrefix(sorted[len(sorted)-1], prefix) {
		prefix = prefix[:len(prefix)-1]
	}
	return prefix
}

// find fails if the file has no blocks.
func (x *index) find(key []byte) (_ block.Handle, ok bool) {
	if len(x.marks) == 0 {
		return block.Handle{}, false
	}
	i := x.search(key)
	start, end := x.marks[i].offset, x.marks[i+1].offset
	return block.Handle{Offset: uint64(start), Length: uint64(end - start - block.TrailerLen)}, true
}

func (x *index) search(key []byte) int {
	last := len(x.marks) - 2
	rest, shares := bytes.CutPrefix(key, x.prefix)
	if !shares && bytes.Compare(key, x.prefix) < 0 {
		return 0
	} else if !shares {
		return last
	}
	head, tail := cutHead(rest)
	from, to := x.narrow(head)
	to = min(to, last)
	cpucache.Fetch(x.marks[from:min(to+2, from+marksPerGuide+2)])
	return from + sort.Search(to-from, func(i int) bool {
		m := x.marks[from+i:]
		if m[0].head != head {
			return m[0].head > head
		}
		return bytes.Compare(x.tails[m[0].tail:m[1].tail], tail) >= 0
	})
}

// narrow returns a range of marks. All before it have a lower head, and all after it a higher one.
func (x *index) narrow(head uint64) (from, to int) {
	lower, isTied := slices.BinarySearch(x.guides, head)
	notHigher := lower
	if isTied {
		notHigher, _ = slices.BinarySearch(x.guides, head+1)
	}
	return max(lower-1, 0) * marksPerGuide, notHigher * marksPerGuide
}
