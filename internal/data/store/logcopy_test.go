package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
)

// logBesideADamagedState stops a store, and damages its state's manifest. It returns nil if the log is of no use.
func (d *driver) logBesideADamagedState() *LogCopy {
	dir, state := d.folder.dir, d.folder.path(stateName(d.view.Load().state.generation))
	d.stop()
	manifests, err := filepath.Glob(filepath.Join(state, "MANIFEST-*"))
	must(d.t, err)
	for _, path := range manifests {
		must(d.t, os.WriteFile(path, noise[:300], 0o600))
	}
	log, err := OpenLogCopy(d.t.Context(), dir, d.t.TempDir(), Options{Memory: minMemory})
	must(d.t, err)
	if log != nil {
		d.t.Cleanup(func() { must(d.t, log.Close()) })
	}
	return log
}

func TestALogDoesNotStandForASnapshotThatIsDamaged(t *testing.T) {
	withNote := func() *driver {
		d := startIn(t, t.TempDir(), testOptions(vfs.Default))
		d.fill(10, 8)
		d.put("noted", []byte("1"))
		noted := d.queued.Checkpoint
		must(t, d.log.save([]*machine.Save{&d.queued}, noted))
		return d
	}
	if log := withNote().logBesideADamagedState(); log == nil || log.Boot.Checkpoint.Slot != 11 {
		t.Fatalf("a log that has all of the node's writes gave %+v", log)
	}

	ahead, d := start(t, testOptions(vfs.NewMem())), withNote()
	ahead.fill(100, 8)
	d.catchUp(ahead)
	if log := d.logBesideADamagedState(); log != nil {
		t.Errorf("the node had 100 slots, and its log passes for all of it with %d", int(log.Boot.Checkpoint.Slot)+len(log.Boot.Entries))
	}
}
