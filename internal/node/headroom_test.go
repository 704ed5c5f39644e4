package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"
)

func TestABacklogThatFillsTheHeapLeavesTheCollectorRoom(t *testing.T) {
	runtime.GC()
	limit := sumMetrics("/gc/heap/live:bytes") + heapHeadroom + 16<<20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { leaveHeadroom(ctx, limit) })
	await := func(what string, holds func() bool) {
		t.Helper()
		for end := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("it never happened that %s", what)
			}
			runtime.GC()
		}
	}

	backlog := make([]byte, limit)
	await("there is room for garbage", func() bool {
		return debug.SetMemoryLimit(-1) > int64(len(backlog))+heapHeadroom/2
	})
	runtime.KeepAlive(backlog)
	await("the limit is back", func() bool { return debug.SetMemoryLimit(-1) == limit })
}
