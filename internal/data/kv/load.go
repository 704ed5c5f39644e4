package kv

import (
	"slices"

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

// readsValues reports whether the op may need more of its keys than their headers.
func (o *op) readsValues() bool {
	return o.command.IsTransaction() || tariffOf(o.command, o.args).perByte > 0
}

// ReadsOnlyValues reports whether the command needs the whole value of each of its keys, and not just some of their heads.
func (c *Command) ReadsOnlyValues(args [][]byte) bool {
	if !c.IsTransaction() {
		return tariffOf(c, args).perByte > 0
	}
	return !slices.Contains(headsOnlyOf(args, 0), true)
}

// headsOnlyOf says of each key of a transaction that its step needs no more than the head.
func headsOnlyOf(args [][]byte, keys int) []bool {
	list := make([]bool, 0, keys)
	for command, step := range steps(args) {
		isHeadOnly := tariffOf(command, step).perByte == 0
		for range command.Keys.Of(step) {
			list = append(list, isHeadOnly)
		}
	}
	return list
}

func (o *op) readsKeys(wantReply bool) bool {
	if o.command.Kind == Write {
		return !o.needsNoRead()
	}
	return o.command.Kind == Read && wantReply || o.isKeptRead()
}

// needsNoRead reports whether the op only overwrites keys that have no deadline.
func (o *op) needsNoRead() bool {
	return o.blind() && o.machine.mayOverwriteUnread(o.hashes...)
}

func (m *Machine) mayOverwriteUnread(hashes ...uint64) bool {
	if m.Events()&notice.New != 0 {
		return false
	}
	for _, hash := range hashes {
		if m.deadlines.keys.mayHave(hash) {
			return false
		}
	}
	return true
}
