//go:build !amd64 && !arm64

package cpucache

import "unsafe"

func fetch(unsafe.Pointer, uintptr) {}

func fetchToWrite(unsafe.Pointer, uintptr) {}

func fetchLines(*uintptr, int) {}
