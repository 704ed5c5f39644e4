package node

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// useHugePages asks for huge pages under the next so many bytes of Go's heap.
//
// The writes in flight lie scattered over thousands of small pages, and on a virtual
// machine looking up a page costs more than reading from it. Go has no setting for this,
// but it keeps the addresses that it has once had and uses the lowest first. So it is
// enough to take a block, advise the kernel, and give the block back untouched.
func useHugePages(bytes int64) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // a refusal costs only speed
	debug.FreeOSMemory()
}
