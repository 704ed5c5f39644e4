package table

import "testing"

// read plays a client, and reports whether the key was in the table.
func read(table *Table, i int) bool {
	if _, ok := get(table, i); ok {
		return true
	}
	hash, key := keyOf(i)
	table.Fill(table.Ticket(), hash, key, valueOf(i, 33+i%64))
	get(table, i)
	return false
}

func readAll(table *Table, first, count int) (hits int) {
	for i := range count {
		if read(table, first+i) {
			hits++
		}
	}
	return hits
}

func TestTheHotSetOutlastsAScanAndFollowsAMove(t *testing.T) {
	const limit, hot, many = 4 << 20, 20_000, 200_000 // The hot keys are half of what fits.
	table := open(t, limit, 2)
	readAll(table, many, many)
	for _, first := range []int{0, hot, 2 * hot} {
		for pass := range 4 {
			readAll(table, first, hot)
			readAll(table, 3*many+first+pass*hot/4, hot/4) // other keys, which move the line on
		}
		readAll(table, many, many)
		for i := range many / 2 {
			put(t, table, 2*many+i, valueOf(i, 64))
		}
		if hits := readAll(table, first, hot); hits < hot*85/100 {
			t.Errorf("%d of the %d hot keys from %d are left", hits, hot, first)
		}
	}
	checkStructure(t, table)
}

func TestEvictionsVoidNoTicket(t *testing.T) {
	table := open(t, 1<<20, 1)
	ticket := table.Ticket()
	readAll(table, 1, 50_000)
	if hash, key := keyOf(0); !table.Evicted() || !table.Fill(ticket, hash, key, []byte("slow")) {
		t.Error("a value that took long to read was not kept")
	}
}

func TestPinsThatKeepOldEntriesAreNoticed(t *testing.T) {
	table := open(t, 1<<20, 1)
	for i := range 20_000 {
		put(t, table, i, valueOf(i, 64))
	}
	turnOver := func(first int) {
		for range 3 {
			readAll(table, first, 5000)
		}
	}
	hash, key := keyOf(0)
	unsaved := table.Highest() + 1
	for g := range generations - 2 { // two of the three
		table.pins.until[g+1].Store(unsaved)
	}
	must(t, table.Put(unsaved, hash, key, nil))
	if turnOver(100_000); !table.IsObstructed() {
		t.Error("the pins were not noticed")
	}
	table.Unpin(unsaved)
	if turnOver(200_000); table.IsObstructed() {
		t.Error("they are still in the way")
	}
}

func TestUnsavedWritesDoNotHurryAFetchedKeyOut(t *testing.T) {
	const limit, fetched = 4 << 20, 2000
	table := open(t, limit, 1)
	readAll(table, 100_000, 100_000)
	readAll(table, 0, fetched)
	for i := range limit / probationShare / 64 {
		hash, key := keyOf(300_000 + i)
		must(t, table.Put(1, hash, key, valueOf(i, 64)))
	}
	if hits := readAll(table, 0, fetched); hits < fetched/2 {
		t.Errorf("%d of %d keys are left", hits, fetched)
	}
}
