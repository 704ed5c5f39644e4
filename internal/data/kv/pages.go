package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"sync"

	"github.com/perchdb/perch/internal/data/tree"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The pages of large collections (R31) are keys of machine.Data that no client may name:
//
//	+------------+---------------+-------+
//	| PagePrefix | generation:64 | id:64 |
//	+------------+---------------+-------+
//
// So they are cached, saved, copied and audited like any key. They are never marked or watched. Each change
// to a collection's pages changes its own key too, and the gate rejects a read that such a change has overlapped.
const (
	PagePrefix = share.PagePrefix

	// PagesEnd is the first key after all pages.
	PagesEnd = "\xff\xfeperci"

	pageKeySize = len(PagePrefix) + 8 + 8
)

// Besides those of its trees, a generation has two pages.
const (
	headPage  = 0              // see tree.Forest.AppendHead
	ownerPage = math.MaxUint64 // the type, and then the key that the generation was last given to
)

// counterPage holds the last generation that was given out.
var counterPage = pageName{}

// A page is copied once less than a key's record, since it is in no entry of the stream.
const workPerPageByte = 2

var (
	errPageKey = limitErrorf("ERR keys that begin with %+q are reserved: use another", PagePrefix)
	errDamaged = errors.New("ERR a part of the collection is missing or damaged, and the command had no effect: delete the key")
)

// IsPageKey reports whether a key of machine.Data is a page's, and so no client's.
func IsPageKey(key []byte) bool {
	return len(key) >= len(PagePrefix) && string(key[:len(PagePrefix)]) == PagePrefix
}

type pageName struct{ generation, id uint64 }

func (n pageName) appendKey(dst []byte) []byte {
	dst = append(dst, PagePrefix...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, n.generation), n.id)
}

// paging is what a call has done with pages. Like its changes to keys, that has no effect until the call has succeeded.
type paging struct {
	open        []*forest // by the step that is running
	isRehearsal bool
	metDamage   bool // A rehearsal does if a write changes its pages meanwhile.

	writes  pageSet
	records []machine.Mutation

	key [pageKeySize]byte // scratch
}

// appendPage is the one place where a command reads a page. It appends nothing if there is none.
func (c *call) appendPage(dst []byte, name pageName) []byte {
	if c.cramped || !c.afford(workPerLookup) {
		return dst
	}
	start, limit := len(dst), c.roomLeft()
	data, found := c.paging.writes.find(name)
	if !found && c.isLogged() {
		data, found = c.op.machine.slotPages.find(name)
	}
	if found {
		dst = append(dst, data...)
	} else {
		key := name.appendKey(c.paging.key[:0])
		if longer, found := c.get(dst, key, gate.Hash(key), limit); found {
			dst = longer
		}
	}
	size := len(dst) - start
	c.work += size
	c.handled += size
	if size == limit {
		c.cramped = true
		return dst[:start]
	}
	return dst
}

// writePage copies a page, or deletes it if it is empty.
func (c *call) writePage(name pageName, data []byte) {
	if !c.afford(workPerStore + workPerPageByte*len(data)) {
		return
	}
	write := pageWrite{name: name}
	if len(data) > 0 {
		write.data = append(c.op.machine.pageBuffer(len(data)), data...)
	}
	c.paging.writes.put(write)
}

// endPaging follows a call that has written pages. If it is to take effect, later commands see them, and they go to the disk with its slot.
func (c *call) endPaging(takesEffect bool) {
	p, o := &c.paging, c.op
	if takesEffect {
		o.others = append(o.machine.takePages(o.others, p.writes.list), p.records...)
	}
	p.writes.clear()
	p.records = nil
}

func (p *paging) hasWritten() bool { return len(p.writes.list)+len(p.records) > 0 }

// A forest is the trees of one collection, while one step of a call uses them. It implements tree.Source.
type forest struct {
	tree.Forest
	call       *call
	generation uint64 // zero unless the key's record is that of a large collection

	head []byte // as it was last read or written

	// Scratch space for the head, and for a key of each tree.
	oldHead, nameKey, orderKey []byte
}

var forests = sync.Pool{New: func() any { return new(forest) }}

func (f *forest) AppendPage(dst []byte, id uint64) []byte {
	return f.call.appendPage(dst, pageName{f.generation, id})
}

func (f *forest) Afford(work int) bool { return f.call.afford(work) }

// newForest returns empty trees, which last until the end of the step.
func (c *call) newForest(kind byte) *forest {
	c.work += workPerLookup
	f := forests.Get().(*forest)
	f.call = c
	f.generation = 0
	f.head = f.head[:0]
	f.Reset(f, kind != typeSet)
	f.ChargesForCopies = c.isMended()
	c.paging.open = append(c.paging.open, f)
	return f
}

func (c *call) openForest(kind byte, generation uint64) *forest {
	f := c.newForest(kind)
	f.generation = generation
	f.head = f.AppendPage(f.head[:0], headPage)
	f.LoadHead(f.head)
	return f
}

// writeChanges writes the pages of the trees, but not the head.
func (f *forest) writeChanges() {
	for id, data := range f.Changes() {
		f.call.writePage(pageName{f.generation, id}, data)
	}
}

func (f *forest) writeHead() {
	f.head, f.oldHead = f.AppendHead(f.oldHead[:0]), f.head
	if !bytes.Equal(f.head, f.oldHead) || wire.Level(f.call.scripts.level.Load()) < version.SteadyHeads {
		f.call.writePage(pageName{f.generation, headPage}, f.head)
	}
}

// checkForests fails if the step has been told anything that does not count.
func (c *call) checkForests() error {
	for _, f := range c.paging.open {
		if !f.Broken() {
			continue
		}
		if err := c.withinLimits(); err != nil {
			return err
		}
		c.paging.metDamage = true
		return undone{errDamaged}
	}
	return nil
}

// step runs a command's function, alone or as part of a transaction or a script.
func (c *call) step(command *Command) error {
	if c.paging.isRehearsal && !command.isRehearsed() {
		return nil
	}
	err := command.run(c)
	if len(c.paging.open) == 0 {
		return err
	}
	if broken := c.checkForests(); broken != nil {
		err = broken
	}
	c.closeForests()
	return err
}

func (c *call) closeForests() {
	for _, f := range c.paging.open {
		f.call = nil
		f.Reset(nil, false)
		forests.Put(f)
	}
	clear(c.paging.open)
	c.paging.open = c.paging.open[:0]
}
