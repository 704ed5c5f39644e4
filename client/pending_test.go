package client

import (
	"math/rand/v2"
	"testing"
)

// Replies come out of order, twice, and for tags that nobody waits for.
func TestPendingFindsEachCallOnce(t *testing.T) {
	var cn conn
	rng, want := rand.New(rand.NewPCG(1, 1)), map[uint64]*call{}
	for range 20_000 {
		var k *call
		if rng.IntN(10) > 0 {
			k = new(call)
		}
		last := cn.pending.lastTag
		tag := cn.pending.add(k)
		if tag <= last {
			t.Fatalf("tag %d came after %d", tag, last)
		}
		want[tag] = k
		for _, answered := range []uint64{tag - rng.Uint64N(3), tag - rng.Uint64N(3), rng.Uint64N(tag)} {
			if cn.pending.take(answered) != want[answered] {
				t.Fatalf("tag %d has the wrong call", answered)
			}
			delete(want, answered)
		}
	}
	cn.visitPending(func(a *attempt) {
		if tag := a.tag; cn.pending.take(tag) == want[tag] {
			delete(want, tag)
		}
	})
	for tag, k := range want {
		if k != nil {
			t.Fatalf("tag %d was not visited", tag)
		}
	}
}
