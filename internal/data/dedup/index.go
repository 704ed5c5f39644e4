package dedup

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"

	"github.com/perchdb/perch/internal/sys/cpucache"
)

// indexSeed is this process's secret, so a client cannot choose tokens or numbers that crowd together.
var indexSeed = maphash.MakeSeed()

const (
	offsetBits = 40
	offsetMask = 1<<offsetBits - 1

	// perIndexEntry is the bytes that an index takes for each entry just after it has been rebuilt. It is
	// rebuilt again when four fifths of its cells are in use, which is at 10 bytes for each.
	perIndexEntry = 14
)

// An index finds the entries of a queue by their hashes.
//
// Nothing is ever removed from it, since that would cost a cache miss for each entry that expires. A
// cell that points before the queue's head is stale: searches pass over it, and new entries may take it.
// Once few cells are empty, the index is rebuilt. Cells are in about the order of their hashes, so that is one
// sequential pass, and does not read the queue.
//
//	+---------------------------+------------------------+
//	| the hash's upper bits: 24 | position - base + 1:40 |    zero if empty
//	+---------------------------+------------------------+
type index struct {
	cells []uint64 // with linear probing
	base  position
	used  int // cells that are not empty
}

func (x *index) home(hash uint64) int {
	return int((hash >> offsetBits) * uint64(len(x.cells)) >> (64 - offsetBits))
}

func (x *index) after(i int) int {
	if i+1 == len(x.cells) {
		return 0
	}
	return i + 1
}

// warm adds the cells that a search usually reads.
func (x *index) warm(burst *cpucache.Burst, hash uint64) {
	const usualRun = 12
	home := x.home(hash)
	cpucache.Add(burst, x.cells[home:min(home+usualRun, len(x.cells))])
}

// candidates yields the positions from head on whose entries may have a hash.
func (x *index) candidates(hash uint64, head position) iter.Seq[position] {
	return func(yield func(position) bool) {
		if len(x.cells) == 0 {
			return
		}
		for i := x.home(hash); x.cells[i] != 0; i = x.after(i) {
			cell := x.cells[i]
			if (cell^hash)>>offsetBits != 0 {
				continue
			}
			p := x.base + position(cell&offsetMask) - 1
			if p >= head && !yield(p) {
				return
			}
		}
	}
}

// isFull reports whether the index must be rebuilt before it can take a position.
func (x *index) isFull(p position) bool {
	return 5*(x.used+1) > 4*len(x.cells) || p-x.base >= offsetMask
}

// add needs an index that is not full.
func (x *index) add(hash uint64, p, head position) {
	i, stale := x.home(hash), uint64(head-x.base) // An empty cell counts as stale.
	for x.cells[i]&offsetMask > stale {
		i = x.after(i)
	}
	if x.cells[i] == 0 {
		x.used++
	}
	x.cells[i] = hash&^offsetMask | uint64(p-x.base+1)
}

// rebuild drops the stale cells, and leaves room for some more entries. While the number
// of entries is level, it allocates nothing.
func (x *index) rebuild(head position, more int, scratch *[]uint64) {
	stale := uint64(head - x.base)
	live, n := slices.Grow((*scratch)[:0], x.used+1)[:x.used+1], 0
	for _, cell := range x.cells {
		live[n] = cell - stale
		n += int((stale - cell&offsetMask) >> 63) // A branch would be mispredicted for every third cell.
	}
	live = live[:n]
	size := ((len(live)+more)*perIndexEntry + 7) / 8
	if len(x.cells) > size+size/16 || len(x.cells) < size-size/8 {
		x.cells = make([]uint64, size)
	} else {
		clear(x.cells)
	}
	x.base = head
	x.used = n
	words := (len(x.cells) + 63) / 64
	live = append(live, make([]uint64, words)...)
	x.fill(live[:n], live[n:])
	const maxScratch = 1 << 18
	if cap(live) <= maxScratch {
		*scratch = live
	}
}

// fill is add for many cells, into an empty index. It finds each one's place in a bit for each cell, with no loop to mispredict.
func (x *index) fill(cells, isTaken []uint64) {
	for _, cell := range cells {
		i := x.home(cell)
		for {
			free := ^isTaken[i/64] >> (i % 64)
			i += min(bits.TrailingZeros64(free), 64-i%64)
			if i >= len(x.cells) {
				i = 0
			} else if free != 0 {
				break
			}
		}
		isTaken[i/64] |= 1 << (i % 64)
		x.cells[i] = cell
	}
}
