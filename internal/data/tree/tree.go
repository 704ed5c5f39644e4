package tree

import (
	"bytes"
	"slices"
)

// A Tree is a sequence of items. Each has a rank, which counts from zero.
//
// A tree is used in one of two ways. Put keeps it in the order of its keys, so that Find works.
// Insert places an item by rank alone, as a list does.
//
// The bytes that a method returns or visits are valid until the tree next changes. Those that it is given
// must not be the tree's own.
type Tree struct {
	forest *Forest
	valued bool
	root   page
	height int // zero if the root is a leaf
	count  int

	// path leads from the root to the page that the last search ended in.
	path []step
}

// A step is an inner page, and the child that was taken.
type step struct {
	page  *page
	child int
}

// A place is where a search has ended. Its leaf is nil if the forest is broken.
type place struct {
	leaf   *page
	offset int
}

func (p place) rest() []byte { return p.leaf.data[p.offset:] }

func (t *Tree) reset(f *Forest, valued bool) {
	*t = Tree{forest: f, valued: valued, root: page{data: t.root.data[:0]}, path: t.path[:0]}
}

func (t *Tree) setRoot(height int, root []byte) {
	if height > 0 && !inner(root).isSound() {
		t.forest.broken = true
		return
	}
	t.height = height
	t.root.data = append(t.root.data[:0], root...)
	if height > 0 {
		t.count = inner(root).itemsBefore(inner(root).len())
		return
	}
	_, t.count = t.skip(root, len(root))
	t.forest.afford(WorkPerItem * t.count)
}

// Len returns the number of items.
func (t *Tree) Len() int { return t.count }

// Height returns how many pages lie between the root and an item.
func (t *Tree) Height() int { return t.height }

// Root returns all the items of a tree whose Height is zero, as Fill takes them.
func (t *Tree) Root() []byte { return t.root.data }

func (t *Tree) cut(items []byte) (key, value, rest []byte) {
	key, rest = CutPart(items)
	if t.valued {
		value, rest = CutPart(rest)
	}
	return key, value, rest
}

// skip passes over at most n items, and returns their size and number.
func (t *Tree) skip(items []byte, n int) (size, skipped int) {
	for ; skipped < n && size < len(items); skipped++ {
		if size = partEnd(items, size); t.valued && size < len(items) {
			size = partEnd(items, size)
		}
	}
	return min(size, len(items)), skipped
}

// search returns the offset and the index of the first item whose key is not below the given one.
func (t *Tree) search(items, key []byte) (offset, index int, found bool) {
	for word := firstWord(key); offset < len(items); index++ {
		if !isSurelyBelow(items, offset, word) {
			other, _ := CutPart(items[offset:])
			if order := bytes.Compare(other, key); order >= 0 {
				return offset, index, order == 0
			}
		}
		if offset = partEnd(items, offset); t.valued && offset < len(items) {
			offset = partEnd(items, offset)
		}
	}
	return len(items), index, false
}

// begin starts a search. It returns the root, or nil if the forest is broken.
func (t *Tree) begin() *page {
	t.path = t.path[:0]
	work := WorkPerSearch
	if t.height == 0 {
		work = WorkPerSearch/4 + len(t.root.data)/2
	}
	if !t.forest.afford(work) {
		return nil
	}
	return &t.root
}

// level returns that of the page at the end of the path.
func (t *Tree) level() int { return t.height - len(t.path) }

func (t *Tree) descend(p *page, child int) *page {
	t.path = append(t.path, step{p, child})
	below := t.forest.read(inner(p.data).id(child), t.level())
	for _, s := range t.path {
		if s.page == below {
			t.forest.broken = true
			return nil
		}
	}
	return below
}

// seek finds the first item of a leaf whose key is not below the given one, and how many come before it there.
func (t *Tree) seek(key []byte) (_ place, index int, found bool) {
	p := t.begin()
	for p != nil && t.level() > 0 {
		p = t.descend(p, inner(p.data).childFor(key))
	}
	if p == nil {
		return place{}, 0, false
	}
	offset, index, found := t.search(p.data, key)
	return place{p, offset}, index, found
}

// seekRank finds an item, or the end if rank is Len.
func (t *Tree) seekRank(rank int) place {
	p := t.begin()
	for p != nil && t.level() > 0 {
		var child int
		child, rank = inner(p.data).childAt(rank)
		p = t.descend(p, child)
	}
	if p == nil {
		return place{}
	}
	offset, _ := t.skip(p.data, rank)
	return place{p, offset}
}

// Find returns the value of a key.
func (t *Tree) Find(key []byte) (value []byte, found bool) {
	at, _, found := t.seek(key)
	if found {
		_, value, _ = t.cut(at.rest())
	}
	return value, found
}

// Rank counts the items whose keys are below the given one.
func (t *Tree) Rank(key []byte) int {
	_, rank, _ := t.seek(key)
	for _, s := range t.path {
		rank += inner(s.page.data).itemsBefore(s.child)
	}
	return min(rank, t.count)
}

// A Visitor is given one item after another, until it returns false. It must not change the tree.
type Visitor func(key, value []byte) bool

// Ascend visits the items with ranks in [from, to).
func (t *Tree) Ascend(from, to int, visit Visitor) {
	for from < to {
		at := t.seekItem(from)
		if at.leaf == nil {
			return
		}
		for rest := at.rest(); len(rest) > 0 && from < to; from++ {
			var key, value []byte
			key, value, rest = t.cut(rest)
			if !t.forest.afford(WorkPerItem) || !visit(key, value) {
				return
			}
		}
	}
}

// Descend is Ascend from the last of them to the first.
func (t *Tree) Descend(from, to int, visit Visitor) {
	var room [128]int32
	for from < to {
		at := t.seekItem(to - 1)
		if at.leaf == nil {
			return
		}
		starts := room[:0]
		for offset := 0; offset <= at.offset; {
			starts = append(starts, int32(offset))
			size, _ := t.skip(at.leaf.data[offset:], 1)
			offset += size
		}
		for i := len(starts) - 1; i >= 0 && from < to; i-- {
			key, value, _ := t.cut(at.leaf.data[starts[i]:])
			if !t.forest.afford(WorkPerItem) || !visit(key, value) {
				return
			}
			to--
		}
	}
}

// At returns the item of a rank below Len.
func (t *Tree) At(rank int) (key, value []byte) {
	if at := t.seekItem(rank); at.leaf != nil {
		key, value, _ = t.cut(at.rest())
	}
	return key, value
}

// seekItem is seekRank for an item that must be there.
func (t *Tree) seekItem(rank int) place {
	at := t.seekRank(rank)
	if at.leaf == nil || len(at.rest()) == 0 {
		t.forest.broken = true
		return place{}
	}
	return at
}

// AppendItems appends those with ranks in [from, to), as Fill takes them.
func (t *Tree) AppendItems(dst []byte, from, to int) []byte {
	t.Ascend(from, to, func(key, value []byte) bool {
		if size := len(key) + len(value); cap(dst)-len(dst) < size+16 {
			dst = slices.Grow(dst, len(dst)+size+16)
		}
		dst = t.appendItem(dst, key, value)
		return t.forest.afford(len(key) + len(value))
	})
	return dst
}

func (t *Tree) appendItem(dst, key, value []byte) []byte {
	dst = AppendPart(dst, key)
	if t.valued {
		dst = AppendPart(dst, value)
	}
	return dst
}
