package hugeheap

import (
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Reserve finds the next so many bytes of Go's heap, and asks for huge pages under them.
//
// The writes in flight lie scattered over thousands of small pages, and on a virtual
// machine looking up a page costs more than reading from it. Go has no setting for this,
// but it keeps the addresses that it has once had and uses the lowest first. So it is
// enough to take a block, advise the kernel, and give the block back untouched.
func Reserve(size int64) Block {
	defer debug.FreeOSMemory()
	// In pieces, as Go clears the whole of one if it has used any of it before.
	const pieceSize = 32 << 20
	pieces := make([][]byte, size/pieceSize)
	block := Block{start: ^uintptr(0), size: int64(len(pieces)) * pieceSize}
	for i := range pieces {
		pieces[i] = make([]byte, pieceSize)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // a refusal costs only speed
		block.start = min(block.start, uintptr(unsafe.Pointer(&pieces[i][0])))
	}
	runtime.KeepAlive(pieces)
	return block
}

// populate faults in the start of the block. It changes no content, so it may run beside
// anything. It goes in steps, as whoever maps memory meanwhile waits for one.
func (b Block) populate(bytes int64) {
	const step = 2 << 20
	for at := int64(0); at+step <= min(bytes, b.size); at += step {
		if _, _, err := unix.Syscall(unix.SYS_MADVISE, b.start+uintptr(at), step, unix.MADV_POPULATE_WRITE); err != 0 {
			return // as before Linux 5.14
		}
	}
}
