// Package sample draws random samples of the keys that a node's clients use, for
// the planner and for HOTKEYS.
package sample

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// LongestKey is how much of a key is kept, and so the longest prefix that the
	// planner can tell from another.
	LongestKey = 96

	// capacity bounds a sampler's keys between two calls of Take.
	capacity = 1024
)

// Dice are one goroutine's source of chance. Any value is a good seed.
type Dice uint64

// Roll returns 32 random bits, from a linear congruential generator.
func (d *Dice) Roll() uint32 {
	*d = *d*6364136223846793005 + 1442695040888963407
	return uint32(*d >> 32)
}

// Sampler keeps each key that it is offered with the same probability, and adapts
// that so as to keep a bounded number. The zero Sampler starts by keeping all.
//
// Each offer comes with a roll of the dice, and is kept if that reaches a bar. So
// a key that is passed over costs one load of a word that seldom changes, and
// writes nothing that is shared. Raising the bar thins out the keys kept so far
// just as if it had always been that high.
type Sampler struct {
	bar atomic.Uint32
	_   [60]byte // keeps the bar's cache line clean

	mu   sync.Mutex
	kept []drawn // all reach the bar

	recent [keptSamples]past // a ring
	taken  int
}

// A drawn key is stored in place, so that keeping it allocates nothing.
type drawn struct {
	key        [LongestKey]byte
	size, roll uint32
	isExample  bool // it stands for a read of some other key, which is not known
}

// Wants reports whether a key with this roll should be passed to Keep.
func (s *Sampler) Wants(roll uint32) bool { return roll >= s.bar.Load() }

// Keep copies a key into the sample.
func (s *Sampler) Keep(roll uint32, key []byte) { s.keep(roll, key, false) }

func (s *Sampler) keep(roll uint32, key []byte, isExample bool) {
	d := drawn{roll: roll, isExample: isExample}
	d.size = uint32(copy(d.key[:], key))
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.kept) >= capacity {
		s.thin(0.5)
	}
	if s.Wants(roll) && len(s.kept) < capacity {
		s.kept = append(s.kept, d)
	}
}

// Take returns a sample of at most limit keys, and starts the next.
func (s *Sampler) Take(limit int) wire.Sample {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.kept) > limit && s.bar.Load() < math.MaxUint32 {
		s.thin(0.9)
	}
	var sample wire.Sample
	last := past{weight: 1 / s.chance()}
	for _, d := range s.kept[:min(len(s.kept), limit)] {
		key := string(d.key[:d.size])
		if sample.Keys = append(sample.Keys, key); !d.isExample {
			last.keys = append(last.keys, key)
		}
	}
	s.recent[s.taken%keptSamples] = last
	s.taken++
	sample.Of = uint64(math.Round(float64(len(sample.Keys)) / s.chance()))
	if len(sample.Keys) < limit/8 { // too few to tell the rate by
		s.setChance(1)
	} else {
		s.setChance(s.chance() * float64(limit) / float64(len(sample.Keys)+1))
	}
	s.kept = s.kept[:0]
	return sample
}

func (s *Sampler) thin(factor float64) {
	s.setChance(s.chance() * factor)
	s.kept = slices.DeleteFunc(s.kept, func(d drawn) bool { return !s.Wants(d.roll) })
}

const rolls = 1 << 32

func (s *Sampler) chance() float64 { return 1 - float64(s.bar.Load())/rolls }

func (s *Sampler) setChance(chance float64) {
	s.bar.Store(uint32(rolls - min(max(uint64(chance*rolls), 1), rolls)))
}

// Reads samples the reads that clients ask of one node. Those that it must forward
// have a sampler to themselves, so that while they are few all of them are seen.
type Reads struct {
	Local, Forwarded Sampler
}

// Note is on the read path.
func (r *Reads) Note(dice *Dice, keys [][]byte, forwarded bool) {
	s := &r.Local
	if forwarded {
		s = &r.Forwarded
	}
	for _, key := range keys {
		if roll := dice.Roll(); s.Wants(roll) {
			s.Keep(roll, key)
		}
	}
}

// maxHits bounds the work of one call of NoteHits. That is 300,000 reads a second for each cache.
const maxHits = 4 << 10

// NoteHits counts the reads that a cache has answered as local ones. example
// turns a random number into one of the cache's keys, or nil if it has none.
func (r *Reads) NoteHits(dice *Dice, hits int64, example func(uint32) []byte) {
	for range min(hits, maxHits) {
		roll := dice.Roll()
		if !r.Local.Wants(roll) {
			continue
		}
		key := example(dice.Roll())
		if key == nil {
			return
		}
		r.Local.keep(roll, key, true)
	}
}
