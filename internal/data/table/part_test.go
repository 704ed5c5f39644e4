package table

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestAPartIsASliceOfTheValue(t *testing.T) {
	nearEdge := rapid.Custom(func(t *rapid.T) int {
		edge := pieceSize * rapid.IntRange(0, 2*piecesTogether+2).Draw(t, "pieces")
		return max(edge+rapid.IntRange(-2, 2).Draw(t, "beyond"), 0)
	})
	sizes := rapid.OneOf(nearEdge, rapid.IntRange(0, 100_000))
	bounds := rapid.OneOf(sizes, rapid.Just(math.MaxInt))
	table := open(t, 1<<30, 1)
	hash, key := keyOf(1)
	if part, size := table.GetPart(nil, hash, key, 0, 1); len(part) != 0 || size != 0 {
		t.Errorf("an unknown key has %q of %d bytes", part, size)
	}
	rapid.Check(t, func(t *rapid.T) {
		value := valueOf(1, sizes.Draw(t, "size"))
		put(t, table, 1, value)
		for range 20 {
			from, limit := bounds.Draw(t, "from"), bounds.Draw(t, "limit")
			want := value[min(from, len(value)):]
			want = want[:min(limit, len(want))]
			if got, size := table.GetPart([]byte("x"), hash, key, from, limit); size != len(value) || string(got) != "x"+string(want) {
				t.Fatalf("got %d bytes of %d, and not the right ones", len(got)-1, size)
			}
		}
	})
}
