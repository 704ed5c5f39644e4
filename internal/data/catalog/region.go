package catalog

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// A region is memory that the garbage collector does not see. On the heap, each byte of
// filters and indexes would let several bytes of garbage pile up.
type region []byte

func newRegion(size int) (region, error) {
	r, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("take memory for a file's index or filter (lower --memory): %w", err)
	}
	return r, nil
}

// size counts whole pages.
func (r region) size() int64 {
	page := os.Getpagesize()
	return int64((len(r) + page - 1) / page * page)
}

func (r region) free() error {
	if r == nil {
		return nil
	}
	return unix.Munmap(r)
}
