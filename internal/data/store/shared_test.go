package store

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
)

const sharedDiskSize = 520 << 20

// A sharedDisk has several stores, which know nothing of each other. It counts what they write and what they reserve.
type sharedDisk struct {
	vfs.FS
	mu       sync.Mutex
	free     int64
	reserved map[string]int64
}

func newSharedDisk() *sharedDisk {
	return &sharedDisk{FS: vfs.NewMem(), free: sharedDiskSize, reserved: map[string]int64{}}
}

func (d *sharedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return vfs.DiskUsage{TotalBytes: sharedDiskSize, AvailBytes: uint64(max(d.free, 0))}, nil
}

// leave has another program take all but so many bytes.
func (d *sharedDisk) leave(free int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.free = free
}

// reservedIn sums the files whose paths have some text.
func (d *sharedDisk) reservedIn(text string) (sum int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, size := range d.reserved {
		if strings.Contains(name, text) {
			sum += size
		}
	}
	return sum
}

func (d *sharedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return sharedFile{file, d, name}, err
}

func (d *sharedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category)
	return sharedFile{file, d, name}, err
}

func (d *sharedDisk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.free += d.reserved[name]
	delete(d.reserved, name)
	return d.FS.Remove(name)
}

type sharedFile struct {
	vfs.File
	disk *sharedDisk
	name string
}

func (f sharedFile) Preallocate(_, length int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if strings.Contains(f.name, reserveName) {
		f.disk.free -= length - f.disk.reserved[f.name]
		f.disk.reserved[f.name] = length
	}
	return nil
}

func (f sharedFile) Write(p []byte) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.disk.free < int64(len(p)) {
		return 0, syscall.ENOSPC
	}
	f.disk.free -= int64(len(p))
	return f.File.Write(p)
}

// share starts stores together, and waits until each has its cushion and some reserve.
func (d *sharedDisk) share(t *testing.T, count int) (stores []*driver) {
	options := testOptions(d)
	options.Memory = 1 << 30
	for i := range count {
		options.Node = fmt.Sprint("use-", i)
		stores = append(stores, startIn(t, fmt.Sprint(testDir, i), options))
	}
	eventually(t, "each store to own some space", func() bool {
		for _, s := range stores {
			if !s.cushion.IsWhole() || d.reservedIn(s.folder.dir+"/") == d.reservedIn(s.folder.dir+"/"+reserveName+".") {
				return false
			}
		}
		return true
	})
	return stores
}

func TestStoresThatCannotSeeEachOtherLeaveRoomForAllTheirBuffers(t *testing.T) {
	const unwritten = 200 << 20
	disk := newSharedDisk()
	stores := disk.share(t, 5)
	disk.leave(unwritten - disk.reservedIn(reserveName+"."))
	var buffers int64
	for _, d := range stores {
		if d.measureSpace(); d.Room() == machine.Ample {
			buffers += 2 * queuedMemtables * d.options.memtableSize()
		}
	}
	if buffers > unwritten {
		t.Errorf("stores that take writes may need %d MiB for their buffers, and %d are left", buffers>>20, unwritten>>20)
	}
}

func TestTheFlushesOfAllStoresFitInWhatCompactionsLeave(t *testing.T) {
	const databases = 2
	disk := newSharedDisk()
	var need, left int64
	for _, d := range disk.share(t, 5) {
		need += databases * min(d.space.bufferRoom.Load(), d.options.memtableSize())
		left = d.Stats().Headroom / compactionShare
	}
	if left += disk.reservedIn(reserveName + "."); need == 0 || need > left {
		t.Errorf("flushes may take %d bytes, and compactions leave %d", need, left)
	}
}

func TestWhatStoresOwnLeavesRoomForWrites(t *testing.T) {
	disk := newSharedDisk()
	stores := disk.share(t, 7)
	for _, d := range stores {
		d.Store.stop() // The test takes the rest of their steps.
		d.background.Wait()
	}
	for range 20 {
		for _, d := range stores {
			must(t, d.ownSpace(d.measureSpace()))
		}
	}
	for _, d := range stores {
		if d.measureSpace(); d.Room() != machine.Ample || d.space.free.Load() < d.space.headroom.Load()+sharedDiskSize/32 {
			t.Errorf("an empty store has %d MiB free, and wants %d", d.space.free.Load()>>20, d.space.headroom.Load()>>20)
		}
	}
}

func TestStoresFinishTheirWritesOnADiskThatOthersHaveFilled(t *testing.T) {
	disk := newSharedDisk()
	stores := disk.share(t, 5)
	reserve := disk.reservedIn(reserveName) - disk.reservedIn(reserveName+".")
	disk.leave(0)
	for _, d := range stores {
		for i := range 20 {
			d.put(keyOf(i), randomValue(100<<10))
			d.save()
		}
		must(t, d.log.db.Flush())
		d.awaitRoom(machine.Exhausted)
	}
	if left := disk.reservedIn(reserveName) - disk.reservedIn(reserveName+"."); left < reserve {
		t.Errorf("they used %d bytes of what is kept for their starts", reserve-left)
	}
	disk.leave(sharedDiskSize / 2)
	for _, d := range stores {
		eventually(t, "a whole cushion", d.cushion.IsWhole)
		d.restart().expectSaved(d.data)
	}
}
