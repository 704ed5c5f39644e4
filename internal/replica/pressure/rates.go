package pressure

import (
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The least window is what an origin may always have in flight. A cluster at ordinary load
// stays within it even while it changes its leader, and so refuses nothing.
const (
	MinWindowBytes  = 2 << 20
	minWindowWrites = 4096
)

const (
	// A log that brings this many least windows a second is heavy.
	heavyWindows = 2

	// The best rate of the log is forgotten over about this time.
	bestRateMemory = 30 * time.Second

	// The rate of the leader's link is measured over this time.
	linkMemory = 250 * time.Millisecond
)

// A volume is an amount of writes. Small ones cost by their number and large ones by
// their size, so either can fill a window. Each command of a batch counts as a write.
type volume struct{ writes, bytes float64 }

func (v *volume) add(w *wire.Write) {
	v.writes += float64(batch.Count(w.Command))
	v.bytes += float64(w.Size())
}

// fade makes v, which is only added to otherwise, about the sum over the last memory.
func (v *volume) fade(elapsed, memory time.Duration) {
	kept := float64(memory) / float64(memory+elapsed)
	v.writes *= kept
	v.bytes *= kept
}

// windows returns how many least windows v would fill.
func (v volume) windows() float64 { return max(v.writes/minWindowWrites, v.bytes/MinWindowBytes) }

// rates measure the log as it reaches this node.
type rates struct {
	received   volume  // over a second
	best       float64 // of received, in windows
	fromLeader volume  // all entries that the leader has sent, old copies included, over linkMemory
}

// NoteReceived counts a slot of the log.
func (r *rates) NoteReceived(w *wire.Write) { r.received.add(w) }

// NoteFromLeader counts an entry that has come over the link from the leader, whether or not it is news.
func (r *rates) NoteFromLeader(w *wire.Write) { r.fromLeader.add(w) }

func (r *rates) fade(elapsed time.Duration) {
	r.best = max(r.received.windows(), r.best*float64(bestRateMemory)/float64(bestRateMemory+elapsed))
	r.received.fade(elapsed, time.Second)
	r.fromLeader.fade(elapsed, linkMemory)
}

// IsHeavy reports whether the log brings enough to be the cause of a queue.
func (r *rates) IsHeavy() bool { return r.received.windows() >= heavyWindows }

// ByteRate returns the bytes a second that the log brings.
func (r *rates) ByteRate() float64 { return r.received.bytes }

// WriteRate returns the commands a second that it brings.
func (r *rates) WriteRate() float64 { return r.received.writes }

// LinkLoad returns a Load with the rates filled in.
func (r *rates) LinkLoad() route.Load {
	return route.Load{
		Rate:      r.received.bytes,
		BestRate:  r.best * MinWindowBytes,
		Arriving:  r.fromLeader.bytes / linkMemory.Seconds(),
		KeepsPace: r.fromLeader.windows()/linkMemory.Seconds() >= r.best/2,
	}
}

// AppliedBytes returns how much of this node's own writes is applied in the time that one should take.
func (g *Gauge) AppliedBytes() float64 { return g.released.bytes }
