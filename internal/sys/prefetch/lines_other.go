//go:build !amd64 && !arm64

package prefetch

import "unsafe"

// lines is a hint that these processors go without.
func lines(unsafe.Pointer, uintptr) {}
