//go:build !linux

package table

import "golang.org/x/sys/unix"

// Only Linux takes advice on huge pages and on faulting memory in early.

func useHugePages([]byte, bool) {}

func populate([]byte) {}

// discard gives mem back to the system and leaves its content arbitrary. A
// refusal costs only memory.
func discard(mem []byte) { _ = unix.Madvise(mem, unix.MADV_FREE) }
