package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A node that stops while it takes a snapshot leaves two states, and only its log says which is current.
func TestACopyWithoutTheLogTakesTheLatestWholeState(t *testing.T) {
	dir := t.TempDir()
	sender := start(t, testOptions(vfs.NewMem()))
	sender.fill(3000, 1<<10)
	receiver := startIn(t, dir, testOptions(vfs.Default))
	receiver.put("stale", []byte("x"))
	receiver.save()
	receiver.stop() // An open database removes files in the background, which a copy would trip over.
	first := filepath.Join(dataName, stateName(0))
	replaced := t.TempDir()
	must(t, os.CopyFS(replaced, os.DirFS(filepath.Join(dir, first))))
	receiver = startIn(t, dir, testOptions(vfs.Default))

	if _, err := receiver.fetch(sender.Store, &link{breakAt: 1 << 20}); err == nil {
		t.Fatal("the link did not break")
	}
	arriving := t.TempDir()
	must(t, os.CopyFS(arriving, os.DirFS(dir)))
	receiver.catchUp(sender)
	receiver.stop()
	must(t, os.CopyFS(filepath.Join(dir, first), os.DirFS(replaced)))

	expect := func(what, folder string, want int) {
		t.Helper()
		copied, err := OpenCopy(folder, t.TempDir(), true, testOptions(nil))
		must(t, err)
		if got := slotOf(copied.Boot().Checkpoint); int(got) != want {
			t.Errorf("%s, the copy is at slot %d and not %d", what, got, want)
		}
		must(t, copied.Close())
	}
	expect("while the snapshot arrives", arriving, 1)
	begun, err := filepath.Glob(filepath.Join(arriving, dataName, stateName(1), "*.[ls][os][gt]"))
	must(t, err)
	for _, file := range begun {
		must(t, os.Remove(file))
	}
	expect("while the snapshot's database is created", arriving, 1)
	expect("before the old state is removed", dir, 3000)
	manifests, err := filepath.Glob(filepath.Join(dir, first, "MANIFEST*"))
	must(t, err)
	for _, manifest := range manifests {
		must(t, os.Remove(manifest))
	}
	expect("while the old state is removed", dir, 3000)
}
