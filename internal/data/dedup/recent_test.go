package dedup

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestABusySessionKnowsItsRepeatsInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	all, q := sessions{byName: map[string]*session{}}, new(quotas)
	hasRun := map[uint64]bool{}
	next := uint64(3 * minRecentSpan)
	for i := range 60_000 {
		next += 2
		if i%15_000 == 14_999 {
			next += random.Uint64N(2 * minRecentSpan)
		}
		behind := random.Uint64N([]uint64{1, 100, 2 * minRecentSpan}[random.IntN(3)])
		w := &Write{Session: []byte("s"), Number: next - behind}
		if _, status := all.find(w); (status == Known) != hasRun[w.Number] {
			t.Fatalf("number %d has status %d", w.Number, status)
		} else if status == Unknown {
			all.add(w, []byte("+OK"), Charges{}, 1, q)
			hasRun[w.Number] = true
		}
	}
}

func TestABusySessionNeedsNoIndexForWritesThatPassEachOther(t *testing.T) {
	all, q := sessions{byName: map[string]*session{}}, new(quotas)
	for i := range uint64(3 * minRecentSpan) {
		w := &Write{Session: []byte("s"), Number: i ^ 0x55}
		all.find(w)
		all.add(w, []byte("+OK"), Charges{}, 1, q)
	}
	if cells := len(all.last.index.cells); cells > 4*minRepliesForRecent {
		t.Errorf("its index has %d cells", cells)
	}
}

func TestABusySessionNeedsNoIndexForWritesThatASlowNodeHasDelayed(t *testing.T) {
	all, q := sessions{byName: map[string]*session{}}, new(quotas)
	const delay = 3 * minRecentSpan
	write := func(number uint64) {
		w := &Write{Session: []byte("s"), Number: number}
		if _, status := all.find(w); status != Unknown {
			t.Fatalf("number %d has status %d", number, status)
		}
		all.add(w, []byte("+OK"), Charges{}, 1, q)
	}
	for i := uint64(0); i < 3*delay; i += 2 {
		if write(i); i >= delay {
			write(i - delay + 1)
		}
	}
	if cells := len(all.last.index.cells); cells > 0 {
		t.Errorf("its index has %d cells", cells)
	}
}

func TestARecentForgetsTheNumbersThatItPasses(t *testing.T) {
	for highest := range uint64(130) {
		for number := highest + 1; number < highest+200; number++ {
			r := slices.Repeat(recent{math.MaxUint64}, 8)
			r.note(number, highest)
			for n := range r.span() {
				if word, mask := r.bit(n); (*word&mask == 0) != (highest < n && n < number) {
					t.Fatalf("from %d to %d, the bit of %d is wrong", highest, number, n)
				}
			}
		}
	}
}
