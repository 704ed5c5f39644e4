// Package prefetch starts to load memory into the processor's caches, and does not wait for it.
// It reads nothing, so it may run beside any writer.
package prefetch

import "unsafe"

// Value prefetches what a pointer leads to. The pointer may be nil.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice prefetches the room for a slice's first few elements, whatever its length.
func Slice[T any](s []T, elements int) {
	first := unsafe.SliceData(s)
	lines(unsafe.Pointer(first), uintptr(min(elements, cap(s)))*unsafe.Sizeof(*first))
}
