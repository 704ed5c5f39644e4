package table

import (
	"math/bits"
	"unsafe"
)

const (
	// fetchedTogether is more misses than a processor keeps in flight.
	fetchedTogether = 64

	// Copying more than piecesTogether pieces would push the last of them out of the nearest cache.
	piecesTogether = 16
)

// A guess is where a key's slot may be.
type guess struct {
	leaf        *leaf // nil if the shard is empty
	home        int32
	fingerprint fingerprint
}

// Prefetch overlaps the cache misses of the Gets and Puts that are about to follow. It pays from two keys on.
//
// A key costs two misses, its slot and then its record. In a large table each also misses the processor's
// table of pages, which in a virtual machine takes longer still. They overlap only if little else lies
// between them, so each step here is a short loop over many keys, and takes no lock.
//
// A writer may be changing what Prefetch reads. Then it fetches the wrong memory, which costs only time.
func (t *Table) Prefetch(hashes []uint64, keys [][]byte) {
	var room [fetchedTogether]guess
	for len(keys) > 0 {
		guesses := room[:min(len(keys), len(room))]
		for i := range guesses {
			s, f := t.locate(hashes[i], keys[i])
			guesses[i] = s.guess(f)
		}
		t.arena.prefetch(guesses)
		keys = keys[len(guesses):]
		hashes = hashes[len(guesses):]
	}
}

// prefetchPieces is Prefetch for a large value's pieces in [first, end), which are at most piecesTogether.
func (s *shard) prefetchPieces(p pieces, first, end uint32) {
	var room [piecesTogether]guess
	guesses := room[:0]
	for i := first; i < end; i++ {
		key := p.key(i)
		guesses = append(guesses, s.guess(fingerprintOf(key[:])))
	}
	s.arena.prefetch(guesses)
}

// prefetch asks for the slots of some guesses, and then for their records.
func (a *arena) prefetch(guesses []guess) {
	var records [fetchedTogether]address
	for _, g := range guesses {
		if g.leaf != nil {
			prefetch(unsafe.Pointer(&g.leaf.slots[g.home]))
		}
	}
	for i, g := range guesses {
		records[i] = g.record()
	}
	for _, at := range records[:len(guesses)] {
		if at != 0 && at < address(len(a.mem)) {
			prefetch(unsafe.Pointer(&a.mem[at]))
		}
	}
}

// guess may find a page that is no longer a leaf. But every branch names some page of the arena.
//
//go:norace
func (x *index) guess(f fingerprint) guess {
	at := x.peekBranch(f)
	if at == nil {
		return guess{}
	}
	b := *at
	return guess{x.leaf(b.page), int32(home(f, b.depth)), f}
}

// peekBranch takes no lock, and returns nil if the index is empty.
func (x *index) peekBranch(f fingerprint) *branch {
	published := x.published.Load()
	if published == nil || len(*published) == 0 {
		return nil
	}
	depth := bits.TrailingZeros(uint(len(*published)))
	return &(*published)[f>>(32-depth)]
}

// record returns the likeliest address of the key's record, or zero.
func (g guess) record() address {
	if g.leaf == nil {
		return 0
	}
	for _, s := range g.leaf.slots[g.home:] {
		if s == 0 || s.fingerprint() > g.fingerprint {
			break
		}
		if s.fingerprint() == g.fingerprint {
			return s.address()
		}
	}
	return 0
}
