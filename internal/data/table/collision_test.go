package table

import "testing"

func TestKeysWithOneHashKeepToTheLimit(t *testing.T) {
	const limit = 64 << 20
	table, err := New(limit)
	must(t, err)
	defer func() { must(t, table.Close()) }()
	value := make([]byte, 1000)
	for i := range 3 * limit / len(value) {
		_, key := keyOf(i)
		table.Fill(table.Ticket(), 7, key, value)
	}
	if bytes := table.Bytes(); bytes > limit*5/4 {
		t.Errorf("the table takes %d bytes, and its limit is %d", bytes, limit)
	}
	for i := range table.shards {
		if entries := table.shards[i].entries; entries > table.Len()/2 {
			t.Errorf("one shard has %d of %d entries", entries, table.Len())
		}
	}
}
