// Package hugeheap puts huge pages under Go's heap, and has them there before they are used.
package hugeheap

import (
	"context"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/collector"
)

// A Block is the addresses that Go's heap grows into, lowest first.
type Block struct {
	start uintptr
	size  int64
}

// FaultAhead keeps memory under the heap a little beyond what is in use.
//
// The loop allocates most, so it would otherwise be the one to wait for each new page. A
// page can take long: the kernel may have to free it first, and the host of a virtual machine
// to supply it. Each pass starts from the beginning, for what Go has given back meanwhile.
// Go gives back only what it has used, so the lead is small, and a quiet node takes none.
func (b Block) FaultAhead(ctx context.Context) {
	const interval, busy, lead = 100 * time.Millisecond, 2 << 20, 96 << 20
	for last := int64(0); b.size > 0 && clock.Beat(ctx, interval); {
		allocated := collector.Sum("/gc/heap/allocs:bytes")
		if allocated-last >= busy {
			used := collector.Sum("/memory/classes/heap/objects:bytes", "/memory/classes/heap/unused:bytes", "/memory/classes/heap/stacks:bytes")
			b.populate(min(used+lead, collector.Sum("/gc/heap/goal:bytes")/4*5))
		}
		last = allocated
	}
}
