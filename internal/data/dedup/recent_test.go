package dedup

import (
	"math/rand/v2"
	"testing"
)

func TestABusySessionKnowsItsRepeatsInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	all, q := sessions{byName: map[string]*session{}}, new(quotas)
	hasRun := map[uint64]bool{}
	next := uint64(3 * recentSpan)
	for i := range 60_000 {
		next += 2
		if i%15_000 == 14_999 {
			next += random.Uint64N(2 * recentSpan)
		}
		behind := random.Uint64N([]uint64{1, 100, 2 * recentSpan}[random.IntN(3)])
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
	for i := range uint64(3 * recentSpan) {
		w := &Write{Session: []byte("s"), Number: i ^ 0x55}
		all.find(w)
		all.add(w, []byte("+OK"), Charges{}, 1, q)
	}
	if cells := len(all.last.index.cells); cells > 4*minRepliesForRecent {
		t.Errorf("its index has %d cells", cells)
	}
}
