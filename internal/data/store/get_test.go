package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/machine"
)

// coldKeys of coldSize are twice the memory.
const coldKeys, coldSize = 30_000, 1 << 10

func (d *driver) fillBeyondMemory() {
	d.fill(coldKeys, coldSize)
	d.awaitCatalog()
}

// awaitCatalog returns once the catalog has every save, and an index for every file.
func (d *driver) awaitCatalog() {
	v := d.view.Load()
	must(d.t, v.state.db.Flush())
	eventually(d.t, "a catalog", func() bool {
		d.unpinning.Lock()
		defer d.unpinning.Unlock()
		files := v.catalog.Load()
		return files != nil && v.pinned > d.slot && !files.IsRushed()
	})
}

func (d *driver) inMemory(key string) bool {
	return d.InMemory([][]byte{[]byte(key)}, []uint64{xxh3.HashString(key)})
}

func TestAnAbsentKeyCostsNoRead(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.fillBeyondMemory()
	d = d.restart()
	d.awaitCatalog()
	for i := range coldKeys {
		if value, found := d.read(keyOf(i) + "?"); found {
			t.Fatalf("found %.8q", value)
		}
	}
	if misses := d.Stats().Misses; misses > coldKeys/50 {
		t.Errorf("%d of %d absent keys were looked for in the files", misses, coldKeys)
	}
	d.expectReads(coldKeys)
}

// Pebble has these changes, but only in a write buffer.
func TestAChangeStaysInMemoryUntilTheCatalogHasIt(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.fillBeyondMemory()
	for i := range 100 {
		d.put(keyOf(2*i), nil)
		d.put(keyOf(2*i+1), fmt.Append(nil, "new ", i))
	}
	d.save()
	for range 2 {
		d.expectReads(coldKeys)
	}
}

// The deletion is unpinned while all data is in memory, and is still in a write buffer when that ends.
func TestTheFirstCatalogHasAllThatWasUnpinned(t *testing.T) {
	options := testOptions(vfs.NewMem())
	options.isCopy = true // so that the test is the only cataloguer
	d := start(t, options)
	eventually(t, "all data in memory", d.AllInMemory)
	v := d.view.Load()
	d.put("ban", []byte("old"))
	d.put("other", []byte("value"))
	d.save()
	must(t, v.state.db.Flush())
	d.put("ban", nil)
	d.save()
	v.table.Cede(d.options.tableSize())
	d.unpin()
	c := cataloguer{store: d.Store}
	defer func() { must(t, c.leave()) }()
	eventually(t, "a catalog", func() bool {
		c.isStale = true
		must(t, c.step())
		if value, found := d.read("ban"); found {
			t.Fatalf("%q came back", value)
		}
		return v.catalog.Load() != nil
	})

	d.put("other", []byte("newer"))
	d.clear()
	if files := d.catalogOf(v); files != nil {
		files.Release()
		t.Error("a replaced view still answers from its files")
	}
}

func TestAGatheredKeyOutlastsTheFirstEviction(t *testing.T) {
	options := gatherOptions(vfs.NewMem())
	options.isCopy = true // so that no cataloguer pins anything
	d := start(t, options).found()
	d.put(keyOf(0), []byte("gathered"))
	d.save()
	d.view.Load().table.Cede(d.options.tableSize())
	d.unpin()
	d.expectReads(1)
}

// readAnyWay takes one of the ways that a connection's read may.
func (s *Store) readAnyWay(key string) (string, bool) {
	if rand.IntN(2) == 0 {
		if value, found, known := s.GetAtOnce(nil, []byte(key), xxh3.HashString(key), math.MaxInt); known {
			return string(value), found
		}
	}
	return s.read(key)
}

func TestReadsOnlyMoveForwardBesideLoaders(t *testing.T) {
	const keys, padding, together = 3000, 8 << 10, 16
	w := &watch{make([]atomic.Int64, keys), make([]atomic.Int64, keys), padding}
	d := startIn(t, t.TempDir(), testOptions(vfs.Default))
	w.jump(1, func(i int, version int64) { w.write(d, i, version) }, d.save)
	var stop atomic.Bool
	var loader sync.WaitGroup
	defer loader.Wait()
	defer stop.Store(true)
	loader.Go(func() {
		summons := d.NewSummons()
		defer summons.Close()
		hasCome := func(i int) bool { return summons.Ask([]byte(keyOf(i)), xxh3.HashString(keyOf(i))) != machine.Coming }
		for !stop.Load() {
			coming := rand.Perm(keys)[:together]
			for len(coming) > 0 {
				d.misses.uncached.Store(wholeShare) // so that it bypasses the cache, and the readers mostly do not
				coming = slices.DeleteFunc(coming, hasCome)
				d.misses.uncached.Store(0)
				summons.Start()
				summons.Wait()
			}
			summons.Reset()
		}
	})
	w.during(t, d.Store, func() {
		w.churn(d, 1000)
		w.jump(0, func(int, int64) {}, d.clear)
		w.churn(d, 100)
	})
}
