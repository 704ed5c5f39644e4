package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
)

func TestOnlyDataFarBeyondTheTableIsLoadedAtLeisure(t *testing.T) {
	for keys, isOutsized := range map[int]bool{150: false, 1000: true} {
		options := testOptions(vfs.NewMem())
		options.TableSize = 1 << 20
		d := start(t, options)
		d.fill(keys, 8<<10)
		must(t, d.flush())
		lower, upper := bounds(machine.Data, nil, nil)
		must(t, d.compact(d.view.Load().state.db, lower, upper))
		d = d.restart()
		eventually(t, "the end of warming", func() bool { return !d.Warming() })
		if got := d.view.Load().isOutsized.Load(); got != isOutsized || !d.Overflows() {
			t.Errorf("%d keys seem outsized: %v", keys, got)
		}
	}
}

func TestDataThatOnlySeemsOutsizedIsLoadedAllTheSame(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.fill(100, 100)
	d = d.restart()
	eventually(t, "warm-up", d.AllInMemory)
	v := d.view.Load()
	v.warm.Store(false)
	v.isOutsized.Store(true)
	if d.warmUp(v); !d.AllInMemory() || d.Overflows() {
		t.Error("the data is not taken to be in memory")
	}
}
