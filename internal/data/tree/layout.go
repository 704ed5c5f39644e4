package tree

import (
	"bytes"
	"encoding/binary"
	"math"
)

// A leaf is its items in order. Each is a key, and in some trees a value:
//
//	(size | key | size | value)…
//
// The sizes are varints.

// AppendPart appends a key or a value as a leaf holds it.
func AppendPart(dst, part []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(part))), part...)
}

// CutPart undoes AppendPart. Both results are nil if the bytes make no sense.
func CutPart(b []byte) (part, rest []byte) {
	if len(b) > 0 && int(b[0]) < min(len(b), 0x80) {
		end := 1 + int(b[0])
		return b[1:end:end], b[end:]
	}
	return cutLongPart(b)
}

func cutLongPart(b []byte) (part, rest []byte) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil
	}
	end := n + int(size)
	return b[n:end:end], b[end:]
}

// partEnd returns where the part at an offset within b ends. That may be beyond b if the bytes make no sense.
// It decodes the size itself, so that it is inlined.
func partEnd(b []byte, at int) int {
	size := uint32(b[at])
	for shift := 7; b[at] >= 0x80 && at+1 < len(b); shift += 7 {
		at++
		size += (uint32(b[at]) - 1) << shift // The one cancels the flag of the byte before.
	}
	return at + 1 + int(size)
}

// firstWord returns the first eight bytes of a key as a number, with zeros for those that it lacks.
func firstWord(key []byte) uint64 {
	var word [8]byte
	copy(word[:], key)
	return binary.BigEndian.Uint64(word[:])
}

// isSurelyBelow reports whether one comparison shows the part at an offset to be below a key, given that key's
// firstWord. If the part is short, the bytes behind it can only make it seem higher.
func isSurelyBelow(b []byte, at int, word uint64) bool {
	return at+9 <= len(b) && b[at] < 0x80 && binary.BigEndian.Uint64(b[at+1:]) < word
}

// An inner page has a row for each of its children, and then their bounds:
//
//	+-------------+----------------------------------------+--------+
//	| children:32 | (id:64 | items:32 | end of bound:32)…  | bound… |
//	+-------------+----------------------------------------+--------+
//
// A child's keys are at or above its bound, and below the next child's. The first child's bound means nothing.
// In a tree that is used only by rank, all bounds are empty.
type inner []byte

const (
	innerHeader = 4
	rowSize     = 16
)

// A child is a row of an inner page, taken apart.
type child struct {
	id    uint64
	items int
	bound []byte
}

// isSound must hold before any other method is used.
func (p inner) isSound() bool {
	return len(p) > innerHeader && p.len() > 0 && p.len() <= (len(p)-innerHeader)/rowSize
}

func (p inner) len() int         { return int(binary.LittleEndian.Uint32(p)) }
func (p inner) row(i int) []byte { return p[innerHeader+rowSize*i:][:rowSize] }
func (p inner) id(i int) uint64  { return binary.LittleEndian.Uint64(p.row(i)) }
func (p inner) items(i int) int  { return int(binary.LittleEndian.Uint32(p.row(i)[8:])) }
func (p inner) end(i int) int    { return int(binary.LittleEndian.Uint32(p.row(i)[12:])) }

func (p inner) addItems(i, change int) {
	binary.LittleEndian.PutUint32(p.row(i)[8:], uint32(p.items(i)+change))
}

func (p inner) bound(i int) []byte {
	if i == 0 {
		return nil
	}
	bounds := p.bounds()
	end := min(p.end(i), len(bounds))
	return bounds[min(p.end(i-1), end):end]
}

func (p inner) bounds() []byte { return p[innerHeader+rowSize*p.len():] }

// itemsBefore counts the items under the first n children.
func (p inner) itemsBefore(n int) (items int) {
	for rows := p[innerHeader : innerHeader+rowSize*n]; len(rows) >= rowSize; rows = rows[rowSize:] {
		items += int(binary.LittleEndian.Uint32(rows[8:]))
	}
	return items
}

// childFor returns the child whose range has a key.
func (p inner) childFor(key []byte) int {
	low, high := 0, p.len()
	bounds, word := p.bounds(), firstWord(key)
	for high-low > 1 {
		middle := (low + high) / 2
		start, end := p.end(middle-1), p.end(middle)
		var isAtMost bool
		if size := uint(end - start); size < 8 && int(size) <= len(key) && start+8 <= len(bounds) { // as most bounds are short
			isAtMost = binary.BigEndian.Uint64(bounds[start:])&^(math.MaxUint64>>(8*size)) <= word
		} else {
			isAtMost = bytes.Compare(p.bound(middle), key) <= 0
		}
		if isAtMost {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// childAt returns the child that has the item of some rank, or else the last, and the rank within it.
func (p inner) childAt(rank int) (i, within int) {
	for last := p.len() - 1; i < last && rank >= p.items(i); i++ {
		rank -= p.items(i)
	}
	return i, rank
}

// appendChildren appends rows whose bounds point into the page.
func (p inner) appendChildren(children []child) []child {
	for i := range p.len() {
		children = append(children, child{p.id(i), p.items(i), p.bound(i)})
	}
	return children
}

// makeInner returns no bytes for no children.
func makeInner(children []child) []byte {
	if len(children) == 0 {
		return nil
	}
	size := innerHeader + rowSize*len(children)
	for _, c := range children[1:] {
		size += len(c.bound)
	}
	p := binary.LittleEndian.AppendUint32(make([]byte, 0, size), uint32(len(children)))
	end := -len(children[0].bound)
	for _, c := range children {
		end += len(c.bound)
		p = binary.LittleEndian.AppendUint64(p, c.id)
		p = binary.LittleEndian.AppendUint32(p, uint32(c.items))
		p = binary.LittleEndian.AppendUint32(p, uint32(end))
	}
	for _, c := range children[1:] {
		p = append(p, c.bound...)
	}
	return p
}

// boundBetween returns the shortest start of next that is above last.
func boundBetween(last, next []byte) []byte {
	shared := 0
	for shared < min(len(last), len(next)) && last[shared] == next[shared] {
		shared++
	}
	return next[:min(shared+1, len(next))]
}
