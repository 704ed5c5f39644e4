package gate

import "sync/atomic"

// Warm overlaps the cache misses of marking or unmarking keys. It is for the
// protocol's loop, which needs no lock to look at what it alone changes.
func (g *Gate) Warm(keys [][]byte, hashes []uint64) {
	for i, hash := range hashes {
		g.words[g.bucket(hash)].Load()
		atomic.LoadUint32(&g.buckets[g.bucket(hash)].marks) // a plain load would be optimized away
		id := g.id(keys[i])
		g.shard(id).keys.Warm(id)
	}
}
