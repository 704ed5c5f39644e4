package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestClearedKeysLeaveTheFilesAfterARestart(t *testing.T) {
	const size, count = 1 << 10, 100
	for _, isFlushed := range []bool{false, true} {
		d := start(t, testOptions(vfs.NewMem()))
		for range 4 {
			d.fill(count, size)
			must(t, d.state().db.Flush())
		}
		d.clear()
		d.save()
		d.state().garbage.takeCleared() // The process ends before its chore comes round.
		if isFlushed {
			must(t, d.state().db.Flush())
		}
		d = d.restart()
		eventually(t, "the files to shrink", func() bool { return d.state().db.Metrics().Total().TablesSize < count*size/2 })
		eventually(t, "the next start to have nothing to do", func() bool {
			has, err := d.state().hasClearedKeys()
			return !has && err == nil
		})
	}
}
