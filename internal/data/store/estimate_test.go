package store

import (
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/machine"
)

func TestAFewKeysAreEstimatedExactly(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.fill(500, 1<<10)
	d.fill(400, 1<<10)
	d.put(keyOf(7), nil)
	d.put("\xff\xffpage", []byte("1"))
	d.settle(machine.Mutation{Space: machine.Records, Key: []byte("d1"), Value: []byte{}})
	d.save()
	got := [...]int64{d.EstimateKeys(machine.Data, nil, nil), d.EstimateKeys(machine.Data, []byte("\xff\xff"), nil), d.EstimateKeys(machine.Records, []byte("d"), []byte("e"))}
	if got != [...]int64{500, 1, 1} {
		t.Errorf("got %v", got)
	}
}

func TestManyKeysAreEstimatedWithoutReadingThem(t *testing.T) {
	const keys = 5000
	var reads atomic.Int64
	options := testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, statePrefix) {
			reads.Add(1)
		}
		return nil
	})))
	options.Memory = 512 << 20
	s, err := openIdle(testDir, options)
	must(t, err)
	d := &driver{Store: s, t: t, data: map[string]string{}}
	defer d.stop()
	d.fill(keys, 8<<10)
	must(t, d.flush())
	must(t, d.compact(d.state().db, []byte{0}, checkpointKey))
	d.fill(keys/2, 10)
	must(t, d.flush())
	must(t, d.state().db.Flush())
	eventually(t, "an estimate that reads nothing", func() bool {
		before := reads.Load()
		got, err := d.state().estimateKeys(bounds(machine.Data, nil, nil))
		return err == nil && got == keys && reads.Load() == before
	})
}

func TestKeysInMemoryAreCountedExactlyOrNotAtAll(t *testing.T) {
	options := testOptions(vfs.NewMem())
	options.Uncounted = "page"
	d := start(t, options)
	check := func() (isKnown bool) {
		want := len(d.data)
		if _, has := d.data["page:1"]; has {
			want--
		}
		got, isKnown := d.CountInMemory()
		if isKnown && got != int64(want) {
			t.Fatalf("after slot %d it counts %d keys of %d", d.slot, got, want)
		}
		return isKnown
	}
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 4 {
		for i := range 2000 {
			value := [][]byte{nil, {}, randomValue(100), randomValue(random.IntN(6 << 10))}[random.IntN(4)]
			d.put(keyOf(random.IntN(500)), value)
			if check(); i%50 == 0 {
				d.put("page:1", value)
				d.save()
			}
		}
		eventually(t, "a count", check)
		if round == 1 {
			d.clear()
			check()
		}
		d.save()
		d = d.restart()
		check()
	}
	d.fill(6000, 4<<10)
	eventually(t, "an eviction", func() bool { return !d.AllInMemory() && !d.Warming() })
	d.fill(6000, 10)
	if check() {
		t.Error("it counts keys that are not in memory")
	}
}

// Each flush holds keys from all over the range, and compactions wait for more layers than these.
func TestKeysInOverlappingFilesAreEstimated(t *testing.T) {
	tool.SkipIfShort(t)
	const layers, perLayer = 6, 800
	for name, keys := range map[string]int{"new_keys": layers * perLayer, "each_twice": layers * perLayer / 2, "the_same_keys": perLayer} {
		t.Run(name, func(t *testing.T) {
			options := testOptions(vfs.NewMem())
			options.Memory = 4 << 30
			s, err := openIdle(testDir, options)
			must(t, err)
			d := &driver{Store: s, t: t, data: map[string]string{}}
			defer d.stop()
			value, kinds := randomValue(8<<10), keys/perLayer
			for layer := range layers {
				for i := range perLayer {
					d.put(keyOf(i*kinds+layer%kinds), value)
				}
				d.save()
				must(t, d.flush())
				must(t, d.state().db.Flush())
			}
			if got := int(d.EstimateKeys(machine.Data, nil, nil)); got < keys*9/10 || got > keys*11/10 {
				t.Errorf("it estimates %d keys of %d", got, keys)
			}
		})
	}
}

func TestAnEstimateReadsLittleOfLargeValues(t *testing.T) {
	const layers, perLayer = 4, 80
	var reads atomic.Int64 // each of one value
	options := testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, statePrefix) && strings.Contains(string(debug.Stack()), "estimateKeys") {
			reads.Add(1)
		}
		return nil
	})))
	options.Memory = 8 << 30
	s, err := openIdle(testDir, options)
	must(t, err)
	d := &driver{Store: s, t: t, data: map[string]string{}}
	defer d.stop()
	for _, value := range [][]byte{randomValue(256 << 10), nil} {
		for layer := range layers {
			for i := range perLayer {
				d.put(keyOf(i*layers+layer), value)
			}
			if d.save(); value != nil || layer == layers-1 {
				must(t, d.flush())
				must(t, d.state().db.Flush())
			}
		}
		_, err := d.state().estimateKeys(bounds(machine.Data, nil, nil))
		must(t, err)
		if got := reads.Swap(0); got > layers*perLayer/2 {
			t.Errorf("with values of %d bytes, it read the disk %d times", len(value), got)
		}
	}
}
