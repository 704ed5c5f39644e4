package lending

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/perchdb/perch/internal/protocol/roster"
)

func spanOf(prefix string) roster.Span {
	start, end := roster.Interval(prefix)
	return roster.Span{Start: start, End: end}
}

func TestAnExtentHasEveryKeyThatWasAdded(t *testing.T) {
	const letters = "\x00\xffab:0123456789"
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		var keys [4][300][]byte
		var e extent
		var adders sync.WaitGroup
		for i := range keys {
			for j := range keys[i] {
				for range 12 - int(seed) + random.IntN(100) {
					keys[i][j] = append(keys[i][j], letters[random.IntN(2+int(seed))])
				}
			}
			adders.Go(func() {
				for _, key := range keys[i] {
					e.add(key)
				}
			})
		}
		adders.Wait()
		for i := range keys {
			for _, key := range keys[i] {
				if !e.overlaps(roster.Keys{{Start: string(key), End: string(key) + "\x00"}}) {
					t.Fatalf("seed %d: %q is missing", seed, key)
				}
			}
		}
		if len(e.load()) > maxPrefixes {
			t.Fatalf("seed %d: it has %d prefixes", seed, len(e.load()))
		}
	}
}

func TestLosingARangeEmptiesOnlyTheCachesThatBorrowedThere(t *testing.T) {
	p := newParent(t)
	visitor := p.Account("visitor", []string{""})
	ring := p.grant().Next.Ring
	visitorsRing := visitor.Grant(p.now, p.grant().Next).Next.Ring
	for i := range 20_000 {
		p.check(p.lend(fmt.Sprintf("ent:%d match:use:%x match:usw:%d", i*7919, uint32(i*2654435761), i)), "a key was not lent")
	}
	visitor.Lend(keysOf("match:euw:1"))
	p.open(forever, allKeys.Without(spanOf("match:euw:")))
	p.check(p.grant().Next.Ring == ring, "caches that had no key in the range were emptied")
	p.check(visitor.Grant(p.now, p.grant().Next).Next.Ring != visitorsRing, "a cache kept a key of the range")
	p.check(!p.lend("match:euw:2"), "a key of the range was lent afterwards")
}

func TestAKeyCountsForItsRangeEvenIfItsTagWasLent(t *testing.T) {
	p := newParent(t)
	ring := p.grant().Next.Ring
	kept, lost := twins("kept:", "lost:")
	p.check(p.lend(kept) && p.lend(lost), "a key was not lent")
	p.open(forever, allKeys.Without(spanOf("lost:")))
	p.check(p.grant().Next.Ring != ring, "a cache kept a key of the range")
}
