package cache

import (
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/perchdb/perch/internal/protocol/sublease"
)

// An example is the start of a key, drawn at random from one parent's latest hits. Each renewal names one. A node that
// went by its loans would see only the keys that miss, and the planner would take from it the ranges that always hit.
type example struct {
	chance atomic.Uint64 // that a hit is drawn, in parts of certainty
	key    atomic.Pointer[[]byte]
	_      cpu.CacheLinePad
}

const (
	certainty       = 1 << 32
	drawsPerRenewal = 2
)

// offer takes the keys of a hit, and any count that grows with each.
func (e *example) offer(count uint64, keys [][]byte) {
	if count*golden/certainty < e.chance.Load()*uint64(len(keys)) {
		e.keep(keys[rand.N(len(keys))])
	}
}

func (e *example) keep(key []byte) {
	e.key.Store(new(append([]byte{}, key[:min(len(key), sublease.MaxExample)]...)))
}

// take is given the number of hits since the last call. It returns nil if there were none, or none was ever drawn.
func (e *example) take(hits uint64) []byte {
	e.chance.Store(drawsPerRenewal * certainty / (hits + 1))
	if key := e.key.Load(); key != nil && hits > 0 {
		return *key
	}
	return nil
}
