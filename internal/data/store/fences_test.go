package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
)

func TestSetsAreCutAtTheSameKeys(t *testing.T) {
	const keys, size = 20_000, 100
	d := start(t, testOptions(vfs.NewMem()))
	d.fill(keys, size)
	state := d.view.Load().state
	must(t, state.db.Flush())
	random := rand.New(rand.NewPCG(1, 1))
	cut := func(first int, old fences) fences {
		c := cutter{state: state, width: keys / 2 * size / 8, old: old}
		c.begin(appendStateKey(nil, machine.Data, []byte(keyOf(first))))
		for i := first; i < first+keys*15/16; i += 1 + random.IntN(3) {
			if key := appendStateKey(nil, machine.Data, []byte(keyOf(i))); !c.takes(key) {
				c.begin(key)
			}
			c.size += size
		}
		return c.made
	}
	first := cut(0, nil)
	if second := cut(0, first); len(first) != 7 || !slices.EqualFunc(first, second, slices.Equal) {
		t.Errorf("the first set was cut at %q, and the second at %q", first, second)
	}
	if sorted := cut(2*keys, first); len(sorted) > 0 {
		t.Errorf("new keys were cut at %q", sorted)
	}
}

// Pebble hides the deletions of a file that was written for the last level, wherever that ends up.
func TestADeletionCountsAfterASortedImport(t *testing.T) {
	options := gatherOptions(vfs.NewMem())
	options.Memory = 128 << 20
	d := start(t, options).found()
	d.fill(5000, 1<<10)
	must(t, d.flush())
	if !d.state().getsLoneFiles {
		t.Fatal("the keys did not count as an import")
	}
	d.fill(1000, 1<<10)
	d.put(keyOf(2000), nil)
	d.save()
	d.expectSaved(d.data)
	d.restart().expectReads(5000)
}
