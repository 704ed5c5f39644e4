package cache

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
)

// The least and the most that a Memory can have.
const (
	MinSize = 1 << 20
	MaxSize = 64 << 30
)

const (
	segmentSize = wordSize << offsetBits

	// indexShare is the most that the index takes for each entry.
	indexShare = 32

	// Garbage is collected once the segments take this many times what is live, and some slack.
	maxBloat = 3
	slack    = 4 * segmentSize

	// maxRescues bounds the segments whose entries one fill may copy.
	maxRescues = 4
)

// Memory holds the entries of any number of caches, within one limit. It is safe for concurrent use.
//
// It is a log. Entries are appended to the newest segment, and never change. So a read takes no lock, writes
// nothing, and needs no second look at what it has found. Segments are plain bytes, which the garbage collector
// does not scan. It frees one when the last read has let go of it, however long that read was paused.
//
// Room is made at the old end. Entries that were read since they were written are copied to the new end,
// and the others go. So a scan does not push out the hot keys.
type Memory struct {
	now      func() time.Duration
	limit    int64
	segments []atomic.Pointer[segment] // by the low bits of their numbers
	index    index
	recent   recent

	_            cpu.CacheLinePad
	mu           sync.Mutex
	oldest, next uint64 // numbers of segments
	filled       int    // bytes of the newest
	used         int64  // by the segments, and the index's share of their entries
	live         int64  // the same for the entries that have links
	owners       uint32
	serials      uint64
}

type segment struct {
	number uint64 // as links have it
	data   []byte
}

// NewMemory takes memory only as it fills. The limit is brought within MinSize and MaxSize.
// The clock must run through suspend.
func NewMemory(limit int64, now func() time.Duration) *Memory {
	limit = min(max(limit, MinSize), MaxSize)
	m := &Memory{now: now, limit: limit, oldest: 1, next: 1, filled: segmentSize}
	m.segments = make([]atomic.Pointer[segment], 2<<bits.Len64(uint64(limit/segmentSize)))
	m.index.init(limit)
	m.recent = newRecent(limit)
	return m
}

// Used returns how many bytes are in use.
func (m *Memory) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used
}

func (m *Memory) placeOf(segment uint64) *atomic.Pointer[segment] {
	return &m.segments[segment&uint64(len(m.segments)-1)]
}

// follow returns nil if the link's segment has gone since the link was loaded.
func (m *Memory) follow(k link) entry {
	s := m.placeOf(k.segment()).Load()
	if s == nil || s.number != k.segment() {
		return nil
	}
	return s.data[k.offset():]
}

// search returns an entry, its link and that link's cell. All are zero if there is none.
func (m *Memory) search(i id, name []byte) (entry, link, *cell) {
	for choice := range choices {
		b := m.index.bucketOf(i.label, choice)
		for n := range b {
			k := b[n].load()
			if k.label() != i.label || k == 0 {
				continue
			}
			e := m.follow(k)
			if e != nil && e.id() == i && bytes.Equal(e.name(), name) {
				return e, k, &b[n]
			}
		}
	}
	return nil, 0, nil
}

// find is search for a read, which gives the entry a second life.
func (m *Memory) find(i id, name []byte) entry {
	e, k, c := m.search(i, name)
	if e != nil {
		c.noteRead(k)
	}
	return e
}

// maxWarmed is about how many loads from main memory a core can wait for at once.
const maxWarmed = 16

// warm brings one of each label's buckets into the processor's cache, with the label's entry. The loads of each
// short loop wait for main memory together, where searches would wait one after another.
func (m *Memory) warm(labels []label, choice int) {
	for i := 0; i < len(labels); i += maxWarmed {
		m.warmFew(labels[i:min(i+maxWarmed, len(labels))], choice)
	}
}

// warmFew has a result only to keep its loads from being optimized away.
//
//go:noinline
func (m *Memory) warmFew(labels []label, choice int) (sum byte) {
	const line = 64
	var buckets [maxWarmed]*bucket
	for i, l := range labels {
		buckets[i] = m.index.bucketOf(l, choice)
	}
	for _, b := range buckets[:len(labels)] {
		sum += byte(b[0].load())
	}
	var room [maxWarmed]entry
	entries := room[:0]
	for i, l := range labels {
		for n := range buckets[i] {
			if k := buckets[i][n].load(); k.label() == l && k != 0 {
				entries = append(entries, m.follow(k))
				break
			}
		}
	}
	for _, e := range entries {
		if e != nil {
			sum += e[0] + e[headerSize-1]
		}
	}
	for _, e := range entries {
		if e != nil {
			last := e.size() - 1 // A fill may be writing what comes after it.
			sum += e[min(line, last)] + e[min(2*line, last)]
		}
	}
	return sum
}

// The methods below need the lock.

// put replaces any entry with that id and name. It leaves out one that would take much of the memory.
func (m *Memory) put(i id, name []byte, c contents) {
	if _, _, old := m.search(i, name); old != nil {
		m.unlink(old)
	}
	size := sizeOfEntry(len(name), len(c.reply))
	if int64(size) > m.limit/16 {
		return
	}
	m.makeRoom(size)
	e, k := m.extend(i.label, size)
	e.write(i, name, c)
	m.live += weightOf(e)
	if displaced := m.index.add(k); displaced != 0 {
		m.live -= weightOf(m.follow(displaced))
	}
}

func weightOf(e entry) int64 { return int64(e.size() + indexShare) }

// drop removes all of an owner's entries that have a label.
func (m *Memory) drop(owner uint32, l label) (count int64) {
	for choice := range choices {
		b := m.index.bucketOf(l, choice)
		for n := range b {
			k := b[n].load()
			if k.label() != l || k == 0 {
				continue
			}
			if m.follow(k).id().owner == owner {
				m.unlink(&b[n])
				count++
			}
		}
	}
	return count
}

func (m *Memory) unlink(c *cell) {
	m.live -= weightOf(m.follow(c.load()))
	m.index.remove(c)
}

// extend returns room for an entry at the log's end, and the link that will lead there.
func (m *Memory) extend(l label, size int) (entry, link) {
	if m.filled+size > segmentSize {
		s := &segment{number: m.next & segmentMask, data: make([]byte, max(segmentSize, size))}
		m.placeOf(m.next).Store(s)
		m.next++
		m.filled = 0
		m.used += int64(len(s.data))
	}
	k := newLink(l, m.next-1, m.filled)
	m.filled += size
	m.used += indexShare
	return m.follow(k)[:size], k
}

func (m *Memory) makeRoom(size int) {
	needed := int64(max(segmentSize, size) + indexShare)
	for rescues := maxRescues; m.used+needed > m.limit; rescues-- {
		m.retireOldest(func(k link) bool { return rescues > 0 && k&wasRead != 0 })
	}
	if m.used > maxBloat*m.live+slack+needed && m.next-m.oldest > 1 {
		m.retireOldest(func(link) bool { return true })
	}
}

// retireOldest frees a segment, and copies the entries that deserve it to the log's end.
func (m *Memory) retireOldest(deserves func(link) bool) {
	s := m.placeOf(m.oldest).Load()
	for offset := 0; offset+headerSize <= len(s.data); {
		e := entry(s.data[offset:])
		if e.id().owner == 0 {
			break // The rest was never used.
		}
		_, k, c := m.search(e.id(), e.name())
		switch {
		case c == nil, k&^wasRead != newLink(e.id().label, s.number, offset): // It was dropped or replaced.
		case deserves(k):
			moved, to := m.extend(k.label(), e.size())
			copy(moved, e)
			c.store(to)
		default:
			m.unlink(c)
		}
		offset += e.size()
		m.used -= indexShare
	}
	m.placeOf(m.oldest).Store(nil)
	m.oldest++
	m.used -= int64(len(s.data))
}
