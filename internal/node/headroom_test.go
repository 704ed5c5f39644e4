package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/sys/collector"
)

func TestABacklogThatFillsTheHeapLeavesTheCollectorRoom(t *testing.T) {
	runtime.GC()
	limit := heapNeeded(new(collector.Meter)) + 16<<20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var borrowed atomic.Int64
	running.Go(func() { leaveHeadroom(ctx, limit, borrowed.Store) })

	backlog := make([]byte, limit+1<<30) // untouched, so it takes no memory
	awaitCollecting(t, "there is room for garbage, in proportion", func() bool {
		return debug.SetMemoryLimit(-1) > int64(len(backlog))/8*9+16<<20
	})
	awaitCollecting(t, "the store gives up as much", func() bool { return limit+borrowed.Load() == debug.SetMemoryLimit(-1) })
	runtime.KeepAlive(backlog)
	awaitCollecting(t, "the limit is back", func() bool { return debug.SetMemoryLimit(-1) == limit && borrowed.Load() == 0 })
}

// Stacks stand in for what the runtime takes on a machine with many cores.
func TestWhatIsNotObjectsLeavesTheCollectorRoom(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer running.Wait()
	defer stop()
	for range 24 << 10 {
		running.Go(func() { <-ctx.Done() })
	}
	debug.SetMemoryLimit(1)
	running.Go(func() { leaveHeadroom(ctx, 1, func(int64) {}) })
	awaitCollecting(t, "there is room for garbage", func() bool {
		return collector.Sum("/gc/heap/goal:bytes") > collector.Sum("/gc/heap/live:bytes")+16<<20
	})
}

func awaitCollecting(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if runtime.GC(); holds() {
			return
		} else if time.Now().After(end) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

// The smallest node's store has next to nothing to lend, and an overload fills its heap with pointers.
func TestASmallHeapFullOfPointersGetsOnlyTheLeastRoom(t *testing.T) {
	backlog := make([]*byte, 96<<20/8)
	runtime.GC()
	live := collector.Sum("/gc/heap/live:bytes")
	if room := garbageRoom(new(collector.Meter).Read()); room > max(collector.MinGarbage, live/3) {
		t.Errorf("%d MiB that live get %d more", live>>20, room>>20)
	}
	runtime.KeepAlive(backlog)
}
