package store

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// shrinkingDisk is large, until other programs leave only so much of it free. It counts the space that files ask for.
type shrinkingDisk struct {
	vfs.FS
	free, preallocated atomic.Int64
}

func (d *shrinkingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: uint64(d.free.Load())}, nil
}

func (d *shrinkingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return countedFile{file, d}, err
}

type countedFile struct {
	vfs.File
	disk *shrinkingDisk
}

// Fd passes for a real file's, since Pebble preallocates no other.
func (f countedFile) Fd() uintptr { return 1 << 30 }

func (f countedFile) Preallocate(_, length int64) error {
	f.disk.preallocated.Add(length)
	return nil
}

// startAndCrowd starts a store with write buffers of 64 MiB, and then leaves it 300 MiB.
func startAndCrowd(t *testing.T) (*driver, *shrinkingDisk) {
	disk := &shrinkingDisk{FS: vfs.NewMem()}
	disk.free.Store(100 << 30)
	options := testOptions(disk)
	options.Memory, options.LogRetention = 8<<30, 1<<30
	d := start(t, options)
	disk.free.Store(300 << 20)
	eventually(t, "the headroom to shrink", func() bool { return d.Stats().Headroom == minHeadroom })
	return d, disk
}

func TestTheFirstWritesTakeLittleOfTheDisk(t *testing.T) {
	d, disk := startAndCrowd(t)
	for i := range 200 {
		d.put(keyOf(i), randomValue(10<<10))
		d.save()
	}
	if taken := disk.preallocated.Load(); taken > minHeadroom/exhaustedShare {
		t.Errorf("2 MB of writes took %d MiB of the disk", taken>>20)
	}
}

func TestWriteBuffersShrinkWithTheDisk(t *testing.T) {
	d, _ := startAndCrowd(t)
	for i := range 280 {
		d.put(keyOf(i), randomValue(100<<10))
		d.save()
	}
	eventually(t, "the write buffers to fit in the room for them", func() bool {
		return d.log.db.Metrics().WAL.Size+d.state().db.Metrics().WAL.Size <= minHeadroom/compactionShare
	})
}
