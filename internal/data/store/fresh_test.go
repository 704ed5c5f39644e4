package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type allocations struct {
	vfs.File
	ends []int64
}

func (a *allocations) Write(p []byte) (int, error) { return len(p), nil }

func (a *allocations) Preallocate(offset, length int64) error {
	a.ends = append(a.ends, (offset+length)>>10)
	return nil
}

func TestANewWriteAheadLogTakesItsSpaceInSteps(t *testing.T) {
	disk := &allocations{}
	file := &growingFile{File: disk}
	_ = file.Preallocate(0, 2500<<10)
	for range 5 {
		_, _ = file.Write(make([]byte, 1<<10))
	}
	if !slices.Equal(disk.ends, []int64{1025}) {
		t.Errorf("for 5 KiB it grew to %v KiB", disk.ends)
	}
	for range 3000 {
		_, _ = file.Write(make([]byte, 1<<10))
	}
	if !slices.Equal(disk.ends, []int64{1025, 2050, 2500}) {
		t.Errorf("it grew to %v KiB", disk.ends)
	}
}
