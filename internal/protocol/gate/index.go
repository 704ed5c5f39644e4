package gate

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const pageEntries = 256

// An index finds the marks on a key.
//
// It is a queue of entries, one for each key of each mark, numbered in the order of receipt. The loop
// appends to it, and later drops whole pages from its front. An entry never changes, and links only to
// earlier ones. So readers need no lock, and there is nothing to undo for each key.
//
//	bucket ──► 9: key a ──other──► 7: key b ──other──► 2: key c
//	              │ older             │ older
//	              ▼                   ▼
//	           8: key a            4: key b
//
// A link is a number, and not a pointer. One that leads before the front of the queue ends its list.
type index struct {
	buckets []atomic.Uint64 // by the low bits of an id; each holds a head
	queue   atomic.Pointer[queue]
	live    atomic.Uint64 // all earlier entries are for slots that are applied

	_    [cacheLine]byte
	next uint64 // the number of the next entry; it belongs to the loop
}

// A head is the number of a bucket's newest entry, and a byte with one bit set for each key that has an entry
// in the bucket. That byte spares most searches for other keys a cache miss.
type head uint64

func bitOf(id uint64) head { return 1 << (id >> 61) }

func (h head) newest() uint64 { return uint64(h >> 8) }

// startFor returns where a search for a key begins, or zero if it has no entry.
func (h head) startFor(id uint64) uint64 {
	if h&bitOf(id) == 0 {
		return 0
	}
	return h.newest()
}

// A queue is the pages that an index had at some time. A reader may keep one for as long as it likes.
type queue struct {
	swept uint64 // the number of the first entry of pages; all earlier ones are gone
	pages []*page
}

type page struct {
	entries [pageEntries]entry
	highest wire.Slot // of any entry; it belongs to the loop
}

type entry struct {
	id   uint64
	mark *Mark
	leap *leap // may be nil

	// These say how far back the next entry of the bucket is, and the next of the key. Zero means none.
	other, older uint32

	met atomic.Bool // a read has come by
}

// A leap sums up an entry and some of the older ones of its key, so that a search can pass them all.
//
// A hot key has a thousand marks, of which the newest are not yet in effect. Leaps have the lengths 3, 7,
// 15 and so on: an entry that comes after two of one length joins them. So a search takes a logarithmic
// number of steps, and an entry is added in a constant number. This is Myers's random-access stack.
type leap struct {
	span
	length int
	to     uint64 // the first entry that it leaves out
}

func (x *index) init(buckets int) {
	x.buckets = make([]atomic.Uint64, buckets)
	x.next = pageEntries // so that zero is no entry
	x.live.Store(x.next)
	x.queue.Store(&queue{swept: x.next})
}

func (x *index) bucket(id uint64) *atomic.Uint64 { return &x.buckets[id&uint64(len(x.buckets)-1)] }

func (q *queue) page(number uint64) *page { return q.pages[(number-q.swept)/pageEntries] }

func (q *queue) entry(number uint64) *entry { return &q.page(number).entries[number%pageEntries] }

// follow returns the entry that a link leads to, or zero.
func follow(from uint64, link uint32) uint64 {
	if link == 0 {
		return 0
	}
	return from - uint64(link)
}

// link is the reverse of follow. No memory holds 2³² entries, so the distance fits.
func (q *queue) link(from, to uint64) uint32 {
	if to < q.swept {
		return 0
	}
	return uint32(from - to)
}

// find returns a key's newest entry in a bucket's list, or zero if it has none from oldest on.
func (q *queue) find(id, number, oldest uint64) uint64 {
	for number >= oldest {
		e := q.entry(number)
		if e.id == id {
			return number
		}
		number = follow(number, e.other)
	}
	return 0
}

// search returns the highest slot with a mark in effect on a key, or newest if that is higher.
// It leaves out the entries before live, and any that have been swept.
func (x *index) search(id, live uint64, newest wire.Slot, at *moment) wire.Slot {
	number := head(x.bucket(id).Load()).startFor(id)
	if number < live {
		return newest
	}
	q := x.queue.Load() // after the bucket, so that it has that entry's page
	oldest := max(live, q.swept)
	number = q.find(id, number, oldest)
	if number != 0 {
		q.entry(number).meet()
	}
	// The first mark in effect need not be the highest, since a new ballot goes over old slots again.
	for number >= oldest {
		e := q.entry(number)
		if e.leap != nil && !e.leap.raises(newest, at) {
			number = e.leap.to
			continue
		}
		if e.mark.raises(newest, at) {
			newest = e.mark.highest
		}
		number = follow(number, e.older)
	}
	return newest
}

// raises reports whether a span may have a mark in effect that is beyond a slot.
func (s *span) raises(slot wire.Slot, at *moment) bool { return s.highest > slot && s.isInEffect(at) }

// meet writes only once, so that the readers of a hot key share its memory.
func (e *entry) meet() {
	if !e.met.Load() {
		e.met.Store(true)
		e.mark.met.Store(true)
	}
}

// add puts a mark on one more key.
func (x *index) add(id uint64, m *Mark) {
	q, number := x.extend()
	page := q.page(number)
	page.highest = max(page.highest, m.highest)
	m.count++
	e := q.entry(number)
	e.id = id
	e.mark = m

	bucket := x.bucket(id)
	before := head(bucket.Load())
	if before.newest() < q.swept {
		before = 0
	}
	other := before.newest()
	if older := q.find(id, before.startFor(id), q.swept); older != 0 {
		if q.entry(older).mark == m {
			return // The slot names the key again.
		}
		if other == older { // The bucket's other keys need not go through all the marks of a hot one.
			other = follow(older, q.entry(older).other)
		}
		e.older = q.link(number, older)
		e.leap = q.leapAfter(older, m)
	}
	e.other = q.link(number, other)
	bucket.Store(number<<8 | uint64(before&0xff|bitOf(id))) // last, since readers may find the entry from now on
}

// extend makes room for one more entry.
func (x *index) extend() (q *queue, number uint64) {
	q = x.queue.Load()
	if x.next%pageEntries == 0 {
		q = &queue{swept: q.swept, pages: append(q.pages, new(page))}
		x.queue.Store(q)
	}
	x.next++
	return q, x.next - 1
}

// leapAfter returns the leap for a mark that comes after a key's newest entry, or nil.
func (q *queue) leapAfter(newest uint64, m *Mark) *leap {
	first := q.leapFrom(newest)
	if first.to < q.swept {
		return nil
	}
	second := q.leapFrom(first.to)
	if first.length != second.length {
		return nil
	}
	return &leap{span: m.join(&first.span).join(&second.span), length: 1 + 2*first.length, to: second.to}
}

// leapFrom returns an entry's leap, or else one over that entry alone.
func (q *queue) leapFrom(number uint64) leap {
	e := q.entry(number)
	if e.leap != nil {
		return *e.leap
	}
	return leap{span: e.mark.span, length: 1, to: follow(number, e.older)}
}

// entriesOf visits a mark's entries by the position of their keys, but for any that have been swept.
func (x *index) entriesOf(m *Mark) iter.Seq2[int, *entry] {
	return func(yield func(int, *entry) bool) {
		q := x.queue.Load()
		for number := max(m.first, q.swept); number < m.first+m.count; number++ {
			if !yield(int(number-m.first), q.entry(number)) {
				return
			}
		}
	}
}

// sweep lets readers pass over the full pages whose slots are all applied, and frees the older of
// those. It keeps an entry for every four buckets, so that a slow look can still be checked.
func (x *index) sweep(applied wire.Slot) {
	q := x.queue.Load()
	live := x.live.Load()
	for live+pageEntries <= x.next && q.page(live).highest <= applied {
		live += pageEntries
		x.live.Store(live)
	}
	spare := int(live-q.swept)/pageEntries - len(x.buckets)/4/pageEntries
	if spare > len(q.pages)/16 { // The rest are copied, so a few at once.
		x.queue.Store(&queue{swept: q.swept + uint64(spare)*pageEntries, pages: slices.Clone(q.pages[spare:])})
	}
}

// hasSwept reports whether the entry with a number is gone.
func (x *index) hasSwept(number uint64) bool { return number < x.queue.Load().swept }
