package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/collector"
	"github.com/perchdb/perch/internal/sys/hugeheap"
)

// MinMemory is the least within which a node stays. The executable alone takes about 50 MiB.
const MinMemory = 256 << 20

// startMemory is what a start takes besides the write buffers that the last run left.
const startMemory = 112 << 20

// chooseBound returns the bound on a process that was given one, or zero, on a machine or container of some size.
func chooseBound(given, machine int64) (int64, error) {
	if given == 0 && machine < MinMemory {
		return 0, fmt.Errorf("this machine or container has %d MiB of memory, and a node needs %d", machine>>20, MinMemory>>20)
	}
	return cmp.Or(given, max(machine/4*3, MinMemory)), nil
}

// explainReplay tells an operator how to get past a start that would exceed the bound.
func explainReplay(err error) error {
	if tooLong, ok := errors.AsType[store.ReplayError](err); ok {
		return fmt.Errorf("%w: start it once with --memory %dMiB or more, and stop it with SIGTERM before you lower that", err, (tooLong.Bytes+startMemory)>>20+1)
	}
	return err
}

// hugeHeap is the least heap that gets huge pages. A smaller one gets none, as their
// rounding might take it past its bound.
const hugeHeap = 1 << 30

// hugeSlack is left between such a heap's limit and its share. Go counts neither that
// rounding nor what is faulted ahead, and goes past the limit when it is short of CPU.
const hugeSlack = 128 << 20

// The heap grows by this many percent between collections. So small a heap would
// otherwise be collected many times a second. For the least, see discountTokens.
const usualGrowth, leastGrowth = 400, 50

// memory is how many bytes each part of a node may take.
type memory struct {
	bound int64 // on the whole process
	store int64
	heap  hugeheap.Block // empty if the heap is small
	limit int64          // on Go's memory: see leaveHeadroom

	// The rest are parts of the heap.
	buffers, tokens int64
	notifying       int64 // messages, tracked keys, and as much again for subscriptions
	backlog         int64 // waiting for the disk
	log             int   // saved entries, kept for peers
	flight          int   // this node's writes; every other node's are here too
	heapSize        int64 // which bounds the connections too: see places
	builders        int   // how many, for large replies
}

// shareMemory divides a bound on the process between the store and Go's heap. The data
// is outside the heap, which holds only work in flight and ONCE tokens.
func shareMemory(total int64) memory {
	bound := total
	heap := total/10 + min(total/3, 1<<30)
	total -= min(max(total/4, 96<<20), 256<<20) // the executable, compactions, and what allocators waste
	const perBuilder = 128 << 20                // several times the largest reply
	return memory{
		bound: bound,
		store: total - heap, buffers: min(heap/4, 256<<20), tokens: heap / 2, notifying: heap / 8,
		backlog: min(heap/4, 128<<20), log: int(min(heap/16, 64<<20)), flight: int(min(heap/64, 16<<20)),
		heapSize: heap, builders: int(max(heap/perBuilder, 1)),
	}
}

// claim sets the limit on Go's heap.
func (m *memory) claim() {
	returnLargeBlocks()
	m.limit = m.heapSize
	if m.heapSize >= hugeHeap {
		m.heap = hugeheap.Reserve(min(m.heapSize-m.heapSize/8, machineMemory()/4)) // the runtime has other needs too
		m.limit -= hugeSlack
	}
	debug.SetMemoryLimit(m.limit)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(usualGrowth)
	}
}

// discountTokens keeps the heap from growing by five bytes for each byte of ONCE tokens or of the window (R34),
// which cost the collector nothing. Memory that a virtual machine has never used can be
// so slow to come that the loop falls behind.
func discountTokens(ctx context.Context, tokenBytes func() int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	for growth := usualGrowth; clock.Sleep(ctx, time.Second); {
		if next := heapGrowth(collector.Sum("/gc/heap/live:bytes"), tokenBytes()); next != growth {
			growth = next
			debug.SetGCPercent(growth)
		}
	}
}

// heapNeeded is what is live, room for garbage, and what the runtime takes beside the objects: stacks, tables and the unused parts of spans.
// The last grows with the cores, to 35 MiB with 32 of them.
func heapNeeded(meter *collector.Meter) int64 {
	others := collector.Sum("/memory/classes/heap/released:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/objects:bytes")
	live, wanted := meter.Read()
	return live + garbageRoom(live, wanted) + collector.Sum("/memory/classes/total:bytes") - others
}

// garbageRoom bounds what the collector wants, which is twice a heap that is full of pointers. No store could lend so much.
func garbageRoom(live, wanted int64) int64 { return min(wanted, max(live/4, collector.MinGarbage)) }

// leaveHeadroom lifts the limit on Go's memory for as long as what is live comes close to it.
//
// Go would otherwise collect without pause, and free next to nothing. That traps a node which
// has fallen behind: its backlog fills the heap, the collector takes most of its processor, and the
// backlog grows. With room to work it catches up, and takes less memory than it would in the trap.
//
// The heap's parts seldom fill together, so their bounds and the window (R34) add up to more than the heap.
// What it takes beyond its limit it borrows from the store, so that the process keeps its bound.
func leaveHeadroom(ctx context.Context, limit int64, borrow func(bytes int64)) {
	const interval = 100 * time.Millisecond
	const step = 4 << 20 // as each change stops the world for a moment
	var meter collector.Meter
	for present := limit; clock.Beat(ctx, interval); {
		if next := max(limit, heapNeeded(&meter)/step*step); next != present {
			present = next
			debug.SetMemoryLimit(present)
		}
		borrow(present - limit)
	}
}

// heapGrowth goes in steps, as each change stops the world for a moment.
func heapGrowth(live, tokens int64) int {
	steps := int(usualGrowth / leastGrowth * tokens / max(live, 1))
	return max(usualGrowth-steps*leastGrowth, leastGrowth)
}

// machineMemory is the size of the machine, or of the container if that is less.
func machineMemory() int64 {
	size, err := memlimit.FromSystem()
	if err != nil {
		size = 4 << 30 // a guess that --memory can correct
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		size = min(size, limit)
	}
	return int64(size)
}
