package store

import (
	"sync/atomic"
	"time"
)

const (
	// maxRereads is for one set. A disk that makes 100,000 reads a second then takes 3 s for both.
	maxRereads = 150_000

	// Writes that read more in this time have a faster disk, and their sets need not be so small.
	minSetAge = time.Second

	rereadSampling = 64
	rereadBits     = 1 << 16
)

// rereads estimates how many different keys the writes of the open set have read.
//
// A start after a crash runs those writes again, with nothing in memory. So each of those keys
// then costs a read of the disk, even if it cost none the first time. The gatherer
// seals a set early to bound that. Plain SETs read nothing, and a hot counter counts once.
//
// Smaller sets cost more compactions. So a node whose data fits in memory keeps them whole.
type rereads struct {
	_       [64]byte // The applier writes here.
	sampled atomic.Int32
	seen    [rereadBits / 32]atomic.Uint32
	since   time.Time // belongs to the gatherer
}

func (r *rereads) note(hash uint64) {
	if hash%rereadSampling != 0 {
		return
	}
	i := hash / rereadSampling % rereadBits
	word, bit := &r.seen[i/32], uint32(1)<<(i%32)
	if word.Load()&bit == 0 {
		word.Or(bit)
		r.sampled.Add(1)
	}
}

func (r *rereads) areTooMany() bool {
	return r.sampled.Load() > maxRereads/rereadSampling && time.Since(r.since) > minSetAge
}

func (r *rereads) reset() {
	for i := range r.seen {
		r.seen[i].Store(0)
	}
	r.sampled.Store(0)
	r.since = time.Now()
}
