package store

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestSortedKeysLeaveTheFirstLevelWithoutBeingCopied(t *testing.T) {
	const rounds, keys, size = 6, 100, 1 << 10
	d := start(t, testOptions(vfs.NewMem()))
	db := d.view.Load().state.db
	for i := range rounds * keys {
		if d.put(keyOf(i), randomValue(size)); i%keys == keys-1 {
			d.save()
			must(t, db.Flush())
			eventually(t, "the file to sink", func() bool { return db.Metrics().Levels[0].TablesSize < keys*size/2 })
		}
	}
	if copied := db.Metrics().Total().TableBytesCompacted; copied > keys*size/2 {
		t.Errorf("compactions wrote %d bytes", copied)
	}
}

// An import from several connections brings such keys. Each file overlaps the one before, and no other.
func TestKeysThatComeNearlyInOrderDoNotPutTheStoreBehind(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	state := d.view.Load().state
	for i := range 2 * d.options.easyDepth() {
		batch := state.db.NewBatch()
		for _, key := range []int{10 * i, 10*i + 15} {
			must(t, batch.Set(fmt.Appendf(nil, "\x00key%04d", key), []byte("value"), nil))
		}
		must(t, batch.Commit(pebble.NoSync))
		must(t, state.db.Flush())
	}
	if sublevels := state.db.Metrics().Levels[0].Sublevels; int(sublevels) <= d.options.easyDepth() {
		t.Fatalf("the first level has only %d sublevels", sublevels)
	}
	if depth := state.depth(); depth != 2 || d.buffersAreFilling() {
		t.Errorf("the store is behind, or its depth is %d and not 2", depth)
	}
}

func TestTheStoreSaysThatItIsBehindBeforeSavesWait(t *testing.T) {
	disk := make(chan struct{})
	unblock := sync.OnceFunc(func() { close(disk) })
	defer unblock()
	options := testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, statePrefix) && strings.HasSuffix(op.Path, ".sst") {
			<-disk
		}
		return nil
	})))
	d := start(t, options)
	const size = 1 << 10
	for i := range int(options.memtableSize()) * 5 / 2 / size {
		d.put(keyOf(i), randomValue(size))
		d.save() // this would hang if it waited for a flush
	}
	eventually(t, "the store to be behind", d.Behind)
	unblock()
	eventually(t, "the store to catch up", func() bool { return !d.Behind() })
}
