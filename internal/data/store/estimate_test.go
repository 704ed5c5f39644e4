package store

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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
	got := [...]int64{d.EstimateKeys(machine.Data, nil), d.EstimateKeys(machine.Data, []byte("\xff\xff")), d.EstimateKeys(machine.Records, []byte("d"))}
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
