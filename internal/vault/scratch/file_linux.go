package scratch

import (
	"os"

	"golang.org/x/sys/unix"
)

const descriptors = "/proc/self/fd/"

func openUnnamed(dir string) (*os.File, error) {
	return os.OpenFile(dir, os.O_RDWR|unix.O_TMPFILE, 0o600)
}

// Link gives the file a name. Not every file system can.
func (f File) Link(path string) error {
	return unix.Linkat(unix.AT_FDCWD, f.Path(), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
}
