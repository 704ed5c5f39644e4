package roster

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// After any orders, each key has that of its longest prefix with one. All differ here, and some are ended again.
func TestAWiderOrderKeepsEveryNarrowerOne(t *testing.T) {
	prefixes := []string{"", "a", "a\x00", "ab", "abc", "ab\xff", "b", "\xff", "\xff\xff"}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		v, orders := New(1, nil, Default()), map[string]order{}
		for step := range 12 {
			prefix := prefixes[random.IntN(len(prefixes))]
			c := wire.RosterChange{Responders: []string{wire.Everyone}, Budget: time.Duration(step + 1)}
			if random.IntN(2) == 0 {
				c = wire.RosterChange{Responders: []string{strings.Repeat("r", step+1)}, Pinned: true}
			}
			orders[prefix] = orderOf(wire.Range{Responders: c.Responders, Pinned: c.Pinned, Budget: c.Budget})
			if random.IntN(3) == 0 {
				c = Inherited(v.Ranges, prefix)
				delete(orders, prefix)
			}
			for _, span := range Governed(v.Ranges, prefix) {
				c.Start, c.End = span.Start, span.End
				v = v.WithRoster(&c)
			}
			for _, key := range append(prefixes, "a1", "ab1", "abd", "c") {
				var want order
				for length := range len(key) + 1 {
					if o, exists := orders[key[:length]]; exists {
						want = o
					}
				}
				if got := orderOf(v.Ranges[v.RangeOf([]byte(key))]); !got.equals(want) {
					t.Fatalf("seed %d: after an order for %q, %q has %v, and not %v", seed, prefix, key, got, want)
				}
			}
		}
	}
}
