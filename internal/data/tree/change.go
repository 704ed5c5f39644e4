package tree

import "slices"

// An Ordering says in which of its two ways a tree is used.
type Ordering bool

// The orderings.
const (
	ByKey  Ordering = true
	ByRank Ordering = false
)

// Fill gives an empty tree its items, which are laid out as in a leaf of any size.
func (t *Tree) Fill(items []byte, ordering Ordering) {
	t.setRoot(0, items)
	t.raiseRoot(ordering)
}

// Put adds an item in the order of the keys, or gives its key a new value.
func (t *Tree) Put(key, value []byte) (added bool) {
	at, _, found := t.seek(key)
	t.write(at, found, key, value, ByKey)
	return !found
}

// Insert adds an item, which then has the given rank.
func (t *Tree) Insert(rank int, key []byte) { t.write(t.seekRank(rank), false, key, nil, ByRank) }

// Replace overwrites the item of a rank.
func (t *Tree) Replace(rank int, key []byte) { t.write(t.seekItem(rank), true, key, nil, ByRank) }

func (t *Tree) write(at place, replaces bool, key, value []byte, ordering Ordering) {
	if at.leaf == nil {
		return
	}
	f := t.forest
	f.item = t.appendItem(f.item[:0], key, value)
	f.widest = max(f.widest, len(f.item))
	oldSize := 0
	if replaces {
		oldSize, _ = t.skip(at.rest(), 1)
	} else {
		t.recount(1)
	}
	f.affordHuge(len(at.rest())-oldSize, bytesMovedPerWork)
	at.leaf.data = slices.Replace(at.leaf.data, at.offset, at.offset+oldSize, f.item...)
	f.touch(at.leaf)
	t.splitUpward(at.leaf, ordering)
}

// recount tells the pages on the path that items have come or gone below them.
func (t *Tree) recount(change int) {
	t.count += change
	for _, s := range t.path {
		inner(s.page.data).addItems(s.child, change)
		t.forest.touch(s.page)
	}
}

// Delete removes the item with a key.
func (t *Tree) Delete(key []byte) (found bool) {
	at, _, found := t.seek(key)
	if found {
		t.cutLeaf(at, 1)
	}
	return found
}

// Cut removes the items with ranks in [from, to). It does not read a leaf that goes whole.
func (t *Tree) Cut(from, to int) {
	for from < to && !t.forest.broken {
		removed := t.cutSome(from, to-from)
		if removed == 0 {
			t.forest.broken = true
		}
		to -= removed
	}
}

// cutSome removes at most n items from a rank on: some children of one page, or some items of one leaf.
func (t *Tree) cutSome(rank, n int) (removed int) {
	p := t.begin()
	for p != nil && t.level() > 0 {
		var child int
		child, rank = inner(p.data).childAt(rank)
		if rank == 0 && inner(p.data).items(child) <= n {
			return t.cutChildren(p, child, n)
		}
		p = t.descend(p, child)
	}
	if p == nil {
		return 0
	}
	offset, _ := t.skip(p.data, rank)
	return t.cutLeaf(place{p, offset}, n)
}

func (t *Tree) cutLeaf(at place, n int) (removed int) {
	size, removed := t.skip(at.rest(), n)
	at.leaf.data = append(at.leaf.data[:at.offset], at.rest()[size:]...)
	t.shrunk(at.leaf, removed)
	return removed
}

func (t *Tree) cutChildren(p *page, first, n int) (removed int) {
	children := t.childrenOf(p)
	end := first
	for ; end < len(children) && removed+children[end].items <= n; end++ {
		removed += children[end].items
		t.forest.dropAll(children[end].id, t.level()-1)
	}
	p.data = t.makeInner(slices.Delete(children, first, end))
	t.shrunk(p, removed)
	return removed
}

// Shed removes the first items, as many as one inner page has leaves for. So a tree of any size can go in small steps.
func (t *Tree) Shed() {
	n := t.count
	for p := t.begin(); p != nil && t.level() > 1; p = t.descend(p, 0) {
		n = inner(p.data).items(0)
	}
	t.Cut(0, n)
}

// childrenOf takes an inner page apart. The result is valid until the next call.
func (t *Tree) childrenOf(p *page) []child {
	f := t.forest
	f.children = inner(p.data).appendChildren(slices.Grow(f.children[:0], 2*PageSize/rowSize))
	return f.children
}

// makeInner charges for long bounds, which are copied with each change to their page's rows.
func (t *Tree) makeInner(children []child) []byte {
	data := makeInner(children)
	t.forest.affordHuge(len(data), 1)
	return data
}
