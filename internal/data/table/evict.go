package table

import "math/rand/v2"

const (
	// A write over the limit evicts evictFactor times its size, so that the
	// table shrinks back faster than it grew without any one write paying much.
	evictFactor = 4

	// A line gives up this much at once, so that the cache misses of a dozen entries can overlap.
	minDismissal = 1 << 10

	// A sweep is the work done under one lock. See Table.chances.
	sweepSteps = 256
	sweepBytes = 4 << 10

	// maxFruitlessSweeps ends the search when nearly everything is pinned.
	maxFruitlessSweeps = 4
)

// A hand is the position of a shard's CLOCK among its slabs.
type hand struct{ class, i int }

// reclaim evicts on behalf of a write of the given size.
func (t *Table) reclaim(written int) {
	if !t.notesUse.Load() {
		if t.excess() <= -t.limit/2 {
			return
		}
		t.notesUse.Store(true)
	}
	t.wakeEvictor()
	t.evict(evictFactor*(written+headerSize+granule), 0)
}

// evict frees up to so many bytes, while the table has less than slack to spare. It draws shards
// as keys fall on them, so each keeps its share. After one that has nothing to give it takes the
// next, since chance may empty a shard of large values, and would then draw that again.
func (t *Table) evict(want int, slack int64) (freedAll bool) {
	for fruitless, next := 0, -1; want > 0 && fruitless < maxFruitlessSweeps && t.excess() > -slack; {
		if freed := t.orphans.free(1); freed > 0 {
			want -= freed
			continue
		}
		if next < 0 {
			next = t.placeOf(rand.Uint64())
		}
		s := &t.shards[next]
		s.prefetchVictims(t.probationSize(), &t.pins)
		s.mu.Lock()
		freed := s.evict(min(want, sweepBytes), t.probationSize(), t.chances(), &t.pins, &t.score)
		if freed > 0 {
			// Set under the lock, so a Get that misses the entry sees this.
			t.evicted.Store(true)
			next = -1
		} else {
			fruitless++
			next = (next + 1) % len(t.shards)
		}
		s.mu.Unlock()
		want -= freed
	}
	return want <= 0
}

func (t *Table) excess() int64 { return t.arena.used.Load()*pageSize - t.room() }

// chances is how many referenced entries a sweep may spare, before any unpinned one will do. It is none once
// the table is over its limit by more than the evictor's slack. So no pattern of reads can keep it there.
func (t *Table) chances() int {
	if t.excess() > t.slack() {
		return 0
	}
	return sweepSteps / 2
}

// evict returns the bytes evicted.
func (s *shard) evict(want, lineSize, chances int, pins *pins, score *score) int {
	if freed := s.judge(pins, score); freed > 0 {
		return freed
	}
	p := &s.probation
	together := max(want, minDismissal)
	written, size := p.nextWritten(lineSize, pins)
	if freed := s.dismiss(written, together, size, pins, score); freed > 0 {
		return freed
	}
	// Fetched keys borrow the room that written ones leave. When writes begin, they take it back from those, and not from the hot set.
	borrowed := max(lineSize*3/4-p.writtenBytes(), 0)
	if freed := s.dismiss(&p.fetched, together, lineSize+borrowed, pins, score); freed > 0 {
		return freed
	}
	return s.sweep(want, chances, pins)
}

// sweep moves the hand until it has evicted want bytes or run out of steps, and
// returns the bytes evicted.
func (s *shard) sweep(want, chances int, pins *pins) (freed int) {
	for step := 0; step < sweepSteps && freed < want && s.entries > 0; step++ {
		at := s.advance(&s.hand)
		r := s.record(at)
		switch h := r.header(); {
		case h.has(flagPiece): // a hole
		case pins.holds(h.generation()) && h.has(flagReferenced):
			r.clear(flagReferenced)
		case pins.holds(h.generation()):
			s.obstruction += 2
		case h.has(flagReferenced) && chances > 0:
			chances--
			r.clear(flagReferenced | generationBits)
		case s.sparesRecord(r):
		default:
			s.obstruction--
			freed += s.removeEntry(s.cursorOf(at))
		}
	}
	return freed
}

// IsObstructed reports whether, since the last call, pins have kept over a third of the entries
// that were due for eviction. Most of those only seem pinned (see pins), and an Unpin would free them.
func (t *Table) IsObstructed() bool {
	sum := 0
	for i := range t.shards {
		s := &t.shards[i]
		s.mu.Lock()
		sum += s.obstruction
		s.obstruction = 0
		s.mu.Unlock()
	}
	return sum > sweepSteps*len(t.shards)
}

// advance returns the record under the hand and moves on. The record that fills
// an evicted one's place is usually the newest, and so gets a whole turn to be
// read. The shard must not be empty.
func (s *shard) advance(h *hand) address {
	for h.i >= s.slabs[h.class].count {
		*h = hand{class: (h.class + 1) % len(classSizes)}
	}
	h.i++
	return s.slabs[h.class].address(h.i - 1)
}
