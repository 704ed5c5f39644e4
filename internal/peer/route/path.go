package route

import (
	"math/bits"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A full link may hold up the log for this long. Beyond that it counts as bad, and not as full.
	maxQueue = 1500 * time.Millisecond

	// BallotDrain is for how long a link may be full of old copies. Each ballot sends the unchosen writes again.
	BallotDrain = 10 * time.Second

	// An echo that is less late than this shows no queue.
	minQueue = 100 * time.Millisecond

	// After a cut, both ends of a busy link take this long to find what was lost, and to send it again.
	cutDrain = time.Second

	// A shorter queue may last for this long after a burst.
	longestDrain = 3 * time.Second

	// A link that was full counts as such for this long, which outlasts the repair of a lost packet.
	fullMemory = 600 * time.Millisecond

	// A link that was busy counts as such for this long. Its sender stops now and then, to let a queue empty.
	busyMemory = time.Second

	// One lost packet makes a link seem full for up to this long. That must not delay a takeover.
	lossRepair = 250 * time.Millisecond

	// A full link loses packets, and over TCP each loss may stop all its lanes for this long.
	lossStall = 300 * time.Millisecond

	// That is this much more than the silence that any leader is allowed beyond its beat.
	silentStall = lossStall - 100*time.Millisecond
)

// firstWindow is what TCP lets a quiet connection carry in its first round trip. It
// then takes a round trip for each doubling, and a second to reach a busy log's rate.
const firstWindow = 14 << 10

const (
	// LargeWrite is the size from which a write takes a quiet connection more than two round trips.
	LargeWrite = 3 * firstWindow

	// The largest value takes it seven.
	largeWriteRoundTrips = 8
)

// A Load is what the log asks of the link from the leader. Rates are in bytes a second.
type Load struct {
	Lead      wire.Lead
	BallotAge time.Duration
	SinceCut  time.Duration // since this node last went without hearing a majority
	Voters    int
	Farthest  time.Duration // the longest round trip to any of them

	Rate     float64 // of late
	BestRate float64 // of the last half minute

	Arriving  float64 // the rate of all that the leader sends, old copies included
	KeepsPace bool    // that is at least half of the log's best

	Received wire.Slot // by this node
}

// IsBusy reports whether the link from the leader carries too much to be a degraded one.
func (l Load) IsBusy() bool { return l.Arriving >= minRate }

// A Path says how late the link from the leader may make a healthy leader seem, beyond its distance.
type Path struct {
	Queue time.Duration // the log's lane may be held up by what is ahead in it
	Stall time.Duration // all lanes may stop, while a lost packet is repaired
}

// gauge is what a router knows of the link from the leader.
//
// The sender knows its own queue best. But behind a proxy or a deep buffer it sees its bytes taken, and
// a sick leader is no judge of its own case. So the receiver judges, by what comes and how late.
type gauge struct {
	busyUntil   awake.Time
	fullUntil   awake.Time
	fullFor     time.Duration // for how long it has been seen to be full, since it last was not
	drainsUntil awake.Time    // see noteStandingQueue

	slowStart      time.Duration // see NoteNewLeader
	slowStartUntil awake.Time

	comparison comparison
}

// Path returns that of the link from the leader.
func (r *Router) Path(now awake.Time, leader *Node, load Load) Path {
	g := &r.gauge
	path := Path{Queue: max(r.SlowStart(now), g.backlogDelay(now, load), g.standingQueue(now, load), largeWriteDelay(leader, load))}
	path.Queue = max(path.Queue, r.RepairDelay(leader), cutDelay(load))
	// Over datagrams, a lost report holds up no other.
	if !leader.reading.Datagrams && g.isFull(now, load) && g.fullFor > lossRepair {
		path.Queue += lossStall - silentStall
		path.Stall = silentStall
	}
	return path
}

// RepairDelay returns how long a message and its answer may wait for TCP to repair a loss each. That excuses
// a peer only if the links to most other voters lose packets too, since the trouble is otherwise its own.
func (r *Router) RepairDelay(to *Node) time.Duration {
	if !to.stopsForLosses() {
		return 0
	}
	lossy, sound := 0, 0
	for _, n := range r.Peers {
		switch {
		case !n.Voter, n == to, n.isNeighbourOf(r.Self):
		case n.stopsForLosses():
			lossy++
		default:
			sound++
		}
	}
	if lossy <= sound {
		return 0
	}
	return 3 * r.roundTripTo(to)
}

// cutDelay returns how long a probe may wait behind what a cut has held back. Reports do not wait, so they come first.
func cutDelay(load Load) time.Duration {
	if load.SinceCut < cutDrain && load.BestRate >= minRate {
		return cutDrain
	}
	return 0
}

// Observe is told how late the leader's echoes are. It reports whether the link is now seen to be full: the log
// is queued ahead of them, although it comes at about its best rate or because it holds a burst.
func (r *Router) Observe(now awake.Time, elapsed, late time.Duration, leader *Node, load Load) (isFull bool) {
	g := &r.gauge
	if load.IsBusy() {
		g.busyUntil = now.Add(busyMemory)
	}
	if !g.isFull(now, load) {
		g.fullFor = 0
	}
	if late <= minQueue || leader.Report.Received <= load.Received {
		g.noteStandingQueue(now, leader, load)
		return false
	}
	switch {
	case leader.is(wire.Burst):
		g.fullFor = max(g.fullFor, lossRepair)
	case !load.IsBusy() || !load.KeepsPace:
		return false
	}
	g.fullUntil = now.Add(fullMemory)
	g.fullFor += elapsed
	return true
}

// noteStandingQueue follows the short queue that a burst leaves on a link with little room. That
// takes seconds to drain, and would add up to a suspicion of a leader that is often a little late.
func (g *gauge) noteStandingQueue(now awake.Time, leader *Node, load Load) {
	if leader.is(wire.Burst) || g.isFull(now, load) {
		g.drainsUntil = now.Add(longestDrain)
	}
}

// standingQueue returns how late that may make the log.
func (g *gauge) standingQueue(now awake.Time, load Load) time.Duration {
	if now < g.drainsUntil && load.IsBusy() && !g.comparison.foundWider(now, load.Lead) {
		return minQueue
	}
	return 0
}

// WasBusy reports whether the link from the leader has lately carried too much to be a degraded one.
func (r *Router) WasBusy(now awake.Time) bool { return now < r.gauge.busyUntil }

// isFull reports whether the link is full, and no better one is known.
func (g *gauge) isFull(now awake.Time, load Load) bool {
	return now < g.fullUntil && !g.comparison.foundWider(now, load.Lead)
}

// backlogDelay returns for how long a backlog on a full link may hold up the log.
//
// A new ballot would not mend that, and would add another copy of the unchosen writes to the queues.
// Each ballot begins by sending such a copy, so the queue may be longer in its first seconds.
func (g *gauge) backlogDelay(now awake.Time, load Load) time.Duration {
	switch {
	case !g.isFull(now, load):
		return 0
	case load.BallotAge < BallotDrain:
		return BallotDrain
	}
	return maxQueue
}

// NoteNewLeader gives a new leader time for its backlog, in case its connections were not
// ready. The next would have to start from nothing too, so one takeover would lead to another.
func (r *Router) NoteNewLeader(now awake.Time, load Load) {
	g, backlog := &r.gauge, uint(load.Rate/2)
	g.slowStart = time.Duration(bits.Len(backlog/firstWindow)) * load.Farthest
	g.slowStartUntil = now.Add(2 * g.slowStart)
}

// SlowStart returns for how long connections that have just come into use may hold up the log.
func (r *Router) SlowStart(now awake.Time) time.Duration {
	if now < r.gauge.slowStartUntil {
		return r.gauge.slowStart
	}
	return 0
}

// largeWriteDelay returns for how long one large write may hold up the log. Echoes wait
// behind it, and none of it shows until all has come. Another leader would have to send it too.
func largeWriteDelay(leader *Node, load Load) time.Duration {
	if !leader.is(wire.LargeWrite) {
		return 0
	}
	return max(largeWriteRoundTrips*load.Farthest, maxQueue)
}
