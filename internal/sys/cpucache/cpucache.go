// Package cpucache asks the processor for memory before it is used.
//
// A miss of its caches takes as long as a thousand instructions. A locked instruction also waits for
// every earlier store, so code that takes locks pays for its misses one by one. Asked for
// together, dozens of them overlap. Nothing here waits, faults or changes any memory.
package cpucache

import "unsafe"

// Fetch starts to load the memory of a slice.
func Fetch[T any](s []T) {
	if len(s) > 0 {
		fetch(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// FetchToWrite is Fetch for memory that will change. It takes that from other cores' caches too.
func FetchToWrite[T any](s []T) {
	if len(s) > 0 {
		fetchToWrite(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// FetchValueToWrite is FetchToWrite for one value.
func FetchValueToWrite[T any](p *T) { fetchToWrite(unsafe.Pointer(p), unsafe.Sizeof(*p)) }
