package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOthersCannotReadTheDataInAFolderThatIsOpenToThem(t *testing.T) {
	dir := t.TempDir()
	expectPrivate := func(name string) {
		t.Helper()
		info, err := os.Stat(filepath.Join(dir, name))
		must(t, err)
		if info.Mode().Perm() != 0o700 {
			t.Errorf("%s has mode %v", name, info.Mode())
		}
	}
	must(t, os.Chmod(dir, 0o755))
	d := startIn(t, dir, testOptions(vfs.Default))
	expectPrivate(dataName)

	// This is how earlier releases left them.
	must(t, os.Mkdir(filepath.Join(dir, quarantineName), 0o755))
	must(t, os.Chmod(filepath.Join(dir, dataName), 0o755))
	d.restart()
	expectPrivate(dataName)
	expectPrivate(quarantineName)
}
