package node

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/sys/poll"
)

const (
	// Each of the two databases may be flushing and compacting at once.
	spareThreads = 4

	// They do much of that once this many bytes are saved in a widenInterval.
	busyDisk      = 256 << 10
	widenInterval = 250 * time.Millisecond
	widenFor      = 10 * time.Second
)

// cores is how many the process was given.
var cores = runtime.GOMAXPROCS(0)

// widen keeps the store from starving the protocol on a small machine.
//
// Go cannot preempt the assembly in which a compaction spends most of its time, so a
// few of them can keep every thread for a second. The kernel can, so while there is much
// to save Go gets more threads than there are cores. At other times those would only
// make reads dearer.
//
// From four cores on, compactions leave half of them free. Spare threads would there take
// turns with the applier, in the kernel's slices of 4 ms: see journal/write-tails.md.
func widen(ctx context.Context, saved *atomic.Int64) {
	usual := cores
	if cores > 1 {
		usual += poll.KeptProcessors // for the worker that waits for reads
	}
	runtime.GOMAXPROCS(usual)
	if cores >= spareThreads {
		return
	}
	var until time.Time
	for last := saved.Load(); ctx.Err() == nil; time.Sleep(widenInterval) {
		now, threads := saved.Load(), usual
		if now-last > busyDisk {
			until = time.Now().Add(widenFor)
		}
		last = now
		if time.Now().Before(until) {
			threads += spareThreads
		}
		runtime.GOMAXPROCS(threads)
	}
}
