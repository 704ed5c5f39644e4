package table

import "golang.org/x/sys/unix"

// All of this is advice. A kernel that refuses it costs speed or memory, never
// a right answer, so errors are dropped.

func useHugePages(mem []byte, use bool) {
	advice := unix.MADV_NOHUGEPAGE
	if use {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(mem, advice)
}

// populate faults mem in without changing it, so it may run beside writers.
func populate(mem []byte) { _ = unix.Madvise(mem, unix.MADV_POPULATE_WRITE) }

// discard gives mem back to the system and leaves its content arbitrary.
func discard(mem []byte) { _ = unix.Madvise(mem, unix.MADV_DONTNEED) }
