package hugeheap

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestTheHeapGrowsIntoWhatIsPopulated(t *testing.T) {
	if _, _, err := unix.Syscall(unix.SYS_MADVISE, 0, 0, unix.MADV_POPULATE_WRITE); err != 0 {
		t.Skip("this kernel cannot populate")
	}
	const size = 256 << 20
	block := Reserve(size)
	block.populate(size / 2)
	resident := make([]byte, size/os.Getpagesize())
	if _, _, err := unix.Syscall(unix.SYS_MINCORE, block.start, size, uintptr(unsafe.Pointer(&resident[0]))); err != 0 {
		t.Fatal(err)
	}
	if first, second := resident[len(resident)/2-1]&1, resident[len(resident)*3/4]&1; first != 1 || second != 0 {
		t.Errorf("the first half is resident: %d; the second: %d", first, second)
	}
	// The rest relies on Go's using those addresses next.
	if next := uintptr(unsafe.Pointer(&make([]byte, size/4)[0])); next >= block.start+size/2 {
		t.Errorf("the heap grew at %x, beyond the block at %x", next, block.start)
	}
}
