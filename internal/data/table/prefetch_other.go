//go:build !amd64 && !arm64

package table

import "unsafe"

// prefetch is a hint that these processors go without.
func prefetch(unsafe.Pointer) {}
