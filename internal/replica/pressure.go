package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// Under pressure, writes may queue for this long beyond what distance explains.
	// It is enough that no node runs out of work.
	allowedQueue = 100 * time.Millisecond

	// Up to this much more is put down to causes other than a queue: see admission.Baseline.
	maxUnexplained = 300 * time.Millisecond

	// Pressure lasts this long after it last refused a write.
	pressureMemory = 2 * time.Second

	// A leader that pauses under a heavy load brings the signs of an overload too. It
	// must have been replaced before they can excuse it.
	overloadAfter = time.Second

	// A log that brings this many least windows a second is heavy.
	heavyWindows = 2

	// So many commands may wait for a node's processor before it slows the log down.
	easyBacklog = 16 << 10

	// While the applier is this late, no costly command of a heavy user starts. Every write would wait behind it too.
	easyLag = 50 * time.Millisecond

	// The best rate of the log is forgotten over about this time.
	bestRateMemory = 30 * time.Second

	// The rate of the leader's link is measured over this time.
	linkMemory = 250 * time.Millisecond

	// Once a write has gone unchosen for stuckAfter, or is overdue while no majority is heard, an origin may
	// have only this share of leastWindow in flight. A narrow link needs more than writeTimeout for whole ones.
	stuckAfter = writeTimeout / 2
	stuckShare = 1.0 / 16

	// Leases are then lengthened too, by up to this much, if grants have been late.
	longestStretch = 300 * time.Millisecond
	stretchMemory  = 5 * time.Second

	// A command of many keys lengthens them for this long, which is enough for it to run. One
	// that has run slowly does so for stretchMemory.
	wideMemory = 500 * time.Millisecond
)

// leastWindow is what an origin may always have in flight. A cluster at ordinary load
// stays within it even while it changes its leader, and so refuses nothing.
var leastWindow = volume{writes: 4096, bytes: 2 << 20}

// A volume is an amount of writes. Small ones cost by their number and large ones by
// their size, so either can fill a window. Each command of a batch counts as a write.
type volume struct{ writes, bytes, slots float64 }

func (v *volume) add(w *wire.Write) {
	v.slots++
	v.writes += float64(batch.Count(w.Command))
	v.bytes += float64(w.Size())
}

// fade makes v, which is only added to otherwise, about the sum over the last memory.
func (v *volume) fade(elapsed, memory time.Duration) {
	kept := float64(memory) / float64(memory+elapsed)
	v.slots *= kept
	v.writes *= kept
	v.bytes *= kept
}

func (v volume) windows() float64 {
	return max(v.writes/leastWindow.writes, v.bytes/leastWindow.bytes)
}

// pressure keeps a cluster that is offered too many writes at its best rate.
//
// Whatever the bottleneck is, a processor, a disk or a link, its queue shows in the
// time that an origin's own writes take. Once they are overdue, the origin allows in
// flight only as much as it has had released during the time that a write should
// take. By Little's law that settles where writes take just that time. The rest waits
// in the node's inbox, and is refused there before it has cost any other node anything.
//
// The queues that remain must not be taken for sickness: a new leader, or a barred
// holder, would add to the work and mend nothing. The two are told apart by the rate of
// the log, which is at its best in an overload and falls when a node is sick. More
// is excused once most voters are visibly short of time: see overloaded.
type pressure struct {
	released volume // this node's own writes, over the time that one should take
	baseline admission.Baseline

	// peak is the most that released has lately been, in windows. A slow disk releases writes
	// in lumps, and a window that faded between two lumps would leave room unused.
	peak   float64
	peakAt awake.Time

	until                  awake.Time // the window applies
	refusingUntil          awake.Time // there has lately been no room for a write
	floodUntil             awake.Time // writes have lately outrun a disk: see feedsFlood
	wideUntil              awake.Time // see expectWide
	seemingSince, seemedAt awake.Time // the first and last signs of the latest overload

	burdened bool // see wire.Burdened

	received volume  // the log, over a second
	best     float64 // of received, in windows
	fadedAt  awake.Time

	fromLeader volume // all entries that the leader has sent, old copies included, over linkMemory

	stretch time.Duration // how late a majority's grants have been under a heavy log, fading
}

// noteReleased counts one of this node's proposals as the origin did while it was in flight.
func (p *pressure) noteReleased(own *proposal, now time.Duration) {
	if !own.chore { // Most of those wait for no responder.
		p.baseline.Observe(now, now-own.since, p.released.windows() <= 1)
	}
	p.released.writes += float64(len(own.callers))
	p.released.bytes += float64(own.size)
}

func (r *Replica) weighPressure() {
	p, explained := &r.pressure, r.writeTime()
	due := min(max(explained, p.baseline.Time()), explained+maxUnexplained) + allowedQueue
	elapsed := r.awake.Sub(p.fadedAt)
	p.fadedAt = r.awake
	p.best = max(p.received.windows(), p.best*float64(bestRateMemory)/float64(bestRateMemory+elapsed))
	p.received.fade(elapsed, time.Second)
	if p.released.windows() >= p.peak || r.awake > p.peakAt.Add(due) {
		p.peak = p.released.windows()
		p.peakAt = r.awake
	}
	p.released.fade(elapsed, due)
	p.fromLeader.fade(elapsed, linkMemory)
	p.stretch = max(p.stretch-p.stretch/(stretchMemory/beat), r.queueExcuse(min(r.electorate().GeneralDelay(), longestStretch)))
	if waiting := r.origin.waiting; len(waiting) > 0 && r.now.Mono > waiting[0].since+due {
		p.until = r.awake.Add(pressureMemory)
	}
	r.reviewWriters()
	r.noteSaves(r.self)
	for _, peer := range r.peers.Others() {
		r.noteSaves(peer)
	}
	if r.outrunsADisk() {
		p.floodUntil = r.awake.Add(pressureMemory)
	}
	if !r.phase.IsEmpty() && r.seemsOverloaded() {
		if r.awake > p.seemedAt.Add(pressureMemory) {
			p.seemingSince = r.awake
		}
		p.seemedAt = r.awake
	}
	if r.overloaded() {
		p.stretch = max(p.stretch, longestStretch/2)
	}
}

// seemsOverloaded reports whether writes are being held back, the log is heavy all the same,
// and most voters are short of processor or disk.
func (r *Replica) seemsOverloaded() bool {
	refusing := r.awake < r.pressure.refusingUntil || slices.ContainsFunc(r.peers.Others(), peers.Saying(wire.Refusing))
	pressed := r.peers.CountVoters(func(p *peers.Peer) bool { return p.Is(wire.Strained) || p.Is(wire.Burdened) || p.Is(wire.ApplierLags) })
	return refusing && r.pressure.received.windows() >= heavyWindows && pressed >= r.chosen.view.Majority()
}

// overloaded reports whether the cluster as a whole has more writes than it can carry.
func (r *Replica) overloaded() bool {
	p := &r.pressure
	return p.seemedAt >= p.seemingSince.Add(overloadAfter) && r.awake < p.seemedAt.Add(pressureMemory)
}

// writeTime is the longest that distance and clocks can make one of this node's
// writes take.
func (r *Replica) writeTime() time.Duration {
	d := r.peers.Farthest() + r.cfg.MaxClockOffset + 2*r.clockError()
	if leader := r.peers.Get(r.lead.Leader.Node); leader != nil {
		d += r.peers.RoundTripTo(leader) / 2
	}
	return d
}

// admits reports whether there is room for another of the clients' commands.
func (r *Replica) admits() bool {
	p, o := &r.pressure, &r.origin
	inFlight := volume{writes: float64(o.count), bytes: float64(o.bytes)}
	least := max(p.peak, 1)
	if r.writesAreStuck() {
		var oldest volume // It may be slow only because it is large.
		oldest.add(&o.unchosen[0].write)
		least = min(stuckShare+oldest.windows(), 1)
	}
	if r.awake >= p.until || inFlight.windows() < max(p.released.windows(), least) {
		return true
	}
	p.until = r.awake.Add(pressureMemory)
	return false
}

// writesAreStuck reports whether this node's writes are piling up, and will all need the links at once.
func (r *Replica) writesAreStuck() bool {
	o := &r.origin
	if len(o.unchosen) == 0 {
		return false
	}
	return !r.monitor.HearsVoters() || r.now.Mono > o.unchosen[0].since+stuckAfter
}

// pushBack tells the host what not to bring for now.
func (r *Replica) pushBack() {
	r.pressure.burdened = r.cfg.DiskLags != nil && r.cfg.DiskLags()
	isFull := r.isFull()
	r.out.Full = isFull && r.writesAreStuck()
	r.out.Heavy = r.intake.accounts.Heavy()
	if isFull || r.pressure.burdened || r.isBacklogged() {
		r.pressure.refusingUntil = r.awake.Add(pressureMemory)
	}
	// Receiving a write costs much less than carrying it out. A node that took all it was
	// sent would hide that it is the slowest until its memory was full, and then freeze.
	r.out.Backlogged = r.isBacklogged()
}

func (r *Replica) isBacklogged() bool { return r.applier.Backlog() > easyBacklog }

// applierLag returns for how long the oldest slot that is not settled has been released.
func applierLag(r *Replica) time.Duration {
	if r.released == r.settled.slot {
		return 0
	}
	return r.awake.Sub(r.slots[0].releasedAt)
}

// sparesPeer reports whether writes should wait for the sake of a holder's disk. In
// an overload one disk is always the slowest, and if it filled up the log would stand still.
// At other times a slow disk is its own node's trouble.
func (r *Replica) sparesPeer() bool {
	return r.overloaded() && slices.ContainsFunc(r.peers.Others(), func(p *peers.Peer) bool { return !p.IsSilent() && p.Is(wire.Burdened|wire.Leased) })
}

// queueExcuse returns excuse while the log is heavy and near its best rate, or else zero.
func (r *Replica) queueExcuse(excuse time.Duration) time.Duration {
	if rate := r.pressure.received.windows(); !r.overloaded() && (rate < heavyWindows || rate < r.pressure.best/2) {
		return 0
	}
	return excuse
}

// expectWide is told of each command. One of thousands of keys may hold up every node's loop before any
// grant has been late. So leases are lengthened at once, for a time, unless such commands have proved quick.
func (r *Replica) expectWide(user admission.User, keys int, during time.Duration) {
	if keys >= admission.WideKeys && !r.intake.accounts.RunsWideQuickly(user) {
		r.pressure.wideUntil = max(r.pressure.wideUntil, r.awake.Add(during))
	}
}

// leaseMargin grows before the lease would lapse, because reads that must go elsewhere
// would add to the overload. Where grants are prompt, a heavy log lengthens no stall.
func (r *Replica) leaseMargin() time.Duration {
	stretch := min(2*r.pressure.stretch, longestStretch)
	if r.awake < r.pressure.wideUntil {
		// Any user can bring this about, so it may use only the time that distance leaves of a takeover's second.
		stretch = max(stretch, longestStretch-r.peers.Farthest())
	}
	return r.cfg.Tuning.LeaseMargin + stretch
}
