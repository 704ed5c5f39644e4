package store

import "golang.org/x/sys/unix"

// useHugePages spares a set's sorting a miss in the processor's table of pages for each key.
func useHugePages(block []byte) {
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // A refusal costs only speed.
}
