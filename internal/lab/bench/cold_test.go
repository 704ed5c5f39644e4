package bench

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestColdHasItsStatedMix(t *testing.T) {
	const requests = 200_000
	w := newWorkload(&Options{Workload: Cold, Keys: 1_000_000}, nil)
	rng := rand.New(rand.NewPCG(1, 1))
	near := func(what string, got, want float64) {
		if math.Abs(got-want) > 0.01 {
			t.Errorf("%s: got %.3f, want %.3f", what, got, want)
		}
	}
	var conditional, inFirstTenth float64
	for i := range requests {
		var ch change
		ch.key, _ = w.nextWrite(0, rng)
		ch.version = version(i)
		if ch.key.family() == matches || w.requiresKey(&ch) {
			conditional++
		}
		if f := w.keys[entitlements]; f.ranks.draw(rng) < f.size/10 {
			inFirstTenth++
		}
	}
	near("conditional writes", conditional/requests, 0.4)
	near("reads of the most popular tenth", inFirstTenth/requests, math.Pow(0.1, 1-flatExponent))

	readsOf := func(wanted key) (reads int) {
		for range requests {
			if w.nextRead(nil, 0, rng)[0] == wanted {
				reads++
			}
		}
		return reads
	}
	hottest := entitlements.key(0)
	before := readsOf(hottest)
	w.moved.Store(true)
	after, heir := readsOf(hottest), readsOf(w.keys.opposite(hottest))
	if after*10 >= before || heir*2 < before {
		t.Errorf("the hottest key had %d reads before the move and %d after, when its heir had %d", before, after, heir)
	}
}
