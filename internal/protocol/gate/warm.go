package gate

// Warm overlaps the cache misses of marking or unmarking keys. It is for the
// protocol's loop, which needs no lock to look at what it alone changes.
func (g *Gate) Warm(keys [][]byte, hashes []uint64) {
	for i, hash := range hashes {
		g.word(hash).Load()
		g.bucket(keys[i]).changes.Load()
		id := g.id(keys[i])
		g.shard(id).keys.Warm(id)
	}
}
