package kv

import (
	"math"

	"github.com/perchdb/perch/internal/data/notice"
)

// A cache is a state that keeps only some of its keys in memory.
type cache interface {
	// InMemory guesses that reading these keys will not wait for the disk.
	InMemory(keys [][]byte, hashes []uint64) bool
}

func (m *Machine) inMemory(keys [][]byte, hashes []uint64) bool {
	return m.cache == nil || m.cache.InMemory(keys, hashes)
}

// NeedsDisk implements machine.Op.
//
// The account cannot bound the time spent on the disk, because nodes differ in what they have
// cached. A DEL of 2,000 keys that hold 1 MiB each is little work, but may read 2 GiB. So whatever the loaders
// have not fetched is read first, a key to a call, and the loop does other things in between. The op is next in the log
// by then, so nothing else can change its keys. It keeps their headers, which is all that DEL
// needs. Values that the command may read stay in the state's cache, up to the most that it could.
func (o *op) NeedsDisk(wantReply bool) bool {
	if o.headers != nil {
		return o.loaded < len(o.keys)
	}
	return !o.machine.inMemory(o.keys, o.hashes) && o.readsKeys(wantReply)
}

// Load goes on through the keys, as far as the first that is on disk.
func (o *op) Load() {
	m := o.machine
	if o.headers == nil {
		o.headers = map[string][]byte{}
		o.loadsValues = o.readsValues()
	}
	for onDisk := false; !onDisk && o.loaded < len(o.keys); o.loaded++ {
		i := o.loaded
		if o.blind() && !m.deadlines.keys.mayHave(o.hashes[i]) {
			continue
		}
		if header := m.largeHeaders.find(o.keys[i]); header != nil && !o.loadsValues {
			o.headers[string(o.keys[i])] = header
			continue
		}
		limit := maxRecordHeader
		onDisk = !m.inMemory(o.keys[i:i+1], o.hashes[i:i+1])
		if onDisk && o.loadsValues && o.loadedBytes < min(o.allowance, maxWork) {
			limit = math.MaxInt
		}
		record, _ := m.state.Get(m.peeked[:0], o.keys[i], o.hashes[i], limit)
		m.peeked = record
		o.loadedBytes += len(record)
		o.headers[string(o.keys[i])] = append([]byte(nil), record[:min(len(record), maxRecordHeader)]...)
	}
}

// readsValues reports whether the op may need more of its keys than their headers.
func (o *op) readsValues() bool {
	return o.command.IsTransaction() || tariffOf(o.command, o.args).perByte > 0
}

func (o *op) readsKeys(wantReply bool) bool {
	if o.command.Kind == Write {
		return !o.needsNoRead()
	}
	return o.command.Kind == Read && wantReply || o.isKeptRead()
}

// needsNoRead reports whether the op only overwrites keys that have no deadline.
func (o *op) needsNoRead() bool {
	if !o.blind() || o.machine.Events()&notice.New != 0 {
		return false
	}
	for _, hash := range o.hashes {
		if o.machine.deadlines.keys.mayHave(hash) {
			return false
		}
	}
	return true
}
