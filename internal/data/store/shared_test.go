package store

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/machine"
)

const sharedDiskSize, sharedDiskFree = 520 << 20, 200 << 20

type sharedDisk struct {
	vfs.FS
	free atomic.Uint64
}

func (d *sharedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: sharedDiskSize, AvailBytes: d.free.Load()}, nil
}

func TestStoresThatShareADiskLeaveRoomForAllTheirBuffers(t *testing.T) { shareADisk(t, 5) }

// Through a bind mount of its own, each counts only itself.
func TestStoresThatCannotSeeEachOtherLeaveRoomForAllTheirBuffers(t *testing.T) {
	knownbug.Shows(t, "nodes-behind-bind-mounts-fill-their-disk", "for their buffers", func(t *testing.T) { shareADisk(t, 1) })
}

func shareADisk(t *testing.T, counted int) {
	disk := &sharedDisk{FS: vfs.NewMem()}
	disk.free.Store(sharedDiskSize)
	options := testOptions(disk)
	options.Memory = 1 << 30
	options.Sharers = func() int { return counted }
	var stores []*driver
	for i := range 5 {
		options.Node = fmt.Sprint("use-", i)
		stores = append(stores, startIn(t, fmt.Sprint(testDir, i), options))
	}
	disk.free.Store(sharedDiskFree)
	var buffers int64
	for _, d := range stores {
		if d.measureSpace(); d.Room() == machine.Ample {
			buffers += 2 * queuedMemtables * d.options.memtableSize()
		}
	}
	if buffers > sharedDiskFree {
		t.Errorf("stores that take writes may need %d MiB for their buffers, and %d are free", buffers>>20, sharedDiskFree>>20)
	}
}

func TestTheFlushesOfAllSharersFitInWhatCompactionsLeave(t *testing.T) {
	const sharers, databases = 5, 2
	disk := &sharedDisk{FS: vfs.NewMem()}
	disk.free.Store(sharedDiskFree)
	options := testOptions(disk)
	options.Sharers = func() int { return sharers }
	d := start(t, options)
	if need, left := sharers*databases*d.space.bufferRoom.Load(), d.Stats().Headroom/compactionShare; need == 0 || need > left {
		t.Errorf("flushes may take %d bytes, and compactions leave %d", need, left)
	}
}

func TestAStoreThatSharesItsDiskMakesItsReserve(t *testing.T) {
	disk := &sharedDisk{FS: vfs.NewMem()}
	disk.free.Store(sharedDiskFree)
	options := testOptions(disk)
	options.Sharers = func() int { return 5 }
	start(t, options)
	eventually(t, "the reserve", func() bool {
		_, err := disk.Stat(disk.PathJoin(testDir, reserveName))
		return err == nil
	})
}
