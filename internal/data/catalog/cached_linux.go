package catalog

import "golang.org/x/sys/unix"

// readCached reads only what the system has cached. If that is not all, it starts the disk on the rest.
func readCached(file uintptr, p []byte, offset int64) (int, error) {
	return unix.Preadv2(int(file), [][]byte{p}, offset, unix.RWF_NOWAIT)
}
