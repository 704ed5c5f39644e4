package sim

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages under the next so many bytes of the heap. The garbage is spread
// so widely that small pages cost a twelfth of the time on a virtual machine. See journal/ci.md.
func preferHugePages(size int) {
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // It is only advice.
	runtime.GC()                                             // The heap goes on in that room.
}
