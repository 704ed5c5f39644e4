package table

import (
	"hash/maphash"
	"sync/atomic"
	"unsafe"
)

const (
	addressBits     = 36
	fingerprintBits = 64 - addressBits

	leafSlots = pageSize/8 - 1
	// Slots past the last home take the run that spills off the end.
	leafHomes = leafSlots - 31
	splitAt   = leafHomes * 7 / 8
	mergeAt   = leafHomes / 2

	// maxDepth leaves enough of a fingerprint to choose a home in the leaf.
	maxDepth = fingerprintBits - 11
)

// A fingerprint is the fingerprintBits of a key's hash that the index keeps, in
// the top of the word.
type fingerprint uint32

var fingerprintSeed = maphash.MakeSeed()

// fingerprintOf does not use the caller's hash. Keys with equal unseeded hashes
// are easy to make, and a leaf that filled with them could never be split.
func fingerprintOf(key []byte) fingerprint {
	return truncate(maphash.Bytes(fingerprintSeed, key))
}

func truncate(word uint64) fingerprint { return fingerprint(word) << (32 - fingerprintBits) }

// A slot holds a fingerprint above an address, or is 0.
type slot uint64

func makeSlot(f fingerprint, at address) slot { return slot(f)<<32 | slot(at/granule) }

func (s slot) fingerprint() fingerprint { return truncate(uint64(s >> addressBits)) }

func (s slot) address() address { return address(s&(1<<addressBits-1)) * granule }

// A leaf is one page of the index. It holds the slots whose fingerprints share
// their first depth bits; the following bits choose a slot's home. Slots are
// sorted by fingerprint, each at its home or as soon after it as possible. So a
// search for an absent key stops as early as one for a present key, and there
// are no tombstones. The last slot stays empty and ends every run.
type leaf struct {
	count int64 // It comes first, since Go checks a pointer to so large a type by reading its first byte.
	slots [leafSlots]slot
}

func home(f fingerprint, depth uint8) int { return int(uint64(f<<depth) * leafHomes >> 32) }

// seek returns the position of the first slot with fingerprint f, or where it
// would go.
func (l *leaf) seek(f fingerprint, depth uint8) int {
	i := home(f, depth)
	for l.slots[i] != 0 && l.slots[i].fingerprint() < f {
		i++
	}
	return i
}

// insert adds s and reports whether there was room.
func (l *leaf) insert(s slot, depth uint8) bool {
	i := l.seek(s.fingerprint(), depth)
	end := i
	for l.slots[end] != 0 {
		end++
	}
	if l.count >= splitAt || end == leafSlots-1 {
		return false
	}
	copy(l.slots[i+1:end+1], l.slots[i:end])
	l.slots[i] = s
	l.count++
	return true
}

func (l *leaf) remove(i int, depth uint8) {
	for ; l.slots[i+1] != 0 && home(l.slots[i+1].fingerprint(), depth) <= i; i++ {
		l.slots[i] = l.slots[i+1]
	}
	l.slots[i] = 0
	l.count--
}

// rebuild fills l with those slots of the given leaves, which are in order, whose
// first depth bits are those of f. It reports whether they fitted.
func (l *leaf) rebuild(f fingerprint, depth uint8, from ...*leaf) bool {
	*l = leaf{}
	next := 0
	for _, source := range from {
		for _, s := range &source.slots {
			if s == 0 || (s.fingerprint()^f)>>(32-depth) != 0 {
				continue
			}
			next = max(next, home(s.fingerprint(), depth))
			if next == leafSlots-1 {
				return false
			}
			l.slots[next] = s
			l.count++
			next++
		}
	}
	return true
}

// A branch is an entry of the directory.
type branch struct {
	page  page
	depth uint8
}

// An index maps fingerprints to addresses by extendible hashing. The first bits
// of a fingerprint choose a branch of the directory, and so a leaf. A full leaf
// splits in two and sparse siblings merge, from their slots alone: the most that
// any change has to rewrite is two pages, whatever the size of the table.
type index struct {
	arena *arena
	// directory is empty or has 1<<depth branches. A leaf of depth d is named
	// by an aligned run of 1<<(depth-d) of them.
	directory []branch
	depth     uint8

	published atomic.Pointer[[]branch] // the directory, for readers without the lock
}

func (x *index) branch(f fingerprint) branch { return x.directory[f>>(32-x.depth)] }

func (x *index) leaf(p page) *leaf { return (*leaf)(unsafe.Pointer(&x.arena.mem[p.address()])) }

// A cursor is a place in the index. Inserting or removing a slot voids it.
type cursor struct {
	leaf *leaf
	i    int

	// place is &leaf.slots[i]. To go by leaf would cost a cache miss: Go checks a pointer
	// to a large array by reading its first byte.
	place *slot
}

func (c cursor) slot() slot { return *c.place }

// point makes the slot name a record's new address.
func (c cursor) point(at address) { *c.place = makeSlot(c.slot().fingerprint(), at) }

// find returns the first slot with fingerprint f whose address matches.
func (x *index) find(f fingerprint, matches func(address) bool) (cursor, bool) {
	if len(x.directory) == 0 {
		return cursor{}, false
	}
	b := x.branch(f)
	l := x.leaf(b.page)
	for i := l.seek(f, b.depth); l.slots[i] != 0 && l.slots[i].fingerprint() == f; i++ {
		if matches(l.slots[i].address()) {
			return cursor{l, i, &l.slots[i]}, true
		}
	}
	return cursor{}, false
}

func (x *index) setDirectory(directory []branch) {
	x.directory = directory
	x.published.Store(&directory)
}

func (x *index) insert(f fingerprint, at address) error {
	if len(x.directory) == 0 {
		root, err := x.build(f, 0)
		if err != nil {
			return err
		}
		x.setDirectory([]branch{root})
	}
	for {
		b := x.branch(f)
		if x.leaf(b.page).insert(makeSlot(f, at), b.depth) {
			return nil
		}
		if err := x.split(f, b); err != nil {
			return err
		}
	}
}

func (x *index) remove(c cursor) {
	f := c.slot().fingerprint()
	b := x.branch(f)
	c.leaf.remove(c.i, b.depth)
	if b.depth > 0 && c.leaf.count <= mergeAt/2 {
		x.merge(f, b)
	}
}

// build makes a new leaf for the first depth bits of f.
func (x *index) build(f fingerprint, depth uint8, from ...*leaf) (branch, error) {
	p, err := x.arena.alloc()
	if err != nil {
		return branch{}, err
	}
	if !x.leaf(p).rebuild(f, depth, from...) {
		x.arena.free(p)
		return branch{}, ErrFull
	}
	return branch{p, depth}, nil
}

// link makes b the branch for the first b.depth bits of f.
func (x *index) link(f fingerprint, b branch) {
	width := 1 << (x.depth - b.depth)
	first := int(f>>(32-b.depth)) * width
	for i := range width {
		x.directory[first+i] = b
	}
}

func (x *index) split(f fingerprint, old branch) error {
	if old.depth == maxDepth {
		return ErrFull
	}
	depth := old.depth + 1
	other := f ^ 1<<(32-depth)
	mine, err := x.build(f, depth, x.leaf(old.page))
	if err != nil {
		return err
	}
	sibling, err := x.build(other, depth, x.leaf(old.page))
	if err != nil {
		x.arena.free(mine.page)
		return err
	}
	if depth > x.depth {
		x.deepen()
	}
	x.link(f, mine)
	x.link(other, sibling)
	x.arena.free(old.page)
	return nil
}

func (x *index) deepen() {
	doubled := make([]branch, 2*len(x.directory))
	for i := range doubled {
		doubled[i] = x.directory[i/2]
	}
	x.setDirectory(doubled)
	x.depth++
}

// merge joins b with its sibling if both are sparse. It only saves memory, so it
// may give up.
func (x *index) merge(f fingerprint, b branch) {
	bit := fingerprint(1) << (32 - b.depth)
	low, high := x.branch(f&^bit), x.branch(f|bit)
	if low.depth != high.depth || x.leaf(low.page).count+x.leaf(high.page).count > mergeAt {
		return
	}
	joined, err := x.build(f, b.depth-1, x.leaf(low.page), x.leaf(high.page))
	if err != nil {
		return
	}
	x.link(f, joined)
	x.arena.free(low.page)
	x.arena.free(high.page)
}
