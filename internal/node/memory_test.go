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

func TestABusyHeapGetsMoreRoom(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name          string
		room, live    int64
		present, want int
	}{
		{"a quiet node", 8 * mib, 10 * mib, usualGrowth, 0},
		{"steady writes", 500 * mib, 25 * mib, usualGrowth, 2000},
		{"a small change", 500 * mib, 30 * mib, 2000, 2000},
		{"much in flight", 500 * mib, 400 * mib, 2000, 0},
		{"the writes have ended", 0, 25 * mib, 2000, 0},
	} {
		if got := growthFor(c.room, c.live, c.present); got != c.want {
			t.Errorf("%s: got %d, want %d", c.name, got, c.want)
		}
	}
}
