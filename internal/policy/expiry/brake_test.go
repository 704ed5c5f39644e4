package expiry

import (
	"testing"
	"time"
)

var key = []byte("key")

// flood starts writes until the brake holds one, and returns how many it let through.
func flood(b *Brake, isLone bool) (count int) {
	for ; !b.Holds(isLone) && count < 1e6; count++ {
		b.Start(Weight(key))
	}
	return count
}

func TestWritersGoAtHalfTheRateAtWhichKeysEnd(t *testing.T) {
	var b Brake
	b.Review(2 * promise)
	for range 1000 {
		b.Removed(key)
	}
	if got := flood(&b, false); got != 500 {
		t.Fatalf("%d writes followed 1,000 keys that ended", got)
	}
	for range 500 {
		b.Finish(Weight(key))
		b.Added(key)
		b.Added(key) // by another node, which spent the same credit
	}
	for range 1200 {
		b.Removed(key)
	}
	if got := flood(&b, false); got != 100 {
		t.Fatalf("%d writes followed the debt of 500", got)
	}
	if b.Review(promise); b.Holds(false) {
		t.Fatal("it holds writes although keys end in time")
	}
}

func TestSomeWritesGoOnThoughNoKeyEnds(t *testing.T) {
	var b Brake
	b.Review(2 * promise)
	b.Earn(time.Second)
	if all, lone := flood(&b, false), flood(&b, true); all != 1024 || lone != 1024 {
		t.Fatalf("in a second, it let through %d writes of any kind and then %d lone ones", all, lone)
	}
}
