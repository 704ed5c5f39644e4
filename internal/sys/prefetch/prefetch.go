// Package prefetch starts to load memory into the processor's cache, and does not wait for it.
// Misses that are asked for together overlap. Nothing here can change a result.
package prefetch

import "unsafe"

// Object asks for all of *p. The pointer may be nil.
func Object[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Bytes asks for the start of b, up to limit bytes.
func Bytes(b []byte, limit int) {
	lines(unsafe.Pointer(unsafe.SliceData(b)), uintptr(min(len(b), limit)))
}
