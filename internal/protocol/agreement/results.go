package agreement

import (
	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A node remembers so many of its latest results, and so many of those at every sparseStep slots.
// The first kind serves a quiet log, and the second a busy one.
const (
	denseResults  = 1 << 12
	sparseResults = 1 << 13
	sparseStep    = 128
)

// results are what came of the latest slots.
type results struct {
	dense  [denseResults]result
	sparse [sparseResults]result
}

type result struct {
	slot wire.Slot
	hash uint64
}

func (all *results) note(slot wire.Slot, hash uint64) {
	all.dense[slot%denseResults] = result{slot, hash}
	if slot%sparseStep == 0 {
		all.sparse[slot/sparseStep%sparseResults] = result{slot, hash}
	}
}

func (all *results) at(slot wire.Slot) (hash uint64, known bool) {
	found := all.dense[slot%denseResults]
	if found.slot != slot {
		found = all.sparse[slot/sparseStep%sparseResults]
	}
	return found.hash, found.slot == slot
}

// HashChanges adds one slot's changes of keys to the running hash that checkpoints keep.
func HashChanges(hash uint64, mutations []machine.Mutation) uint64 {
	for i := range mutations {
		if m := &mutations[i]; m.Space == machine.Data {
			hash = mix(hash, xxh3.Hash(m.Key))
			hash = mix(hash, xxh3.Hash(m.Value))
		}
	}
	return hash
}

// mix adds a word to a running hash. It is part of the format of a checkpoint, and must never change.
// It can be undone, so two hashes that differ go on differing while the same words are added.
func mix(hash, word uint64) uint64 {
	hash = (hash ^ word) * 0x9e3779b97f4a7c15
	return hash ^ hash>>32
}
