package lending

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/protocol/sublease"
)

const (
	shardTags = 1 << 16
	shards    = 1 << sublease.TagBits / shardTags

	// A shard lists this many tags at most. A search of more would miss the processor's cache too often.
	maxListed = 512
)

// A set of tags is safe for concurrent use. It takes two bytes for each tag up to two million, and never
// more than 32 MiB. No call does more than a microsecond's work, so the loop never waits long for a shard.
type set struct {
	shards [shards]shard
	bytes  atomic.Int64
}

// A shard has the low halves of the tags with one high half.
type shard struct {
	mu   sync.Mutex
	list []uint16             // sorted
	bits *[shardTags / 8]byte // in place of the list, once that has been full
}

func (s *set) lock(tag sublease.Tag) (*shard, uint16) {
	sh := &s.shards[tag/shardTags]
	sh.mu.Lock()
	return sh, uint16(tag % shardTags)
}

// flip reports whether a bit had to change.
func (sh *shard) flip(low uint16, to bool) (changed bool) {
	at, bit := &sh.bits[low/8], byte(1)<<(low%8)
	if changed = (*at&bit != 0) != to; changed {
		*at ^= bit
	}
	return changed
}

func (s *set) add(tag sublease.Tag) (added bool) {
	sh, low := s.lock(tag)
	defer sh.mu.Unlock()
	if len(sh.list) == maxListed {
		sh.bits = new([shardTags / 8]byte)
		for _, listed := range sh.list {
			sh.flip(listed, true)
		}
		s.bytes.Add(int64(len(sh.bits) - 2*cap(sh.list)))
		sh.list = nil
	}
	if sh.bits != nil {
		return sh.flip(low, true)
	}
	i, found := slices.BinarySearch(sh.list, low)
	if found {
		return false
	}
	room := cap(sh.list)
	sh.list = slices.Insert(sh.list, i, low)
	if grown := cap(sh.list) - room; grown > 0 {
		s.bytes.Add(int64(2 * grown))
	}
	return true
}

func (s *set) remove(tag sublease.Tag) (removed bool) {
	sh, low := s.lock(tag)
	defer sh.mu.Unlock()
	if sh.bits != nil {
		return sh.flip(low, false)
	}
	i, found := slices.BinarySearch(sh.list, low)
	if found {
		sh.list = slices.Delete(sh.list, i, i+1)
	}
	return found
}
