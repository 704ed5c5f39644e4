package store

import (
	"fmt"
	"math"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
)

// evictFacts fills the table with keys of other shares until it evicts some.
func (d *driver) evictFacts() {
	for i := 0; !d.view.Load().table.Evicted(); i++ {
		if key := fmt.Appendf(nil, "session:%d", i); !d.Keeps(key, 0) {
			d.Shelf().Fill(key, gate.Hash(key), randomValue(2000))
		}
	}
}

// expectAbsent tries every way of reading.
func (d *driver) expectAbsent(keys []string) {
	d.t.Helper()
	summons := d.NewSummons()
	defer summons.Close()
	for _, name := range keys {
		key, hash := []byte(name), gate.Hash([]byte(name))
		summons.Ask(key, hash)
		d.BringIn([][]byte{key}, []uint64{hash})
		for way, get := range map[string]machine.Getter{"GetFromMemory": d.GetFromMemory, "GetAtOnce": d.GetAtOnce, "GetFromDisk": d.GetFromDisk} {
			if _, found, _ := get(nil, key, hash, math.MaxInt); found {
				d.t.Fatalf("%s finds %q", way, key)
			}
		}
	}
}

func TestClearedKeysStayAbsentWhileTheDiskStillHasThem(t *testing.T) {
	d := startPartial(t, "1/2", startWhole(t, 600))
	own, _ := d.firstKey(true)
	cleared := append([]string{string(own)}, commonKeys...)
	d.clear()
	d.put("bull:mail:2", []byte("later"))
	d.evictFacts()
	d.expectAbsent(cleared)

	c := cataloguer{store: d.Store}
	must(t, c.step())
	if d.view.Load().catalog.Load() != nil {
		t.Fatal("the files from before the Clear have a catalog")
	}

	d.save()
	eventually(t, "there is a catalog", func() bool { return d.view.Load().catalog.Load() != nil })
	d.expectAbsent(cleared)
	if value, _, _ := d.GetFromDisk(nil, []byte("bull:mail:2"), gate.Hash([]byte("bull:mail:2")), math.MaxInt); string(value) != "later" {
		t.Errorf("a later write has left %q", value)
	}
}

func TestAClosedTableSaysNothingOfAClearedView(t *testing.T) {
	d := startWhole(t, 1)
	d.clear()
	old := d.view.Load()
	d.put("k", []byte("v"))
	d.clear()
	eventually(t, "the table is closed", func() bool { return old.table.Len() == 0 })
	if _, _, known := old.get(nil, []byte("k"), gate.Hash([]byte("k")), math.MaxInt); known {
		t.Error("a key that went with its table passes for absent")
	}
}

func TestAClearThatIsNotSavedStopsTheStore(t *testing.T) {
	d := startWhole(t, 1)
	d.Clear(d.slot + 1)
	d.put("k", []byte("v"))
	defer func() {
		if recover() == nil {
			t.Error("a checkpoint has passed the Clear, with the old keys on disk")
		}
	}()
	d.save()
}
