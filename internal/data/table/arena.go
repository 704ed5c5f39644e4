package table

import (
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	pageSize = 16 << 10 // a multiple of the page size of every supported system

	// maxArena is all that an index slot can address.
	maxArena = granule << addressBits

	// Below smallArena, memory is faulted in by use, so that a table with few keys
	// costs little. Above it, memory is faulted in ahead of use, a stride at a time.
	smallArena = 64 << 20
	stride     = 8 << 20

	// minSpare is how many free pages stay resident however few are in use. They
	// come on top of the table's limit, so a small table keeps no more than a part of that.
	minSpare   = 256
	spareShare = 16
)

// A page is the number of a pageSize block of the arena. Page 0 is never handed
// out, so that no record has address 0.
type page uint32

func (p page) address() address { return address(p) * pageSize }

// An address is an offset in the arena.
type address uint64

// An arena hands out pages of one anonymous mapping. The mapping is reserved
// whole and never moves; only the pages in use take memory. All pages have one
// size, so any page that is freed serves any later need and the arena cannot
// fragment.
type arena struct {
	mem  []byte
	used atomic.Int64 // pages handed out and not yet freed

	keptSpare int // minSpare, or less

	mu       sync.Mutex
	next     page   // this page and those above it have never been handed out
	spare    []page // free and resident
	returned []page // free and given back to the system
	faulting sync.WaitGroup
}

// A reader without a lock may still be looking at a closed arena, so its addresses are never
// unmapped. They lose their memory, and wait here for the next arena of their size.
var vacant = struct {
	sync.Mutex
	bySize map[int][][]byte
}{bySize: map[int][][]byte{}}

const (
	protection = unix.PROT_READ | unix.PROT_WRITE
	anonymous  = unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_NORESERVE
)

func newArena(size int64) (*arena, error) {
	size = min(size, maxArena) / stride * stride
	mem, err := reserve(int(size))
	if err != nil {
		return nil, fmt.Errorf("reserve %d MiB of address space for the table (lower --memory, or allow overcommit): %w", size>>20, err)
	}
	useHugePages(mem, false)
	return &arena{mem: mem, next: 1, keptSpare: minSpare}, nil
}

func reserve(size int) ([]byte, error) {
	vacant.Lock()
	defer vacant.Unlock()
	if waiting := vacant.bySize[size]; len(waiting) > 0 {
		vacant.bySize[size] = waiting[1:]
		return waiting[0], nil
	}
	return unix.Mmap(-1, 0, size, protection, anonymous)
}

// alloc returns a page with arbitrary content.
func (a *arena) alloc() (page, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var p page
	switch {
	case len(a.spare) > 0:
		p = pop(&a.spare)
	case len(a.returned) > 0:
		p = pop(&a.returned)
	case int(a.next.address()) == len(a.mem):
		return 0, ErrFull
	default:
		p = a.next
		a.next++
		a.faultAhead(int(p.address()))
	}
	a.used.Add(1)
	return p, nil
}

// faultAhead prepares the next stride when use enters a new one. Clearing a huge
// page takes longer than a writer may pause, so another goroutine does it.
func (a *arena) faultAhead(reached int) {
	start := reached + stride
	if reached%stride != 0 || start < smallArena || start == len(a.mem) {
		return
	}
	a.faulting.Go(func() {
		useHugePages(a.mem[start:start+stride], true)
		populate(a.mem[start : start+stride])
	})
}

// free takes a page back. A few stay resident so that a table of steady size
// makes no system calls; the rest go back to the system.
func (a *arena) free(p page) {
	used := a.used.Add(-1)
	a.mu.Lock()
	keep := len(a.spare) < max(a.keptSpare, int(used/128))
	if keep {
		a.spare = append(a.spare, p)
	}
	a.mu.Unlock()
	if keep {
		return
	}
	discard(a.mem[p.address():][:pageSize])
	a.mu.Lock()
	a.returned = append(a.returned, p)
	a.mu.Unlock()
}

// resident is the size of the pages in use and of the spare ones.
func (a *arena) resident() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return (a.used.Load() + int64(len(a.spare))) * pageSize
}

func (a *arena) close() error {
	a.faulting.Wait()
	// A new mapping takes the old one's place in one step.
	if _, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&a.mem[0]), uintptr(len(a.mem)), protection, anonymous|unix.MAP_FIXED); err != nil {
		return fmt.Errorf("give back the table's memory: %w", err)
	}
	vacant.Lock()
	defer vacant.Unlock()
	vacant.bySize[len(a.mem)] = append(vacant.bySize[len(a.mem)], a.mem)
	return nil
}

func pop(pages *[]page) page {
	last := len(*pages) - 1
	p := (*pages)[last]
	*pages = (*pages)[:last]
	return p
}
