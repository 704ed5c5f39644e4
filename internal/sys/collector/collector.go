// Package collector paces the garbage collector of a process whose heap is mostly plain bytes.
package collector

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	pacingInterval = 50 * time.Millisecond

	// MinGarbage is how much may gather before a collection, however small the heap is.
	MinGarbage = 32 << 20

	// runtimeSize is about what the runtime keeps beside a small heap.
	runtimeSize = 16 << 20
)

// Pace sets the pace of the process's garbage collector until ctx ends. It is for a program that is only an edge.
//
// Left alone, the collector runs whenever the heap has doubled. With a small heap that is several times a second,
// and each run delays the reads that meet it. With a full cache or full buffers, the edge takes twice what they may.
// Those are plain bytes, which cost a collection next to nothing, so they get only an eighth more.
func Pace(ctx context.Context) {
	ballast := make([]byte, MinGarbage) // It is never touched, and so takes no memory.
	defer runtime.KeepAlive(ballast)
	var meter Meter
	stacks := []metrics.Sample{{Name: "/memory/classes/heap/stacks:bytes"}}
	for last := int64(0); clock.Sleep(ctx, pacingInterval); {
		metrics.Read(stacks)
		live, room := meter.Read()
		limit := runtimeSize + int64(stacks[0].Value.Uint64()) + max(live, MinGarbage) + room
		if change := max(limit-last, last-limit); change > MinGarbage/8 { // Each change stops the world.
			debug.SetMemoryLimit(limit)
			last = limit
		}
	}
}

// A Meter follows the heap from one collection to the next. Read it several times a second.
type Meter struct {
	cycles  uint64
	scanned int64
}

// Read returns the live bytes, and the room for garbage that a limit on memory must leave beside them.
// The room is in proportion to a collection's work, so the collector never runs without pause.
func (m *Meter) Read() (live, room int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	// Between collections, what there is to scan grows with the garbage. A limit that followed it would never be reached.
	if cycles := samples[1].Value.Uint64(); cycles != m.cycles {
		m.cycles, m.scanned = cycles, int64(samples[2].Value.Uint64())
	}
	live = int64(samples[0].Value.Uint64())
	return live, live/8 + max(MinGarbage, 2*min(m.scanned, live))
}

// Sum adds some of the runtime's metrics.
func Sum(names ...string) (sum int64) {
	samples := make([]metrics.Sample, len(names))
	for i, name := range names {
		samples[i].Name = name
	}
	metrics.Read(samples)
	for _, sample := range samples {
		sum += int64(sample.Value.Uint64())
	}
	return sum
}
