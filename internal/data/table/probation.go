package table

import (
	"slices"
	"unsafe"
)

const (
	// Each line takes this part of the table, and no more than maxProbation of a shard. That
	// outlasts the time from a write's receipt until it runs, and from then until it is saved.
	probationShare = 10
	maxProbation   = 8 << 20

	// minNewcomers gives even very large values the time to be read.
	minNewcomers = 16

	dismissedTogether = minNewcomers

	// maxPinnedNewcomers ends one search for a newcomer to evict.
	maxPinnedNewcomers = 32

	entryOverhead = 20

	hauntsPerPage = pageSize / int(unsafe.Sizeof(haunt{}))
	ghostsPerPage = hauntsPerPage * len(haunt{})
)

// A probation keeps keys that are used once from pushing out those that are used again and again.
//
// A client that reads every key would otherwise turn the whole table over in seconds, and so would
// writes that fall evenly. So once the table has been full, a new key joins a short line, and is evicted
// when it comes to the front. If it was read, it leaves a ghost: 16 bits of its fingerprint. A key that
// comes back while its ghost lasts skips the line. Only such keys take room from the others.
//
//	new key ──► line ──► ghost ──► (comes back) ──► the rest of the shard, under the clock's hand
//
// This is S3-FIFO (Yang et al., 2023), except that reads in the line earn no place: a key that is
// fetched for a command is always read once more. So a key that turns popular misses twice.
//
// That is too slow when all the popular keys change. A [contest] notices it, and the line then keeps everything for a while.
//
// Written keys would hurry the fetched ones out, so they have lines of their own: one for each generation of [pins].
// In a single line, thousands that are pinned, or only seem so, would stand before those that may go. The clock's hand would
// then make the room, and a node that gets all of a cluster's writes and few of its reads would keep no hot set.
//
// A line has only fingerprints. If two keys share one, the wrong one may be evicted, which does no harm.
type probation struct {
	fetched line
	written [generations]line
	contest contest
	ghosts  []page // with about as many places as the shard had entries
}

type line struct {
	newcomers []newcomer // oldest first
	room      []newcomer // has those
	bytes     int
}

type newcomer struct {
	fingerprint fingerprint
	size        uint32
}

func (t *Table) probationSize() int {
	return int(min(t.room()/probationShare/int64(len(t.shards)), maxProbation))
}

// push allocates only while the line grows. The garbage collector could make it help, with the shard locked.
func (l *line) push(n newcomer) {
	if count := len(l.newcomers); count == cap(l.newcomers) {
		if len(l.room) <= count*5/4 {
			l.room = make([]newcomer, count*3/2+minNewcomers)
		}
		l.newcomers = l.room[:copy(l.room, l.newcomers)]
	}
	l.newcomers = append(l.newcomers, n)
	l.bytes += int(n.size)
}

func (l *line) pop() newcomer {
	n := l.newcomers[0]
	l.newcomers = l.newcomers[1:]
	l.bytes -= int(n.size)
	return n
}

func (l *line) exceeds(size int) bool { return l.bytes > size && len(l.newcomers) > minNewcomers }

func (p *probation) writtenBytes() (bytes int) {
	for g := range p.written {
		bytes += p.written[g].bytes
	}
	return bytes
}

// addWritten lets a line's oldest keys stay if the lines take half of the table. That has room then, or too many pins to choose.
func (p *probation) addWritten(g generation, n newcomer, lineSize int) {
	l := &p.written[g]
	l.push(n)
	others := p.writtenBytes() - l.bytes
	for l.exceeds(min(probationShare/2*lineSize, 2*maxProbation) - others) {
		l.pop()
	}
}

// nextWritten returns the line of written keys from which to evict, and the size to which it may shrink.
func (p *probation) nextWritten(lineSize int, pins *pins) (next *line, size int) {
	next = &p.written[0] // It is never pinned.
	for g := generation(1); g < generations; g++ {
		if l := &p.written[g]; l.bytes > next.bytes && !pins.holds(g) {
			next = l
		}
	}
	return next, lineSize - (p.writtenBytes() - next.bytes)
}

// admit follows the adding of an entry. A write leaves any ghost alone, since it is no sign that the key will be read.
func (s *shard) admit(g generation, f fingerprint, size, lineSize int) {
	p, n := &s.probation, newcomer{f, uint32(size + entryOverhead)}
	switch {
	case g != 0:
		p.addWritten(g, n, lineSize)
	case s.removeGhost(f):
		p.contest.noteReturn()
	default:
		for p.fetched.push(n); p.fetched.exceeds(2 * lineSize); { // The table has room, so they stay.
			p.fetched.pop()
		}
	}
}

// dismiss evicts up to want bytes from the front of a line, while that is over a size. It returns the bytes evicted.
func (s *shard) dismiss(l *line, want, size int, pins *pins, score *score) (freed int) {
	for taken, pinned := 0, 0; freed < want && pinned < maxPinnedNewcomers && l.exceeds(size); taken++ {
		n := l.pop()
		c, found := s.findEntry(n.fingerprint)
		if !found {
			continue
		}
		h := s.record(c.slot().address()).header()
		if pins.holds(h.generation()) || s.spares(n.fingerprint) {
			pinned++
			s.probation.written[h.generation()].push(n)
			continue
		}
		if l == &s.probation.fetched && s.reprieve(c, score) {
			if taken >= sweepSteps {
				break
			}
			continue
		}
		freed += s.removeEntry(c)
		if h.has(flagReferenced) {
			s.leaveGhost(n.fingerprint)
		}
	}
	return freed
}

func (s *shard) findEntry(f fingerprint) (_ cursor, found bool) {
	return s.find(f, func(at address) bool { return !s.record(at).header().has(flagPiece) })
}

// prefetchVictims overlaps the cache misses of the next few evictions, and takes them before the shard is locked for those.
func (s *shard) prefetchVictims(lineSize int, pins *pins) {
	var room [dismissedTogether]guess
	guesses := room[:0]
	s.mu.RLock()
	l, size := s.probation.nextWritten(lineSize, pins)
	if !l.exceeds(size) {
		l, size = &s.probation.fetched, lineSize
	}
	for i := 0; i < len(room) && l.exceeds(size); i++ {
		f := l.newcomers[i].fingerprint
		guesses = append(guesses, s.guess(f))
		if l == &s.probation.fetched {
			prefetch(unsafe.Pointer(s.hauntOf(f)))
		}
	}
	s.mu.RUnlock()
	s.arena.prefetch(guesses)
}

func (s *shard) removeGhost(f fingerprint) (found bool) {
	h := s.hauntOf(f)
	return h != nil && h.remove(ghostOf(f))
}

func (s *shard) leaveGhost(f fingerprint) {
	p := &s.probation
	if wanted := 1 + s.entries/ghostsPerPage; wanted > 2*len(p.ghosts) { // Growing loses all ghosts, so it is rare.
		for len(p.ghosts) < wanted {
			added, err := s.arena.alloc() // Whatever is in it is as good as ghosts of no key.
			if err != nil {
				break
			}
			p.ghosts = append(p.ghosts, added)
		}
	}
	if h := s.hauntOf(f); h != nil {
		h.add(ghostOf(f))
	}
}

// A haunt has the latest ghosts of a range of fingerprints, newest first.
type haunt [8]uint16

func ghostOf(f fingerprint) uint16 { return uint16(f >> (32 - fingerprintBits)) }

// hauntOf returns nil if there are no ghosts yet.
func (s *shard) hauntOf(f fingerprint) *haunt {
	pages := s.probation.ghosts
	if len(pages) == 0 {
		return nil
	}
	i := int(uint64(f) * uint64(len(pages)*hauntsPerPage) >> 32)
	return &(*[hauntsPerPage]haunt)(unsafe.Pointer(&s.arena.mem[pages[i/hauntsPerPage].address()]))[i%hauntsPerPage]
}

func (h *haunt) add(ghost uint16) {
	copy(h[1:], h[:])
	h[0] = ghost
}

func (h *haunt) remove(ghost uint16) (found bool) {
	i := slices.Index(h[:], ghost)
	if i >= 0 {
		copy(h[i:], h[i+1:])
		h[len(h)-1] = 0
	}
	return i >= 0
}
