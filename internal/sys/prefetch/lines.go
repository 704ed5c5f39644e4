//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines prefetches the cache lines that hold some bytes.
//
//go:noescape
func lines(start unsafe.Pointer, size uintptr)
