package effects

import "math/rand/v2"

// A run is one new element of a list, or else some that were there before the entry.
//
// Runs form a treap in the list's order, so that an edit at any rank takes logarithmic time. Nil is the empty list.
// The priorities decide only the tree's shape.
type run struct {
	length  int
	element []byte
	isNew   bool

	priority    uint32
	total       int // the lengths of this run and all below it
	left, right *run
}

func newRun(length int, isNew bool, element []byte) *run {
	return &run{length: length, total: length, isNew: isNew, element: element, priority: rand.Uint32()}
}

func (r *run) size() int {
	if r == nil {
		return 0
	}
	return r.total
}

func (r *run) with(left, right *run) *run {
	r.left, r.right, r.total = left, right, left.size()+r.length+right.size()
	return r
}

func join(front, back *run) *run {
	switch {
	case front == nil:
		return back
	case back == nil:
		return front
	case front.priority > back.priority:
		return front.with(front.left, join(front.right, back))
	}
	return back.with(join(front, back.left), back.right)
}

// split returns the elements before a rank, and the rest.
func (r *run) split(rank int) (front, back *run) {
	front, back, cutOff := r.divide(rank)
	if cutOff > 0 {
		back = join(newRun(cutOff, false, nil), back)
	}
	return front, back
}

// divide is split, but leaves out the end of a run that it has had to cut, and returns that end's length.
func (r *run) divide(rank int) (front, back *run, cutOff int) {
	if r == nil {
		return nil, nil, 0
	}
	start := r.left.size()
	if rank <= start {
		front, back, cutOff = r.left.divide(rank)
		return front, r.with(back, r.right), cutOff
	}
	if cutOff = start + r.length - rank; cutOff > 0 {
		back, r.length = r.right, r.length-cutOff
		return r.with(r.left, nil), back, cutOff
	}
	front, back, cutOff = r.right.divide(rank - start - r.length)
	return r.with(r.left, front), back, cutOff
}

// at returns the run that has a rank.
func (r *run) at(rank int) *run {
	switch start := r.left.size(); {
	case rank < start:
		return r.left.at(rank)
	case rank >= start+r.length:
		return r.right.at(rank - start - r.length)
	}
	return r
}

// appendNew appends the new elements, in order.
func (r *run) appendNew(elements [][]byte) [][]byte {
	if r == nil {
		return elements
	}
	if elements = r.left.appendNew(elements); r.isNew {
		elements = append(elements, r.element)
	}
	return r.right.appendNew(elements)
}
