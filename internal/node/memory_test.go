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
