package cache

import (
	"sync/atomic"

	"github.com/perchdb/perch/internal/protocol/sublease"
)

// A link leads from the index to an entry. Zero is no link.
//
//	| label: 28 | segment: 22 | offset in words: 13 | was read: 1 |
type link uint64

// A label is what the index knows of an entry. Entries may share one.
type label uint32

const (
	labelBits   = sublease.TagBits
	offsetBits  = 13
	segmentBits = 64 - labelBits - offsetBits - 1
	segmentMask = 1<<segmentBits - 1

	wasRead link = 1
)

func newLink(l label, segment uint64, offset int) link {
	return link(uint64(l)<<(64-labelBits) | segment&segmentMask<<(offsetBits+1) | uint64(offset/wordSize)<<1)
}

func (k link) label() label    { return label(k >> (64 - labelBits)) }
func (k link) segment() uint64 { return uint64(k>>(offsetBits+1)) & segmentMask }
func (k link) offset() int     { return int(k>>1&(1<<offsetBits-1)) * wordSize }

// A cell holds a link.
type cell struct{ word atomic.Uint64 }

func (c *cell) load() link   { return link(c.word.Load()) }
func (c *cell) store(k link) { c.word.Store(uint64(k)) }

// noteRead writes only once, so that the readers of a hot key share its memory.
func (c *cell) noteRead(k link) {
	if k&wasRead == 0 {
		c.word.CompareAndSwap(uint64(k), uint64(k|wasRead))
	}
}

// A bucket is one cache line.
type bucket [8]cell

// The index has a part for so many bytes of memory. Parts grow one at a time, so that no fill waits for long.
const bytesPerPart = 32 << 20

// An index finds entries by their labels. Reads take no lock. Changes need that of the Memory.
//
// A label has two buckets, and uses the second only if the first is full. If both are, the new link takes
// an old one's cell, which a cache can afford. So keys that were made to collide cost only misses.
type index struct {
	parts  []atomic.Pointer[part] // by a label's high bits
	counts []int
}

// Multiples of golden are spread evenly over 64 bits.
const golden = 0x9e3779b97f4a7c15

type part []bucket // a power of two of them

// choices is how many buckets a label has.
const choices = 2

func (p part) bucketOf(l label, choice int) *bucket {
	n := uint64(l)
	if choice > 0 {
		n = n * golden >> 32
	}
	return &p[n&uint64(len(p)-1)]
}

// vacancy returns nil if the label's buckets are full.
func (p part) vacancy(l label) *cell {
	for choice := range choices {
		b := p.bucketOf(l, choice)
		for i := range b {
			if b[i].load() == 0 {
				return &b[i]
			}
		}
	}
	return nil
}

func (x *index) init(memory int64) {
	x.parts = make([]atomic.Pointer[part], max(memory/bytesPerPart, 1))
	x.counts = make([]int, len(x.parts))
	for i := range x.parts {
		x.parts[i].Store(&part{{}})
	}
}

func (x *index) partOf(l label) uint64 { return uint64(l) * uint64(len(x.parts)) >> labelBits }

func (x *index) bucketOf(l label, choice int) *bucket {
	return x.parts[x.partOf(l)].Load().bucketOf(l, choice)
}

// add returns the link that had to make way, if any.
func (x *index) add(k link) (displaced link) {
	number := x.partOf(k.label())
	p := *x.parts[number].Load()
	if 2*x.counts[number] >= len(p)*len(p[0]) {
		p = x.grow(number)
	}
	c := p.vacancy(k.label())
	if c != nil {
		x.counts[number]++
	} else {
		c = &p.bucketOf(k.label(), 0)[k.offset()/wordSize%len(p[0])]
	}
	displaced = c.load()
	c.store(k)
	return displaced
}

func (x *index) remove(c *cell) {
	x.counts[x.partOf(c.load().label())]--
	c.store(0)
}

// grow splits each bucket in two, so every link finds room. A read that has the old
// part began before any later removal, and so need not see that.
func (x *index) grow(number uint64) part {
	old := *x.parts[number].Load()
	grown := make(part, 2*len(old))
	for b := range old {
		for i := range old[b] {
			k := old[b][i].load()
			if k == 0 {
				continue
			}
			choice := 0
			if old.bucketOf(k.label(), 0) != &old[b] {
				choice = 1
			}
			grown.bucketOf(k.label(), choice)[i].store(k)
		}
	}
	x.parts[number].Store(&grown)
	return grown
}
