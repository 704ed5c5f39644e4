package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// withBadSector returns options under which one file cannot be read.
func (f folder) withBadSector(path string) Options {
	return testOptions(errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == path && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
			return &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
		}
		return nil
	})))
}

func TestAFileThatOpenCanNeverReadIsDamage(t *testing.T) {
	f, _ := closedFolder(t)
	fail := func(run int) {
		t.Helper()
		database, err := pebble.Peek(f.path(logName), f.fs)
		must(t, err)
		_, err = Open(f.dir, f.withBadSector(database.ManifestFilename))
		if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) != (run == 3) {
			t.Fatalf("run %d ended with %v", run, err)
		}
	}
	fail(1)
	fail(2)

	// An error that has passed is forgotten.
	d := start(t, testOptions(f.fs))
	eventually(t, "a scrub", func() bool { return d.Stats().Scrubs > 0 })
	d.stop()
	if _, err := f.read(unreadableName); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the note is still there: %v", err)
	}
	fail(1)
	fail(2)
	fail(3)
}

// badForTheScrub keeps Pebble from meeting the bad sector first. Only Pebble opens a sorted file with options.
type badForTheScrub struct {
	vfs.FS
	bad vfs.FS
}

func (b badForTheScrub) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if len(options) == 0 {
		return b.bad.Open(name)
	}
	return b.FS.Open(name, options...)
}

func TestAFileThatTheScrubCanNeverReadIsDamage(t *testing.T) {
	f, _ := closedFolder(t)
	path := f.largestFile(t, logName)
	for run := 1; run <= 3; run++ {
		options := testOptions(badForTheScrub{f.fs, f.withBadSector(path).FS})
		failures := trap(&options)
		s, err := openIdle(f.dir, options)
		must(t, err)
		for range 2 { // One run counts once, however often it fails.
			apart(s.scrub)
			if err := <-failures; !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCondemned) != (run == 3) {
				t.Errorf("run %d ended with %v", run, err)
			}
		}
		must(t, s.Close())
	}
	if _, err := Open(f.dir, f.withBadSector(path)); !errors.Is(err, ErrDamaged) {
		t.Errorf("the next start: %v", err)
	}

	// A sole voter has nowhere to be repaired from, so it must be able to start once the disk is well.
	s, err := Open(f.dir, testOptions(f.fs))
	if err != nil {
		t.Fatalf("a start after the errors have passed: %v", err)
	}
	must(t, s.Close())
}

// If a spell of errors strikes most voters, the cluster's last copies are in the folders that they set aside.
func TestDataSetAsideForReadErrorsIsWholeOnceTheyEnd(t *testing.T) {
	dir := t.TempDir()
	d := startIn(t, dir, testOptions(vfs.Default))
	d.put("k", []byte("v"))
	d.save()
	f := d.folder
	d.stop()
	var err error
	for range 3 {
		database, peekErr := pebble.Peek(f.path(logName), f.fs)
		must(t, peekErr)
		_, err = Open(dir, f.withBadSector(database.ManifestFilename))
	}
	if !errors.Is(err, ErrDamaged) {
		t.Fatalf("the third run ended with %v", err)
	}
	must(t, Quarantine(dir, err))

	copied, err := OpenCopy(filepath.Join(dir, quarantineName), t.TempDir(), false, testOptions(vfs.Default))
	must(t, err)
	boot := copied.Boot()
	if held := slotOf(boot.Checkpoint) + wire.Slot(len(boot.Entries)); held != d.slot {
		t.Errorf("the folder has %d slots of %d", held, d.slot)
	}
	must(t, copied.Close())
}

// Pebble would panic if one of these failed at the end of its Open, while a compaction runs.
func TestAFailureToListOrRenameStopsTheNodeBeforePebbleHearsOfIt(t *testing.T) {
	const bad = "/bad"
	options := testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == bad {
			return &fs.PathError{Op: "readdirent", Path: bad, Err: syscall.EIO}
		}
		return nil
	})))
	failures := trap(&options)
	disk := start(t, options).state().options.FS
	if _, err := disk.List("/missing"); !errors.Is(err, fs.ErrNotExist) || len(failures) != 0 {
		t.Errorf("a missing folder gave %v, and stopped the node %d times", err, len(failures))
	}
	if _, err := disk.List(bad); len(failures) != 1 {
		t.Errorf("the node went on after a listing failed: %v", err)
	}
	if err := disk.Rename(bad, bad); len(failures) != 2 {
		t.Errorf("the node went on after a renaming failed: %v", err)
	}
}
