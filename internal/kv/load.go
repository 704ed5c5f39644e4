package kv

import "bytes"

// A cache is a state that keeps only some of its keys in memory.
type cache interface {
	// InMemory guesses that reading these keys will not wait for the disk.
	InMemory(keys [][]byte, hashes []uint64) bool
}

func (m *Machine) inMemory(keys [][]byte, hashes []uint64) bool {
	return m.cache == nil || m.cache.InMemory(keys, hashes)
}

// largeHeaders has the headers of large values that were written since the node started, as far
// as there is room. The disk cannot give a header without reading the whole value. Commands go
// on meanwhile, but a SCAN or a read of the log waits for all that came before it.
type largeHeaders struct {
	byKey map[string][maxRecordHeader]byte
	bytes int
}

const (
	largeRecord         = 64 << 10
	maxLargeHeaderBytes = 4 << 20
	largeHeaderOverhead = 64
)

// note must see every change.
func (h *largeHeaders) note(ch change) {
	if _, known := h.byKey[string(ch.key)]; known {
		delete(h.byKey, string(ch.key))
		h.bytes -= largeHeaderOverhead + len(ch.key)
	}
	if len(ch.record) < largeRecord || h.bytes >= maxLargeHeaderBytes {
		return
	}
	if h.byKey == nil {
		h.byKey = map[string][maxRecordHeader]byte{}
	}
	h.byKey[string(ch.key)] = [maxRecordHeader]byte(ch.record)
	h.bytes += largeHeaderOverhead + len(ch.key)
}

// of returns the headers that are known of some keys, or nil.
func (h *largeHeaders) of(keys [][]byte) (headers map[string][]byte) {
	for _, key := range keys {
		header, known := h.byKey[string(key)]
		if !known {
			continue
		}
		if headers == nil {
			headers = map[string][]byte{}
		}
		headers[string(key)] = bytes.Clone(header[:])
	}
	return headers
}

// needsNoRead reports whether the op only overwrites keys that have no deadline.
func (o *op) needsNoRead() bool {
	if !o.blind() {
		return false
	}
	for _, hash := range o.hashes {
		if o.machine.deadlines.keys.mayHave(hash) {
			return false
		}
	}
	return true
}
