package catalog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func indexOf(t testing.TB, separators [][]byte) *index {
	x, err := newIndex(separators, make([]uint32, len(separators)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = x.memory.free() })
	return &x
}

func TestAnIndexFindsTheFirstSeparatorThatIsNoLess(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for count := 1; count < 200; count++ {
		families := 1 + rng.IntN(count) // Keys of one family have the same head.
		draw := func() []byte { return fmt.Appendf(nil, "%d-family-%d", rng.IntN(families), rng.IntN(100)) }
		var separators [][]byte
		for range count {
			separators = append(separators, draw())
		}
		slices.SortFunc(separators, bytes.Compare)
		x := indexOf(t, separators)
		for range 100 {
			key := draw()
			if want, _ := slices.BinarySearchFunc(separators[:count-1], key, bytes.Compare); x.search(key) != want {
				t.Fatalf("%s is in block %d of %d, not %d", key, want, count, x.search(key))
			}
		}
	}
}

// BenchmarkIndex has the indexes of 9 GB of files.
func BenchmarkIndex(b *testing.B) {
	const files, blocks = 1000, 2300
	var keys [][]byte
	for i := range blocks {
		keys = append(keys, fmt.Appendf(nil, "ent:%016d", i*45))
	}
	var all []*index
	for range files {
		all = append(all, indexOf(b, keys))
	}
	found := 0
	for b.Loop() {
		found = all[(found+rand.IntN(files))%files].search(keys[rand.IntN(blocks)])
	}
}
