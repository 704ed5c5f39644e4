package table

import "github.com/perchdb/perch/internal/sys/prefetch"

const (
	// prefetchGroup keys have their misses in flight together.
	prefetchGroup = 32

	// typicalRecord is how much of a record is asked for.
	typicalRecord = 96
)

// Prefetch overlaps the cache misses of the Gets that are about to follow. It
// pays from a few keys to a few dozen.
//
// It takes no lock, so it may see an index in the middle of a change. That only makes it
// fetch the wrong memory.
func (t *Table) Prefetch(hashes []uint64, keys [][]byte) {
	var runs [prefetchGroup]run
	for len(hashes) > 0 {
		group := runs[:min(len(hashes), prefetchGroup)]
		for i := range group {
			s, f := t.locate(hashes[i], keys[i])
			if group[i] = s.peek(f); len(group[i].slots) > 0 {
				prefetch.Object(&group[i].slots[0])
			}
		}
		for _, r := range group {
			if at := r.address(); at != 0 && at < address(len(t.arena.mem)) {
				prefetch.Bytes(t.arena.mem[at:], typicalRecord)
			}
		}
		hashes, keys = hashes[len(group):], keys[len(group):]
	}
}
