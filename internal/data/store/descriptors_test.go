package store

import (
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A descriptorCount is a file system that counts the log's sorted files that are open for reading.
type descriptorCount struct {
	vfs.FS
	mu         sync.Mutex
	open, most int
}

func (c *descriptorCount) add(n int) (most int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open += n
	c.most = max(c.most, c.open)
	return c.most
}

func (c *descriptorCount) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil || c.PathBase(c.PathDir(name)) != logName || !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	c.add(1)
	return descriptor{file, c}, nil
}

type descriptor struct {
	vfs.File
	count *descriptorCount
}

func (d descriptor) Close() error {
	d.count.add(-1)
	return d.File.Close()
}

const lowFileLimit = 1024

func lowerFileLimit(t *testing.T) {
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: lowFileLimit, Max: usual.Max}))
	t.Cleanup(func() { must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) })
}

func TestTheLogsCompactionsFitInALowLimitOnOpenFiles(t *testing.T) {
	lowerFileLimit(t)
	disk := &descriptorCount{FS: vfs.NewMem()}
	d := start(t, testOptions(disk))
	for range 300 {
		d.fill(1, 10)
		must(t, d.log.db.Flush())
	}
	eventually(t, "a compaction", func() bool { return d.log.db.Metrics().Compact.DefaultCount > 0 })
	if most := disk.add(0); most > lowFileLimit/5 {
		t.Errorf("the log had %d files open", most)
	}
}

// A lateCompactions is a file system on which no compaction gets its output until resumed is closed.
type lateCompactions struct {
	vfs.FS
	resumed chan struct{}
}

func (l lateCompactions) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		<-l.resumed
	}
	return l.FS.Create(name, category)
}

func TestTheLogsCompactionsFitEvenIfTheyFallBehind(t *testing.T) {
	lowerFileLimit(t)
	late := lateCompactions{vfs.NewMem(), make(chan struct{})}
	disk := &descriptorCount{FS: late}
	d := start(t, testOptions(disk))
	var isWritten atomic.Bool
	go func() {
		defer isWritten.Store(true)
		for range 300 {
			d.fill(1, 10)
			must(t, d.log.db.Flush())
		}
	}()
	pile := func() int { return int(d.log.db.Metrics().Levels[0].Sublevels) }
	eventually(t, "the writes have ended or must wait", func() bool {
		return isWritten.Load() || pile() >= d.logOptions(true).L0StopWritesThreshold
	})
	close(late.resumed)
	eventually(t, "the compactions have caught up", func() bool { return isWritten.Load() && pile() < 32 })
	if most := disk.add(0); most > lowFileLimit/5 {
		t.Errorf("the log had %d files open", most)
	}
}
