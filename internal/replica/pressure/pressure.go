// Package pressure keeps a cluster that is offered too many writes at its best rate.
//
// Whatever the bottleneck is, a processor, a disk or a link, its queue shows in the
// time that an origin's own writes take. Once they are overdue, the origin allows in
// flight only as much as it has had released during the time that a write should
// take. By Little's law that settles where writes take just that time. The rest waits
// in the node's inbox, and is refused there before it has cost any other node anything.
//
// The queues that remain must not be taken for sickness: a new leader, or a holder on
// probation, would add to the work and mend nothing. The two are told apart by the rate of
// the log, which is at its best in an overload and falls when a node is sick. More
// is excused once most voters are visibly short of time: see IsOverloaded.
//
// No right answer rests on any of this.
package pressure

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Memory is how long pressure lasts after its last sign.
const Memory = 2 * time.Second

const (
	// Under pressure, writes may queue for this long beyond what distance explains.
	// It is enough that no node runs out of work.
	allowedQueue = 100 * time.Millisecond

	// Up to this much more is put down to causes other than a queue: see admission.Baseline.
	maxUnexplained = 300 * time.Millisecond

	// While its writes meet no queue, an origin may have this many times its best window in flight, to make up for a stall.
	// That best is forgotten over about bestWindowMemory.
	catchUpGain      = 1.5
	bestWindowMemory = 10 * time.Second

	// A leader that pauses under a heavy load brings the signs of an overload too. It
	// must have been replaced before they can excuse it.
	overloadAfter = time.Second

	// While its writes are stuck, an origin may have only this share of the least window in flight.
	// Over a narrow link, a whole window would take longer than a write's time-out.
	stuckShare = 1.0 / 16
)

// A Flight counts the commands that an origin has proposed, and that are not yet applied.
type Flight struct {
	Commands, Bytes int
}

// A Gauge measures the load at one node. The zero Gauge has seen none.
type Gauge struct {
	rates
	stretch stretch

	due      time.Duration // the time that one of this node's writes should take
	released volume        // this node's own writes, over that time
	baseline admission.Baseline

	// peak is the most that released has lately been, in windows. A slow disk releases writes
	// in lumps, and a window that faded between two lumps would leave room unused.
	peak   float64
	peakAt awake.Time

	// A stall shrinks released, which then grows by only a fifth in each write's time. So the window
	// of before the stall is kept, and applies again as soon as writes are prompt.
	bestWindow float64
	isPrompt   bool

	// took is the time of the last write that was answered. The oldest in flight is young after each lump of releases, however long the queue.
	took time.Duration

	weighedAt     awake.Time
	windowUntil   awake.Time // this node's writes have lately been overdue, so the window applies
	refusingUntil awake.Time // there has lately been no room for a write

	// The first and last signs of the latest overload. Invariant: firstSignAt <= lastSignAt.
	firstSignAt, lastSignAt awake.Time
}

// NoteApplied counts one of this node's proposals as its Flight did.
func (g *Gauge) NoteApplied(commands, bytes int) {
	g.released.writes += float64(commands)
	g.released.bytes += float64(bytes)
}

// NoteLatency is told how long a client's write took. It comes before NoteApplied.
func (g *Gauge) NoteLatency(mono, took time.Duration) {
	g.took = took
	g.baseline.Observe(mono, took, g.released.windows() <= 1)
}

// NoteRefusing is told that this node has no room for another write.
func (g *Gauge) NoteRefusing(now awake.Time) { g.refusingUntil = now.Add(Memory) }

// WriteTime is how long one of this node's writes should take.
func (g *Gauge) WriteTime() time.Duration { return g.due }

// IsRefusing reports whether that has lately been so.
func (g *Gauge) IsRefusing(now awake.Time) bool { return now < g.refusingUntil }

// Delays are what the replica measures for Weigh.
type Delays struct {
	Explained time.Duration // the longest that distance and clocks can make one of this node's writes take
	Oldest    time.Duration // for how long its oldest write has waited for an answer
	Grants    time.Duration // how overdue the answers of a majority of voters are
	Excused   time.Duration // the freeze of this node that its lease should outlast in an overload
}

// Weigh runs once a beat.
func (g *Gauge) Weigh(now awake.Time, table *peers.Table, delays Delays) {
	due := min(max(delays.Explained, g.baseline.Time()), delays.Explained+maxUnexplained) + allowedQueue
	g.due = due
	elapsed := now.Sub(g.weighedAt)
	g.weighedAt = now
	g.fade(elapsed)
	if g.released.windows() >= g.peak || now > g.peakAt.Add(due) {
		g.peak = g.released.windows()
		g.peakAt = now
	}
	g.bestWindow = max(g.released.windows(), g.bestWindow*float64(bestWindowMemory)/float64(bestWindowMemory+elapsed))
	g.isPrompt = max(delays.Oldest, g.took) < due-allowedQueue/2
	g.released.fade(elapsed, due)
	g.stretch.fade()
	if g.IsQueuing(now) {
		g.stretch.noteDelay(delays.Grants)
	}
	if delays.Oldest > due {
		g.windowUntil = now.Add(Memory)
	}
	if g.seemsOverloaded(now, table) {
		if now > g.lastSignAt.Add(Memory) {
			g.firstSignAt = now
		}
		g.lastSignAt = now
	}
	if g.IsOverloaded(now) {
		g.stretch.noteDelay(delays.Excused / 2)
	}
}

// seemsOverloaded reports whether writes are being held back, the log is heavy all the same,
// and most voters are short of processor or disk.
func (g *Gauge) seemsOverloaded(now awake.Time, table *peers.Table) bool {
	isRefusing := g.IsRefusing(now) || slices.ContainsFunc(table.Others(), peers.Saying(wire.Refusing))
	isPressed := func(p *peers.Peer) bool { return p.Is(wire.Strained) || p.Is(wire.Burdened) || p.Is(wire.ApplierLags) }
	return isRefusing && g.IsHeavy() && table.HasMajority(isPressed)
}

// IsOverloaded reports whether the cluster as a whole has more writes than it can carry.
func (g *Gauge) IsOverloaded(now awake.Time) bool {
	return g.lastSignAt >= g.firstSignAt.Add(overloadAfter) && now < g.lastSignAt.Add(Memory)
}

// IsQueuing reports whether lateness should be put down to queues: in an overload, or while the log is heavy and near its best rate.
func (g *Gauge) IsQueuing(now awake.Time) bool {
	return g.IsOverloaded(now) || g.IsHeavy() && g.received.windows() >= g.best/2
}

// Admits reports whether the window has room for another command. If not, the window applies for longer.
// stuck is nil unless this node's writes are piling up unchosen. It is then the oldest of them.
func (g *Gauge) Admits(now awake.Time, flight Flight, stuck *wire.Write) bool {
	inFlight := volume{writes: float64(flight.Commands), bytes: float64(flight.Bytes)}
	least := max(g.peak, 1)
	if g.isPrompt {
		least = max(least, catchUpGain*g.bestWindow)
	}
	if stuck != nil {
		var oldest volume // It may be slow only because it is large.
		oldest.add(stuck)
		least = min(stuckShare+oldest.windows(), 1)
	}
	if now >= g.windowUntil || inFlight.windows() < max(g.released.windows(), least) {
		return true
	}
	g.windowUntil = now.Add(Memory)
	return false
}

// HoldsLarge reports whether a large command should wait, because a takeover could not send it again at once with all else
// in flight. Links stand by for a few times the log's rate. So the bound grows with that, and leaves room to raise it.
// A command waits no longer than leaves time to send all that is waiting, and then to write it.
func (g *Gauge) HoldsLarge(flight, waiting Flight, size int, left time.Duration) bool {
	const room, timePerByte = 1.1, 100 * time.Nanosecond // half of the rate at which a quiet link starts
	bound := max(int(room*g.due.Seconds()*g.received.bytes), size)
	return flight.Bytes+size > bound && left > 2*g.due+time.Duration(waiting.Bytes)*timePerByte
}
