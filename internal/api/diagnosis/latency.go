package diagnosis

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// BucketsPerDoubling is how finely latencies are counted.
const BucketsPerDoubling = 4

// LatencyBounds are the upper bounds of the buckets, from 125 µs to 4.096 s.
var LatencyBounds = func() (bounds [15*BucketsPerDoubling + 1]time.Duration) {
	for i := range bounds {
		bounds[i] = time.Duration(math.Round(125*math.Exp2(float64(i)/BucketsPerDoubling))) * time.Microsecond
	}
	return bounds
}()

// Latencies counts how long commands took, from their arrival at this node to their
// reply. Only those that wait are timed, so that the read path never looks at a
// clock for this: a read that is answered at once counts in the first bucket.
type Latencies struct {
	Counts [len(LatencyBounds) + 1]uint64 // the last has no bound
	Sum    time.Duration
}

// A Histogram counts all the keys of a read in one step. Prometheus's own takes a step for each, which
// costs six times as much once two cores share it. See journal/diagnosis.md.
type Histogram struct {
	counts [len(LatencyBounds) + 1]atomic.Uint64
	sum    atomic.Int64
}

// Add counts a time so many times. Any goroutine may call it.
func (h *Histogram) Add(took time.Duration, times int) {
	bucket, _ := slices.BinarySearch(LatencyBounds[:], took)
	h.counts[bucket].Add(uint64(times))
	h.sum.Add(int64(took) * int64(times))
}

// Read returns the counts so far.
func (h *Histogram) Read() (l Latencies) {
	for i := range h.counts {
		l.Counts[i] = h.counts[i].Load()
	}
	l.Sum = time.Duration(h.sum.Load())
	return l
}
