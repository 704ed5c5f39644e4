//go:build amd64 || arm64

package table

import "unsafe"

// prefetch starts to load the cache line at p and the next, and waits for neither.
//
//go:noescape
func prefetch(p unsafe.Pointer)
