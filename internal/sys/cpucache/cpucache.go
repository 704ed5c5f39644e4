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

// FetchNextAllocation is for a small slice that has just been made. The next of its size usually lies right behind it.
func FetchNextAllocation(s []byte) {
	const small = 512
	if cap(s) > 0 && cap(s) <= small {
		fetchToWrite(unsafe.Pointer(unsafe.SliceData(s)), 3*uintptr(cap(s)))
	}
}

const lineSize = 64

// A Burst gathers memory that will change, to ask for all of it at once. The zero Burst is empty.
//
// To ask for a line is not free if the processor must first look up its page, which in a virtual machine takes
// 100 ns or more. Such lookups overlap only if next to nothing lies between the requests.
type Burst struct {
	count int
	lines [128]uintptr
}

// Add takes the memory of a slice, which should be short.
func Add[T any](b *Burst, s []T) {
	var element T
	b.add(uintptr(unsafe.Pointer(unsafe.SliceData(s))), uintptr(len(s))*unsafe.Sizeof(element))
}

// AddEnds takes the first element of a queue, and the place behind its last. It reads neither, so the slice may be torn.
func AddEnds[T any](b *Burst, s []T) {
	var element T
	if start := uintptr(unsafe.Pointer(unsafe.SliceData(s))); start != 0 {
		b.add(start, 1)
		b.add(start+uintptr(len(s))*unsafe.Sizeof(element), 1)
	}
}

// AddValue is Add for one value.
func AddValue[T any](b *Burst, p *T) { b.add(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// add leaves out what the burst has no room for.
func (b *Burst) add(start, size uintptr) {
	for line := start &^ (lineSize - 1); line < start+size && uint(b.count) < uint(len(b.lines)); line += lineSize {
		b.lines[b.count] = line
		b.count++
	}
}

// MakeRoom is Fetch if the burst may soon be full. It is for loops that add a few short slices in each turn.
func (b *Burst) MakeRoom() {
	const perTurn = 16
	if b.count > len(b.lines)-perTurn {
		b.Fetch()
	}
}

// Fetch asks for the memory, and empties the burst.
func (b *Burst) Fetch() {
	if b.count > 0 {
		fetchLines(&b.lines[0], b.count)
		b.count = 0
	}
}
