//go:build amd64 || arm64

package cpucache

import "unsafe"

//go:noescape
func fetch(p unsafe.Pointer, size uintptr)

//go:noescape
func fetchToWrite(p unsafe.Pointer, size uintptr)

//go:noescape
func fetchLines(lines *uintptr, count int)
