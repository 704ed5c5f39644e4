// Package debt paces clients' writes to what the nodes can carry.
//
// Before the log, a write can wait or be refused. After it, a write is a debt that every node must pay, and
// a node that falls behind holds its reads and then loses its lease. So the queue has to stand before the log.
//
//	meter.go   each node measures the rate that it can carry, and how far behind it is
//	path.go    each origin finds the rate of its way to a majority, once a queue has grown there
//	follow.go  each origin works out from those reports what the cluster can carry, and its own part of that
//	pace.go    and spaces its clients' writes to that rate
//
// A rate comes from how busy a node is, and not from how late. So the pace holds before there is a queue, and does not
// have to hunt for it. Lateness takes only a part off that rate, so no hiccup holds back a load that leaves the nodes idle.
//
// It is policy: no right answer rests on it. See journal/pacing-by-debt.md.
package debt

import (
	"math"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// commandWeight is how many bytes cost about as much as a command does by itself.
	commandWeight = 512

	// fullUse is the share of its time for which a node offers to work. The rest keeps its queues short.
	fullUse = 0.92

	// A node that works for less than this share of its time states no rate. Its costs are mostly those of idling.
	leastUse = 0.2

	// Chores come first, but leave clients this share.
	leastClientShare = 0.5

	// The loop and the applier do at least one part in so many of what writes cost the process. The rest of its
	// processor time is put down to reads, so that a flood of those cannot starve writes.
	wholeCostFactor = 4

	// Processors are measured over about these two times, and the better result counts. So a host's bad spell lowers
	// a rate only a little, and warm caches raise it soon. A disk is measured over diskMemory of the time that it is behind.
	shortMemory = time.Second
	longMemory  = 4 * time.Second
	diskMemory  = 2 * time.Second

	// See weighLag.
	spellDiscount = 3

	// A disk shows its rate only while it is behind. Once it keeps up, that is doubled in each diskDoubling, and after
	// diskProbe it is no limit. It applies again if the disk falls behind before diskForgotten.
	diskDoubling  = 500 * time.Millisecond
	diskProbe     = time.Second
	diskForgotten = 5 * time.Second

	// A disk that has saved nothing for this long is not waited for.
	diskHang = 5 * time.Second

	// A longer time between two readings is a freeze of this process, which says nothing of its speed.
	longestReading = 150 * time.Millisecond
)

// Weight is what some commands of so many bytes in all count as. Rates are in weight a second.
// It need not be their true cost, since each node measures what the present mixture takes.
func Weight(commands, bytes int) int { return commands*commandWeight + bytes }

// Usage is what a host has done since it started.
type Usage struct {
	Applier, Loop time.Duration // at work
	Processors    time.Duration // that the process has used
	Cores         int

	DiskTaken, DiskDone int64 // bytes
	DiskRoom            int64 // the bytes that it may yet take before clients' writes must stop
	DiskIsBehind        bool  // so many wait that it has no idle time
}

// A Reading is what a Meter is told once a beat.
type Reading struct {
	Usage
	Mono time.Duration

	ApplierLag   time.Duration // for how long the oldest slot that is not applied has been released
	IsBacklogged bool          // the node takes no more of the log, so that lag shows only a part of its debt
	DisksAreBusy bool          // most voters' disks are behind, so this one's backlog costs no lease
	IsCatchingUp bool          // it lacks much of the log, so its disk has more to do than its backlog shows
}

// totals are sums over some recent time. Times are in seconds.
type totals struct {
	time, applier, loop, processors float64
	received, applied               float64 // clients' weight
	work, choreWork                 float64
	diskTaken                       float64
}

func (t *totals) fadeAndAdd(next totals, memory time.Duration) {
	kept := memory.Seconds() / (memory.Seconds() + next.time)
	*t = totals{
		kept*t.time + next.time, kept*t.applier + next.applier, kept*t.loop + next.loop, kept*t.processors + next.processors,
		kept*t.received + next.received, kept*t.applied + next.applied,
		kept*t.work + next.work, kept*t.choreWork + next.choreWork,
		kept*t.diskTaken + next.diskTaken,
	}
}

// A Meter measures what its node can carry. The zero Meter is ready.
type Meter struct {
	last         Reading
	short, long  totals
	since        totals // what has been noted after the last reading
	disk         diskMeter
	excess       float64       // the seconds of work that have come beyond what the node can run
	backloggedOn time.Duration // for how long, without a break
}

// NoteReceived is told of each slot of clients' writes that comes.
func (m *Meter) NoteReceived(weight int) { m.since.received += float64(weight) }

// NoteApplied is told of each slot that has run. A chore has no weight.
func (m *Meter) NoteApplied(weight, work int) {
	m.since.applied += float64(weight)
	m.since.work += float64(work)
	if weight == 0 {
		m.since.choreWork += float64(work)
	}
}

// Read returns what the node's processors and its disk can carry.
func (m *Meter) Read(r Reading) (runs, saves wire.Capacity) {
	last, next := m.last, m.since
	m.last, m.since = r, totals{}
	elapsed := r.Mono - last.Mono
	if m.backloggedOn += elapsed; !r.IsBacklogged || !last.IsBacklogged {
		m.backloggedOn = 0
	}
	if elapsed > 0 && elapsed <= longestReading {
		next.time = elapsed.Seconds()
		next.applier = (r.Applier - last.Applier).Seconds()
		next.loop = (r.Loop - last.Loop).Seconds()
		next.processors = (r.Processors - last.Processors).Seconds()
		next.diskTaken = float64(r.DiskTaken - last.DiskTaken)
		m.short.fadeAndAdd(next, shortMemory)
		m.long.fadeAndAdd(next, longMemory)
	}
	m.disk.read(min(elapsed, longestReading), &last.Usage, &r.Usage)

	s, l, cores := &m.short, &m.long, float64(max(r.Cores, 1))
	if busy := s.busy(cores); busy > leastUse*s.time {
		runs.Rate = max(s.rateFor(s.applied, busy/fullUse), l.rateFor(l.applied, l.busy(cores)/fullUse))
		runs.Debt = m.weighLag(r.ApplierLag+m.backloggedOn, &next, float64(runs.Rate)/fullUse)
	}
	switch rate := m.disk.rate(); {
	case m.disk.stuckFor >= diskHang:
		saves.Debt = m.disk.stuckFor
	case rate > 0 && s.diskTaken > 0 && r.DisksAreBusy && !r.IsCatchingUp: // Their backlogs may outlast the spell.
		saves.Rate = s.rateFor(s.received, s.diskTaken/(rate+float64(max(r.DiskRoom, 0))/repayment.Seconds()))
	case rate > 0 && s.diskTaken > 0:
		saves.Rate = s.rateFor(s.received, s.diskTaken/rate)
		if r.DiskIsBehind {
			saves.Debt = time.Duration(float64(r.DiskTaken-r.DiskDone) / rate * float64(time.Second))
		}
		if r.DiskIsBehind && r.IsCatchingUp {
			saves.Debt += repayment
		}
	}
	return runs, saves
}

// weighLag counts a lag in full as far as too many writes explain it. The rest came of a bad spell, which
// the rate allows for already. To count that in full would hold back loads that the node carries on average.
func (m *Meter) weighLag(lag time.Duration, last *totals, rate float64) time.Duration {
	if rate > 0 {
		m.excess = min(max(m.excess+last.received/rate-last.time, 0), repayment.Seconds())
	}
	explained := min(lag, time.Duration(m.excess*float64(time.Second)))
	return explained + (lag-explained)/spellDiscount
}

// busy returns the time of whatever is the nearest to its limit: the applier, the loop, or all cores together.
func (t *totals) busy(cores float64) float64 {
	whole := min(t.processors, wholeCostFactor*(t.applier+t.loop)) / cores
	if full := fullUse * t.time; whole < full { // A process with time to spare spends much of it on waking up.
		whole *= whole / full
	}
	return max(t.applier, t.loop, whole)
}

// rateFor returns the rate of clients' writes that would leave no time over, given the time that a weight has taken together with the chores.
func (t *totals) rateFor(weight, busy float64) uint64 {
	if t.choreWork >= t.work {
		return 0
	}
	chores := busy * t.choreWork / t.work
	return uint64(weight / (busy - chores) * max(1-chores/t.time, leastClientShare))
}

// A diskMeter has the bytes that a disk has saved while it was behind, and the seconds that those took.
type diskMeter struct {
	bytes, time float64
	stuckFor    time.Duration // since it last saved anything, or was idle
	keptUpFor   time.Duration
}

func (d *diskMeter) read(elapsed time.Duration, last, now *Usage) {
	d.stuckFor += elapsed
	done := now.DiskDone - last.DiskDone
	if done > 0 && last.DiskIsBehind {
		kept := diskMemory.Seconds() / (diskMemory + d.stuckFor).Seconds()
		d.bytes, d.time = kept*d.bytes+float64(done), kept*d.time+d.stuckFor.Seconds()
	}
	if done > 0 || now.DiskDone == now.DiskTaken {
		d.stuckFor = 0
	}
	if d.keptUpFor += elapsed; now.DiskIsBehind {
		d.keptUpFor = 0
	}
	if d.keptUpFor > diskForgotten {
		d.bytes, d.time = 0, 0
	}
}

// rate is zero if it is not known.
func (d *diskMeter) rate() float64 {
	if d.time == 0 || d.keptUpFor > diskProbe {
		return 0
	}
	return d.bytes / d.time * math.Exp2(d.keptUpFor.Seconds()/diskDoubling.Seconds())
}
