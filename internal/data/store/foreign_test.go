package store

import (
	"math"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func (d *driver) firstKey(isKept bool) (key []byte, hash uint64) {
	for i := 0; ; i++ {
		if key = []byte(keyOf(i)); d.Keeps(key, 0) == isKept {
			return key, gate.Hash(key)
		}
	}
}

// expectUnknown tries every way of reading.
func (d *driver) expectUnknown(key []byte, hash uint64) {
	d.t.Helper()
	keys, hashes := [][]byte{key}, []uint64{hash}
	for name, get := range map[string]machine.Getter{"GetFromMemory": d.GetFromMemory, "GetAtOnce": d.GetAtOnce, "GetFromDisk": d.GetFromDisk} {
		if _, found, known := get(nil, key, hash, math.MaxInt); found || known {
			d.t.Errorf("%s knows a foreign key", name)
		}
	}
	summons := d.NewSummons()
	defer summons.Close()
	if d.InMemory(keys, hashes) || d.LoadAtOnce(keys, hashes) || summons.Ask(key, hash) != machine.Away {
		d.t.Error("a foreign key seems to be in memory")
	}
	defer func() {
		if recover() == nil {
			d.t.Error("Get has answered for a foreign key")
		}
	}()
	d.Get(nil, key, hash, math.MaxInt)
}

func TestAMissOutsideTheShareIsNoAbsence(t *testing.T) {
	d := startPartial(t, "1/2", startWhole(t, 600))
	key, hash := d.firstKey(false)
	eventually(t, "the share is in memory", d.AllInMemory)
	d.expectUnknown(key, hash)

	for i := 0; !d.Overflows(); i++ {
		d.put(keyOf(1000+i), randomValue(100<<10))
		d.save()
	}
	eventually(t, "there is a catalog", func() bool { return d.view.Load().catalog.Load() != nil })
	d.expectUnknown(key, hash)

	eventually(t, "the table takes a fact", func() bool { return d.Shelf().Fill(key, hash, []byte("fact")) })
	if value, _, known := d.GetFromMemory(nil, key, hash, math.MaxInt); known && string(value) != "fact" {
		t.Errorf("the table has %q", value)
	}
}

func TestANewTableTakesNoFactFromBeforeIt(t *testing.T) {
	d := startPartial(t, "1/2", startWhole(t, 10))
	expectFloor := func(after string) {
		t.Helper()
		if floor := d.Shelf().Floor(); floor != d.slot {
			t.Errorf("after %s at slot %d, the floor is %d", after, d.slot, floor)
		}
	}
	expectFloor("an install")
	d.put("k", []byte("v"))
	d.save()
	d = d.restart()
	expectFloor("a start")
	d.slot++
	d.Clear(d.slot)
	expectFloor("a Clear")
}

func TestAFactYieldsToAChange(t *testing.T) {
	d := startPartial(t, "1/2", startWhole(t, 10))
	key, hash := d.firstKey(false)
	early := d.Shelf()
	d.put(string(key), []byte("changed"))
	d.Shelf().Fill(key, hash, []byte("fact"))
	if value, _, _ := d.GetFromMemory(nil, key, hash, math.MaxInt); string(value) != "changed" {
		t.Errorf("the table has %q", value)
	}

	d.put(string(key), nil)
	d.save()
	eventually(t, "the deletion is unpinned", func() bool { return d.Shelf().Floor() == d.slot && !d.InMemory([][]byte{key}, []uint64{hash}) })
	if early.Fill(key, hash, []byte("fact")) {
		t.Error("a shelf from before the deletion has taken a fact")
	}
}

func TestLastChangeIsNeverTooEarly(t *testing.T) {
	d := startWhole(t, 10)
	expect := func(key string, least, most wire.Slot) {
		t.Helper()
		if got := d.LastChange(gate.Hash([]byte(key))); got < least || got > most {
			t.Errorf("at slot %d, the last change of %s seems to be %d", d.slot, key, got)
		}
	}
	d.put("early", []byte("v"))
	early := d.slot
	expect("early", early, math.MaxUint64)
	d.put("next", []byte("v"))
	d.put("late", nil)
	expect("early", early, early+1)
	expect("late", d.slot, d.slot)
	d.clear()
	expect("early", d.slot, d.slot)
}

func TestUnpinningTrailsTheSavesWithinBounds(t *testing.T) {
	const tableSize = 16_000
	now := time.Now()
	for name, c := range map[string]struct {
		age   time.Duration
		bytes int64
		want  int
	}{"recent": {-time.Hour, 400, 0}, "old": {trailTime, 400, 2}, "large": {-time.Hour, 600, 1}} {
		at := now.Add(-c.age)
		trail := trail{saves: []trailedSave{{1, at, c.bytes}, {2, at, c.bytes}}, bytes: 2 * c.bytes}
		if got := trail.advance(tableSize); int(got) != c.want {
			t.Errorf("with %s saves, it unpins through %d", name, got)
		}
	}
}
