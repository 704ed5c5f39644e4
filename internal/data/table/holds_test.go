package table

import (
	"bytes"
	"testing"
)

func hold(table *Table, first, count int, isFirm bool) *Hold {
	hashes, keys := make([]uint64, count), make([][]byte, count)
	for i := range count {
		hashes[i], keys[i] = keyOf(first + i)
	}
	return table.Hold(hashes, keys, isFirm)
}

func countKnown(table *Table, first, count int) (known int) {
	for i := range count {
		if table.Knows(keyOf(first + i)) {
			known++
		}
	}
	return known
}

// churn turns the table over, by keys that are read once and by keys that come back.
func churn(table *Table) {
	for first := 1 << 20; first < 1<<20+200_000; first += 10_000 {
		for range 3 {
			readAll(table, first, 10_000)
		}
	}
}

func TestHeldKeysStayAndFollowWritesUntilTheirLastRelease(t *testing.T) {
	const count = 1000
	table := open(t, 4<<20, 2)
	readAll(table, 0, count/2)
	first, second := hold(table, 0, count, false), hold(table, 0, count, true)
	churn(table)
	readAll(table, count/2, count/2)
	put(t, table, 0, []byte("new"))
	put(t, table, 1, nil)
	first.Release()
	churn(table)
	if known := countKnown(table, 0, count); known != count {
		t.Errorf("%d of %d held keys are left", known, count)
	}
	if value, _ := get(table, 0); !bytes.Equal(value, []byte("new")) {
		t.Errorf("a held key has %q after a write", value)
	}
	second.Release()
	churn(table)
	if known, held := countKnown(table, 0, count), table.held.all.Load(); known > count/2 || held != 0 {
		t.Errorf("after their release, %d keys are left, and holds take %d bytes", known, held)
	}
}

func TestOnlyFirmHoldsTakeATableBeyondItsLimit(t *testing.T) {
	const limit, count, size = 8 << 20, 200, 100_000
	for _, isFirm := range []bool{false, true} {
		table := open(t, limit, 1)
		h := hold(table, 0, count, isFirm)
		for i := range count {
			put(t, table, i, valueOf(i, size))
		}
		if _, isWelcome := table.HoldingCost(1); isWelcome {
			t.Error("another hold is welcome")
		}
		if known := countKnown(table, 0, count); isFirm && known < count || !isFirm && table.Bytes() > limit*5/4 {
			t.Errorf("firm is %v: %d keys are left, in %d bytes", isFirm, known, table.Bytes())
		}
		if h.Release(); table.held.all.Load() != 0 {
			t.Errorf("holds take %d bytes after the last", table.held.all.Load())
		}
	}
}

func TestLargeValuesDoNotMakeSmallOnesSeemCostly(t *testing.T) {
	table := open(t, 64<<20, 1)
	for i := range 1000 {
		h := hold(table, i%50, 1, false)
		put(t, table, i%50, valueOf(i, 500_000))
		h.Release()
	}
	h := hold(table, 1000, 1000, false)
	defer h.Release()
	for i := range 1000 {
		put(t, table, 1000+i, valueOf(i, 1000))
	}
	if bytes, isWelcome := table.HoldingCost(500); !isWelcome || bytes < 500*900 || bytes > 500*1200 {
		t.Errorf("500 values of 1,000 bytes are expected to take %d", bytes)
	}
}
