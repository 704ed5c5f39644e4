// Package tree is the counted B+ tree under hashes, sets, sorted sets and lists (R31).
//
// It finds an item by its key or by its rank, in a few reads of single pages. It never scans its
// storage. So it sees changes that are not yet on the disk, and does just the same on every node.
package tree

import (
	"encoding/binary"
	"iter"
	"math"
)

// These sizes and prices decide the results of commands in the log. New values need a new form of command.
const (
	// PageSize is the size above which a page is split. A page with one huge item stays whole.
	PageSize = 1 << 10

	// SmallSize is the most bytes of items that a tree keeps in its root, with no pages at all.
	SmallSize = 4 << 10

	// MaxItems is as many as a count in a page can hold, less more than one command can add.
	MaxItems = math.MaxUint32 - 1<<24

	// Work is in the units of package kv. The Source charges for reading a page.
	WorkPerSearch = 512
	WorkPerItem   = 8 // that is counted or visited
	WorkPerDrop   = 128

	bytesMovedPerWork = 8 // within a leaf
)

// maxHeight is more than MaxItems need, even if each inner page has only two children.
const maxHeight = 64

// A Source has the pages of one forest.
type Source interface {
	// AppendPage appends a page to dst. It appends nothing if the page is missing or may not be read.
	AppendPage(dst []byte, id uint64) []byte

	// Afford charges for work, and reports whether more may be done.
	Afford(work int) bool
}

// A Forest is one command's view of one collection: two trees, and the pages that it has met.
//
// Changes stay in the Forest. Its user saves the Head and the Changes, or drops them all.
//
// A read may run beside a write, and so meet pages from before and after it. Its caller finds that out
// afterwards, and reads again. Until then any bytes in any page must do no harm. So a page that is missing
// or makes no sense breaks the forest. From then on its trees find nothing and change nothing.
type Forest struct {
	// Names and Order are the two trees. A collection uses one or both.
	Names, Order Tree

	// ChargesForCopies makes it work to move or copy a huge item or bound. In older logs that is free. Set it after Reset.
	ChargesForCopies bool

	source  Source
	nextID  uint64 // An id is never used twice.
	widest  int    // the size of the largest item that there has been
	broken  bool
	byID    map[uint64]*page // the pages that were met after the first keptPages
	changed []*page          // in the order of their first changes

	// Room that is kept from one use to the next.
	pages    []*page
	used     int
	firstIDs [keptPages]uint64 // of pages; most commands meet too few to repay a map
	item     []byte
	children []child
}

// A page is a leaf or an inner page: see layout.go. A root is one too, and has the id zero.
type page struct {
	id      uint64
	data    []byte // empty once it is dropped
	changed bool
	isNew   bool // the Source does not have it
}

// keptPages bounds the room that a Forest keeps.
const keptPages = 32

// Reset makes both trees empty. The items of Names have values if valued is set. Those of Order never do.
func (f *Forest) Reset(source Source, valued bool) {
	if f.used > keptPages || f.widest > SmallSize {
		*f = Forest{}
	}
	f.source = source
	f.nextID = 1
	f.widest = 0
	f.broken = false
	f.changed = f.changed[:0]
	f.used = 0
	f.Names.reset(f, valued)
	f.Order.reset(f, false)
}

// AppendHead appends all that is in no page:
//
//	next id | widest | height of Names | size | its root | height of Order | size | its root
//
// The numbers are varints.
func (f *Forest) AppendHead(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, f.nextID)
	dst = binary.AppendUvarint(dst, uint64(f.widest))
	for _, t := range [...]*Tree{&f.Names, &f.Order} {
		dst = binary.AppendUvarint(dst, uint64(t.height))
		dst = AppendPart(dst, t.root.data)
	}
	return dst
}

// LoadHead follows Reset, and takes what AppendHead wrote.
func (f *Forest) LoadHead(head []byte) {
	number := func(limit uint64) uint64 {
		n, size := binary.Uvarint(head)
		if size <= 0 || n > limit {
			f.broken = true
			return 0
		}
		head = head[size:]
		return n
	}
	f.nextID = number(math.MaxInt64)
	f.widest = int(number(math.MaxInt32))
	for _, t := range [...]*Tree{&f.Names, &f.Order} {
		height := int(number(maxHeight))
		var root []byte
		root, head = CutPart(head)
		t.setRoot(height, root)
	}
}

// Broken reports whether a page was missing or senseless, or the work ran out. Nothing that the forest has said then counts.
func (f *Forest) Broken() bool { return f.broken }

// Widest returns the size of the largest item that the forest's pages have ever held.
func (f *Forest) Widest() int { return f.widest }

// Changes visits the pages to be saved. One to be deleted has no bytes. They are valid until Reset.
func (f *Forest) Changes() iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for _, p := range f.changed {
			cameAndWent := p.isNew && len(p.data) == 0
			if !cameAndWent && !yield(p.id, p.data) {
				return
			}
		}
	}
}

func (f *Forest) afford(work int) bool {
	if !f.source.Afford(work) {
		f.broken = true
	}
	return !f.broken
}

// affordHuge charges for handling some bytes of a page, if they are more than the price of a search covers.
func (f *Forest) affordHuge(bytes, bytesPerWork int) {
	if bytes > SmallSize && f.ChargesForCopies {
		f.afford(bytes / bytesPerWork)
	}
}

// blank adds an empty page to those that have been met.
func (f *Forest) blank(id uint64) *page {
	if f.used == len(f.pages) {
		f.pages = append(f.pages, new(page))
	}
	p := f.pages[f.used]
	f.used++
	*p = page{id: id, data: p.data[:0]}
	if f.used <= keptPages {
		f.firstIDs[f.used-1] = id
		return p
	}
	if f.byID == nil {
		f.byID = map[uint64]*page{}
	}
	f.byID[id] = p
	return p
}

// met returns a page that has been read, created or dropped, or nil.
func (f *Forest) met(id uint64) *page {
	if p := f.byID[id]; p != nil {
		return p
	}
	for i := min(f.used, keptPages) - 1; i >= 0; i-- {
		if f.firstIDs[i] == id {
			return f.pages[i]
		}
	}
	return nil
}

// read returns a page of some level, of which a leaf's is zero. It returns nil if that breaks the forest.
func (f *Forest) read(id uint64, level int) *page {
	p := f.met(id)
	if p == nil {
		p = f.blank(id)
		p.data = f.source.AppendPage(p.data, id)
	}
	if len(p.data) == 0 || level > 0 && !inner(p.data).isSound() {
		f.broken = true
		return nil
	}
	return p
}

// create returns a new page, which the caller must fill.
func (f *Forest) create() *page {
	p := f.blank(f.nextID)
	f.nextID++
	p.isNew = true
	f.touch(p)
	return p
}

// touch goes with each change to a page.
func (f *Forest) touch(p *page) {
	if p.id != 0 && !p.changed {
		p.changed = true
		f.changed = append(f.changed, p)
	}
}

// drop deletes one page, without reading it.
func (f *Forest) drop(id uint64) {
	p := f.met(id)
	if p == nil {
		p = f.blank(id)
	}
	p.data = p.data[:0]
	f.touch(p)
}

// dropAll deletes a page and all below it.
func (f *Forest) dropAll(id uint64, level int) {
	if !f.afford(WorkPerDrop) {
		return
	}
	var below []child
	if level > 0 {
		p := f.read(id, level)
		if p == nil {
			return
		}
		below = inner(p.data).appendChildren(nil)
	}
	f.drop(id)
	for _, c := range below {
		f.dropAll(c.id, level-1)
	}
}
