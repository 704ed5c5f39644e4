package kv

import (
	"iter"

	"github.com/perchdb/perch/internal/sys/prefetch"
)

const (
	tagBits       = 63 - addressBits
	minIndexCells = 8
)

// A tokenIndex finds the addresses of the tokens that may have a given hash.
//
// A map from whole hashes took as much memory as the tokens themselves. This is a table with
// linear probing whose cells are one word each, and hold only the top of the hash. That is enough
// to find a cell's home again when the table is resized, and to pass by nearly all other tokens.
//
//	+-----+--------+------------+
//	| 1:1 | tag:25 | address:38 |   or zero, if the cell is free
//	+-----+--------+------------+
type tokenIndex struct {
	cells []indexCell // at most three quarters are in use
	count int
}

type indexCell uint64

func makeCell(hash uint64, a address) indexCell {
	return indexCell(1<<63 | hash>>addressBits<<addressBits | uint64(a))
}

func (c indexCell) tag() uint64      { return uint64(c) >> addressBits % (1 << tagBits) }
func (c indexCell) address() address { return address(c) % addressEnd }

func (x *tokenIndex) home(c indexCell) int { return int(c.tag() * uint64(len(x.cells)) >> tagBits) }

func (x *tokenIndex) next(i int) int {
	if i+1 == len(x.cells) {
		return 0
	}
	return i + 1
}

// distance returns how many steps lead from one cell to another.
func (x *tokenIndex) distance(from, to int) int {
	if to < from {
		return to - from + len(x.cells)
	}
	return to - from
}

// warm starts to fetch the cells for a hash.
func (x *tokenIndex) warm(hash uint64) {
	if x.count > 0 {
		i := x.home(makeCell(hash, 0))
		prefetch.Object(&x.cells[i])
		prefetch.Object(&x.cells[min(i+4, len(x.cells)-1)])
	}
}

func (x *tokenIndex) candidates(hash uint64) iter.Seq[address] {
	return func(yield func(address) bool) {
		if x.count == 0 {
			return
		}
		sought := makeCell(hash, 0)
		for i := x.home(sought); x.cells[i] != 0; i = x.next(i) {
			if x.cells[i].tag() == sought.tag() && !yield(x.cells[i].address()) {
				return
			}
		}
	}
}

func (x *tokenIndex) add(hash uint64, a address) {
	x.count++
	if 4*x.count > 3*len(x.cells) {
		x.resize()
	}
	x.place(makeCell(hash, a))
}

func (x *tokenIndex) place(c indexCell) {
	i := x.home(c)
	for x.cells[i] != 0 {
		i = x.next(i)
	}
	x.cells[i] = c
}

// remove takes out what add has put in.
func (x *tokenIndex) remove(hash uint64, a address) {
	c := makeCell(hash, a)
	hole := x.home(c)
	for x.cells[hole] != c {
		if x.cells[hole] == 0 {
			panic("kv: a token is not in the index")
		}
		hole = x.next(hole)
	}
	// Each later cell of the run moves back, unless that would put it before its home.
	for i := x.next(hole); x.cells[i] != 0; i = x.next(i) {
		if x.distance(x.home(x.cells[i]), i) >= x.distance(hole, i) {
			x.cells[hole] = x.cells[i]
			hole = i
		}
	}
	x.cells[hole] = 0
	x.count--
	if 4*x.count < len(x.cells) && (len(x.cells) > minIndexCells || x.count == 0) {
		x.resize()
	}
}

// resize leaves half of the cells free, or no cells at all.
func (x *tokenIndex) resize() {
	old := x.cells
	x.cells = nil
	if x.count > 0 {
		x.cells = make([]indexCell, max(2*x.count, minIndexCells))
	}
	for _, c := range old {
		if c != 0 {
			x.place(c)
		}
	}
}

func (x *tokenIndex) memory() int64 { return 8 * int64(len(x.cells)) }
