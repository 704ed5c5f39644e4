package cluster

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A disk is in memory, and knows what has been synced.
type disk struct {
	*vfs.MemFS

	// A MemFS takes its lock twice in three operations, and deadlocks if it is copied in between.
	copying sync.Mutex

	free atomic.Uint64 // the bytes that it claims to have left; zero for plenty
}

// newDisk returns one with an empty folder.
func newDisk(dir string) (*disk, error) {
	memory := vfs.NewCrashableMem()
	if err := memory.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	for ; dir != memory.PathDir(dir); dir = memory.PathDir(dir) {
		parent, err := memory.OpenDir(memory.PathDir(dir))
		if err != nil {
			return nil, err
		}
		if err := errors.Join(parent.Sync(), parent.Close()); err != nil {
			return nil, err
		}
	}
	return &disk{MemFS: memory}, nil
}

// afterCrash returns a copy with so many percent of what is unsynced. The crashed process goes on with the original.
func (d *disk) afterCrash(percent int) *disk {
	d.copying.Lock()
	defer d.copying.Unlock()
	return &disk{MemFS: d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(0, 0))})}
}

func (d *disk) Link(from, to string) error {
	d.copying.Lock()
	defer d.copying.Unlock()
	return d.MemFS.Link(from, to)
}

func (d *disk) Lock(name string) (io.Closer, error) {
	d.copying.Lock()
	defer d.copying.Unlock()
	return d.MemFS.Lock(name)
}

func (d *disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.copying.Lock()
	defer d.copying.Unlock()
	return d.MemFS.ReuseForWrite(from, to, category)
}

func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const total = 200 << 30
	free := cmp.Or(d.free.Load(), total/2)
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: total, UsedBytes: total - free}, nil
}
