package bench

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/perchdb/perch/client"
)

// A class is a kind of request that is timed apart from the others.
type class uint8

const (
	pings class = iota
	uncontendedReads
	contendedReads // a write to one of the keys was in flight
	readBacks
	globalWrites   // to keys that every region reads
	regionalWrites // to keys that only the writer's region reads, or only the hot regions
	movedWrites    // to the regional prefix whose readers have left
	mixedWrites    // from the client that pipelines a global write and a regional one
	classes
)

func (c class) isWrite() bool { return c >= globalWrites }

// A window is a stretch of the load whose requests are timed.
type window struct {
	from, to instant
	lanes    []*tally
	regions  []*tally // their sums, once all is answered
}

// A tally holds one lane's or region's timings in one window.
type tally struct {
	unanswered atomic.Int64

	mu       sync.Mutex
	classes  [classes]histogram
	lateness histogram
	keysRead int64
	errors   map[string]int64 // by cause; a lane has at most maxCauses
	// writes is in pieces, since copying one long slice to grow it would
	// hold up every answer.
	writes [][]timedWrite
}

const (
	maxCauses   = 16
	writesPiece = 1 << 14
)

func newWindow(lanes int) *window {
	w := new(window)
	for range lanes {
		t := &tally{lateness: newHistogram(), errors: map[string]int64{}}
		for c := range t.classes {
			t.classes[c] = newHistogram()
		}
		w.lanes = append(w.lanes, t)
	}
	return w
}

func (t *tally) record(r *request, err error, at instant) {
	defer t.unanswered.Add(-1)
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		t.keysRead += int64(len(r.tickets))
	} else {
		at = never
		if cause := causeOf(err); len(t.errors) < maxCauses || t.errors[cause] > 0 {
			t.errors[cause]++
		}
	}
	t.classes[r.class].add(r.due, at)
	t.lateness.add(r.due, r.sent)
	if r.class.isWrite() && r.class != mixedWrites {
		if n := len(t.writes); n == 0 || len(t.writes[n-1]) == writesPiece {
			t.writes = append(t.writes, make([]timedWrite, 0, writesPiece))
		}
		last := &t.writes[len(t.writes)-1]
		*last = append(*last, timedWrite{r.due, at})
	}
}

func (t *tally) merge(other *tally) {
	for c := range t.classes {
		t.classes[c].merge(other.classes[c])
	}
	t.lateness.merge(other.lateness)
	t.keysRead += other.keysRead
	for cause, n := range other.errors {
		t.errors[cause] += n
	}
	t.writes = append(t.writes, other.writes...)
}

func causeOf(err error) string {
	if reply, ok := errors.AsType[client.ServerError](err); ok {
		return string(reply)
	}
	return err.Error()
}

// latency sums up the requests of the given classes.
func (t *tally) latency(of ...class) Latency {
	sum := newHistogram()
	for _, c := range of {
		sum.merge(t.classes[c])
	}
	return sum.latency()
}

// A histogram holds latencies, among which a failure is infinitely slow.
type histogram struct {
	answered *hdr.Histogram // in microseconds
	failed   int64
}

func newHistogram() histogram {
	return histogram{answered: hdr.New(1, (10 * time.Minute).Microseconds(), 3)}
}

func (h *histogram) add(due, answered instant) {
	if answered == never || h.answered.RecordValue(time.Duration(answered-due).Microseconds()) != nil {
		h.failed++
	}
}

func (h *histogram) merge(other histogram) {
	h.answered.Merge(other.answered)
	h.failed += other.failed
}

func (h *histogram) latency() Latency {
	return Latency{
		Count: h.answered.TotalCount() + h.failed, Failed: h.failed,
		P50: h.percentile(50), P99: h.percentile(99), P999: h.percentile(99.9), Max: h.percentile(100),
	}
}

func (h *histogram) percentile(p float64) Millis {
	answered := float64(h.answered.TotalCount())
	switch rank := math.Ceil(p * (answered + float64(h.failed)) / 100); {
	case rank == 0:
		return unmeasured
	case rank > answered:
		return never.since(0)
	default:
		return millis(time.Duration(h.answered.ValueAtPercentile(100*rank/answered)) * time.Microsecond)
	}
}

type timedWrite struct {
	due, answered instant // answered is never if it failed
}

// A timeline is a region's writes, in the order they were due.
type timeline []timedWrite

func (t *tally) timeline() timeline {
	all := slices.Concat(t.writes...)
	slices.SortFunc(all, func(a, b timedWrite) int { return cmp.Compare(a.due, b.due) })
	return all
}

// stall returns the longest time from when a write was due, between from and
// to, until it or any later write was answered.
func (tl timeline) stall(from, to instant) Millis {
	longest, firstAnswer := unmeasured, never
	for _, w := range slices.Backward(tl) {
		firstAnswer = min(firstAnswer, w.answered)
		if from <= w.due && w.due < to {
			longest = worse(longest, firstAnswer.since(w.due))
		}
	}
	return longest
}

// firstAnswer returns when the first of the writes due since from was answered.
func (tl timeline) firstAnswer(from instant) instant {
	first := never
	for _, w := range tl {
		if w.due >= from {
			first = min(first, w.answered)
		}
	}
	return first
}

// latency sums up the writes due between from and to.
func (tl timeline) latency(from, to instant) Latency {
	h := newHistogram()
	for _, w := range tl {
		if from <= w.due && w.due < to {
			h.add(w.due, w.answered)
		}
	}
	return h.latency()
}
