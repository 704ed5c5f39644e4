package table

import (
	"math/rand/v2"
	"testing"
)

func TestRecentIsNeverTooEarlyAndSeldomLate(t *testing.T) {
	const perSlot, lag = 250, 20 // A keeper is 5,000 writes ahead.
	var r Recent
	r.Last(0)
	random, hashes, last := rand.New(rand.NewPCG(1, 1)), make([]uint64, 200_000), map[uint64]uint64{}
	for i := range hashes {
		hashes[i] = random.Uint64()
	}
	asked, late := 0, 0
	for slot := uint64(1); slot <= 2000; slot++ {
		for range perSlot {
			hash := hashes[random.IntN(len(hashes))]
			r.Note(slot, hash)
			last[hash] = slot
			hash = hashes[random.IntN(len(hashes))]
			got := r.Last(hash)
			if got < last[hash] {
				t.Fatalf("a key was written in slot %d, and seems unchanged since %d", last[hash], got)
			}
			if asked++; slot > 2*lag && got > slot-lag && last[hash] <= slot-lag {
				late++
			}
		}
	}
	if late > asked/200 {
		t.Errorf("%d of %d keys wrongly seem to have just changed", late, asked)
	}
}
