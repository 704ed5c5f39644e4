package table

import "testing"

func TestNoReadsKeepATableOverItsLimit(t *testing.T) {
	const limit = 16 << 20
	for _, size := range []int{100_000, 250_000, 1_000_000} {
		table := open(t, limit, 2)
		for i := range 8 * limit / size {
			put(t, table, i, valueOf(i, size))
			for j := range i + 1 {
				if hash, key := keyOf(j); !table.Knows(hash, key) && j%16 == i%16 {
					table.Fill(table.Ticket(), hash, key, valueOf(j, size))
				} else {
					table.GetPart(nil, hash, key, 0, 8)
				}
				if used := table.arena.used.Load() * pageSize; used > limit+table.slack()+int64(size) {
					t.Fatalf("%d bytes in use after %d values of %d", used, i, size)
				}
			}
		}
		checkStructure(t, table)
	}
}

func TestATableOverItsLimitSparesNothingAmongPins(t *testing.T) {
	const limit = 1 << 20
	table := open(t, limit, 1)
	table.notesUse.Store(true)
	for i := range 64 * sweepSteps {
		if hash, key := keyOf(i); i%4 == 0 {
			table.Fill(table.Ticket(), hash, key, valueOf(i, 8))
			get(table, i)
		} else {
			must(t, table.Put(1, hash, key, valueOf(i, 8)))
		}
	}
	table.Cede(limit)
	if !table.evict(1, 0) {
		t.Error("the sweeps have spared every entry that they could take")
	}
}
