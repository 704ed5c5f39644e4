package node

import "testing"

func TestHeapGrowsLessTheMoreOfItIsTokens(t *testing.T) {
	for _, c := range []struct {
		live, tokens int64
		want         int
	}{{0, 0, 400}, {100, 0, 400}, {100, 10, 400}, {100, 50, 200}, {100, 99, 50}, {100, 300, 50}} {
		if got := heapGrowth(c.live, c.tokens); got != c.want {
			t.Errorf("%d live, %d of tokens: %d%%, want %d%%", c.live, c.tokens, got, c.want)
		}
	}
}

func TestNoDefaultBoundIsBelowTheLeast(t *testing.T) {
	for _, c := range []struct{ given, machine, want int64 }{{0, 4096, 3072}, {0, 300, 256}, {0, 200, 0}, {256, 200, 256}} {
		if got, err := chooseBound(c.given<<20, c.machine<<20); got != c.want<<20 || (err != nil) != (c.want == 0) {
			t.Errorf("%+v: got %d MiB and %v", c, got>>20, err)
		}
	}
}
