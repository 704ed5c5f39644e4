package store

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// spoilings change a write-ahead log whose last batch begins at an offset.
var spoilings = map[string]func(wal []byte, last int) []byte{
	"a flipped bit": func(wal []byte, last int) []byte { wal[last+longWALHeader+markOffset] ^= 1; return wal },
	"zeros":         func(wal []byte, last int) []byte { clear(wal[last:]); return wal },
	"a cut":         func(wal []byte, last int) []byte { return wal[:last] },
}

func TestASoleVoterTellsADamagedLastWriteFromATornOne(t *testing.T) {
	disk := vfs.NewCrashableMem()
	options := testOptions(disk)
	options.Irreplaceable = true
	d := start(t, options)
	d.fill(1, 10)
	name, _, err := d.folder.newestWAL(logName)
	must(t, err)
	before, err := d.folder.read(name)
	must(t, err)
	countBefore, err := d.folder.read(syncedName)
	must(t, err)
	d.queued.Entries = []wire.Entry{entryAt(2, []byte("acknowledged"))}
	d.save()

	for how, spoil := range spoilings {
		for _, wasSynced := range []bool{true, false} {
			options.FS = disk.CrashClone(vfs.CrashCloneCfg{}) // a power cut
			f := folder{options.FS, testDir}
			wal, err := f.read(name)
			must(t, err)
			must(t, f.write(name, spoil(wal, len(before))))
			if !wasSynced {
				must(t, f.write(syncedName, countBefore))
			}
			for range 2 { // A start that is refused must not hide the loss.
				s, err := Open(testDir, options)
				if err == nil {
					must(t, s.Close())
				}
				if !wasSynced {
					must(t, err)
				} else if !errors.Is(err, ErrDamaged) {
					t.Errorf("with %s in a synced write, Open returned %v", how, err)
				}
			}
		}
	}
}

func TestACopyOfAFolderShowsADamagedLastWrite(t *testing.T) {
	for how, spoil := range spoilings {
		dir := t.TempDir()
		s, err := Open(dir, testOptions(vfs.Default))
		must(t, err)
		name, _, err := s.folder.newestWAL(logName)
		must(t, err)
		before, err := s.folder.read(name)
		must(t, err)
		must(t, s.log.forget(1))
		must(t, s.Close())
		wal, err := s.folder.read(name)
		must(t, err)
		must(t, os.WriteFile(s.folder.path(name), spoil(wal, len(before)), 0o600))

		copied, err := OpenCopy(dir, t.TempDir(), false, testOptions(vfs.Default))
		must(t, err)
		if !copied.LogIsCut() {
			t.Errorf("%s went unnoticed", how)
		}
		must(t, copied.Close())
	}
}

func TestTheCountIsSyncedWhileANodeVotesAlone(t *testing.T) {
	s, err := openIdle(testDir, testOptions(vfs.NewMem()))
	must(t, err)
	self := wire.Member{Node: wire.NodeID(s.options.Node), Voter: true}
	for _, otherVotes := range []bool{false, true, false} {
		must(t, s.noteVoters(&wire.Checkpoint{Members: []wire.Member{self, {Node: "other", Voter: otherVotes}}}))
		if s.log.synced.isDurable.Load() == otherVotes {
			t.Errorf("both are %v: that another node votes, and that the count is synced", otherVotes)
		}
	}
	must(t, s.Close())
}
