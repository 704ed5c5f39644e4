package sample

import (
	"cmp"
	"math"
	"slices"
)

const (
	// keptSamples is how many of its last samples a Sampler remembers. At the planner's interval they span 10 s.
	keptSamples = 20

	// A key that was drawn fewer times may be a cold one that was lucky.
	minDraws = 3
)

// A past sample shares its keys with the one that Take returned, so it costs the read path nothing.
type past struct {
	keys   []string
	weight float64 // the uses that each stands for
}

// A HotKey is a key with estimates of its recent uses.
type HotKey struct {
	Key           string // at most LongestKey bytes of it
	Reads, Writes int64
}

// Hottest returns the keys that stand out in the recent samples, busiest first.
func Hottest(reads *Reads, writes *Sampler) (hot []HotKey) {
	read, written := uses(&reads.Local, &reads.Forwarded), uses(writes)
	for key, count := range read {
		hot = append(hot, HotKey{key, count, written[key]})
		delete(written, key)
	}
	for key, count := range written {
		hot = append(hot, HotKey{Key: key, Writes: count})
	}
	slices.SortFunc(hot, func(a, b HotKey) int {
		return cmp.Or(cmp.Compare(b.Reads+b.Writes, a.Reads+a.Writes), cmp.Compare(a.Key, b.Key))
	})
	return hot
}

// uses estimates how often each key was offered to some samplers, if it was drawn often enough to tell.
func uses(samplers ...*Sampler) map[string]int64 {
	type tally struct {
		draws  int
		weight float64
	}
	tallies := map[string]tally{}
	for _, s := range samplers {
		s.mu.Lock()
		recent := s.recent
		s.mu.Unlock()
		for _, p := range recent {
			for _, key := range p.keys {
				t := tallies[key]
				tallies[key] = tally{t.draws + 1, t.weight + p.weight}
			}
		}
	}
	counts := map[string]int64{}
	for key, t := range tallies {
		if isExact := t.weight == float64(t.draws); isExact || t.draws >= minDraws {
			counts[key] = int64(math.Round(t.weight))
		}
	}
	return counts
}
