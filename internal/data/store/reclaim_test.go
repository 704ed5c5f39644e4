package store

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
)

func TestDroppedRecordsGiveTheirSpaceBack(t *testing.T) {
	const size, count, kept = 8 << 10, 400, 40
	options := testOptions(vfs.NewMem())
	options.LogRetention = 4 * size * count // so that only the last write makes it due
	d := start(t, options)
	key := func(n int) []byte { return binary.BigEndian.AppendUint64([]byte{'s'}, uint64(n)) }
	for n := range count {
		if d.slot++; n == count-1 {
			d.settle(machine.Mutation{Space: machine.Records, Ranged: true, Key: key(0), End: key(count - kept)})
		}
		d.settle(machine.Mutation{Space: machine.Records, Key: key(n), Value: randomValue(size)})
		d.save()
	}
	eventually(t, "the files to shrink", func() bool {
		levels, err := d.view.Load().state.db.SSTables()
		must(t, err)
		var bytes uint64
		for _, file := range slices.Concat(levels...) {
			bytes += file.Size
		}
		return bytes < 2*kept*size
	})
	if left := len(d.contents(machine.Records)); left != kept {
		t.Fatalf("%d records are left, not %d", left, kept)
	}
}

// Backups and snapshots are copies of the files, so they would have all of it too.
func TestClearedKeysLeaveTheFirstLevel(t *testing.T) {
	const size, count = 1 << 10, 100
	d := start(t, testOptions(vfs.NewMem()))
	for range 4 {
		d.fill(count, size)
		must(t, d.state().db.Flush())
	}
	d.clear()
	d.save()
	must(t, d.state().db.Flush())
	eventually(t, "the files to shrink", func() bool { return d.state().db.Metrics().Total().TablesSize < count*size/2 })
}
