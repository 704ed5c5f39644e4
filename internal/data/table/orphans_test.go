package table

import (
	"fmt"
	"testing"
)

func TestLargeValuesAreFreedAfterTheWritesThatDeleteThem(t *testing.T) {
	const count, size = 20, 1 << 20
	table, err := New(64 << 20)
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	putAll := func(prefix string, count int, value []byte) {
		for i := range count {
			if err := table.Put(1, uint64(i), fmt.Append(nil, prefix, i), value); err != nil {
				t.Fatal(err)
			}
		}
	}
	used := func() int { return int(table.arena.used.Load()) * pageSize }
	putAll("a", count, make([]byte, size))
	if putAll("a", count, nil); used() < count*size {
		t.Errorf("the writes freed all but %d bytes", used())
	}
	for range count {
		table.Unpin(1)
	}
	if used() > size {
		t.Errorf("%d bytes are never freed", used())
	}

	putAll("b", 50, make([]byte, size))
	putAll("b", 50, nil)
	if putAll("c", 50, make([]byte, size)); table.Evicted() || table.excess() > size {
		t.Errorf("a full table kept its orphans, and is %d bytes over", table.excess())
	}
}
