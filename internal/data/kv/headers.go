package kv

import (
	"sync"
	"sync/atomic"
)

const (
	// The state caches no value of largeRecord bytes for the sake of its header.
	largeRecord = 16 << 10

	maxLargeHeaderBytes = 4 << 20
	largeHeaderOverhead = 64
)

// largeHeaders has the headers of large values that were lately written or loaded. The disk
// cannot give a header without reading the whole value, and a DEL needs no more than that.
//
// Commands take a header from here in place of the state's, so it must never be stale. A loader
// may read a value just before a write replaces it. It therefore reserves the key's entry before
// it reads, and fills that entry afterwards. A write drops the entry once it has changed the state.
// So either the loader sees the new value, or it fills an entry that nobody can find.
type largeHeaders struct {
	mu    sync.Mutex
	byKey map[string]*largeHeader
	bytes atomic.Int64 // A write takes no lock while this is zero.
}

type largeHeader struct {
	header [maxRecordHeader]byte
	filled bool
}

// KeepHead implements facts.Heads.
func (m *Machine) KeepHead(key, head []byte, isCurrent func() bool) {
	h := &m.largeHeaders
	entry := h.reserve(key)
	isKept := isCurrent() && len(head) >= maxRecordHeader
	h.mu.Lock()
	defer h.mu.Unlock()
	if isKept {
		*entry = largeHeader{header: [maxRecordHeader]byte(head), filled: true}
	}
}

// HasHead implements facts.Heads.
func (m *Machine) HasHead(key []byte) bool { return m.largeHeaders.find(key) != nil }

// ForeignHead is for a read that has missed a key in memory. It answers if only a header is wanted, and a keeper has given that.
func (m *Machine) ForeignHead(dst, key []byte, hash uint64, limit int) (value []byte, isKnown bool) {
	if limit > maxRecordHeader || !m.isForeign(key, hash) {
		return dst, false
	}
	header := m.largeHeaders.find(key)
	return append(dst, header[:min(len(header), limit)]...), header != nil
}

// note must follow every change to the state.
func (h *largeHeaders) note(ch *change) {
	if len(ch.record) >= largeRecord {
		h.fill(ch.key, h.reserve(ch.key), ch.record)
	} else if h.bytes.Load() > 0 {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.drop(ch.key)
	}
}

// clear must follow a change to all of the state.
func (h *largeHeaders) clear() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.byKey = nil
	h.bytes.Store(0)
}

// reserve gives a key a new, empty entry. If there is no room, all others go.
func (h *largeHeaders) reserve(key []byte) *largeHeader {
	if h.bytes.Load() >= maxLargeHeaderBytes {
		h.clear()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byKey == nil {
		h.byKey = map[string]*largeHeader{}
	}
	h.bytes.Add(largeHeaderOverhead + int64(len(key)))
	h.drop(key)
	entry := &largeHeader{}
	h.byKey[string(key)] = entry
	return entry
}

// fill takes the start of a record that was read after its entry was reserved.
func (h *largeHeaders) fill(key []byte, entry *largeHeader, record []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(record) >= largeRecord {
		*entry = largeHeader{header: [maxRecordHeader]byte(record), filled: true}
	} else if h.byKey[string(key)] == entry {
		h.drop(key)
	}
}

// drop needs the lock.
func (h *largeHeaders) drop(key []byte) {
	if h.byKey[string(key)] != nil {
		delete(h.byKey, string(key))
		h.bytes.Add(-largeHeaderOverhead - int64(len(key)))
	}
}

// find returns a key's header, or nil.
func (h *largeHeaders) find(key []byte) []byte {
	if h.bytes.Load() == 0 {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if entry := h.byKey[string(key)]; entry != nil && entry.filled {
		return entry.header[:]
	}
	return nil
}
