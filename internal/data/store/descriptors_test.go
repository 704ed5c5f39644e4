package store

import (
	"strings"
	"sync"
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

func TestTheLogsCompactionsFitInALowLimitOnOpenFiles(t *testing.T) {
	const limit = 1024
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: usual.Max}))
	defer func() { must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()
	disk := &descriptorCount{FS: vfs.NewMem()}
	d := start(t, testOptions(disk))
	for range 300 {
		d.fill(1, 10)
		must(t, d.log.db.Flush())
	}
	eventually(t, "a compaction", func() bool { return d.log.db.Metrics().Compact.DefaultCount > 0 })
	if most := disk.add(0); most > limit/5 {
		t.Errorf("the log had %d files open", most)
	}
}
