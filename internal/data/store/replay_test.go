package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAStartThatWouldReplayTooMuchIsRefusedAndHarmsNothing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	options := testOptions(disk)
	options.Memory = 8 << 30
	d := start(t, options)
	d.put("k", randomValue(50<<10))
	d.save()
	_, err := d.state().sync()
	must(t, err)

	options.FS, options.MaxReplay = disk.CrashClone(vfs.CrashCloneCfg{}), 50<<10
	s, err := Open(testDir, options)
	if err == nil {
		must(t, s.Close())
	}
	refusal, isRefused := errors.AsType[ReplayError](err)
	if !isRefused || errors.Is(err, ErrDamaged) {
		t.Fatalf("the start gave %v", err)
	}
	options.MaxReplay = refusal.Bytes
	start(t, options).expectSaved(d.data)
}
