package pagesum

import (
	"bytes"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAnUnreadableCompanionCostsNoData(t *testing.T) {
	disk, content := vfs.NewMem(), noise(2*PageSize)
	write(t, FS{disk}, "1.sst", content)
	bad := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == "1.sums" && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	must(t, FS{bad}.Link("1.sst", "2.sst"))
	for _, path := range []string{"1.sst", "2.sst"} {
		if got, err := read(bad, path, true); err != nil || !bytes.Equal(got, content) {
			t.Errorf("read %d bytes of %s: %v", len(got), path, err)
		}
	}
}
