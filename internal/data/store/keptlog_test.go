package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestTheLogIsKeptUntilItIsBackedUp(t *testing.T) {
	d := pastAnOffer(t, vfs.NewMem())
	must(t, d.log.db.Flush())
	d.KeepLogAfter(999)
	if must(t, d.chores(time.Now().Add(resumeWindow))); d.hasEntry(101) || !d.hasEntry(1000) {
		t.Fatalf("the log has slot 101: %t, and slot 1000: %t", d.hasEntry(101), d.hasEntry(1000))
	}
	d.KeepLogAfter(2100)
	if must(t, d.chores(time.Now().Add(resumeWindow))); d.hasEntry(1000) {
		t.Fatal("the log is kept although it has been backed up")
	}
}

// fillingUp has room to spare, but less than twice the headroom.
type fillingUp struct{ vfs.FS }

func (fillingUp) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: minHeadroom * 3 / 2, TotalBytes: 1 << 40}, nil
}

func TestADiskThatFillsUpKeepsNoLogForTheBackups(t *testing.T) {
	d := pastAnOffer(t, fillingUp{vfs.NewMem()})
	d.KeepLogAfter(999)
	if must(t, d.chores(time.Now().Add(resumeWindow))); d.hasEntry(1000) {
		t.Fatal("the log is kept")
	}
}

// R37. A start has yet to say what it needs.
func TestAFullDiskKeepsTheLogThatKeepersNeed(t *testing.T) {
	options := spreadOptions(t, fillingUp{vfs.NewMem()}, "1/2")
	options.LogRetention = 16 << 10
	d := start(t, options)
	d.catchUp(startWhole(t, 10))
	first := d.slot + 1
	expect := func(kept wire.Slot) {
		t.Helper()
		must(t, d.log.db.Flush())
		if must(t, d.chores(time.Now())); !d.hasEntry(kept) || kept > first && d.hasEntry(first) {
			t.Fatalf("the log has slot %d: %t, and slot %d: %t", first, d.hasEntry(first), kept, d.hasEntry(kept))
		}
	}
	for i := range 400 {
		d.put(keyOf(i), randomValue(4<<10))
	}
	d.queued.Needed = first
	d.save()
	expect(first)
	d = d.restart()
	expect(first)
	d.queued.Needed = first + 200
	d.save()
	expect(first + 200)
}
