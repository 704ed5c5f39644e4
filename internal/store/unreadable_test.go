package store

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

func TestAFileThatTheScrubCanNeverReadIsDamage(t *testing.T) {
	f, _ := closedFolder(t)
	path := f.largestFile(t, logName)
	for run := 1; run <= 3; run++ {
		options := testOptions(f.fs)
		failures := trap(&options)
		s, err := openIdle(f.dir, options)
		must(t, err)
		s.options.FS = f.withBadSector(path).FS // Only the scrub uses this from now on.
		for range 2 {                           // One run counts once, however often it fails.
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
