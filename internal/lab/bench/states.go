package bench

import (
	"github.com/perchdb/perch/internal/sys/cpucache"
	"github.com/perchdb/perch/internal/sys/prefetch"
)

// maxArrayed is the most keys of a family whose states are in an array, which then takes 1 GiB.
const maxArrayed = 16 << 20

// arrange puts the states of the smaller families in arrays. A map has only the keys that are written, but each
// look misses the processor's cache three times in a row. In an array it misses once, and can be asked for ahead.
func (c *checker) arrange(keys keyspace) {
	c.arrays = make([][]keyState, len(keys))
	for f := range keys {
		size := keys[f].size
		if family(f) == bans {
			size /= banStride
		}
		if size <= maxArrayed {
			c.arrays[f] = make([]keyState, size)
		}
	}
}

// arrayed returns nil for a key whose state is in its shard's map.
func (c *checker) arrayed(k key) *keyState {
	f, place := k.family(), k.number()
	if f == bans {
		place /= banStride
	}
	if int(f) >= len(c.arrays) || place >= uint64(len(c.arrays[f])) || !k.writable() {
		return nil
	}
	return &c.arrays[f][place]
}

// keyState needs the lock of the key's shard, and so does setKeyState.
func (c *checker) keyState(s *shard, k key) keyState {
	if ks := c.arrayed(k); ks != nil {
		return *ks
	}
	return s.keys[k]
}

func (c *checker) setKeyState(s *shard, k key, to keyState) {
	if ks := c.arrayed(k); ks != nil {
		*ks = to
	} else {
		s.keys[k] = to
	}
}

// expect asks for the memory that a write to the key is about to need.
func (c *checker) expect(k key) {
	word, _ := c.tracked.place(k)
	cpucache.FetchValueToWrite(c.shardOf(k))
	prefetch.Value(word)
	if ks := c.arrayed(k); ks != nil {
		cpucache.FetchValueToWrite(ks)
	}
}
