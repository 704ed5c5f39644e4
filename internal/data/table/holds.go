package table

import "sync/atomic"

const (
	// New holds are welcome while all together take a welcomeShare of the table, and at most maxWelcome.
	welcomeShare = 4
	maxWelcome   = 64 << 20

	// Values can turn out larger than was guessed, or grow. So entries are let go once holds take a keptShare of the table.
	// Firm ones may take firmExtra more, which is beyond what one command can read.
	keptShare = 2
	firmExtra = 96 << 20

	// holdOverhead is about what a held entry takes beside its key and value.
	holdOverhead = 64

	// The usual size is averaged over about so many keys that were held before they came. It leaves out those
	// of unusualSize, which come only when they are asked for by themselves.
	sizeMemory  = 256
	unusualSize = 64 << 10
)

// A Hold keeps some keys' entries from being evicted or removed, whether the table has them now or gets them later.
//
// They stay ordinary entries, which writes replace. So a hold cannot make a value stale, and no right answer rests on it.
type Hold struct {
	table  *Table
	isFirm bool
	places []heldPlace
}

type heldPlace struct {
	shard       *shard
	fingerprint fingerprint
}

// heldBytes is for all of a table's holds.
type heldBytes struct {
	all    atomic.Int64
	recent atomic.Int64 // sizeMemory times the usual size; an update may be lost
}

// A heldKey is in its shard's map, by fingerprint. If two keys share one, both are held.
type heldKey struct {
	holds, firmHolds int32
	size             int32 // zero once its entry has been let go
	isGuess          bool  // it has had no entry yet
}

// HoldingCost guesses what a Hold of so many keys would take, and reports whether it is welcome.
func (t *Table) HoldingCost(keys int) (bytes int64, isWelcome bool) {
	bytes = int64(keys) * t.held.guess()
	all := t.held.all.Load()
	return bytes, all == 0 || all+bytes <= min(t.room()/welcomeShare, maxWelcome)
}

func (h *heldBytes) guess() int64 {
	return max(h.recent.Load()/sizeMemory, holdOverhead) + holdOverhead
}

// Hold returns one that must be released once. The caller bounds what firm ones take.
func (t *Table) Hold(hashes []uint64, keys [][]byte, isFirm bool) *Hold {
	h := &Hold{table: t, isFirm: isFirm, places: make([]heldPlace, len(keys))}
	guess, added := t.held.guess(), int64(0)
	for i, key := range keys {
		s, f := t.locate(hashes[i], key)
		h.places[i] = heldPlace{s, f}
		s.mu.Lock()
		k := s.held.Get(uint64(f))
		if k.size == 0 {
			k.size, k.isGuess = int32(guess), true
			if c, found := s.lookup(f, key, 0); found {
				k.size, k.isGuess = int32(s.record(c.slot().address()).size()+holdOverhead), false
			}
			added += int64(k.size)
		}
		s.held.Put(uint64(f), k.counting(h, 1))
		s.hasHolds = true
		s.mu.Unlock()
	}
	t.held.all.Add(added)
	return h
}

func (k heldKey) counting(h *Hold, change int32) heldKey {
	if k.holds += change; h.isFirm {
		k.firmHolds += change
	}
	return k
}

// Bytes returns what the keys take now.
func (h *Hold) Bytes() (bytes int64) {
	for _, p := range h.places {
		p.shard.mu.RLock()
		bytes += int64(p.shard.held.Get(uint64(p.fingerprint)).size)
		p.shard.mu.RUnlock()
	}
	return bytes
}

// Release ends the hold.
func (h *Hold) Release() {
	var freed int64
	for _, p := range h.places {
		s, f := p.shard, uint64(p.fingerprint)
		s.mu.Lock()
		k := s.held.Get(f)
		if k.holds > 1 {
			s.held.Put(f, k.counting(h, -1))
		} else {
			s.held.Remove(f, k)
			s.hasHolds = s.held.Len() > 0
			freed += int64(k.size)
		}
		s.mu.Unlock()
	}
	h.table.held.all.Add(-freed)
}

// weigh follows a put, under the shard's lock.
func (t *Table) weigh(s *shard, f fingerprint, size int) {
	k := s.held.Get(uint64(f))
	if k.holds == 0 {
		return
	}
	if k.isGuess && size < unusualSize {
		sum := t.held.recent.Load()
		t.held.recent.Store(sum - sum/sizeMemory + int64(size))
	}
	t.resize(s, f, k, int32(size+holdOverhead))
}

func (t *Table) resize(s *shard, f fingerprint, k heldKey, size int32) {
	t.held.all.Add(int64(size - k.size))
	k.size, k.isGuess = size, false
	s.held.Put(uint64(f), k)
}

// spares reports whether an entry that would otherwise go is held. It needs the shard's lock.
func (s *shard) spares(f fingerprint) bool {
	k, t := s.held.Get(uint64(f)), s.table
	if k.size == 0 {
		return false
	}
	limit := t.room() / keptShare
	if k.firmHolds > 0 {
		limit += firmExtra
	}
	if t.held.all.Load() > limit {
		t.resize(s, f, k, 0)
		return false
	}
	return true
}

func (s *shard) sparesRecord(r record) bool {
	return s.hasHolds && s.spares(fingerprintOf(r.key()))
}
