package flat

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/sys/cpucache"
)

func TestAgainstGoMap(t *testing.T) {
	var m Map[int]
	model, rng := map[uint64]int{}, rand.New(rand.NewPCG(1, 2))
	for _, putsInHundred := range []int{90, 0, 50, 1} { // it grows and shrinks
		for range 200_000 {
			key, value := rng.Uint64N(5000), 1+rng.IntN(2)
			m.Warm(new(cpucache.Burst), key)
			want := model[key]
			if rng.IntN(100) < putsInHundred {
				if model[key] = value; m.Put(key, value) != want {
					t.Fatalf("Put(%d) did not return %d", key, want)
				}
			} else if removed := m.Remove(key, value); removed != (want == value) {
				t.Fatalf("Remove(%d, %d) of %d: %v", key, value, want, removed)
			} else if removed {
				delete(model, key)
			}
			if got := m.Get(key); got != model[key] {
				t.Fatalf("key %d has %d, not %d", key, got, model[key])
			}
		}
		if !slices.Equal(slices.Sorted(m.Values()), slices.Sorted(maps.Values(model))) || m.Len() != len(model) {
			t.Fatalf("%d keys, not %d", m.Len(), len(model))
		}
		if len(m.cells) > max(32*m.Len(), 1<<10) {
			t.Fatalf("%d cells for %d keys", len(m.cells), m.Len())
		}
	}
}
