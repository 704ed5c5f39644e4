// Package spare passes large buffers on from one use to the next. A fresh megabyte costs its page faults,
// and a share of a collection, which is more than to copy it.
package spare

import (
	"math/bits"
	"sync"
)

// Buffers from 32 KiB to 4 MiB are kept, in powers of two.
const minShift, maxShift = 15, 22

var pools [maxShift + 1]sync.Pool // of *[]byte

// Get returns an empty buffer with room for at least so many bytes, which may hold anything.
func Get(size int) []byte {
	shift := bits.Len(uint(size - 1))
	if shift < minShift || shift > maxShift {
		return make([]byte, 0, size)
	}
	if buffer, found := pools[shift].Get().(*[]byte); found {
		return *buffer
	}
	return make([]byte, 0, 1<<shift)
}

// Put takes a buffer that nothing points into any more. It need not be from Get.
func Put(buffer []byte) {
	if shift := bits.TrailingZeros(uint(cap(buffer))); shift >= minShift && shift <= maxShift && cap(buffer) == 1<<shift {
		pools[shift].Put(new(buffer[:0]))
	}
}
