// Package outrun tells an edge or a Go client that writes come faster than the cluster carries them, and will go on doing so.
//
// A long queue is no sign of that. A takeover leaves one, a bulk load makes one on purpose, and both are worked off.
// The sign is a long queue that grows although writes are being answered, and whose senders do not wait for it.
//
//	gauge.go    whether a queue is being outrun
//	callers.go  whether a connection's senders would slow down if it were not read
//	valve.go    which of its writes are refused
//
// It has no goroutines or clock, and no answer rests on it.
package outrun

import "time"

const (
	// Patience is how long the work in a queue may take. It outlasts a takeover, and ends before an edge gives up on a write.
	Patience = 2 * time.Second

	// Memory is for how long after its last refusal an overload is taken to last.
	Memory = 2 * time.Second

	interval = 200 * time.Millisecond

	// The rate is that of so many intervals.
	rateIntervals = 5

	// A burst makes the queue grow in one interval, or in two that it straddles.
	growthIntervals = 3

	// Replies come in lumps, so one interval without any is no stall.
	stallIntervals = 2
)

// A Gauge watches the writes that one sender has waiting. The zero Gauge is ready.
type Gauge struct {
	beganAt time.Time // the present interval
	present sample
	peak    int // of the queue in it

	past [rateIntervals]sample // none is from a stall
	next int

	idle, flowing int           // intervals in a row without replies, and since the last stall
	growing       int           // intervals in a row in which the queue has passed highest
	highest       int           // since the queue was last short
	stalled       int           // what a stall has left in the queue, as far as that is excused
	flowed        time.Duration // all the time that was no stall
}

type sample struct {
	answered int
	took     time.Duration
}

// NoteAnswers counts writes that the cluster has carried.
func (g *Gauge) NoteAnswers(count int) { g.present.answered += count }

// NoteQueue takes the number of writes that are waiting. It must be called whenever that changes, or several times an interval.
func (g *Gauge) NoteQueue(now time.Time, waiting int) {
	if g.beganAt.IsZero() {
		g.beganAt = now
	}
	if g.present.took = now.Sub(g.beganAt); g.present.took >= interval {
		g.endInterval()
		g.beganAt, g.present, g.peak = now, sample{}, 0
	}
	g.peak = max(g.peak, waiting)
	g.stalled = min(g.stalled, waiting)
}

func (g *Gauge) endInterval() {
	switch {
	case g.present.answered == 0:
		g.idle++
	case g.peak > g.highest:
		g.idle = 0
		g.growing++
	default:
		g.idle, g.growing = 0, 0
	}
	if g.idle >= stallIntervals || g.present.took > (stallIntervals+1)*interval {
		g.flowing, g.stalled, g.highest = 0, min(g.peak, g.Carries(Patience)), g.peak
		return
	}
	g.flowing++
	g.flowed += g.present.took
	g.past[g.next], g.next = g.present, (g.next+1)%rateIntervals
	if g.peak > g.highest || g.peak < g.Carries(Patience/2) {
		g.highest = g.peak
	}
}

// Carries returns how many writes are answered in some time, at the recent rate.
func (g *Gauge) Carries(in time.Duration) int {
	var sum sample
	for _, s := range g.past {
		sum.answered += s.answered
		sum.took += s.took
	}
	return int(float64(sum.answered) * in.Seconds() / max(sum.took, interval).Seconds())
}

// HasFlowedFor reports whether writes have been answered for so long without a stall.
func (g *Gauge) HasFlowedFor(d time.Duration) bool { return time.Duration(g.flowing)*interval >= d }

// IsOutrun reports whether the queue keeps growing, and outlasts some patience even without what a stall has left in it.
func (g *Gauge) IsOutrun(patience time.Duration) bool {
	return g.growing >= growthIntervals && g.peak-g.stalled > g.Carries(patience)
}
