package tree

import "slices"

const (
	// Splits and merges leave pages of at most roomySize, so that neither soon undoes the other.
	roomySize = PageSize * 3 / 4

	// A page below sparseSize joins its neighbour, if they fit together.
	sparseSize = PageSize / 4
)

// splitUpward follows the growth of the page at the end of the path.
func (t *Tree) splitUpward(p *page, ordering Ordering) {
	for len(t.path) > 0 {
		if len(p.data) <= PageSize {
			return
		}
		pieces := t.split(p, t.level(), ordering)
		if len(pieces) == 1 {
			return
		}
		up := t.ascend()
		children := t.childrenOf(up.page)
		pieces[0].bound = children[up.child].bound
		p = up.page
		p.data = t.makeInner(slices.Replace(children, up.child, up.child+1, pieces...))
		t.forest.touch(p)
	}
	t.raiseRoot(ordering)
}

func (t *Tree) ascend() step {
	last := t.path[len(t.path)-1]
	t.path = t.path[:len(t.path)-1]
	return last
}

// raiseRoot moves a root that is too large into pages, below a new one. That bounds the head, even if bounds are huge.
func (t *Tree) raiseRoot(ordering Ordering) {
	for len(t.root.data) > SmallSize || t.height > 0 && len(t.root.data) > PageSize {
		if !t.forest.afford(len(t.root.data)) {
			return
		}
		old := t.forest.create()
		old.data = t.root.data
		t.root.data = t.makeInner(t.split(old, t.height, ordering))
		t.height++
	}
}

// split leaves the start of a page in it, and moves the rest to new pages. It returns the rows for them all.
func (t *Tree) split(p *page, level int, ordering Ordering) []child {
	pieces := (len(p.data) + roomySize - 1) / roomySize
	size := (len(p.data) + pieces - 1) / pieces
	if level == 0 {
		return t.splitLeaf(p, size, ordering)
	}
	return t.splitInner(p, size)
}

func (t *Tree) splitLeaf(p *page, size int, ordering Ordering) (pieces []child) {
	var last []byte
	original, half := p, len(p.data)/2
	for rest := p.data; len(rest) > 0; {
		var piece child
		if first, _, _ := t.cut(rest); ordering == ByKey {
			piece.bound = boundBetween(last, first)
		}
		end := 0
		for end < min(size, len(rest)) {
			key, _, after := t.cut(rest[end:])
			next := len(rest) - len(after)
			if end > 0 && next > PageSize {
				break
			}
			t.forest.widest = max(t.forest.widest, next-end)
			last = key
			end = next
			piece.items++
		}
		switch {
		case len(pieces) == 0:
			p.data = rest[:end]
		case end > max(half, PageSize):
			// A huge item takes the buffer with it. Otherwise each short item that is split off before it would pin a copy.
			original.data = slices.Clone(original.data)
			p = t.forest.create()
			p.data = rest[:end]
		default:
			p = t.forest.create()
			p.data = append(p.data, rest[:end]...)
		}
		piece.id = p.id
		pieces = append(pieces, piece)
		rest = rest[end:]
	}
	return pieces
}

// splitInner gives each piece at least two children, however long their bounds.
func (t *Tree) splitInner(p *page, size int) (pieces []child) {
	for rest := t.childrenOf(p); len(rest) > 0; {
		piece := child{bound: rest[0].bound}
		end := 0
		for filled := 0; end < len(rest); end++ {
			if filled >= size && end >= 2 && len(rest)-end >= 2 {
				break
			}
			filled += rowSize + len(rest[end].bound)
			piece.items += rest[end].items
		}
		if len(pieces) > 0 {
			p = t.forest.create()
		}
		p.data = t.makeInner(rest[:end])
		piece.id = p.id
		pieces = append(pieces, piece)
		rest = rest[end:]
	}
	return pieces
}

// shrunk follows the removal of items from the page at the end of the path, or from below it.
func (t *Tree) shrunk(p *page, removed int) {
	f := t.forest
	f.touch(p)
	if !t.pathIsSound() {
		return
	}
	t.recount(-removed)
	for len(t.path) > 0 && len(p.data) < sparseSize && t.pathIsSound() {
		level := t.level()
		up := t.ascend()
		if len(p.data) == 0 {
			f.drop(p.id)
			up.page.data = t.makeInner(slices.Delete(t.childrenOf(up.page), up.child, up.child+1))
		} else if !t.join(up.page, max(up.child-1, 0), level) {
			break
		}
		p = up.page
	}
	t.lowerRoot()
}

// pathIsSound is false only among pages that make no sense together, where one on the path may have been dropped.
func (t *Tree) pathIsSound() bool {
	for _, s := range t.path {
		if !inner(s.page.data).isSound() {
			t.forest.broken = true
		}
	}
	return !t.forest.broken
}

// join moves the child after the i-th into that one, if there is room.
func (t *Tree) join(parent *page, i, level int) (joined bool) {
	f, rows := t.forest, inner(parent.data)
	if i+1 >= rows.len() {
		return false
	}
	left, right := f.read(rows.id(i), level), f.read(rows.id(i+1), level)
	if f.broken || len(left.data)+len(right.data) > roomySize {
		return false
	}
	if level == 0 {
		left.data = append(left.data, right.data...)
	} else {
		both := inner(right.data).appendChildren(t.childrenOf(left))
		both[inner(left.data).len()].bound = rows.bound(i + 1)
		left.data = t.makeInner(both)
	}
	f.touch(left)
	children := t.childrenOf(&page{data: rows})
	children[i].items += children[i+1].items
	f.drop(right.id)
	parent.data = t.makeInner(slices.Delete(children, i+1, i+2))
	return true
}

// lowerRoot makes an only child the root.
func (t *Tree) lowerRoot() {
	if len(t.root.data) == 0 {
		t.height = 0
	}
	for t.height > 0 && inner(t.root.data).len() == 1 {
		only := t.forest.read(inner(t.root.data).id(0), t.height-1)
		if only == nil || len(only.data) > PageSize {
			return
		}
		t.root.data = append(t.root.data[:0], only.data...)
		t.forest.drop(only.id)
		t.height--
	}
}
