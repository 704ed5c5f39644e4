package bench

import "sync/atomic"

const (
	pageBits = 16
	pageSize = 1 << pageBits
)

// ownVersions has the state of each version that this generator has written, by its count.
//
// Ten minutes at 275,000 writes a second make 165 million. Here each takes 16 bytes, and is added next to the last.
// In maps they took three times that, and each cost misses of the cache, and a share of the maps' growth.
type ownVersions [1 << (32 - pageBits)]atomic.Pointer[[pageSize]ownVersion]

// An ownVersion is guarded by the lock of its key's shard.
type ownVersion struct {
	seen           instant
	key            atomic.Uint32 // its tag, or zero if the version has not been written
	void, replaced bool
}

// tag is never zero. Keys with the same tag have the same shard.
func (k key) tag() uint32 { return uint32(mix(uint64(k)))<<1 | 1 }

func (o *ownVersions) add(kv keyVersion) {
	page := &o[uint32(kv.version)>>pageBits]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new([pageSize]ownVersion))
	}
	own := &page.Load()[kv.version%pageSize]
	own.seen = never
	own.key.Store(kv.key.tag())
}

// find returns nil unless the version was written to that key.
func (o *ownVersions) find(kv keyVersion) *ownVersion {
	page := o[uint32(kv.version)>>pageBits].Load()
	if page == nil || page[kv.version%pageSize].key.Load() != kv.key.tag() {
		return nil
	}
	return &page[kv.version%pageSize]
}

// A versionRun is the next few versions of one sender. Senders that took turns would share the counter's cache line, and the versions' too.
type versionRun struct{ last, end uint32 }

func (c *checker) newVersion(run *versionRun) version {
	const length = 256
	if run.last == run.end {
		run.end = c.writes.Add(length)
		run.last = run.end - length
	}
	run.last++
	return c.writer | version(run.last)
}

func (c *checker) isOwn(v version) bool { return v>>32 == c.writer>>32 }

// stateOf needs the lock of the key's shard, and so does setState.
func (c *checker) stateOf(s *shard, kv keyVersion) (vs versionState, known bool) {
	if !c.isOwn(kv.version) {
		vs, known = s.versions[kv]
		return vs, known
	}
	own := c.own.find(kv)
	if own == nil {
		return vs, false
	}
	return versionState{own.seen, own.void, own.replaced}, true
}

// setState takes one of this generator's versions only if stateOf knows it.
func (c *checker) setState(s *shard, kv keyVersion, vs versionState) {
	if !c.isOwn(kv.version) {
		s.versions[kv] = vs
		return
	}
	own := c.own.find(kv)
	own.seen = vs.seen
	own.void = vs.void
	own.replaced = vs.replaced
}
