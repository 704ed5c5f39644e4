package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestASoleVoterNoticesADamagedLastWrite(t *testing.T) {
	knownbug.Shows(t, "sole-voter-drops-a-damaged-last-write", "Open returned <nil>", func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		options := testOptions(disk)
		options.Irreplaceable = true
		d := start(t, options)
		d.fill(1, 10)
		value := []byte("acknowledged")
		d.queued.Entries = []wire.Entry{entryAt(2, value)}
		d.save()

		options.FS = disk.CrashClone(vfs.CrashCloneCfg{}) // a power cut
		f := folder{options.FS, testDir}
		name, _, err := f.newestWAL(logName)
		must(t, err)
		wal, err := f.read(name)
		must(t, err)
		wal[bytes.LastIndex(wal, value)] ^= 1
		must(t, f.write(name, wal))

		s, err := Open(testDir, options)
		if err == nil {
			must(t, s.Close())
		}
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("with a flipped bit in a synced write, Open returned %v", err)
		}
	})
}
