package cache

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/resp"
)

func TestExamplesAreAFairSampleOfHits(t *testing.T) {
	f := newFamily(t, MinSize)
	f.lend(0, "MGET a b c d unread", "*5"+strings.Repeat(" $1 v", 5))
	seen := map[string]int{}
	for range 4000 {
		for range 8 { // always in one order, as an application's pipeline is
			f.Get([]byte("a"))
			f.Answer(nil, resp.V2, words("MGET b c"))
			var b Batch
			b.Add(words("GET d"))
			f.AnswerAll(&b, resp.V2)
		}
		_, hits := f.Ask(0)
		seen[string(f.Example(0, hits))]++
	}
	if min(seen["a"], seen["b"], seen["c"], seen["d"]) < 400 || seen["unread"] > 0 {
		t.Errorf("four keys had a quarter of the hits each, and the examples were %v", seen)
	}
}

func TestHasCopiesNoReply(t *testing.T) {
	f := newFamily(t, 64<<20)
	f.lend(0, "GET k", bulk(strings.Repeat("v", 1<<20)))
	for _, args := range [][][]byte{words("GET k"), words("MGET k")} {
		if allocations := testing.AllocsPerRun(100, func() { f.Has(args) }); allocations > 0 || !f.Has(args) {
			t.Errorf("%s took %v allocations, and got %v", args, allocations, f.Has(args))
		}
	}
}
