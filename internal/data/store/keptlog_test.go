package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
