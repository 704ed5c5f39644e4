package gate

import "github.com/perchdb/perch/internal/sys/prefetch"

// Warm overlaps the cache misses of marking keys. It is for the protocol's loop, which
// needs no lock to look at what it alone changes.
func (g *Gate) Warm(hashes []uint64) {
	for _, hash := range hashes {
		prefetch.Object(&g.words[g.bucket(hash)])
		prefetch.Object(&g.buckets[g.bucket(hash)])
		g.shard(hash).keys.Warm(hash)
	}
}

// WarmMarked follows Warm, for keys that are about to be unmarked.
func (g *Gate) WarmMarked(hashes []uint64) {
	for _, hash := range hashes {
		prefetch.Object(g.shard(hash).keys.Get(hash))
	}
}
