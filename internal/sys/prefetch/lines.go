//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines asks for the cache line at p, and any others up to p+size. It never faults.
//
//go:noescape
func lines(p unsafe.Pointer, size uintptr)
